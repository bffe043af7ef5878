/** The gateway's deterministic state machine, assembled from routing, queries and jobs. */
@NullMarked
package io.tierflow.gateway.core;

import org.jspecify.annotations.NullMarked;
