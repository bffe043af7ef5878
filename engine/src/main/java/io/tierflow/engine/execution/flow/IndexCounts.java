package io.tierflow.engine.execution.flow;

import io.tierflow.engine.schema.IndexCount;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Operations on a multiset of element indexes in its stored form. */
final class IndexCounts {
  private IndexCounts() {}

  static boolean containsIndex(List<IndexCount> counts, int index) {
    return counts.stream().anyMatch(count -> count.getIndex() == index);
  }

  /** Returns {@code counts} with the count of {@code index} changed by {@code delta}. */
  static List<IndexCount> addCount(List<IndexCount> counts, int index, int delta) {
    Map<Integer, Integer> updated = new LinkedHashMap<>();
    counts.forEach(count -> updated.put(count.getIndex(), count.getCount()));
    updated.merge(index, delta, Integer::sum);
    return updated.entrySet().stream()
        .filter(entry -> entry.getValue() > 0)
        .map(entry -> IndexCount.newBuilder().setIndex(entry.getKey()).setCount(entry.getValue()))
        .map(IndexCount.Builder::build)
        .toList();
  }
}
