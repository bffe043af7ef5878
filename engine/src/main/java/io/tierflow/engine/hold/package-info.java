/**
 * The calls and tasks that wait for another slot. Nothing here is durable: after a new term or a
 * slot move, gateways and outboxes repeat their part, and the indexes are scanned again.
 */
@NullMarked
package io.tierflow.engine.hold;

import org.jspecify.annotations.NullMarked;
