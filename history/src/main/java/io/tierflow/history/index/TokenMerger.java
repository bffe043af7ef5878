package io.tierflow.history.index;

import io.tierflow.protocol.event.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sums an instance's Tokens events, so that a job which begins and ends in a batch reads no row.
 */
final class TokenMerger {
  /**
   * An event to apply.
   *
   * @param tokenDeltas if it has tokens, they replace those. None is 0
   */
  record MergedEvent(Event event, Map<String, Integer> tokenDeltas) {}

  private TokenMerger() {}

  /** Only an Instance event depends on the tokens before it, so only it ends a sum. */
  static List<MergedEvent> mergeTokens(List<Event> events) {
    List<MergedEvent> merged = new ArrayList<>(events.size());
    Map<Long, Map<String, Integer>> sumByInstance = HashMap.newHashMap(events.size());
    // Backwards, because a sum takes the position of its last event.
    for (Event event : events.reversed()) {
      if (event.hasTokens()) {
        Map<String, Integer> sum =
            sumByInstance.computeIfAbsent(
                event.getInstanceKey(),
                _ -> {
                  merged.add(new MergedEvent(event, new HashMap<>()));
                  return merged.getLast().tokenDeltas();
                });
        addDeltas(sum, event.getTokens().getDeltasMap());
      } else {
        if (event.hasInstance()) {
          sumByInstance.remove(event.getInstanceKey());
        }
        merged.add(new MergedEvent(event, Map.of()));
      }
    }
    merged.removeIf(item -> item.event().hasTokens() && item.tokenDeltas().isEmpty());
    return merged.reversed();
  }

  private static void addDeltas(Map<String, Integer> sum, Map<String, Integer> deltas) {
    deltas.forEach((id, delta) -> {
      if (sum.merge(id, delta, Integer::sum) == 0) {
        sum.remove(id);
      }
    });
  }
}
