package io.tierflow.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.Envelope;
import java.util.List;

/**
 * Decodes a connection's bytes into a {@link Handshake} and then the other frames. It holds only
 * bytes that have arrived: no length field causes an allocation.
 */
final class FrameDecoder extends ByteToMessageDecoder {
  private boolean handshakeReceived;
  private boolean failed;
  private ByteString fragments = ByteString.EMPTY;

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws InvalidProtocolBufferException {
    if (failed) {
      input.skipBytes(input.readableBytes());
    } else if (input.readableBytes() >= FrameType.HEADER_BYTES) {
      failed = true;
      decodeFrame(input, output);
      failed = false;
    }
  }

  private void decodeFrame(ByteBuf input, List<Object> output)
      throws InvalidProtocolBufferException {
    FrameType type = FrameType.decodeType(input.getUnsignedByte(input.readerIndex()));
    int payloadBytes = input.getUnsignedMedium(input.readerIndex() + 1);
    validateHeader(type, payloadBytes);
    if (input.readableBytes() < FrameType.HEADER_BYTES + payloadBytes) {
      return;
    }
    ByteBuf payload = input.skipBytes(FrameType.HEADER_BYTES).readSlice(payloadBytes);
    switch (type) {
      case HANDSHAKE -> {
        output.add(Handshake.decodePayload(payload));
        handshakeReceived = true;
      }
      case IDENTITY -> output.add(ProcessIdentity.decodePayload(payload));
      case TOKEN_PROOF -> output.add(TokenProof.decodePayload(payload));
      case REFUSAL -> output.add(Refusal.decodePayload(payload));
      case ENVELOPE -> output.add(parseEnvelope(copyPayload(payload), payloadBytes));
      case FIRST_FRAGMENT -> fragments = ByteString.copyFrom(payload.nioBuffer());
      case FRAGMENT -> fragments = fragments.concat(ByteString.copyFrom(payload.nioBuffer()));
      case LAST_FRAGMENT -> {
        fragments = fragments.concat(ByteString.copyFrom(payload.nioBuffer()));
        output.add(parseEnvelope(fragments.toByteArray(), fragments.size()));
        fragments = ByteString.EMPTY;
      }
    }
  }

  /**
   * The entries of a Raft message stay views of {@code bytes} on their way to the log and the
   * store. Other payloads are copied, because one that is kept for long would retain its whole
   * batch.
   */
  private static Envelope parseEnvelope(byte[] bytes, int sizeBytes)
      throws InvalidProtocolBufferException {
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes, 0, sizeBytes).newCodedInput();
    input.enableAliasing(sizeBytes > 0 && isRaftTag(bytes[0]));
    Envelope envelope = Envelope.parser().parseFrom(input);
    input.checkLastTagWas(0);
    return envelope;
  }

  /** The next call on this thread overwrites the result, unless its envelope will have views. */
  private static byte[] copyPayload(ByteBuf payload) {
    int sizeBytes = payload.readableBytes();
    byte[] bytes =
        sizeBytes > 0 && isRaftTag(payload.getByte(0))
            ? new byte[sizeBytes]
            : FrameType.getScratchArray();
    payload.getBytes(0, bytes, 0, sizeBytes);
    return bytes;
  }

  private static boolean isRaftTag(byte tag) {
    return WireFormat.getTagFieldNumber(tag) == Envelope.RAFT_FIELD_NUMBER;
  }

  private void validateHeader(FrameType type, int payloadBytes) {
    if (!handshakeReceived && type != FrameType.HANDSHAKE) {
      throw new CorruptedFrameException("a frame of type " + type + " precedes the handshake");
    }
    int maxBytes =
        switch (type) {
          case HANDSHAKE -> Handshake.MAX_BYTES;
          case IDENTITY -> ProcessIdentity.MAX_BYTES;
          case TOKEN_PROOF -> TokenProof.MAX_BYTES;
          case REFUSAL -> Refusal.MAX_BYTES;
          case ENVELOPE, FIRST_FRAGMENT -> FrameType.MAX_PAYLOAD_BYTES;
          case FRAGMENT, LAST_FRAGMENT ->
              Math.min(FrameType.MAX_PAYLOAD_BYTES, Limits.MAX_ENVELOPE_BYTES - fragments.size());
        };
    if (payloadBytes > maxBytes) {
      throw new CorruptedFrameException(
          "a frame of type "
              + type
              + " has "
              + payloadBytes
              + " bytes, above the limit of "
              + maxBytes);
    }
  }
}
