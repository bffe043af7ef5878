/** Faults and operator actions. */
@NullMarked
package io.tierflow.simulation.fault;

import org.jspecify.annotations.NullMarked;
