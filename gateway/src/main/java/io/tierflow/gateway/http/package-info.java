/** A small HTTP/1.1 server with routes. It knows nothing of workflows. */
@NullMarked
package io.tierflow.gateway.http;

import org.jspecify.annotations.NullMarked;
