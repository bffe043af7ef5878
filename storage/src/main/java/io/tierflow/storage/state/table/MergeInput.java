package io.tierflow.storage.state.table;

import java.nio.file.Path;

/**
 * A table file as the manifest describes it.
 *
 * @param largestSequence the sequence number of all entries, if the file was ingested
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record MergeInput(
    Path path, long sizeBytes, byte[] smallestKey, byte[] largestKey, long largestSequence) {}
