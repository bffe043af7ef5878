/** A whole cluster on one thread from one seed, with faults. */
@NullMarked
package io.tierflow.simulation;

import org.jspecify.annotations.NullMarked;
