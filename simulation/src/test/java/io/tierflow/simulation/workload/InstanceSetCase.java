package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.protocol.schema.LeasedJob;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A case that expects a known number of instances, each of which reports once. */
abstract class InstanceSetCase extends WorkloadCase {
  private final Map<Long, JsonNode> reportByInstanceKey = new TreeMap<>();
  private int endedCount;

  InstanceSetCase(Workload workload, String id) {
    super(workload, id);
  }

  abstract int getExpectedCount();

  /** Returns one element for each instance that has reported. */
  List<Integer> collectValues(Function<JsonNode, JsonNode> getValue) {
    return reportByInstanceKey.values().stream().map(getValue).map(JsonNode::asInt).toList();
  }

  void requireEachValueOnce(List<Integer> values) {
    require(
        values.stream()
            .sorted()
            .toList()
            .equals(IntStream.rangeClosed(1, getExpectedCount()).boxed().toList()),
        "each event reaches exactly one instance",
        () -> values);
  }

  @Override
  void onJob(LeasedJob job, JsonNode variables) {
    workload.registerInstanceKey(job.getInstanceKey(), id);
    if (reportByInstanceKey.put(job.getInstanceKey(), variables) != null) {
      return;
    }
    require(
        reportByInstanceKey.size() <= getExpectedCount(),
        "no surplus instance",
        () -> reportByInstanceKey);
    waitForEnd(
        job.getInstanceKey(),
        () ->
            setStep(
                ++endedCount == getExpectedCount()
                    ? null
                    : "instance " + (endedCount + 1) + " of " + getExpectedCount()));
  }
}
