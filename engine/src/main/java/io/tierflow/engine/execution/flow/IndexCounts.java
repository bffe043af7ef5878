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

  /**
   * Returns {@code counts} with the count of {@code index} changed by {@code delta}. A new entry
   * gets {@code firstMillis}.
   */
  static List<IndexCount> addCount(
      List<IndexCount> counts, int index, int delta, long firstMillis) {
    Map<Integer, IndexCount> updated = new LinkedHashMap<>();
    counts.forEach(count -> updated.put(count.getIndex(), count));
    updated.merge(
        index,
        IndexCount.newBuilder().setIndex(index).setCount(delta).setFirstMillis(firstMillis).build(),
        (count, _) -> count.toBuilder().setCount(count.getCount() + delta).build());
    return updated.values().stream().filter(count -> count.getCount() > 0).toList();
  }
}
