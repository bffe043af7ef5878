/** Wiring, configuration, threads, metrics and the console. */
@NullMarked
package io.tierflow.node;

import org.jspecify.annotations.NullMarked;
