/** Zeebe's REST API v2, and the queries that it lacks. */
@NullMarked
package io.tierflow.gateway.rest;

import org.jspecify.annotations.NullMarked;
