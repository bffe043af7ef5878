package io.tierflow.gateway.grpc.transport;

import static io.tierflow.gateway.grpc.transport.ResponseWriter.MESSAGE_PREFIX_BYTES;

import com.google.protobuf.Message;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.handler.codec.http2.Http2Exception;
import io.tierflow.gateway.connections.BufferBudget;
import io.tierflow.gateway.connections.CallRecorder;
import io.tierflow.gateway.validation.InvalidRequestException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the DATA frames of one call into requests. The bytes of a message that the handler awaits
 * reopen the stream's window and count as an upload; the window bounds all others. A single request
 * is awaited from the start, and is neither decompressed nor parsed before its stream has ended.
 */
final class RequestReader<Q> {
  private static final Status MALFORMED =
      Status.INVALID_ARGUMENT.withDescription(RequestParser.MALFORMED);

  /** Clients would retry RESOURCE_EXHAUSTED without end. */
  private static final Status TOO_LARGE =
      Status.INVALID_ARGUMENT.withDescription(
          RequestParser.describeSizeLimit(RequestParser.MAX_MESSAGE_BYTES));

  private static final Status BUDGET_EXCEEDED =
      Status.RESOURCE_EXHAUSTED.withDescription(BufferBudget.REFUSAL);

  @Nullable Consumer<Status> refusalListener;

  private final GrpcCall<Q, ?> call;
  private final CallDispatcher dispatcher;
  private final boolean isGzip;

  /** The received bytes that no request has taken, on the heap. Null if there are none. */
  private @Nullable ByteBuf buffered;

  /** How many of the last received bytes have not reopened the window. */
  private int windowBytes;

  private BufferBudget.@Nullable Transfer upload;
  private long sentNanos;
  private long requestedCount;
  private boolean hasData;
  private boolean hasEnded;
  private boolean isReading;
  private boolean isDiscarding;

  RequestReader(GrpcCall<Q, ?> call, CallDispatcher dispatcher, boolean isGzip) {
    this.call = call;
    this.dispatcher = dispatcher;
    this.isGzip = isGzip;
  }

  void start(boolean endsStream) {
    sentNanos = dispatcher.shedder.countCall(call.method.kind(), call.startNanos);
    if (!call.method.hasSingleRequest()) {
      call.startHandler();
    }
    if (endsStream) {
      readFrame(Unpooled.EMPTY_BUFFER, true);
    }
  }

  /** Returns how many bytes reopen the window at once. */
  int readFrame(ByteBuf data, boolean endsStream) {
    int sizeBytes = data.readableBytes();
    hasEnded = endsStream;
    if (isDiscarding) {
      return sizeBytes;
    }
    if (call.method.hasSingleRequest()) {
      readSingleRequest(data);
      return sizeBytes;
    }
    appendBytes(data);
    windowBytes += sizeBytes;
    readRequestStream();
    return 0;
  }

  void requestMessages(int count) {
    if (!call.method.hasSingleRequest()) {
      requestedCount += count;
      readRequestStream();
    }
  }

  /** Returns false if the budget has no space for a call that waits for its single request. */
  boolean tryChargeIncompleteRequest() {
    if (isDiscarding || !call.method.hasSingleRequest()) {
      return true;
    }
    call.scheduleDeadline();
    return call.method.isHealthCheck() || tryReserveUpload(call.chargedBytes);
  }

  void discardInput() {
    isDiscarding = true;
    buffered = null;
    releaseUpload();
    reopenWindow(windowBytes);
  }

