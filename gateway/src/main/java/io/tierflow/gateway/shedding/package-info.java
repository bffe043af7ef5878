/** Refuses excess gRPC calls before their requests are parsed. */
@NullMarked
package io.tierflow.gateway.shedding;

import org.jspecify.annotations.NullMarked;
