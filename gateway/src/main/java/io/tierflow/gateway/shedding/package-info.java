/** Refuses excess gRPC calls at the level of HTTP/2 frames, before they cost a call's resources. */
@NullMarked
package io.tierflow.gateway.shedding;

import org.jspecify.annotations.NullMarked;
