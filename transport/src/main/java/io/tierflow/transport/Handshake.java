package io.tierflow.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;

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
  private static final int WIRE_VERSION = 1;
  private static final int FIXED_BYTES = 24;

  void writeFrame(ByteBuf target) {
    byte[] addressBytes = address.toString().getBytes(US_ASCII);
    FrameType.HANDSHAKE.writeHeader(target, FIXED_BYTES + addressBytes.length);
    target.writeInt(MAGIC).writeInt(WIRE_VERSION).writeInt(nodeId).writeInt(expectedNodeId);
    target.writeLong(clusterId).writeBytes(addressBytes);
  }

  static Handshake decodePayload(ByteBuf payload) {
    if (payload.readableBytes() < FIXED_BYTES || payload.readInt() != MAGIC) {
      throw new CorruptedFrameException("the peer is not a Tierflow node");
    }
    int version = payload.readInt();
    if (version != WIRE_VERSION) {
      throw new CorruptedFrameException(
          "the peer uses wire version " + version + ", and this node version " + WIRE_VERSION);
    }
    return new Handshake(
        payload.readInt(),
        payload.readInt(),
        payload.readLong(),
        PeerAddress.parseAddress(payload.toString(US_ASCII)));
  }
}
