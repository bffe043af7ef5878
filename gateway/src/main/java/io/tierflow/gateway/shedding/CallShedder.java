package io.tierflow.gateway.shedding;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.routing.AdmissionGates;
import io.tierflow.gateway.routing.RoutingFailures;
import io.tierflow.protocol.Slots;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the excess publications and creations of one connection on their first DATA frame, before
 * they are parsed. See journal/load-shedding.md.
 */
public final class CallShedder {
  private static final Status OVERLOAD_REFUSAL = createStatus(RoutingFailures.OVERLOADED);
  private static final Status SIZE_REFUSAL = createStatus(RoutingFailures.TOO_MANY_LARGE_CALLS);

  private static final long PROBE_INTERVAL_MILLIS = 10;

  /** A compression flag and a length precede each message. */
  private static final int MESSAGE_PREFIX_BYTES = 5;

  /** Clients write the name and the key first. */
  private static final int MAX_SEARCHED_BYTES = 1 << 10;

  private static final int CORRELATION_KEY_TAG =
      PublishMessageRequest.CORRELATIONKEY_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  /** Only the calls that add work are refused here. */
  public enum CallKind {
    PUBLICATION,
    CREATION,
    OTHER
  }

  private final AdmissionGates gates;
  private final LongConsumer pingSender;
  private final Channel channel;
  private final ConnectionDelay delay = new ConnectionDelay(System.nanoTime());
  private boolean isProbing;

  /** {@code pingSender} sends a PING with the given payload on {@code channel}. */
  public CallShedder(AdmissionGates gates, Channel channel, LongConsumer pingSender) {
    this.channel = channel;
    this.gates = gates;
    this.pingSender = pingSender;
  }

  public static CallKind getKind(MethodDescriptor<?, ?> method) {
    if (method.equals(GatewayGrpc.getPublishMessageMethod())) {
      return CallKind.PUBLICATION;
    }
    return method.equals(GatewayGrpc.getCreateProcessInstanceMethod())
            || method.equals(GatewayGrpc.getCreateProcessInstanceWithResultMethod())
        ? CallKind.CREATION
        : CallKind.OTHER;
  }

  /** Returns the latest time at which the client can have sent the call's headers. */
  public long countCall(CallKind kind, long nowNanos) {
    long sentNanos = nowNanos - delay.getDelayNanos(nowNanos);
    if (kind != CallKind.OTHER && delay.countCall(nowNanos)) {
      pingSender.accept(nowNanos);
      if (!isProbing) {
        isProbing = true;
        scheduleProbe();
      }
    }
    return sentNanos;
  }

  /** The event loop has read {@code byteCount} bytes from the connection in one iteration. */
  public void recordRead(long byteCount) {
    delay.recordRead(byteCount, System.nanoTime());
  }

  private void scheduleProbe() {
    var _ = channel.eventLoop().schedule(this::probeSocket, PROBE_INTERVAL_MILLIS, MILLISECONDS);
  }

  private void probeSocket() {
    isProbing = delay.probeSocket(System.nanoTime()) && channel.isActive();
    if (isProbing) {
      scheduleProbe();
    }
  }

  /** Returns false if {@code payload} is not that of an open PING. */
  public boolean acknowledgePing(long payload) {
    return delay.acknowledgePing(payload, System.nanoTime());
  }

  /** Returns the refusal of the call whose first frame is {@code data}, or null to admit it. */
  public @Nullable Status checkCall(
      CallKind kind, long sentNanos, long timeoutNanos, long messageBytes, ByteBuf data) {
    if (kind == CallKind.OTHER) {
      return null;
    }
    if (!gates.tryAdmitSize(messageBytes)) {
      return SIZE_REFUSAL;
    }
    return tryAdmit(kind, sentNanos, timeoutNanos, data) ? null : OVERLOAD_REFUSAL;
  }

  private boolean tryAdmit(CallKind kind, long sentNanos, long timeoutNanos, ByteBuf data) {
    long nowNanos = System.nanoTime();
    long delayNanos = nowNanos - sentNanos;
    if (gates.isClusterOverloaded()) {
      delay.recordOverload(nowNanos);
    }
    if (delay.isTooLate(delayNanos, timeoutNanos, nowNanos)) {
      gates.countRefusal();
      return false;
    }
    if (!gates.hasCongestion()) {
      return true;
    }
    long remainingMillis = NANOSECONDS.toMillis(Math.max(0, timeoutNanos - delayNanos));
    if (kind == CallKind.CREATION) {
      return gates.tryAdmitCreation(
          ThreadLocalRandom.current().nextInt(Slots.COUNT), remainingMillis);
    }
    String key = findCorrelationKey(data);
    return key == null
        || gates.tryAdmitMessage(Slots.getSlotOfCorrelationKey(key), remainingMillis);
  }

  /** Returns null unless the first DATA frame of a publication shows its correlation key. */
  private static @Nullable String findCorrelationKey(ByteBuf data) {
    int length = Math.min(data.readableBytes() - MESSAGE_PREFIX_BYTES, MAX_SEARCHED_BYTES);
    if (length <= 0 || data.getByte(data.readerIndex()) != 0) {
      return null;
    }
    CodedInputStream fields =
        CodedInputStream.newInstance(
            ByteBufUtil.getBytes(data, data.readerIndex() + MESSAGE_PREFIX_BYTES, length));
    try {
      for (int tag = fields.readTag(); tag != 0; tag = fields.readTag()) {
        if (tag == CORRELATION_KEY_TAG) {
          return fields.readString();
        }
        fields.skipField(tag);
      }
      return null;
    } catch (IOException _) {
      return null;
    }
  }

  private static Status createStatus(CallResult refusal) {
    return Status.RESOURCE_EXHAUSTED.withDescription(refusal.response().getErrorMessage());
  }
}
