package io.tierflow.gateway.grpc.transport;

import static java.util.Objects.requireNonNull;

import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the responses of one connection. A frame that need not wait for a window is appended to
 * one buffer per flush, because the encoder's buffers, promises and queue entries cost more than a
 * small call itself. This handler follows the encoder, so that their frames keep their order.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The results are the given promises.
final class ResponseWriter extends ChannelOutboundHandlerAdapter {
  /** A compression flag and a length precede each message. */
  static final int MESSAGE_PREFIX_BYTES = 5;

  /** No block uses HPACK's dynamic table, so that each is valid in any order. */
  static final Http2HeadersEncoder.SensitivityDetector NO_INDEXING =
      Http2HeadersEncoder.ALWAYS_SENSITIVE;

  /** Sets the dynamic table's size to 0, which satisfies any limit that a client announces. */
  private static final int EMPTY_TABLE_UPDATE = 0x20;

  private static final byte[] HEADERS = encodeBlock(GrpcHeaders.createResponseHeaders());
  private static final byte[] OK_TRAILERS =
      encodeBlock(GrpcHeaders.createTrailers(Status.OK, true));
  private static final int CHUNK_BYTES = 4 << 10;

  private final Http2ConnectionEncoder encoder;
  private final Runnable flushTask = this::flushConnection;
  private @Nullable ChannelHandlerContext context;
  private @Nullable ByteBuf chunk;
  private @Nullable ChannelPromise chunkPromise;
  private boolean isFlushScheduled;

  /** The last response without a message. Under overload, most responses are one refusal. */
  private @Nullable Status lastStatus;

  private byte[] lastStatusBlock = {};

  ResponseWriter(Http2ConnectionEncoder encoder) {
    this.encoder = encoder;
  }

  void writeHeaders(Http2Stream stream) {
    appendBlock(stream, HEADERS, Http2Flags.END_HEADERS);
    stream.headersSent(false);
  }

  /** Returns a future that completes when the message has left the process. */
  ChannelFuture writeMessage(Http2Stream stream, byte[] message) {
    int sizeBytes = MESSAGE_PREFIX_BYTES + message.length;
    if (tryTakeWindow(stream, sizeBytes)) {
      appendPrefix(startFrame(stream, Http2FrameTypes.DATA, 0, sizeBytes), message)
          .writeBytes(message);
      return requireNonNull(chunkPromise);
    }
    scheduleFlush();
    ByteBuf data =
        Unpooled.wrappedBuffer(
            appendPrefix(Unpooled.buffer(MESSAGE_PREFIX_BYTES), message),
            Unpooled.wrappedBuffer(message));
    return encoder.writeData(
        getEncoderContext(), stream.id(), data, 0, false, getEncoderContext().newPromise());
  }

  /** {@code listener} must close the local side of the stream after a successful write. */
  void writeTrailers(Http2Stream stream, Status status, ChannelFutureListener listener) {
    if (!encoder.flowController().hasFlowControlled(stream)) {
      byte[] block = encodeTrailers(status, stream.isHeadersSent());
      appendBlock(stream, block, Http2Flags.END_HEADERS | Http2Flags.END_STREAM);
      requireNonNull(chunkPromise).addListener(listener);
      return;
    }
    scheduleFlush();
    encoder.writeHeaders(
        getEncoderContext(),
        stream.id(),
        GrpcHeaders.createTrailers(status, stream.isHeadersSent()),
        0,
        true,
        getEncoderContext().newPromise().addListener(listener));
  }

  /** The responses of one task, and of those queued before this call, share a system call. */
  void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      getEncoderContext().executor().execute(flushTask);
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext addedContext) {
    context = addedContext;
  }

  @Override
  public void write(ChannelHandlerContext writeContext, Object message, ChannelPromise promise) {
    writeChunk();
    writeContext.write(message, promise);
  }

  @Override
  public void flush(ChannelHandlerContext flushContext) {
    writeChunk();
    flushContext.flush();
  }

  /** The write to the closed channel frees the chunk and fails its promise. */
  @Override
  public void handlerRemoved(ChannelHandlerContext removedContext) {
    writeChunk();
  }

  private boolean tryTakeWindow(Http2Stream stream, int sizeBytes) {
    Http2RemoteFlowController windows = encoder.flowController();
    Http2Stream connection = encoder.connection().connectionStream();
    if (sizeBytes > Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE
        || sizeBytes > Math.min(windows.windowSize(stream), windows.windowSize(connection))
        || windows.hasFlowControlled(stream)
        || !getEncoderContext().channel().isWritable()) {
      return false;
    }
    try {
      windows.incrementWindowSize(stream, -sizeBytes);
      windows.incrementWindowSize(connection, -sizeBytes);
    } catch (Http2Exception e) {
      throw new IllegalStateException("A decrement overflowed a window", e);
    }
    return true;
  }

  private byte[] encodeTrailers(Status status, boolean hasSentHeaders) {
    if (hasSentHeaders) {
      return status.isOk() ? OK_TRAILERS : encodeBlock(GrpcHeaders.createTrailers(status, true));
    }
    if (!status.equals(lastStatus)) {
      lastStatus = status;
      lastStatusBlock = encodeBlock(GrpcHeaders.createTrailers(status, false));
    }
    return lastStatusBlock;
  }

  private void appendBlock(Http2Stream stream, byte[] block, int flags) {
    startFrame(stream, Http2FrameTypes.HEADERS, flags, block.length).writeBytes(block);
  }

  private static ByteBuf appendPrefix(ByteBuf target, byte[] message) {
    return target.writeByte(0).writeInt(message.length);
  }

  private ByteBuf startFrame(Http2Stream stream, byte type, int flags, int payloadBytes) {
    int frameBytes = Http2CodecUtil.FRAME_HEADER_LENGTH + payloadBytes;
    if (chunk != null && chunk.writableBytes() < frameBytes) {
      writeChunk();
    }
    if (chunk == null) {
      chunk = getEncoderContext().alloc().directBuffer(Math.max(CHUNK_BYTES, frameBytes));
      chunkPromise = getEncoderContext().newPromise();
      scheduleFlush();
    }
    return chunk.writeInt(payloadBytes << Byte.SIZE | type).writeByte(flags).writeInt(stream.id());
  }

  private void writeChunk() {
    ByteBuf bytes = chunk;
    if (bytes != null) {
      chunk = null;
      requireNonNull(context).write(bytes, requireNonNull(chunkPromise));
    }
  }

  private void flushConnection() {
    isFlushScheduled = false;
    getEncoderContext().channel().flush();
  }

  private ChannelHandlerContext getEncoderContext() {
    return encoder.flowController().channelHandlerContext();
  }

  private static byte[] encodeBlock(Http2Headers headers) {
    ByteBuf block = Unpooled.buffer().writeByte(EMPTY_TABLE_UPDATE);
    try (DefaultHttp2HeadersEncoder headersEncoder = new DefaultHttp2HeadersEncoder(NO_INDEXING)) {
      headersEncoder.encodeHeaders(1, headers, block);
    } catch (Http2Exception e) {
      throw new IllegalStateException("Constant headers cannot be encoded", e);
    }
    return ByteBufUtil.getBytes(block);
  }
}