  private void readSingleRequest(ByteBuf data) {
    Status refusal = admitFrame(data);
    if (refusal != null) {
      refuseInput(refusal);
      return;
    }
    ByteBuf input = buffered == null && hasEnded ? data : appendBytes(data);
    long frameBytes = MESSAGE_PREFIX_BYTES + getMessageBytes(input);
    if (getMessageBytes(input) > RequestParser.MAX_MESSAGE_BYTES) {
      refuseInput(TOO_LARGE);
    } else if (input.readableBytes() > frameBytes) {
      // A second request.
      call.cancelCall();
    } else if (hasEnded && input.readableBytes() < frameBytes) {
      refuseInput(MALFORMED);
    } else if (hasEnded) {
      Q request = parseRequest(input);
      if (request != null) {
        discardInput();
        if (call.recorder == null) {
          deliverSingleRequest(request);
        } else {
          deliverAfterRecord(call.recorder, request);
        }
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // It fails only if the server has stopped.
  private void deliverAfterRecord(CallRecorder recorder, Q request) {
    Message message = (Message) request;
    recorder
        .recordRequest(message, message.getSerializedSize())
        .thenAcceptAsync(
            status -> {
              if (!status.isOk()) {
                call.close(status);
              } else if (call.isOpen()) {
                deliverSingleRequest(request);
              }
            },
            call.getExecutor());
  }

  private void deliverSingleRequest(Q request) {
    call.startHandler();
    call.notifyListener(listener -> listener.onMessage(request));
    call.notifyListener(ServerCall.Listener::onHalfClose);
  }

  /** Returns null if the node has the capacity for {@code data}, a part of a single request. */
  private @Nullable Status admitFrame(ByteBuf data) {
    if (call.method.isHealthCheck()) {
      return dispatcher.tryReserveBytes(call, data.readableBytes())
          ? null
          : CallDispatcher.TOO_MANY_HEALTH_CALLS;
    }
    if (!hasData) {
      hasData = true;
      Status refusal =
          dispatcher.shedder.checkCall(
              call.method.kind(), sentNanos, call.timeoutNanos, getMessageBytes(data), data);
      if (refusal != null) {
        return refusal;
      }
    }
    return hasEnded || tryReserveUpload(data.readableBytes()) ? null : BUDGET_EXCEEDED;
  }

  private void readRequestStream() {
    if (isReading) {
      return;
    }
    isReading = true;
    boolean hasProgress = true;
    while (hasProgress && requestedCount > 0 && buffered != null) {
      hasProgress = tryReadNextRequest(buffered);
    }
    isReading = false;
    if (hasEnded && !isDiscarding && buffered == null) {
      discardInput();
      call.notifyListener(ServerCall.Listener::onHalfClose);
    } else if (hasEnded && !isDiscarding && requestedCount > 0) {
      refuseInput(MALFORMED);
    }
  }

  private boolean tryReadNextRequest(ByteBuf input) {
    long frameBytes = MESSAGE_PREFIX_BYTES + getMessageBytes(input);
    int laterBytes = (int) Math.max(0, input.readableBytes() - frameBytes);
    int newBytes = windowBytes - laterBytes;
    reopenWindow(newBytes);
    if (getMessageBytes(input) > RequestParser.MAX_MESSAGE_BYTES) {
      refuseInput(TOO_LARGE);
      return false;
    }
    if (input.readableBytes() < frameBytes) {
      if (newBytes > 0 && !tryReserveUpload(newBytes)) {
        refuseInput(BUDGET_EXCEEDED);
      }
      return false;
    }
    Q request = parseRequest(input);
    if (request == null) {
      return false;
    }
    releaseUpload();
    // A copy frees the capacity of a large message, and never exceeds the bytes that were read.
    buffered =
        laterBytes == 0
            ? null
            : input.readerIndex() < laterBytes ? input : createBuffer(input).writeBytes(input);
    requestedCount--;
    call.notifyListener(listener -> listener.onMessage(request));
    return true;
  }

  /** Takes the complete message at the start of {@code input}. Returns null after a refusal. */
  private @Nullable Q parseRequest(ByteBuf input) {
    boolean isCompressed = input.readBoolean();
    byte[] bytes = new byte[input.readInt()];
    input.readBytes(bytes);
    if (isCompressed && !isGzip) {
      refuseInput(MALFORMED);
      return null;
    }
    try {
      return call.method.parser().parseRequest(bytes, isCompressed);
    } catch (InvalidRequestException e) {
      refuseInput(Status.INVALID_ARGUMENT.withDescription(e.getMessage()));
      return null;
    }
  }

  /** Returns the size of the message that starts in {@code input}, or 0 if that is too short. */
  private static long getMessageBytes(ByteBuf input) {
    return input.readableBytes() < MESSAGE_PREFIX_BYTES
        ? 0
        : input.getUnsignedInt(input.readerIndex() + 1);
  }

  private ByteBuf appendBytes(ByteBuf data) {
    if (!data.isReadable()) {
      return buffered == null ? data : buffered;
    }
    if (buffered == null) {
      buffered = createBuffer(data);
    }
    return buffered.writeBytes(data);
  }

  /** Returns a buffer with space for {@code content}, which grows and needs no release. */
  private static ByteBuf createBuffer(ByteBuf content) {
    return new UnpooledHeapByteBuf(
        UnpooledByteBufAllocator.DEFAULT, content.readableBytes(), Integer.MAX_VALUE);
  }

  void refuseInput(Status status) {
    discardInput();
    if (refusalListener == null) {
      call.close(status);
    } else {
      refusalListener.accept(status);
    }
  }

  private boolean tryReserveUpload(long sizeBytes) {
    if (upload == null) {
      upload = dispatcher.server.uploads.createTransfer(dispatcher.client::closeChannel);
    }
    return upload.reserveBytes(sizeBytes);
  }

  private void releaseUpload() {
    if (upload != null) {
      upload.releaseBytes();
    }
  }

  private void reopenWindow(int sizeBytes) {
    if (sizeBytes == 0) {
      return;
    }
    windowBytes -= sizeBytes;
    try {
      if (dispatcher.connection.decoder().flowController().consumeBytes(call.stream, sizeBytes)) {
        dispatcher.writer.scheduleFlush();
      }
    } catch (Http2Exception e) {
      dispatcher.connection.onError(dispatcher.connection.getContext(), false, e);
    }
  }
}
