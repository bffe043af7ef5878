package io.tierflow.partition.command;

import io.tierflow.engine.api.GatewayId;
import io.tierflow.protocol.CallIds;
import io.tierflow.protocol.schema.Request;
import java.util.HashMap;
import java.util.Map;

/**
 * The calls on which a leader has yet to work: those that wait for their transaction, and searches
 * until their response. A gateway asks about a call instead of repeating it, and a repeat takes its
 * original's position, so a slow leader gets no additional work.
 */
public final class OpenCalls {
  /** One call, in its latest attempt. */
  static final class OpenCall {
    final GatewayId gateway;
    private final CallKey key;
    private Request request;
    private long deadlineMillis;

    private OpenCall(GatewayId gateway, Request request, long deadlineMillis) {
      this.gateway = gateway;
      this.key = createKey(gateway, request.getCallId());
      this.request = request;
      this.deadlineMillis = deadlineMillis;
    }

    Request getRequest() {
      return request;
    }

    /** Returns whether the gateway no longer waits for a response. */
    boolean isAbandoned(long nowMillis) {
      return nowMillis >= deadlineMillis;
    }
  }

  private record CallKey(GatewayId gateway, long callNumber) {
    @Override
    public boolean equals(Object other) {
      return other instanceof CallKey key
          && key.callNumber == callNumber
          && key.gateway.equals(gateway);
    }

    @Override
    public int hashCode() {
      return 31 * Long.hashCode(callNumber) + gateway.nodeId();
    }
  }

  private final Map<CallKey, OpenCall> calls = new HashMap<>();

  /** The calls that have left the queue. */
  private final Map<CallKey, OpenCall> searches = new HashMap<>();

  /** Returns false unless an attempt of this call is queued. The later of the two will run. */
  boolean tryMergeRepeat(GatewayId gateway, Request request, long deadlineMillis) {
    OpenCall original = calls.get(createKey(gateway, request.getCallId()));
    if (original != null && request.getCallId() >= original.request.getCallId()) {
      original.request = request;
      original.deadlineMillis = deadlineMillis;
    }
    return original != null;
  }

  OpenCall addCall(GatewayId gateway, Request request, long deadlineMillis) {
    OpenCall call = new OpenCall(gateway, request, deadlineMillis);
    if (call.key.callNumber() != 0) {
      calls.put(call.key, call);
    }
    return call;
  }

  /** Call when the transaction of {@code call} has succeeded, failed or been skipped. */
  void dequeueCall(OpenCall call) {
    calls.remove(call.key, call);
  }

  /** Keeps {@code call} open after its transaction. It replaces an earlier attempt's search. */
  void addSearch(OpenCall call) {
    searches.put(call.key, call);
  }

  void onResponse(GatewayId gateway, long callId) {
    if (!searches.isEmpty() && hasSearch(gateway, callId)) {
      searches.remove(createKey(gateway, callId));
    }
  }

  /** Returns false if the search was answered or replaced, or has been removed as abandoned. */
  boolean hasSearch(GatewayId gateway, long callId) {
    OpenCall search = searches.get(createKey(gateway, callId));
    return search != null && search.request.getCallId() == callId;
  }

  boolean isOpen(GatewayId gateway, long callId) {
    OpenCall queued = calls.get(createKey(gateway, callId));
    return (queued != null && queued.request.getCallId() == callId) || hasSearch(gateway, callId);
  }

  void cancelCall(GatewayId gateway, long callId) {
    CallKey key = createKey(gateway, callId);
    searches.remove(key);
    OpenCall queued = calls.get(key);
    if (queued != null) {
      queued.deadlineMillis = Long.MIN_VALUE;
    }
  }

  public void removeAbandonedSearches(long nowMillis) {
    searches.values().removeIf(search -> search.isAbandoned(nowMillis));
  }

  private static CallKey createKey(GatewayId gateway, long callId) {
    return new CallKey(gateway, CallIds.getCallNumber(callId));
  }
}
