/** gRPC connections, failover between gateways, retries and job workers. */
@NullMarked
package io.tierflow.loadtest.client;

import org.jspecify.annotations.NullMarked;
