package io.tierflow.gateway.grpc.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.MessageLite;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.concurrent.EventExecutor;
import io.tierflow.gateway.connections.BufferBudget;
import io.tierflow.gateway.connections.CallRecorder;
import io.tierflow.gateway.connections.ClientConnection;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One call, as its handler sees it. It is confined to {@link #getExecutor}, except for {@link
 * #isCancelled} and {@link #isReady}. What a handler sends after a cancellation is dropped.
 */
public final class GrpcCall<Q, R> extends ServerCall<Q, R> implements ChannelFutureListener {
  private static final Logger LOG = LoggerFactory.getLogger(GrpcCall.class);

  /** A stream of responses is not ready while this much is unsent. */
  private static final int MAX_UNSENT_BYTES = 32 << 10;

  final Http2Stream stream;
  final GrpcMethod<Q, R> method;
  final RequestReader<Q> reader;
  final @Nullable CallRecorder recorder;
  final long timeoutNanos;
  final long startNanos = System.nanoTime();
  long chargedBytes;

  private final CallDispatcher dispatcher;
  private final Http2Headers headers;
  private @Nullable Listener<Q> listener;
  private @Nullable Consumer<Boolean> tokenListener;
  private @Nullable Future<?> deadlineTask;
  private BufferBudget.@Nullable Transfer response;
  private @Nullable Status status;
  private long unsentBytes;
  private boolean isStarted;
  private boolean isFinished;
  private volatile boolean isCancelled;
  private volatile boolean isBlocked;

  GrpcCall(
      CallDispatcher dispatcher,
      Http2Stream stream,
      GrpcMethod<Q, R> method,
      Http2Headers headers,
      @Nullable CallRecorder recorder) {
    this.recorder = recorder;
    this.dispatcher = dispatcher;
    this.stream = stream;
    this.method = method;
    this.headers = headers;
    timeoutNanos = GrpcHeaders.parseTimeoutNanos(headers);
    reader = new RequestReader<>(this, dispatcher, GrpcHeaders.isGzip(headers));
    dispatcher.client.countCalls(1);
  }

  /** {@code name} must be in lower case. */
  public @Nullable String getHeader(CharSequence name) {
    return Objects.toString(headers.get(name), null);
  }

  public boolean hasDeadline() {
    return timeoutNanos != GrpcHeaders.NO_TIMEOUT;
  }

  /** Returns the time until the client's deadline, which may be negative. */
  public long getRemainingMillis() {
    return NANOSECONDS.toMillis(timeoutNanos - (System.nanoTime() - startNanos));
  }

  public ClientConnection getConnection() {
    return dispatcher.client;
  }

  public EventExecutor getExecutor() {
    return dispatcher.connection.getContext().executor();
  }

  /**
   * If one of a stream of requests is invalid or exceeds a limit, the rest are discarded, and
   * {@code refusalListener} must close the call with the status. It can answer earlier ones first.
   */
  public void setRefusalListener(Consumer<Status> refusalListener) {
    reader.refusalListener = refusalListener;
  }

  /**
   * Keeps a stream open while its token is invalid. {@code tokenListener} gets the result of each
   * check, and the handler must produce no further response after false.
   */
  public void setTokenListener(Consumer<Boolean> tokenListener) {
    this.tokenListener = tokenListener;
  }

  @Override
  public void request(int messageCount) {
    reader.requestMessages(messageCount);
  }

  @Override
  public void sendHeaders(Metadata unusedHeaders) {
    if (isOpen() && !stream.isHeadersSent()) {
      dispatcher.writer.writeHeaders(stream);
    }
  }

  @Override
  public void sendMessage(R message) {
    recordOutcome(Status.Code.OK.name(), message);
    if (!isOpen()) {
      return;
    }
    if (!stream.isHeadersSent()) {
      dispatcher.writer.writeHeaders(stream);
    }
    byte[] bytes = ((MessageLite) message).toByteArray();
    int sizeBytes = bytes.length;
    ChannelFuture write = dispatcher.writer.writeMessage(stream, bytes);
    if (!method.isUnary()) {
      // Streams of jobs and feed results have bounds of their own, which follow isReady.
      addUnsentBytes(sizeBytes);
      write.addListener(_ -> addUnsentBytes(-sizeBytes));
    } else if (sizeBytes >= BufferBudget.MIN_RESPONSE_BYTES) {
      response = dispatcher.server.responses.createTransfer(dispatcher.client::closeChannel);
      // It is too late to refuse this response, but it keeps later ones out.
      response.reserveBytes(sizeBytes);
    }
  }

  @Override
  public void close(Status result, Metadata unusedTrailers) {
    close(result);
  }

  public void close(Status result) {
    recordOutcome(result.getCode().name(), null);
    if (isOpen()) {
      status = result;
      reader.discardInput();
      dispatcher.writer.writeTrailers(stream, result, this);
    }
  }

  @Override
  public boolean isReady() {
    return !isBlocked && !isCancelled;
  }

  @Override
  public boolean isCancelled() {
    return isCancelled;
  }

  @Override
  public MethodDescriptor<Q, R> getMethodDescriptor() {
    return method.descriptor();
  }

  /** Runs when the trailers have left the process. */
  @Override
  public void operationComplete(ChannelFuture write) {
    finishCall(write.isSuccess());
    dispatcher.connection.closeStreamLocal(stream, write);
  }

  /** A unary handler answers before the deadline by itself, so a complete call needs no timer. */
  void startHandler() {
    isStarted = true;
    if (!method.isUnary()) {
      scheduleDeadline();
    }
    try {
      listener = method.handler().startCall(this, new Metadata());
    } catch (RuntimeException e) {
      failCall(e);
    }
    if (!method.isUnary()) {
      notifyListener(Listener::onReady);
    }
  }

  void scheduleDeadline() {
    if (hasDeadline() && deadlineTask == null) {
      deadlineTask =
          getExecutor().schedule(this::cancelCall, getRemainingMillis() + 1, MILLISECONDS);
    }
  }

  void notifyListener(Consumer<Listener<Q>> event) {
    if (listener != null && isOpen()) {
      runEvent(listener, event);
    }
  }

  /**
   * A unary call whose handler has started may have been applied. A refusal would make its client
   * repeat it, so it gets its answer.
   */
  void applyTokenStatus(Status tokenStatus) {
    if (!isOpen() || (isStarted && method.isUnary())) {
      return;
    }
    if (tokenListener != null) {
      tokenListener.accept(tokenStatus.isOk());
    } else if (!tokenStatus.isOk()) {
      endCall(tokenStatus);
    }
  }

  private void endCall(Status cause) {
    if (!isStarted || reader.refusalListener != null) {
      reader.refuseInput(cause);
    } else if (isBlocked) {
      // The handler's budget no longer counts the unsent responses, so they must be dropped.
      cancelCall();
    } else {
      close(cause);
      finishCall(false);
    }
  }

  void cancelCall() {
    dispatcher.connection.resetStream(stream.id(), Http2Error.CANCEL);
    finishCall(false);
  }

  /** Has no effect after the first time. */
  void finishCall(boolean isComplete) {
    if (isFinished) {
      return;
    }
    isFinished = true;
    recordOutcome(CallRecorder.UNKNOWN_STATUS, null);
    if (!isComplete) {
      isCancelled = true;
    }
    reader.discardInput();
    if (deadlineTask != null) {
      deadlineTask.cancel(false);
    }
    if (response != null) {
      response.releaseBytes();
    }
    ClientConnection client = dispatcher.client;
    client.countCalls(-1);
    if (listener != null) {
      runEvent(listener, isComplete ? Listener::onComplete : Listener::onCancel);
    }
    if (isStarted && (status == null || !status.isOk()) && client.isNodeIsolated()) {
      client.closeGracefully();
    }
  }

  private void recordOutcome(String outcome, @Nullable R message) {
    if (recorder != null) {
      recorder.recordOutcome(outcome, message);
    }
  }

  boolean isOpen() {
    return status == null && !isFinished && !stream.isResetSent();
  }

  private void addUnsentBytes(int sizeBytes) {
    unsentBytes += sizeBytes;
    boolean isFull = unsentBytes >= MAX_UNSENT_BYTES;
    if (isFull != isBlocked) {
      isBlocked = isFull;
      if (!isFull) {
        notifyListener(Listener::onReady);
      }
    }
  }

  private void runEvent(Listener<Q> target, Consumer<Listener<Q>> event) {
    try {
      event.accept(target);
    } catch (RuntimeException e) {
      failCall(e);
    }
  }

  private void failCall(RuntimeException cause) {
    LOG.error("The handler of {} failed", method.descriptor().getFullMethodName(), cause);
    close(Status.UNKNOWN.withDescription("The call failed in the node; see its log"));
  }
}
