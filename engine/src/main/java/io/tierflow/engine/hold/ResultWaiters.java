package io.tierflow.engine.hold;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.GatewayId;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.SlotRange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The calls that wait for an instance to end. A gateway repeats a call whose wait was lost. */
public final class ResultWaiters {
  private static final int MAX_WAITER_COUNT = 200_000;
  private static final long EXPIRY_INTERVAL_MILLIS = 1_000;

  private final EngineHost host;

  /** For each instance key, the monotonic deadline of each call. */
  private final Map<Long, Map<Call, Long>> deadlines = new LinkedHashMap<>();

  private int waiterCount;
  private long nextExpiryMillis;

  public record Call(GatewayId gateway, long callId) {}

  public ResultWaiters(EngineHost host) {
    this.host = host;
  }

  public boolean isFull() {
    return waiterCount >= MAX_WAITER_COUNT;
  }

  public void addWaiter(Call call, long key, long timeoutMillis) {
    long nowMillis = host.getMonotonicMillis();
    long deadlineMillis = nowMillis + Math.clamp(timeoutMillis, 0, Integer.MAX_VALUE);
    Map<Call, Long> calls = deadlines.computeIfAbsent(key, _ -> new LinkedHashMap<>());
    if (calls.put(call, deadlineMillis) == null) {
      waiterCount++;
    }
  }

  public void answerWaiters(long key, Response response) {
    removeWaiters(key).forEach(call -> sendResponse(call, response));
  }

  public void onTick() {
    long nowMillis = host.getMonotonicMillis();
    if (waiterCount == 0 || nowMillis < nextExpiryMillis) {
      return;
    }
    nextExpiryMillis = nowMillis + EXPIRY_INTERVAL_MILLIS;
    deadlines.values().forEach(calls -> calls.values().removeIf(end -> end < nowMillis));
    deadlines.values().removeIf(Map::isEmpty);
    waiterCount = deadlines.values().stream().mapToInt(Map::size).sum();
  }

  /** Refuses the calls for released slots, so that their gateways repeat them at the new owner. */
  public void releaseSlots(SlotRange slots) {
    Response refusal = Response.newBuilder().setStatus(Response.Status.SLOT_NOT_OWNED).build();
    for (long key : List.copyOf(deadlines.keySet())) {
      if (Slots.containsSlot(slots, Keys.getSlot(key))) {
        answerWaiters(key, refusal);
      }
    }
  }

  private Set<Call> removeWaiters(long key) {
    Map<Call, Long> calls = Objects.requireNonNullElse(deadlines.remove(key), Map.of());
    waiterCount -= calls.size();
    return calls.keySet();
  }

  private void sendResponse(Call call, Response response) {
    host.sendResponse(call.gateway(), response.toBuilder().setCallId(call.callId()).build());
  }
}
