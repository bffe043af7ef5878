/** What stock clients see through gRPC and REST. */
@NullMarked
package io.tierflow.integration.client;

import org.jspecify.annotations.NullMarked;
