package io.tierflow.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.runtime.FileDescriptors;
import io.tierflow.runtime.IdentityConflictException;
import io.tierflow.runtime.Network;
import io.tierflow.runtime.ProcessVerifier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.cert.Certificate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * TCP connections between nodes. All channels and the listener run on one event loop, and all that
 * is sent to a peer during one iteration of that loop becomes one write. Call {@link #bind}, then
 * {@link #start}; envelopes sent before that are dropped.
 */
public final class NettyNetwork implements Network, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);

  /** Shorter than the kernel's first SYN retransmission, so that a healed cut is noticed sooner. */
  private static final int CONNECT_TIMEOUT_MILLIS = 500;

  private static final int MAX_CONNECTION_COUNT = 4096;
  private static final int MAX_WARNING_LENGTH = 600;
  private static final long WARNING_INTERVAL_NANOS = 1_000_000_000;

  /** Blocks. */
  interface HostResolver {
    InetAddress[] resolveHost(String host) throws UnknownHostException;
  }

  volatile HostResolver resolver = InetAddress::getAllByName;
  final Incarnations incarnations = new Incarnations();
  final TokenProof localTokenProof;
  private final int maxUnverifiedCount = FileDescriptors.getMaxUnverifiedConnectionCount();
  private final NettyEventLoop loop;
  private final int localNodeId;
  private final @Nullable TlsContexts tls;
  private volatile @Nullable Channel serverChannel;
  private volatile @Nullable PeerAddress advertisedAddress;
  private volatile @Nullable Listener listener;

  // Confined to the loop.
  private final Map<Integer, Peer> peers = new HashMap<>();
  private final Set<Connection> connections = new HashSet<>();
  private final SequencedSet<Connection> unverifiedInbound = new LinkedHashSet<>();
  private boolean wasDialled;
  private long clusterId;
  private long nextWarningNanos;

  /**
   * @param tls null for plaintext
   */
  public NettyNetwork(NettyEventLoop loop, int localNodeId, @Nullable TlsContexts tls) {
    this.loop = loop;
    this.localNodeId = localNodeId;
    this.tls = tls;
    localTokenProof =
        tls == null
            ? TokenProof.EMPTY
            : TokenProof.createProof(tls.operatorTokens(), tls.certificate());
  }

  /**
   * Reserves the port, and advertises {@code host} with it. Blocks, so call it from another thread
   * than the loop's.
   *
   * @param port 0 for any free port
   * @return the bound port
   * @throws UncheckedIOException if the address is in use or is not local
   */
  public int bind(String host, int port) {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loop.getIoEventLoop())
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.AUTO_READ, false)
            .childHandler(createInitializer(null))
            .bind(host, port)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new UncheckedIOException(
          "Cannot listen for other nodes on "
              + new PeerAddress(host, port)
              + ": "
              + binding.cause(),
          new IOException(binding.cause()));
    }
    serverChannel = binding.channel();
    int boundPort = ((InetSocketAddress) binding.channel().localAddress()).getPort();
    if (advertisedAddress == null) {
      advertisedAddress = new PeerAddress(host, boundPort);
    }
    return boundPort;
  }

  /** Sets the HOST:PORT at which peers reach this node, if it is not the bound address. */
  public void setAdvertisedAddress(String address) {
    advertisedAddress = PeerAddress.parseAddress(address);
  }

  public String getAdvertisedAddress() {
    return Objects.requireNonNull(advertisedAddress, "bind has not been called").toString();
  }

  /** Starts to accept and send. {@code listener} runs on the loop. */
  public void start(Listener listener) {
    Channel server = Objects.requireNonNull(serverChannel, "bind has not been called");
    this.listener = listener;
    loop.execute(() -> server.config().setAutoRead(true));
  }

  @Override
  public void send(int nodeId, Envelope envelope) {
    if (nodeId == localNodeId) {
      loop.execute(() -> deliverEnvelope(nodeId, envelope));
    } else if (envelope.getSerializedSize() > Limits.MAX_ENVELOPE_BYTES) {
      LOG.error(
          "Dropping a {} message of {} bytes for node {}: the limit is {} bytes",
          envelope.getBodyCase(),
          envelope.getSerializedSize(),
          nodeId,
          Limits.MAX_ENVELOPE_BYTES);
    } else if (listener != null) {
      runOnLoop(() -> getPeer(nodeId).sendEnvelope(envelope));
    }
  }

  /** Ignores, with a warning, an address that is not HOST:PORT: it may come from another node. */
  @Override
  public void setPeerAddress(int nodeId, String address) {
    setAddress(nodeId, address, true);
  }

  @Override
  public void setUnrecordedPeerAddress(int nodeId, String address) {
    setAddress(nodeId, address, false);
  }

  private void setAddress(int nodeId, String address, boolean isFromMetadata) {
    runOnLoop(() -> {
      try {
        getPeer(nodeId)
            .process
            .setRecordedAddress(PeerAddress.parseAddress(address), isFromMetadata);
      } catch (IllegalArgumentException e) {
        logWarning("Ignoring the address of node " + nodeId + ": " + e.getMessage());
      }
    });
  }

  @Override
  public void setClusterId(long newClusterId) {
    runOnLoop(() -> {
      if (clusterId != newClusterId) {
        clusterId = newClusterId;
        List.copyOf(peers.values()).forEach(peer -> peer.process.discardIfAtOtherAddress());
        List.copyOf(connections).forEach(Connection::revalidateCluster);
      }
    });
  }

  @Override
  public double samplePacketLoss(int nodeId) {
    return getPeer(nodeId).samplePacketLoss();
  }

  @Override
  public ProcessVerifier getProcessVerifier() {
    return new DialVerifier(this);
  }

  /** Sends what the sockets accept at once, and closes them. The listener is not called again. */
  @Override
  public void close() {
    listener = null;
    Channel server = serverChannel;
    if (server == null || loop.getIoEventLoop().isShuttingDown()) {
      return;
    }
    loop.execute(() ->
        loop.executeAfterIteration(() -> {
          List.copyOf(connections).forEach(Connection::closeChannel);
          server.close().syncUninterruptibly();
        }));
    if (!loop.isCurrentThread()) {
      server.closeFuture().awaitUninterruptibly();
    }
  }

  private final List<Runnable> deferredFlushes = new java.util.ArrayList<>();

  void deferFlush(Runnable flush) {
    if (deferredFlushes.isEmpty()) {
      long roundNanos = Math.max(1, io.tierflow.runtime.Trial.roundNanos);
      loop.schedule(roundNanos - loop.getMonotonicNanos() % roundNanos, () -> {
        deferredFlushes.forEach(Runnable::run);
        deferredFlushes.clear();
      });
    }
    deferredFlushes.add(flush);
  }

  NettyEventLoop getLoop() {
    return loop;
  }

  Peer getPeer(int nodeId) {
    return peers.computeIfAbsent(nodeId, id -> new Peer(this, localNodeId, id));
  }

  Handshake createHandshake(int expectedNodeId) {
    return new Handshake(
        localNodeId, expectedNodeId, clusterId, Objects.requireNonNull(advertisedAddress));
  }

  /** Without TLS, every caller has the operator's rights. */
  boolean isOperator(TokenProof proof, @Nullable Certificate presented) {
    return tls == null
        || (presented != null && proof.provesAnyToken(tls.operatorTokens(), presented));
  }

  boolean hasClusterId() {
    return clusterId != 0;
  }

  void onDialled() {
    wasDialled = true;
  }

  /**
   * A process that some node has reached is at its address, and the refusing node may be outdated.
   * One whose name does not resolve yet must keep running too.
   *
   * @throws IdentityConflictException if this process is a duplicate that no node has reached
   */
  void onRefused(int fromNodeId, Refusal refusal) {
    String message = "Node " + fromNodeId + " refuses this process: " + refusal.reason();
    if (refusal.isDuplicate() && !wasDialled) {
      throw new IdentityConflictException(message);
    }
    logWarning(message);
  }

  void onEstablished(Connection connection) {
    unverifiedInbound.remove(connection);
  }

  /** Closes the established connections of processes that are no longer their node's process. */
  void closeStaleConnections() {
    connections.stream().filter(Connection::isStale).toList().forEach(Connection::closeChannel);
  }

  /**
   * Takes over what the verified process of {@code fromNodeId} knows of superseded processes.
   *
   * @throws IdentityConflictException if this process is among them
   */
  void mergeSuperseded(int fromNodeId, List<Long> superseded) {
    boolean isChanged = false;
    for (long incarnation : superseded) {
      isChanged |= incarnations.addSuperseded(incarnation);
      if (incarnations.isLocalProcessSuperseded()) {
        throw new IdentityConflictException(
            ("Node %d reports that another process has replaced this one as node %d. The address %s"
                    + " must lead to exactly one process")
                .formatted(fromNodeId, localNodeId, advertisedAddress));
      }
    }
    if (isChanged) {
      closeStaleConnections();
    }
  }

  void deliverEnvelope(int fromNodeId, Envelope envelope) {
    Listener current = listener;
    if (current != null) {
      loop.runTask(() -> current.onMessage(fromNodeId, envelope));
    }
  }

  void reportReset(int nodeId) {
    Listener current = listener;
    if (current != null) {
      loop.runTask(() -> current.onConnectionReset(nodeId));
    }
  }

  /** Logs at most one warning a second, because a rejected peer keeps reconnecting. */
  void logWarning(String message) {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos >= nextWarningNanos) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
      LOG.warn("{}", message.substring(0, Math.min(message.length(), MAX_WARNING_LENGTH)));
    }
  }

  /** Runs {@code onClosed} on the loop when the attempt has failed or its connection has ended. */
  void openConnection(int nodeId, PeerAddress address, Dial.Purpose purpose, Runnable onClosed) {
    long verificationCount = getPeer(nodeId).process.getVerificationCount();
    openConnection(new Dial(nodeId, address, purpose, verificationCount, _ -> {}), onClosed);
  }

  void openConnection(Dial dial, Runnable onClosed) {
    PeerAddress address = dial.address();
    Runnable resolveAndConnect =
        () -> {
          try {
            List<InetAddress> resolved = List.of(resolver.resolveHost(address.host()));
            loop.execute(() -> connectChannel(dial, resolved, onClosed));
          } catch (UnknownHostException e) {
            loop.execute(() -> {
              logWarning("Cannot resolve the address " + address + " of node " + dial.nodeId());
              onClosed.run();
            });
          }
        };
    if (NetUtil.isValidIpV4Address(address.host()) || NetUtil.isValidIpV6Address(address.host())) {
      resolveAndConnect.run();
    } else {
      // A DNS lookup blocks.
      Thread.startVirtualThread(resolveAndConnect);
    }
  }

  /** Uses the first of {@code resolved} that accepts a connection. */
  private void connectChannel(Dial dial, List<InetAddress> resolved, Runnable onClosed) {
    if (listener == null) {
      return;
    }
    if (resolved.isEmpty()) {
      onClosed.run();
      return;
    }
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop.getIoEventLoop())
            .channel(NettyEventLoop.getChannelType())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(createInitializer(dial))
            .connect(resolved.getFirst(), dial.address().port());
    connecting.addListener(_ -> {
      if (connecting.isSuccess()) {
        connecting.channel().closeFuture().addListener(_ -> loop.runTask(onClosed));
      } else {
        loop.execute(() -> connectChannel(dial, resolved.subList(1, resolved.size()), onClosed));
      }
    });
  }

  /** {@code dial} is null for accepted connections. */
  private ChannelInitializer<Channel> createInitializer(@Nullable Dial dial) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        Connection connection = new Connection(NettyNetwork.this, channel, dial);
        if (listener == null || (dial == null && connections.size() >= MAX_CONNECTION_COUNT)) {
          connection.closeChannel();
          return;
        }
        connections.add(connection);
        channel
            .closeFuture()
            .addListener(_ -> {
              connections.remove(connection);
              unverifiedInbound.remove(connection);
            });
        if (dial == null) {
          unverifiedInbound.add(connection);
          // A node is verified within milliseconds, so the oldest is the least likely to be one.
          if (unverifiedInbound.size() > Math.min(maxUnverifiedCount, MAX_CONNECTION_COUNT / 2)) {
            unverifiedInbound.removeFirst().closeChannel();
          }
        }
        SocketOptions.configureSocket(channel);
        if (tls != null) {
          SslHandler handler =
              dial == null
                  ? tls.server().newHandler(channel.alloc())
                  : tls.client()
                      .newHandler(channel.alloc(), dial.address().host(), dial.address().port());
          channel.pipeline().addLast(handler);
        }
        channel.pipeline().addLast(new FrameDecoder(), connection);
      }
    };
  }

  private void runOnLoop(Runnable task) {
    if (loop.isCurrentThread()) {
      task.run();
    } else {
      loop.execute(task);
    }
  }
}
