package io.tierflow.storage.state.compaction;

import java.util.List;

/**
 * A rewrite of table files.
 *
 * @param requiredBytes the size of the outputs at most; they exist beside the inputs until the end
 */
public record Compaction(
    List<TableFile> inputs, int outputLevel, long maxFileBytes, long requiredBytes) {}
