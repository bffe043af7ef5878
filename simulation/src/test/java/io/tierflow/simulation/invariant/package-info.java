/** Safety properties that are checked during the whole run. */
@NullMarked
package io.tierflow.simulation.invariant;

import org.jspecify.annotations.NullMarked;
