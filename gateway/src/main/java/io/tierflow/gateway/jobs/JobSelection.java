package io.tierflow.gateway.jobs;

import java.util.List;

/**
 * What a worker asks for. Workers with equal selections share a subscription.
 *
 * @param fetchVariables empty for all variables
 */
public record JobSelection(String jobType, long timeoutMillis, List<String> fetchVariables) {
  public JobSelection {
    fetchVariables = fetchVariables.stream().sorted().distinct().toList();
  }
}
