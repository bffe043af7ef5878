/** Serves, deletes and completes the event pages that the engine writes. */
@NullMarked
package io.tierflow.partition.event;

import org.jspecify.annotations.NullMarked;
