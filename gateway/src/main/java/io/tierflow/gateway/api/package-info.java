/** The command path that gRPC and REST share: validation, placement and hand-off to the core. */
@NullMarked
package io.tierflow.gateway.api;

import org.jspecify.annotations.NullMarked;
