package io.tierflow.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;

/**
 * The last frame to a process that is not accepted as its node.
 *
 * @param isDuplicate whether another process of that node answered at its address
 */
record Refusal(boolean isDuplicate, String reason) {
  static final int MAX_BYTES = 1024;

  void writeFrame(ByteBuf target) {
    byte[] bytes = reason.getBytes(US_ASCII);
    FrameType.REFUSAL.writeHeader(target, 1 + bytes.length);
    target.writeBoolean(isDuplicate).writeBytes(bytes);
  }

  static Refusal decodePayload(ByteBuf payload) {
    return new Refusal(payload.readBoolean(), payload.toString(US_ASCII).replaceAll("[^ -~]", "?"));
  }
}
