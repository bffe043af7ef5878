package io.tierflow.gateway.connections;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.AttributeKey;
import java.util.concurrent.atomic.AtomicInteger;

/** Counts the calls in progress on one accepted connection. Thread-safe. */
public final class ClientConnection {
  private static final AttributeKey<ClientConnection> KEY =
      AttributeKey.valueOf(ClientConnection.class, "connection");

  private final Channel channel;
  private final AtomicInteger callCount = new AtomicInteger();
  private volatile long idleSinceNanos = System.nanoTime();

  private ClientConnection(Channel channel) {
    this.channel = channel;
  }

  /** Adds {@code difference} to the calls of {@code channel}, if a limiter has admitted it. */
  public static void countCalls(Channel channel, int difference) {
    ClientConnection connection = channel.attr(KEY).get();
    if (connection != null) {
      connection.countCalls(difference);
    }
  }

  static ClientConnection attachTo(Channel channel) {
    ClientConnection connection = new ClientConnection(channel);
    channel.attr(KEY).set(connection);
    return connection;
  }

  void countCalls(int difference) {
    if (callCount.addAndGet(difference) == 0) {
      idleSinceNanos = System.nanoTime();
    }
  }

  /** A connection that is not registered with an event loop yet cannot be closed. */
  boolean isIdle() {
    return callCount.get() == 0 && channel.isRegistered();
  }

  long getIdleSinceNanos() {
    return idleSinceNanos;
  }

  /** Sends GOAWAY on a gRPC connection, which is closed once its calls have ended. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public void closeGracefully() {
    channel.close();
  }

  /** Bypasses TLS and HTTP/2, which would keep the descriptor while they wait for the client. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public void closeChannel() {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }
}
