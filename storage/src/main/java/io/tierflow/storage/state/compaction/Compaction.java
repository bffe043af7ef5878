package io.tierflow.storage.state.compaction;

import java.util.List;

/**
 * A rewrite of table files.
 *
 * @param requiredBytes the size of the outputs at most, unless they compress worse than the inputs.
 *     They exist beside the inputs until the end.
 * @param conditional whether it runs only if the store's live records fit {@code requiredBytes}
 */
public record Compaction(
    List<TableFile> inputs,
    int outputLevel,
    long maxFileBytes,
    long requiredBytes,
    boolean conditional) {
  public Compaction(
      List<TableFile> inputs, int outputLevel, long maxFileBytes, long requiredBytes) {
    this(inputs, outputLevel, maxFileBytes, requiredBytes, false);
  }
}
