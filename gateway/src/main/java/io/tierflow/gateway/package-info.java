/** Client APIs, routing, retries and job streams. */
@NullMarked
package io.tierflow.gateway;

import org.jspecify.annotations.NullMarked;
