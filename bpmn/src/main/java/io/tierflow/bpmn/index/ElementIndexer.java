package io.tierflow.bpmn.index;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** Assigns element indexes: those of a stored table, and consecutive ones beyond it. */
public final class ElementIndexer {
  private final List<String> elementIds;
  private final Map<String, Queue<Integer>> unassignedIndexesById = new HashMap<>();

  /** {@code storedElementIds} is empty for a process that is not deployed yet. */
  public ElementIndexer(List<String> storedElementIds) {
    this.elementIds = new ArrayList<>(storedElementIds);
    for (int index = 0; index < elementIds.size(); index++) {
      unassignedIndexesById
          .computeIfAbsent(elementIds.get(index), _ -> new ArrayDeque<>(1))
          .add(index);
    }
  }

  public int assignIndex(String elementId) {
    Queue<Integer> indexes = unassignedIndexesById.get(elementId);
    if (indexes == null || indexes.isEmpty()) {
      elementIds.add(elementId);
      return elementIds.size() - 1;
    }
    return indexes.remove();
  }

  /** Returns the id at each index. Throws if a stored index was assigned to no element. */
  public List<String> getElementIds() {
    unassignedIndexesById.forEach((elementId, indexes) -> {
      if (!indexes.isEmpty()) {
        throw new IllegalStateException(
            "The compiler created no element '%s' for the stored index %d"
                .formatted(elementId, indexes.peek()));
      }
    });
    return List.copyOf(elementIds);
  }
}
