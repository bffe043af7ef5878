package io.tierflow.loadtest.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.InternalNettyChannelBuilder;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * One TCP connection to one gateway. A failed link is replaced, never reconnected, which avoids
 * gRPC's reconnect backoff. Thread-safe.
 */
final class Link {
  private static final Metadata.Key<String> CONTENT_TYPE =
      Metadata.Key.of("content-type", Metadata.ASCII_STRING_MARSHALLER);

  /** What the end of a call says about its command. */
  enum Outcome {
    /** The gateway gave a final answer. */
    ANSWERED,
    /** The gateway stated that the command was not applied. */
    REFUSED,
    /** The deadline passed, or the gateway stated that it does not know the outcome. */
    UNKNOWN,
    /** The connection failed; the outcome is unknown. */
    DISCONNECTED
  }

  final int gateway;
  private final ManagedChannel channel;

  Link(int gateway, InetSocketAddress address, Credentials credentials, EventLoop loop) {
    this.gateway = gateway;
    NettyChannelBuilder builder = NettyChannelBuilder.forAddress(address);
    // Otherwise each channel searches the class path for OpenCensus, under a lock of the class
    // loader. That would serialize the reconnects of workers that stand for separate processes.
    InternalNettyChannelBuilder.setStatsEnabled(builder, false);
    InternalNettyChannelBuilder.setTracingEnabled(builder, false);
    channel =
        credentials
            .configureChannel(builder)
            .eventLoopGroup(loop)
            .channelType(EpollSocketChannel.class)
            .directExecutor()
            .disableRetry()
            .build();
  }

  /**
   * Starts a call with one request. {@code onResponse} runs on this link's event loop, and {@code
   * onClose} on any thread, possibly before this method returns.
   *
   * @param timeoutMs the call's deadline, or 0 for none
   */
  <Q, R> ClientCall<Q, R> startCall(
      MethodDescriptor<Q, R> method,
      Q request,
      Metadata headers,
      long timeoutMs,
      Consumer<R> onResponse,
      BiConsumer<Status, Outcome> onClose) {
    CallOptions options = CallOptions.DEFAULT;
    if (timeoutMs > 0) {
      options = options.withDeadlineAfter(timeoutMs, TimeUnit.MILLISECONDS);
    }
    ClientCall<Q, R> call = channel.newCall(method, options);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(R response) {
            onResponse.accept(response);
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            onClose.accept(status, classifyStatus(status, trailers));
          }
        },
        headers);
    call.request(Integer.MAX_VALUE);
    call.sendMessage(request);
    call.halfClose();
    return call;
  }

  /**
   * gRPC reports a broken connection as UNAVAILABLE too. Only a rejection by the gateway, which is
   * a trailers-only response, has a content type among its trailers.
   */
  private static Outcome classifyStatus(Status status, Metadata trailers) {
    if (status.isOk()) {
      return Outcome.ANSWERED;
    }
    boolean isFromGateway = trailers.containsKey(CONTENT_TYPE);
    return switch (status.getCode()) {
      case RESOURCE_EXHAUSTED -> Outcome.REFUSED;
      case UNAVAILABLE -> isFromGateway ? Outcome.REFUSED : Outcome.DISCONNECTED;
      case UNKNOWN -> isFromGateway ? Outcome.ANSWERED : Outcome.DISCONNECTED;
      case DEADLINE_EXCEEDED, CANCELLED, INTERNAL -> Outcome.UNKNOWN;
      default -> Outcome.ANSWERED;
    };
  }

  <Q, R> ClientCall<Q, R> createCall(MethodDescriptor<Q, R> method) {
    return channel.newCall(method, CallOptions.DEFAULT);
  }

  boolean isClosed() {
    return channel.isShutdown();
  }

  boolean isTerminated() {
    return channel.isTerminated();
  }

  /** Closes the connection once its calls have ended. */
  void closeGracefully() {
    channel.shutdown();
  }

  /** Closes the connection now; its calls end as {@link Outcome#DISCONNECTED}. */
  void abortCalls() {
    channel.shutdownNow();
  }
}
