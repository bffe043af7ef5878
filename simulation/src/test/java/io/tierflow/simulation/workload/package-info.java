/** Clients and workers that check every answer they get. */
@NullMarked
package io.tierflow.simulation.workload;

import org.jspecify.annotations.NullMarked;
