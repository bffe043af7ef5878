package io.tierflow.gateway.connections;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tierflow.gateway.call.ClusterHealth;
import java.net.InetAddress;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the connections of the gRPC and HTTP listeners together. At the limit, a new connection
 * replaces an idle one, or else one of an address that has more than its share, so neither idle
 * connections nor one client lock anybody out. Connections that have not presented a token have a
 * lower limit, at which a new one replaces the oldest of the address with the most. Thread-safe.
 */
public final class ConnectionLimiter {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimiter.class);
  private static final long WARNING_INTERVAL_NANOS = 10_000_000_000L;

  /** Bounds the work of one accept. The next search continues where this one has ended. */
  private static final int MAX_SEARCHED_COUNT = 1024;

  private final int maxCount;
  private final int maxAnonymousCount;
  private final Supplier<ClusterHealth> healthSource;

  // Guarded by this.
  private final SequencedSet<ClientConnection> connections = new LinkedHashSet<>();
  private final ConnectionsByAddress connectionsByAddress = new ConnectionsByAddress();
  private final ConnectionsByAddress anonymousConnections = new ConnectionsByAddress();
  private long nextWarningNanos = System.nanoTime();

  public ConnectionLimiter(int maxCount, int maxAnonymousCount) {
    this(maxCount, maxAnonymousCount, () -> ClusterHealth.ALWAYS_HEALTHY);
  }

  public ConnectionLimiter(
      int maxCount, int maxAnonymousCount, Supplier<ClusterHealth> healthSource) {
    this.healthSource = healthSource;
    this.maxCount = maxCount;
    this.maxAnonymousCount = maxAnonymousCount;
  }

  public int getMaxCount() {
    return maxCount;
  }

  public synchronized int getCount() {
    return connections.size();
  }

  /** Returns a handler for a listener's pipeline, which must precede its acceptor. */
  public ChannelHandler createAcceptHandler() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object accepted) {
        Channel channel = (Channel) accepted;
        if (admitChannel(channel)) {
          context.fireChannelRead(channel);
        } else {
          channel.unsafe().closeForcibly();
        }
      }
    };
  }

  private synchronized boolean admitChannel(Channel channel) {
    if (connections.size() >= maxCount) {
      logLimit();
      ClientConnection idle = findIdleConnection();
      if (!tryEvictConnection(
          idle != null ? idle : findExcessConnection(ClientConnection.getAddress(channel)))) {
        return false;
      }
    }
    if (anonymousConnections.getCount() >= maxAnonymousCount
        && !tryEvictConnection(anonymousConnections.findOldestOfLargestGroup())) {
      return false;
    }
    ClientConnection connection =
        ClientConnection.attachTo(channel, this::removeAnonymous, healthSource);
    anonymousConnections.addConnection(connection);
    connectionsByAddress.addConnection(connection);
    connections.add(connection);
    channel.closeFuture().addListener(_ -> removeConnection(connection));
    return true;
  }

  private boolean tryEvictConnection(@Nullable ClientConnection connection) {
    if (connection == null || !connection.isClosable()) {
      return false;
    }
    removeConnection(connection);
    connection.closeChannel();
    return true;
  }

  private synchronized void removeAnonymous(ClientConnection connection) {
    anonymousConnections.removeConnection(connection);
  }

  private synchronized void removeConnection(ClientConnection connection) {
    removeAnonymous(connection);
    connectionsByAddress.removeConnection(connection);
    connections.remove(connection);
  }

  /**
   * Returns a connection of an address that keeps at least as many as {@code newAddress} then has.
   * Two addresses therefore never replace each other's connections in turn.
   */
  private @Nullable ClientConnection findExcessConnection(InetAddress newAddress) {
    ClientConnection oldest = connectionsByAddress.findOldestOfLargestGroup();
    int newCount = connectionsByAddress.getCount(newAddress) + 1;
    return oldest != null && connectionsByAddress.getCount(oldest.address) > newCount
        ? oldest
        : null;
  }

  /** Returns the connection that has been idle for longest among those searched. */
  private @Nullable ClientConnection findIdleConnection() {
    ClientConnection oldest = null;
    for (int count = Math.min(connections.size(), MAX_SEARCHED_COUNT); count > 0; count--) {
      ClientConnection candidate = connections.getFirst();
      connections.addLast(candidate);
      if (candidate.isIdle()
          && (oldest == null || candidate.getIdleSinceNanos() - oldest.getIdleSinceNanos() < 0)) {
        oldest = candidate;
      }
    }
    return oldest;
  }

  private void logLimit() {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextWarningNanos >= 0) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
      LOG.warn(
          "The limit of {} client connections, which follows from the descriptor limit (ulimit -n) and the heap, is reached."
              + " A new connection replaces an idle one or one of an address with more, or else is closed",
          maxCount);
    }
  }
}
