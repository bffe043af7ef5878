/** Latency histograms and the timeline of a run. */
@NullMarked
package io.tierflow.loadtest.metrics;

import org.jspecify.annotations.NullMarked;
