package io.tierflow.gateway.jobs;

import com.google.protobuf.CodedOutputStream;
import java.util.List;

/**
 * What a worker asks for. Workers with equal selections share a subscription.
 *
 * @param fetchVariables empty for all variables
 */
public record JobSelection(String jobType, long timeoutMillis, List<String> fetchVariables) {
  /** Selections with few variables need no shared budget, so large ones cannot exclude them. */
  private static final int NAME_ALLOWANCE_BYTES = 2 << 10;

  /** The heap of a name's {@code String} beyond its characters. */
  private static final int NAME_OVERHEAD_BYTES = 48;

  public JobSelection {
    fetchVariables = fetchVariables.stream().sorted().distinct().toList();
  }

  /** Returns by how much the variable names exceed their allowance, in a demand or on a heap. */
  long getExcessNameBytes() {
    long sizeBytes =
        fetchVariables.stream()
            .mapToLong(name ->
                NAME_OVERHEAD_BYTES
                    + Math.max(2L * name.length(), CodedOutputStream.computeStringSizeNoTag(name)))
            .sum();
    return Math.max(0, sizeBytes - NAME_ALLOWANCE_BYTES);
  }
}
