/**
 * Carries gRPC calls over Netty's HTTP/2 codec, which keeps the stream states and windows. See
 * journal/grpc-transport.md.
 */
@NullMarked
package io.tierflow.gateway.grpc.transport;

import org.jspecify.annotations.NullMarked;
