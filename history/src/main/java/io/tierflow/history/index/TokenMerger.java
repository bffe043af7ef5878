package io.tierflow.history.index;

import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Tokens;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sums an instance's Tokens events, so that a job which begins and ends in a batch reads no row.
 */
final class TokenMerger {
  private TokenMerger() {}

  /** Only an Instance event depends on the tokens before it, so only it ends a sum. */
  static List<Event> mergeTokens(List<Event> events) {
    List<@Nullable Event> merged = new ArrayList<>(events.size());
    Map<Long, Integer> sumIndexByInstance = new HashMap<>();
    for (Event event : events) {
      Event next = event;
      if (event.hasInstance()) {
        sumIndexByInstance.remove(event.getInstanceKey());
      } else if (event.hasTokens()) {
        Integer sumIndex = sumIndexByInstance.put(event.getInstanceKey(), merged.size());
        Event sum = sumIndex == null ? null : merged.set(sumIndex, null);
        next = sum == null ? event : addTokens(sum, event);
      }
      merged.add(next);
    }
    return merged.stream().filter(Objects::nonNull).toList();
  }

  /** Returns null if every delta is 0. */
  private static @Nullable Event addTokens(Event sum, Event added) {
    Map<String, Integer> deltas = new HashMap<>(sum.getTokens().getDeltasMap());
    added.getTokens().getDeltasMap().forEach((id, delta) -> deltas.merge(id, delta, Integer::sum));
    deltas.values().removeIf(delta -> delta == 0);
    return deltas.isEmpty()
        ? null
        : added.toBuilder().setTokens(Tokens.newBuilder().putAllDeltas(deltas)).build();
  }
}
