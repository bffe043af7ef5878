package io.tierflow.transport;

import io.netty.channel.Channel;
import io.tierflow.protocol.schema.Envelope;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The send queue and the connections for one other node. Confined to the network's loop.
 *
 * <p>Both directions use one connection, so that TCP acknowledgements travel with data. If both
 * nodes dial at once, both send on the connection that the lower id dialled. The other one stays
 * open and idle, because closing it would lose messages and look like a process failure.
 */
final class Peer {
  private static final long MIN_BACKOFF_NANOS = 5_000_000;
  private static final long MAX_BACKOFF_NANOS = 100_000_000;

  /** Each attempt of a refused process costs the peer two TLS handshakes. */
  private static final long REFUSED_BACKOFF_NANOS = 1_000_000_000;

  /** With the socket's own buffers, this bounds the bytes that a heartbeat can wait behind. */
  private static final int WRITE_BYTES = 256 << 10;

  /** As many bytes as Netty reads per iteration. With fewer, the loops' period limits the rate. */
  private static final int MAX_WRITES_PER_ITERATION = 4;

  final PeerProcess process;
  private final NettyNetwork network;
  private final int nodeId;
  private final boolean preferOutbound;
  private final SendQueue queue = new SendQueue();
  private @Nullable Connection outbound;
  private @Nullable Connection inbound;
  private @Nullable Connection lastWritten;
  private boolean flushRequested;

  /** True from the start of an attempt until its connection has ended and the backoff is over. */
  private boolean dialling;

  private long backoffNanos = MIN_BACKOFF_NANOS;

  Peer(NettyNetwork network, int localNodeId, int nodeId) {
    this.network = network;
    this.nodeId = nodeId;
    this.process = new PeerProcess(network, nodeId);
    this.preferOutbound = localNodeId < nodeId;
  }

  int getNodeId() {
    return nodeId;
  }

  void onRefused() {
    backoffNanos = REFUSED_BACKOFF_NANOS;
  }

  void sendEnvelope(Envelope envelope) {
    if (process.getAddress() == null) {
      return;
    }
    if (!queue.offerEnvelope(envelope)) {
      network.logWarning("Dropping messages for node " + nodeId + ": its send queue is full");
    }
    if (io.tierflow.runtime.Trial.roundNanos > 0
        && (envelope.hasRequests() || envelope.hasResponses() || envelope.hasSlotCommands() || envelope.hasLinkReport())) {
      if (!isDeferred) {
        isDeferred = true;
        network.deferFlush(() -> {
          isDeferred = false;
          requestFlush();
        });
      }
    } else {
      requestFlush();
    }
  }

  private boolean isDeferred;
  private int rtoMicros = 200_000;

  void requestFlush() {
    if (!flushRequested) {
      flushRequested = true;
      network.getLoop().executeAfterIteration(this::flushQueue);
    }
  }

  void addConnection(Connection connection) {
    Connection replaced = connection.isOutbound() ? outbound : inbound;
    if (connection.isOutbound()) {
      outbound = connection;
    } else {
      inbound = connection;
    }
    // The peer dials again only after it has lost the previous connection.
    if (replaced != null) {
      replaced.closeChannel();
    }
    backoffNanos = MIN_BACKOFF_NANOS;
    requestFlush();
  }

  void removeConnection(Connection connection) {
    if (connection.equals(outbound)) {
      outbound = null;
    } else if (connection.equals(inbound)) {
      inbound = null;
    }
    requestFlush();
    network.reportReset(nodeId);
  }

  double samplePacketLoss() {
    Connection connection = selectConnection();
    return connection == null || !connection.getChannel().isActive()
        ? 0
        : connection.lossMeter.sampleLoss(connection.getChannel());
  }

  private @Nullable Connection selectConnection() {
    return outbound != null && (preferOutbound || inbound == null) ? outbound : inbound;
  }

  private void flushQueue() {
    flushRequested = false;
    if (queue.isEmpty()) {
      return;
    }
    Connection connection = selectConnection();
    if (connection == null) {
      dialPeer();
      return;
    }
    if (!connection.equals(lastWritten)) {
      lastWritten = connection;
      queue.restartFragments();
    }
    Channel channel = connection.getChannel();
    if (rtoMicros != io.tierflow.runtime.Trial.rtoMicros) {
      rtoMicros = io.tierflow.runtime.Trial.rtoMicros;
      try {
        channel.config().setOption(new io.netty.channel.unix.IntegerUnixChannelOption("TCP_RTO_MIN_US", 6, 45), rtoMicros);
      } catch (RuntimeException e) {
        network.logWarning("TRIAL " + e);
      }
    }
    io.tierflow.runtime.Trial.addCount("writes", 1);
    for (int writeCount = 0; !queue.isEmpty() && channel.isWritable(); writeCount++) {
      if (writeCount == MAX_WRITES_PER_ITERATION) {
        network.getLoop().execute(this::requestFlush);
        return;
      }
      connection.writeFrames(queue.encodeFrames(channel.alloc(), WRITE_BYTES));
    }
  }

  private void dialPeer() {
    if (!dialling) {
      dialling = true;
      network.openConnection(
          nodeId,
          Objects.requireNonNull(process.getAddress()),
          Dial.Purpose.MESSAGES,
          this::startBackoff);
    }
  }

  private void startBackoff() {
    // Senders retry, so delivering old messages to a node that returns would only delay new ones.
    if (inbound == null) {
      queue.clearEnvelopes();
    }
    network
        .getLoop()
        .schedule(
            backoffNanos,
            () -> {
              dialling = false;
              requestFlush();
            });
    backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
  }
}
