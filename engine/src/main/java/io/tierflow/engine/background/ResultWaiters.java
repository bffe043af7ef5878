package io.tierflow.engine.background;

import io.tierflow.engine.EngineHost;
import io.tierflow.engine.GatewayId;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.SlotRange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The calls that wait for an instance to end or to apply a message. A gateway repeats a call whose
 * wait was lost.
 */
public final class ResultWaiters {
  private static final int MAX_WAITER_COUNT = 200_000;
  private static final long EXPIRY_INTERVAL_MILLIS = 1_000;

  private final EngineHost host;

  /** For each instance or message key, the monotonic deadline of each call. */
  private final Map<Long, Map<Call, Long>> deadlines = new LinkedHashMap<>();

  private int waiterCount;
  private long nextExpiryMillis;

  private record Call(GatewayId gateway, long callId) {}

  public ResultWaiters(EngineHost host) {
    this.host = host;
  }

  public boolean isFull() {
    return waiterCount >= MAX_WAITER_COUNT;
  }

  public void addWaiter(GatewayId gateway, long callId, long key, long timeoutMillis) {
    long nowMillis = host.getMonotonicMillis();
    long deadlineMillis = nowMillis + Math.clamp(timeoutMillis, 0, Integer.MAX_VALUE);
    Map<Call, Long> calls = deadlines.computeIfAbsent(key, _ -> new LinkedHashMap<>());
    if (calls.put(new Call(gateway, callId), deadlineMillis) == null) {
      waiterCount++;
    }
  }

  public void answerWaiters(long key, Response response) {
    Map<Call, Long> calls = deadlines.remove(key);
    if (calls != null) {
      waiterCount -= calls.size();
      for (Call call : calls.keySet()) {
        host.sendResponse(call.gateway(), response.toBuilder().setCallId(call.callId()).build());
      }
    }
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
      if (Slots.contains(slots, Keys.getSlot(key))) {
        answerWaiters(key, refusal);
      }
    }
  }
}
