package io.tierflow.engine.hold;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.CreateInstance;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.SlotRange;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the new instances whose first steps outlast the transaction of their call. Such a call is
 * held and returns its credit, although this leader still has its work to do. The bound is per
 * process or message name, so that a model with long steps delays no other.
 */
public final class UnfinishedStarts {
  /** A tick continues each by one transaction of about 2 ms, so these keep a loop busy. */
  private static final int MAX_COUNT_PER_TRIGGER = 32;

  /** What a request names to start an instance. */
  private record Trigger(Request.CommandCase command, long definitionKey, String name) {}

  private record Start(Trigger trigger, long monotonicMillis) {}

  private final EngineHost host;

  /** The oldest first. */
  private final SequencedMap<Long, Start> startsByInstanceKey = new LinkedHashMap<>();

  private final Map<Trigger, Integer> countsByTrigger = new HashMap<>();

  UnfinishedStarts(EngineHost host) {
    this.host = host;
  }

  /**
   * Whether {@code request} must wait at its gateway. A retry may only be asking for its result.
   */
  public boolean refusesRequest(Request request) {
    return startsByInstanceKey.size() >= MAX_COUNT_PER_TRIGGER
        && !request.getIsRetry()
        && countsByTrigger.getOrDefault(findTrigger(request), 0) >= MAX_COUNT_PER_TRIGGER;
  }

  public void addInstance(Request request, long instanceKey) {
    Trigger trigger = findTrigger(request);
    if (trigger != null
        && startsByInstanceKey.putIfAbsent(
                instanceKey, new Start(trigger, host.getMonotonicMillis()))
            == null) {
      countsByTrigger.merge(trigger, 1, Integer::sum);
    }
  }

  /** The instance has no stored steps any more. */
  public void removeInstance(long instanceKey) {
    Start start = startsByInstanceKey.isEmpty() ? null : startsByInstanceKey.remove(instanceKey);
    if (start != null) {
      countsByTrigger.computeIfPresent(
          start.trigger(), (_, count) -> count == 1 ? null : count - 1);
    }
  }

  void releaseSlots(SlotRange slots) {
    List.copyOf(startsByInstanceKey.keySet()).stream()
        .filter(key -> Slots.containsSlot(slots, Keys.getSlot(key)))
        .forEach(this::removeInstance);
  }

  /** No call waits for longer. */
  void onTick() {
    while (!startsByInstanceKey.isEmpty()
        && host.getMonotonicMillis() - startsByInstanceKey.firstEntry().getValue().monotonicMillis()
            >= Limits.MAX_RETRY_MILLIS) {
      removeInstance(startsByInstanceKey.firstEntry().getKey());
    }
  }

  private static @Nullable Trigger findTrigger(Request request) {
    if (request.hasCreateInstance()) {
      CreateInstance creation = request.getCreateInstance();
      return new Trigger(
          request.getCommandCase(), creation.getDefinitionKey(), creation.getProcessId());
    }
    return request.hasPublishMessage()
        ? new Trigger(request.getCommandCase(), 0, request.getPublishMessage().getName())
        : null;
  }
}
