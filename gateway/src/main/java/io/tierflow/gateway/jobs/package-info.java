/** Passes leased jobs to polls and streams. Deterministic, and confined to the core's loop. */
@NullMarked
package io.tierflow.gateway.jobs;

import org.jspecify.annotations.NullMarked;
