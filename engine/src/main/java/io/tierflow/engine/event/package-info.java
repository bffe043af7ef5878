/** Records the changes of instances as events, in the transactions that make them. */
@NullMarked
package io.tierflow.engine.event;

import org.jspecify.annotations.NullMarked;
