package io.tierflow.transport;

import com.google.protobuf.CodedOutputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tierflow.protocol.schema.Envelope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The unsent envelopes for one peer. Heartbeats overtake everything, even a partly sent envelope;
 * all other envelopes keep their order.
 */
final class SendQueue {
  /** An envelope of any size is accepted while less than this is queued. */
  static final long MAX_QUEUED_BYTES = 48 << 20;

  private static final int MAX_HEARTBEAT_COUNT = 256;

  /** Approximates the heap objects of an envelope, so that small ones are bounded too. */
  private static final int ENVELOPE_OVERHEAD_BYTES = 128;

  private final ArrayDeque<Envelope> heartbeats = new ArrayDeque<>();
  private final ArrayDeque<Envelope> envelopes = new ArrayDeque<>();
  private long queuedBytes;

  /** The serialized first envelope, while it is being sent in fragments. */
  private byte @Nullable [] fragmented;

  private int fragmentOffset;

  /** Returns false, and drops {@code envelope}, if the queue is full. */
  boolean offerEnvelope(Envelope envelope) {
    Envelope content = envelope;
    while (content.hasRelayed()) {
      content = content.getRelayed().getEnvelope();
    }
    if ((content.hasHeartbeat() || content.hasHealthProbe() || content.hasLinkReport())
        && envelope.getSerializedSize() <= FrameType.MAX_PAYLOAD_BYTES) {
      if (heartbeats.size() == MAX_HEARTBEAT_COUNT) {
        removeFirst(heartbeats);
      }
      heartbeats.add(envelope);
    } else if (queuedBytes < MAX_QUEUED_BYTES) {
      envelopes.add(envelope);
    } else {
      return false;
    }
    queuedBytes += envelope.getSerializedSize() + ENVELOPE_OVERHEAD_BYTES;
    return true;
  }

  boolean isEmpty() {
    return heartbeats.isEmpty() && envelopes.isEmpty();
  }

  /** Sends a partly sent envelope from its start again, for another connection. */
  void restartFragments() {
    fragmentOffset = 0;
  }

  void clearEnvelopes() {
    heartbeats.clear();
    envelopes.clear();
    queuedBytes = 0;
    fragmented = null;
    fragmentOffset = 0;
  }

  /** Removes frames, at least one, until they total {@code targetBytes}. */
  ByteBuf encodeFrames(ByteBufAllocator allocator, int targetBytes) {
    ByteBuf buffer =
        allocator.ioBuffer((int) Math.min(queuedBytes, targetBytes + FrameType.MAX_PAYLOAD_BYTES));
    while (!heartbeats.isEmpty()) {
      writeEnvelope(buffer, removeFirst(heartbeats));
    }
    while (!envelopes.isEmpty() && buffer.readableBytes() < targetBytes) {
      if (envelopes.element().getSerializedSize() <= FrameType.MAX_PAYLOAD_BYTES) {
        writeEnvelope(buffer, removeFirst(envelopes));
      } else {
        writeFragment(buffer);
      }
    }
    return buffer;
  }

  private Envelope removeFirst(ArrayDeque<Envelope> queue) {
    Envelope envelope = queue.remove();
    queuedBytes -= envelope.getSerializedSize() + ENVELOPE_OVERHEAD_BYTES;
    return envelope;
  }

  private static void writeEnvelope(ByteBuf buffer, Envelope envelope) {
    int sizeBytes = envelope.getSerializedSize();
    // Protobuf's encoder for direct buffers takes longer for small fields than this copy does.
    byte[] bytes = FrameType.getScratchArray();
    try {
      envelope.writeTo(CodedOutputStream.newInstance(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    FrameType.ENVELOPE.writeHeader(buffer, sizeBytes);
    buffer.writeBytes(bytes, 0, sizeBytes);
  }

  private void writeFragment(ByteBuf buffer) {
    if (fragmented == null) {
      fragmented = envelopes.element().toByteArray();
    }
    int sizeBytes = Math.min(fragmented.length - fragmentOffset, FrameType.MAX_PAYLOAD_BYTES);
    boolean last = fragmentOffset + sizeBytes == fragmented.length;
    FrameType type = fragmentOffset == 0 ? FrameType.FIRST_FRAGMENT : FrameType.FRAGMENT;
    (last ? FrameType.LAST_FRAGMENT : type).writeHeader(buffer, sizeBytes);
    buffer.writeBytes(fragmented, fragmentOffset, sizeBytes);
    fragmentOffset += sizeBytes;
    if (last) {
      removeFirst(envelopes);
      fragmented = null;
      fragmentOffset = 0;
    }
  }
}
