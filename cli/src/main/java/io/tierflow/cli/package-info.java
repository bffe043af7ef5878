/** The tierflow command. */
@NullMarked
package io.tierflow.cli;

import org.jspecify.annotations.NullMarked;
