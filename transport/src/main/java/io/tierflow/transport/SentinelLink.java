package io.tierflow.transport;

import io.netty.channel.unix.UnixChannel;
import org.jspecify.annotations.Nullable;

/**
 * The two idle connections by which this node and one peer announce their deaths, one for each
 * direction. See {@link Sentinel}. Confined to the network's loop.
 */
final class SentinelLink {
  private static final long RETRY_NANOS = 1_000_000_000;
  private static final long HANDOFF_POLL_NANOS = 5_000_000;

  /** The last messages of the dead process can arrive later, and end the suspicion. */
  private static final long REPEATED_REPORT_NANOS = 10_000_000;

  private final NettyNetwork network;
  private final int nodeId;
  private @Nullable Sentinel sentinel;
  private @Nullable Connection inbound;
  private boolean isDialling;

  SentinelLink(NettyNetwork network, int nodeId) {
    this.network = network;
    this.nodeId = nodeId;
  }

  void dialIfAbsent(PeerAddress address) {
    if (!isDialling && (sentinel == null || !sentinel.isRunning())) {
      isDialling = true;
      network.openConnection(
          nodeId,
          address,
          Dial.Purpose.SENTINEL,
          () -> network.getLoop().schedule(RETRY_NANOS, () -> isDialling = false));
    }
  }

  void addConnection(Connection connection) {
    if (connection.isOutbound()) {
      sentinel = new Sentinel(((UnixChannel) connection.getChannel()).fd().intValue());
      closeAfterHandoff(sentinel, connection);
      return;
    }
    Connection replaced = inbound;
    inbound = connection;
    if (replaced != null) {
      replaced.closeChannel();
    }
  }

  void removeConnection(Connection connection) {
    if (connection.equals(inbound)) {
      inbound = null;
      network.reportReset(nodeId);
      network.getLoop().schedule(REPEATED_REPORT_NANOS, () -> network.reportReset(nodeId));
    }
  }

  void stopSentinel() {
    if (sentinel != null) {
      sentinel.requestStop();
    }
  }

  /** If the thread ends without the socket, the connection stays as an ordinary idle one. */
  private void closeAfterHandoff(Sentinel receiver, Connection connection) {
    if (!connection.getChannel().isOpen()) {
      // The descriptor may already belong to another file.
      receiver.requestStop();
    } else if (receiver.ownsSocket()) {
      connection.closeChannel();
    } else if (receiver.isRunning()) {
      network.getLoop().schedule(HANDOFF_POLL_NANOS, () -> closeAfterHandoff(receiver, connection));
    }
  }
}
