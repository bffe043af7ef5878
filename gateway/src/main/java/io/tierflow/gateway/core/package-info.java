/** The gateway's deterministic state machine: routing, retries, overload control and job credit. */
@NullMarked
package io.tierflow.gateway.core;

import org.jspecify.annotations.NullMarked;
