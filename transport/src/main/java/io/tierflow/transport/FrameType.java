package io.tierflow.transport;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;

/**
 * A frame is one byte of type, three bytes of payload length and the payload. A large envelope is
 * split into fragments, between which whole envelopes may be sent.
 */
enum FrameType {
  HANDSHAKE(1),
  ENVELOPE(2),
  /** Discards the fragments of an envelope that the sender did not complete. */
  FIRST_FRAGMENT(3),
  FRAGMENT(4),
  LAST_FRAGMENT(5),
  IDENTITY(6),
  REFUSAL(7),
  TOKEN_PROOF(8);

  static final int HEADER_BYTES = 4;
  static final int MAX_PAYLOAD_BYTES = 256 << 10;

  private static final FrameType[] TYPES = values();

  private static final ThreadLocal<byte[]> SCRATCH_ARRAYS =
      ThreadLocal.withInitial(() -> new byte[MAX_PAYLOAD_BYTES]);

  private final int code;

  FrameType(int code) {
    this.code = code;
  }

  void writeHeader(ByteBuf target, int payloadBytes) {
    target.writeByte(code).writeMedium(payloadBytes);
  }

  /** Returns the calling thread's array for one payload, which the next caller overwrites. */
  static byte[] getScratchArray() {
    return SCRATCH_ARRAYS.get();
  }

  static FrameType decodeType(int code) {
    for (FrameType type : TYPES) {
      if (type.code == code) {
        return type;
      }
    }
    throw new CorruptedFrameException(
        "unknown frame type "
            + code
            + "; check the port and that both nodes have the same TLS setting");
  }
}
