/** Sends calls to partition leaders, with retries and overload control. */
@NullMarked
package io.tierflow.gateway.routing;

import org.jspecify.annotations.NullMarked;
