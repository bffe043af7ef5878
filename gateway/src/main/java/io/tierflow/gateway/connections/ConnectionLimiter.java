package io.tierflow.gateway.connections;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tierflow.gateway.call.ClusterHealth;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the connections of the gRPC and HTTP listeners together. At the limit, a new connection
 * replaces an idle one, so idle connections lock nobody out. It is refused only if the others have
 * calls in progress. Connections that have not presented a token have a lower limit, at which a new
 * one replaces the oldest. Thread-safe.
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
  private final SequencedSet<ClientConnection> anonymousConnections = new LinkedHashSet<>();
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
      if (idle == null) {
        return false;
      }
      evictConnection(idle);
    }
    if (anonymousConnections.size() >= maxAnonymousCount) {
      ClientConnection oldest = anonymousConnections.getFirst();
      if (!oldest.isClosable()) {
        return false;
      }
      evictConnection(oldest);
    }
    ClientConnection connection =
        ClientConnection.attachTo(channel, this::removeAnonymous, healthSource);
    anonymousConnections.add(connection);
    connections.add(connection);
    channel.closeFuture().addListener(_ -> removeConnection(connection));
    return true;
  }

  private void evictConnection(ClientConnection connection) {
    connections.remove(connection);
    removeAnonymous(connection);
    connection.closeChannel();
  }

  private synchronized void removeAnonymous(ClientConnection connection) {
    anonymousConnections.remove(connection);
  }

  private synchronized void removeConnection(ClientConnection connection) {
    removeAnonymous(connection);
    connections.remove(connection);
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
              + " A new connection replaces an idle one, or is closed if none is idle",
          maxCount);
    }
  }
}
