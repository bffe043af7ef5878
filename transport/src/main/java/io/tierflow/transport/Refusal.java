package io.tierflow.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;

/** The last frame to a process that is not accepted as its node, for that process's log. */
record Refusal(String reason) {
  static final int MAX_BYTES = 1024;

  void writeFrame(ByteBuf target) {
    byte[] bytes = reason.getBytes(US_ASCII);
    FrameType.REFUSAL.writeHeader(target, bytes.length);
    target.writeBytes(bytes);
  }

  static Refusal decodePayload(ByteBuf payload) {
    return new Refusal(payload.toString(US_ASCII).replaceAll("[^ -~]", "?"));
  }
}
