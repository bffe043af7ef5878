/** The limit of client connections. */
@NullMarked
package io.tierflow.gateway.connections;

import org.jspecify.annotations.NullMarked;
