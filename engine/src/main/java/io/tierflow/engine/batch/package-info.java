/**
 * Applies one operation to all instances that match a filter. All durable state is in slots, so it
 * fails over, moves and is restored like an instance. See journal/batch-operations.md.
 */
@NullMarked
package io.tierflow.engine.batch;

import org.jspecify.annotations.NullMarked;
