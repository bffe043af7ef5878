package io.tierflow.history.search;

import io.tierflow.protocol.event.Cursor;

/**
 * How far the snapshot of a search has got. It has every event up to {@code cursor}, and every one
 * before {@code completeMillis}.
 *
 * @param hasSearchIndexes false after a load or a long backlog, while a search would read all rows
 */
public record IndexPosition(Cursor cursor, long completeMillis, boolean hasSearchIndexes) {}
