/** Subscriptions, and the correlation of messages and signals. */
@NullMarked
package io.tierflow.engine.execution.message;

import org.jspecify.annotations.NullMarked;
