package io.tierflow.transport;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.ArrayList;
import java.util.List;

/**
 * The frame after the first {@link Handshake}. A copy of a data directory has the node id and the
 * cluster id of its original, so only this frame distinguishes their processes.
 *
 * @param incarnation random per process, and never 0
 * @param isVerification whether the sender dialled only to learn which process listens here
 * @param supersededIncarnations processes of any node that a successor has replaced
 */
record ProcessIdentity(
    long incarnation, boolean isVerification, List<Long> supersededIncarnations) {
  static final int MAX_SUPERSEDED_COUNT = 256;

  private static final int FIXED_BYTES = Long.BYTES + 1;
  static final int MAX_BYTES = FIXED_BYTES + MAX_SUPERSEDED_COUNT * Long.BYTES;

  void writeFrame(ByteBuf target) {
    FrameType.IDENTITY.writeHeader(
        target, FIXED_BYTES + supersededIncarnations.size() * Long.BYTES);
    target.writeLong(incarnation).writeBoolean(isVerification);
    supersededIncarnations.forEach(target::writeLong);
  }

  static ProcessIdentity decodePayload(ByteBuf payload) {
    long incarnation = payload.readableBytes() < FIXED_BYTES ? 0 : payload.readLong();
    if (incarnation == 0) {
      throw new CorruptedFrameException("the identity frame has no incarnation");
    }
    boolean isVerification = payload.readBoolean();
    List<Long> superseded = new ArrayList<>();
    while (payload.readableBytes() >= Long.BYTES) {
      superseded.add(payload.readLong());
    }
    return new ProcessIdentity(incarnation, isVerification, superseded);
  }
}
