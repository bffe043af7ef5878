/** The gRPC services: Zeebe's Gateway, and the Feed for publishing in batches. */
@NullMarked
package io.tierflow.gateway.grpc;

import org.jspecify.annotations.NullMarked;
