package io.tierflow.control;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.ControlMessage;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.runtime.EventLoop;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Forwards requests to the control leader and repeats them until they are answered. A caller gets
 * its response once the node's own copy of the metadata shows the effect.
 */
final class CallClient {
  /** Also bounds the responses that the control group stores for this node. */
  static final int MAX_PENDING_CALLS = 1_024;

  private static final long MAX_PENDING_BYTES = 64 << 20;

  /** A deployment's process ids and names come on top of its contents. */
  private static final int MAX_REQUEST_BYTES = 2 * Limits.MAX_PAYLOAD_BYTES;

  private static final long RESEND_MILLIS = 500;

  private static final class PendingCall {
    final ControlRequest request;
    final Consumer<ControlResponse> callback;
    final EventLoop.Timer timeout;
    @Nullable ControlResponse response;
    long resendAtMillis;
    boolean wasSent;

    PendingCall(
        ControlRequest request, Consumer<ControlResponse> callback, EventLoop.Timer timeout) {
      this.request = request;
      this.callback = callback;
      this.timeout = timeout;
    }
  }

  private final ControlChannel channel;
  private final MetadataCopy copy;
  private final HeartbeatSender heartbeats;
  private final long incarnation;
  private final NavigableMap<Long, PendingCall> callById = new TreeMap<>();
  private long nextCallId = 1;
  private long pendingBytes;

  CallClient(ControlChannel channel, MetadataCopy copy, HeartbeatSender heartbeats) {
    this.channel = channel;
    this.copy = copy;
    this.heartbeats = heartbeats;
    incarnation = channel.createNonce();
  }

  static ControlResponse createFailure(ControlResponse.Status status, String message) {
    return ControlResponse.newBuilder().setStatus(status).setErrorMessage(message).build();
  }

  void submitRequest(
      ControlRequest request, long timeoutMillis, Consumer<ControlResponse> callback) {
    EventLoop loop = channel.context.loop();
    ControlResponse failure = checkLimits(request);
    if (failure != null) {
      loop.execute(() -> callback.accept(failure));
      return;
    }
    long callId = nextCallId++;
    PendingCall call =
        new PendingCall(
            request,
            callback,
            loop.schedule(
                MILLISECONDS.toNanos(timeoutMillis), () -> expireCall(callId, timeoutMillis)));
    callById.put(callId, call);
    pendingBytes += request.getSerializedSize();
    sendCall(callId, call);
  }

  void onReply(ControlMessage.CallReply reply) {
    PendingCall call = callById.get(reply.getCallId());
    if (call != null && reply.getIncarnation() == incarnation) {
      call.response = reply.getResponse();
      completeIfVisible(reply.getCallId());
    }
  }

  void onMetadataPublished() {
    List.copyOf(callById.keySet()).forEach(this::completeIfVisible);
  }

  void resendAllCalls() {
    callById.forEach(this::sendCall);
  }

  void onTick() {
    callById.forEach((callId, call) -> {
      if (channel.getNowMillis() >= call.resendAtMillis) {
        sendCall(callId, call);
      }
    });
  }

  private @Nullable ControlResponse checkLimits(ControlRequest request) {
    int bytes = request.getSerializedSize();
    if (bytes > MAX_REQUEST_BYTES) {
      return createFailure(
          ControlResponse.Status.REFUSED,
          "the request has %d bytes; the limit is %d".formatted(bytes, MAX_REQUEST_BYTES));
    }
    long callCount = callById.isEmpty() ? 0 : nextCallId - callById.firstKey();
    if (callCount >= MAX_PENDING_CALLS || pendingBytes + bytes > MAX_PENDING_BYTES) {
      return createFailure(
          ControlResponse.Status.OVERLOADED,
          "%d control requests of %d bytes are pending on this node; retry later"
              .formatted(callById.size(), pendingBytes));
    }
    return null;
  }

  private void sendCall(long callId, PendingCall call) {
    if (call.response != null || heartbeats.getChallenge() == 0) {
      return;
    }
    call.wasSent = true;
    // One more millisecond for each 16 KB keeps repeats of large deployments out of the queues.
    call.resendAtMillis = channel.getNowMillis() + RESEND_MILLIS + (pendingBytes >> 14);
    channel.sendToLeader(
        ControlMessage.newBuilder()
            .setCall(
                ControlMessage.Call.newBuilder()
                    .setIncarnation(incarnation)
                    .setCallId(callId)
                    .setLowestPendingId(callById.firstKey())
                    .setChallenge(heartbeats.getChallenge())
                    .setRequest(call.request)));
  }

  private void completeIfVisible(long callId) {
    PendingCall call = callById.get(callId);
    ControlResponse response = call == null ? null : call.response;
    if (response != null
        && copy.getPublished().getIndex() >= response.getMetadataIndex()
        && findPartitionsBehind(response).isEmpty()) {
      completeCall(callId, response);
    }
  }

  /** Ignores a partition that has no slot or move: no move starts before it has caught up. */
  private List<Integer> findPartitionsBehind(ControlResponse response) {
    Metadata metadata = copy.getPublished();
    BitSet servingIds = new BitSet();
    metadata.getSlotMapList().forEach(owner -> servingIds.set(owner.getPartitionId()));
    metadata.getMovesList().forEach(move -> servingIds.set(move.getTargetPartitionId()));
    return metadata.getGroupsList().stream()
        .filter(group ->
            servingIds.get(group.getGroupId())
                && group.getDeploymentSequence() < response.getDeployment().getSequence())
        .map(Group::getGroupId)
        .limit(20)
        .toList();
  }

  private void expireCall(long callId, long timeoutMillis) {
    PendingCall call = requireNonNull(callById.get(callId));
    if (!call.wasSent) {
      completeCall(
          callId,
          createFailure(
              ControlResponse.Status.UNAVAILABLE,
              "This node has not joined a cluster or reached its control leader. The request had no effect"));
      return;
    }
    ControlResponse response = call.response;
    String cause =
        response == null || findPartitionsBehind(response).isEmpty()
            ? "the control leader did not answer, so the outcome is unknown"
            : "the deployment is committed, but groups %s have not installed it"
                .formatted(findPartitionsBehind(response));
    completeCall(
        callId,
        createFailure(
            ControlResponse.Status.TIMEOUT,
            "timeout after %d ms: %s".formatted(timeoutMillis, cause)));
  }

  private void completeCall(long callId, ControlResponse response) {
    PendingCall call = requireNonNull(callById.remove(callId));
    call.timeout.cancel();
    pendingBytes -= call.request.getSerializedSize();
    call.callback.accept(response);
  }
}
