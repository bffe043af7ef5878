package io.tierflow.gateway.grpc.transport;

import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AsciiString;
import io.tierflow.gateway.connections.BufferBudget;
import io.tierflow.gateway.connections.ConnectionLimiter;
import io.tierflow.gateway.connections.GrpcAuthorizer;
import io.tierflow.gateway.connections.Listener;
import io.tierflow.gateway.routing.AdmissionGates;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Serves gRPC services whose messages are protobuf. A handler runs on its connection's I/O thread.
 * It gets a {@link GrpcCall}, no metadata and no {@code io.grpc.Context}, and sends no metadata.
 */
public final class GrpcServer {
  /**
   * Of up to 64 KiB each. With Netty's 16, a backlogged connection starts thousands of calls per
   * iteration, which delays all other connections and outlives young collections.
   */
  private static final int MAX_READS_PER_ITERATION = 2;

  final GrpcAuthorizer authorizer;
  final AdmissionGates gates;
  final BufferBudget uploads = new BufferBudget(System::nanoTime);
  final BufferBudget responses;
  final AtomicLong openCallBytes = new AtomicLong();

  private final Map<AsciiString, GrpcMethod<?, ?>> methodsByPath = new HashMap<>();
  private final Set<Channel> channels = ConcurrentHashMap.newKeySet();
  private @Nullable Listener listener;
  private volatile boolean isStopping;

  public GrpcServer(
      List<ServerServiceDefinition> services,
      GrpcAuthorizer authorizer,
      AdmissionGates gates,
      BufferBudget responses) {
    this.authorizer = authorizer;
    this.gates = gates;
    this.responses = responses;
    for (ServerServiceDefinition service : services) {
      for (ServerMethodDefinition<?, ?> method : service.getMethods()) {
        methodsByPath.put(
            AsciiString.of("/" + method.getMethodDescriptor().getFullMethodName()),
            new GrpcMethod<>(method));
      }
    }
  }

  /** {@code sslContext} must offer h2 by ALPN, and is null for plaintext. */
  public void bind(
      InetSocketAddress address,
      EventLoopGroup ioThreads,
      @Nullable SslContext sslContext,
      ConnectionLimiter limiter)
      throws IOException {
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(ioThreads)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(MAX_READS_PER_ITERATION));
    listener = Listener.bind(bootstrap, address, sslContext, limiter, this::addHandlers);
  }

  public int getPort() {
    return listener == null ? 0 : listener.getPort();
  }

  /** Closes the port, and each connection once its calls have ended. */
  public void stopAccepting() {
    isStopping = true;
    if (listener != null) {
      listener.close();
    }
    channels.forEach(GrpcServer::closeGracefully);
  }

  /** Call after {@link #stopAccepting}. */
  public boolean isIdle() {
    return channels.isEmpty();
  }

  /** Cancels the remaining calls. A closed connection alone would make them look safe to retry. */
  public void cancelCalls() {
    stopAccepting();
    channels.forEach(
        channel -> channel.pipeline().fireUserEventTriggered(GrpcConnection.Event.CANCEL_CALLS));
  }

  @Nullable GrpcMethod<?, ?> findMethod(@Nullable CharSequence path) {
    return path == null ? null : methodsByPath.get(AsciiString.of(path));
  }

  private void addHandlers(Channel channel) {
    GrpcConnection.addHandlers(this, channel);
    channels.add(channel);
    channel.closeFuture().addListener(_ -> channels.remove(channel));
    if (isStopping) {
      closeGracefully(channel);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // isIdle shows the result.
  private static void closeGracefully(Channel channel) {
    channel.close();
  }
}
