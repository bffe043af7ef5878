/** Prometheus metrics, health checks and the status document over HTTP. */
@NullMarked
package io.tierflow.node.monitoring;

import org.jspecify.annotations.NullMarked;
