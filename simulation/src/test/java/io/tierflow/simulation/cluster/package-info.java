/** Production nodes on simulated machines. */
@NullMarked
package io.tierflow.simulation.cluster;

import org.jspecify.annotations.NullMarked;
