/** Requests, their outcomes, and the settings and statistics that the gateway's parts share. */
@NullMarked
package io.tierflow.gateway.call;

import org.jspecify.annotations.NullMarked;
