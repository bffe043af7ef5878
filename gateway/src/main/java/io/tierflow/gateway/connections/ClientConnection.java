package io.tierflow.gateway.connections;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.AttributeKey;
import io.tierflow.gateway.call.ClusterHealth;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Counts the calls in progress on one accepted connection. Thread-safe. */
public final class ClientConnection {
  private static final AttributeKey<ClientConnection> KEY =
      AttributeKey.valueOf(ClientConnection.class, "connection");

  final InetAddress address;

  private final Channel channel;
  private final Consumer<ClientConnection> authenticationListener;
  private final Supplier<ClusterHealth> healthSource;
  private final AtomicInteger callCount = new AtomicInteger();
  private final AtomicInteger unrecoverableStreamCount = new AtomicInteger();
  private volatile long idleSinceNanos = System.nanoTime();
  private volatile boolean isAuthenticated;

  private ClientConnection(
      Channel channel,
      Consumer<ClientConnection> authenticationListener,
      Supplier<ClusterHealth> healthSource) {
    this.channel = channel;
    address = getAddress(channel);
    this.authenticationListener = authenticationListener;
    this.healthSource = healthSource;
  }

  /** Records that a call on {@code channel} had a valid token. Call on the channel's loop. */
  public static void markAuthenticated(Channel channel) {
    ClientConnection connection = channel.attr(KEY).get();
    if (connection != null) {
      connection.markAuthenticated();
    }
  }

  /** Like {@link #markAuthenticated(Channel)}. */
  public void markAuthenticated() {
    if (!isAuthenticated) {
      isAuthenticated = true;
      authenticationListener.accept(this);
    }
  }

  /** A limiter must have admitted {@code channel}. */
  public static ClientConnection get(Channel channel) {
    return channel.attr(KEY).get();
  }

  /** Returns whether a limiter has admitted {@code channel}, and no call has had a valid token. */
  public static boolean isAnonymous(Channel channel) {
    ClientConnection connection = channel.attr(KEY).get();
    return connection != null && !connection.isAuthenticated;
  }

  /** Adds {@code difference} to the calls of {@code channel}, if a limiter has admitted it. */
  public static void countCalls(Channel channel, int difference) {
    ClientConnection connection = channel.attr(KEY).get();
    if (connection != null) {
      connection.countCalls(difference);
    }
  }

  /** Like {@link #isNodeIsolated()}, if a limiter has admitted {@code channel}. */
  public static boolean isNodeIsolated(Channel channel) {
    ClientConnection connection = channel.attr(KEY).get();
    return connection != null && connection.isNodeIsolated();
  }

  /**
   * Returns whether the node reaches no serving partition. A failed call must then retire its
   * connection, because a load balancer sends only new connections to another node.
   */
  public boolean isNodeIsolated() {
    return !healthSource.get().hasAnyEngine();
  }

  static InetAddress getAddress(Channel channel) {
    return ((InetSocketAddress) channel.remoteAddress()).getAddress();
  }

  static ClientConnection attachTo(
      Channel channel,
      Consumer<ClientConnection> authenticationListener,
      Supplier<ClusterHealth> healthSource) {
    ClientConnection connection =
        new ClientConnection(channel, authenticationListener, healthSource);
    channel.attr(KEY).set(connection);
    return connection;
  }

  public void countCalls(int difference) {
    if (callCount.addAndGet(difference) == 0) {
      idleSinceNanos = System.nanoTime();
    }
  }

  /**
   * Adds {@code difference} to the streams that their client would not reopen. After GOAWAY, the
   * Node.js SDK fails its next keepalive ping, which ends them.
   */
  public void countUnrecoverableStreams(int difference) {
    unrecoverableStreamCount.addAndGet(difference);
  }

  public boolean hasUnrecoverableStream() {
    return unrecoverableStreamCount.get() > 0;
  }

  /** A connection that is not registered with an event loop yet cannot be closed. */
  boolean isClosable() {
    return channel.isRegistered();
  }

  boolean isIdle() {
    return callCount.get() == 0 && isClosable();
  }

  long getIdleSinceNanos() {
    return idleSinceNanos;
  }

  /**
   * Sends GOAWAY on a gRPC connection, which is closed once its calls have ended. Does nothing
   * while it has an unrecoverable stream.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  public void closeGracefully() {
    if (!hasUnrecoverableStream()) {
      channel.close();
    }
  }

  /** Bypasses TLS and HTTP/2, which would keep the descriptor while they wait for the client. */
  public void closeChannel() {
    closeChannel(channel);
  }

  /** Like {@link #closeChannel()}. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public static void closeChannel(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }
}
