package io.tierflow.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import io.tierflow.protocol.FeatureLevels;

/**
 * The first frame in each direction. A node repeats it when it learns its cluster id.
 *
 * @param expectedNodeId the node that the sender means to reach, or {@link #ANY_NODE}
 * @param clusterId 0 until the sender has joined a cluster
 */
record Handshake(int nodeId, int expectedNodeId, long clusterId, PeerAddress address) {
  static final int ANY_NODE = -1;
  static final int MAX_BYTES = 512;

  private static final int MAGIC = 0x54464C57; // "TFLW"

  /** Two nodes connect if their ranges overlap. The layout up to the range never changes. */
  private static final int MIN_WIRE_VERSION = FeatureLevels.SUPPORTED.getMin();

  private static final int MAX_WIRE_VERSION = FeatureLevels.SUPPORTED.getMax();
  private static final int FIXED_BYTES = 28;

  void writeFrame(ByteBuf target) {
    byte[] addressBytes = address.toString().getBytes(US_ASCII);
    FrameType.HANDSHAKE.writeHeader(target, FIXED_BYTES + addressBytes.length);
    target.writeInt(MAGIC);
    target
        .writeInt(MIN_WIRE_VERSION)
        .writeInt(MAX_WIRE_VERSION)
        .writeInt(nodeId)
        .writeInt(expectedNodeId);
    target.writeLong(clusterId).writeBytes(addressBytes);
  }

  static Handshake decodePayload(ByteBuf payload) {
    int magic = payload.readableBytes() < FIXED_BYTES ? 0 : payload.readInt();
    if (magic != MAGIC) {
      throw new CorruptedFrameException("the peer is not a Tierflow node");
    }
    int minVersion = payload.readInt();
    // Version 1 sent no range.
    int maxVersion = minVersion == 1 ? 1 : payload.readInt();
    if (minVersion > MAX_WIRE_VERSION || maxVersion < MIN_WIRE_VERSION) {
      throw new CorruptedFrameException(
          "the peer supports wire versions %d to %d, and this node versions %d to %d"
              .formatted(minVersion, maxVersion, MIN_WIRE_VERSION, MAX_WIRE_VERSION));
    }
    return new Handshake(
        payload.readInt(),
        payload.readInt(),
        payload.readLong(),
        PeerAddress.parseAddress(payload.toString(US_ASCII)));
  }
}
