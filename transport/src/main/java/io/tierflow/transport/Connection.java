package io.tierflow.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.runtime.EventLoop;
import java.io.IOException;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** One socket. It is established once the peer's handshake is accepted and its process verified. */
final class Connection extends ChannelInboundHandlerAdapter {
  private static final long HANDSHAKE_TIMEOUT_NANOS = 5_000_000_000L;

  private final NettyNetwork network;
  final PacketLossMeter lossMeter = new PacketLossMeter();
  private final Channel channel;

  /** Null if this side accepted the connection. */
  private final @Nullable Dial dial;

  /** The node that this side dialled, or ANY_NODE if it accepted the connection. */
  private final int expectedNodeId;

  /** What was read before the verification stopped the reading. */
  private final List<Envelope> heldEnvelopes = new ArrayList<>();

  private EventLoop.Timer handshakeTimer = () -> {};
  private @Nullable Peer peer;
  private @Nullable Handshake peerHandshake;
  private @Nullable ProcessIdentity peerIdentity;
  private TokenProof peerTokenProof = TokenProof.EMPTY;

  Connection(NettyNetwork network, Channel channel, @Nullable Dial dial) {
    this.network = network;
    this.channel = channel;
    this.dial = dial;
    expectedNodeId = dial == null ? Handshake.ANY_NODE : dial.nodeId();
  }

  Channel getChannel() {
    return channel;
  }

  boolean isOutbound() {
    return dial != null;
  }

  /** Whether it is established with a process that is no longer its node's process. */
  boolean isStale() {
    return peer != null
        && peerIdentity != null
        && !peer.process.isCurrent(peerIdentity.incarnation());
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    handshakeTimer =
        network
            .getLoop()
            .schedule(
                HANDSHAKE_TIMEOUT_NANOS, () -> rejectConnection("no handshake within 5 seconds"));
    sendHandshake();
    ByteBuf buffer = channel.alloc().ioBuffer();
    if (dial != null && !network.localTokenProof.digests().isEmpty()) {
      network.localTokenProof.writeFrame(buffer);
    }
    network
        .incarnations
        .createIdentity(dial != null && dial.purpose() == Dial.Purpose.VERIFICATION)
        .writeFrame(buffer);
    writeFrames(buffer);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!channel.isOpen()) {
      return;
    }
    if (message instanceof Handshake handshake) {
      network.getLoop().runTask(() -> receiveHandshake(handshake));
    } else if (message instanceof ProcessIdentity identity) {
      network.getLoop().runTask(() -> receiveIdentity(identity));
    } else if (message instanceof TokenProof proof) {
      peerTokenProof = proof;
    } else if (message instanceof Refusal refusal) {
      network.getLoop().runTask(() -> receiveRefusal(refusal));
    } else if (peer == null) {
      holdEnvelope((Envelope) message);
    } else {
      network.deliverEnvelope(peer.getNodeId(), (Envelope) message);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (peer != null && channel.isWritable()) {
      network.getLoop().execute(peer::requestFlush);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    handshakeTimer.cancel();
    if (peer != null) {
      peer.removeConnection(this);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (failure instanceof Error error) {
      network
          .getLoop()
          .runTask(() -> {
            throw error;
          });
    }
    if (failure instanceof IOException) {
      closeChannel();
    } else {
      // TLS wraps the reason why a certificate was rejected.
      Throwable rootCause = failure;
      while (rootCause.getCause() != null) {
        rootCause = rootCause.getCause();
      }
      rejectConnection(String.valueOf(rootCause.getMessage()));
    }
  }

  /** Repeats the handshake in both directions after this node has learnt its cluster id. */
  void revalidateCluster() {
    if (peerHandshake != null) {
      receiveHandshake(peerHandshake);
    }
    if (channel.isActive()) {
      sendHandshake();
    }
  }

  /** A failure closes the channel, which {@link #channelInactive} reports. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void writeFrames(ByteBuf frames) {
    lossMeter.recordWrite(frames.readableBytes());
    channel.writeAndFlush(frames, channel.voidPromise());
  }

  /** Bypasses the pipeline, where TLS would first wait for a dead peer to take its close_notify. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void closeChannel() {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  private void sendHandshake() {
    ByteBuf buffer = channel.alloc().ioBuffer();
    network.createHandshake(expectedNodeId).writeFrame(buffer);
    writeFrames(buffer);
  }

  private void receiveHandshake(Handshake remote) {
    String mismatch =
        findMismatch(
            network.createHandshake(
                peerHandshake == null ? expectedNodeId : peerHandshake.nodeId()),
            remote);
    if (mismatch != null) {
      rejectConnection(mismatch);
      return;
    }
    peerHandshake = remote;
  }

  private void receiveIdentity(ProcessIdentity identity) {
    Handshake handshake = peerHandshake;
    if (handshake == null || peerIdentity != null) {
      rejectConnection("it repeated its identity frame");
      return;
    }
    peerIdentity = identity;
    Peer candidate = network.getPeer(handshake.nodeId());
    if (dial != null) {
      boolean isAccepted =
          candidate.process.acceptAnswer(dial, identity.incarnation(), findPeerCertificate());
      if (isAccepted) {
        dial.onAccepted().accept(identity);
      }
      if (isAccepted && dial.purpose() != Dial.Purpose.VERIFICATION) {
        establishConnection(candidate, identity);
      } else {
        closeChannel();
      }
      return;
    }
    network.onDialled();
    if (!identity.isVerification()) {
      verifyProcess(candidate, handshake.address(), identity);
    }
  }

  /** Establishes an accepted connection if its process is the one at the node's address. */
  private void verifyProcess(Peer candidate, PeerAddress claimed, ProcessIdentity identity) {
    Certificate certificate = findPeerCertificate();
    if (candidate.process.isCurrentCaller(identity.incarnation(), certificate)) {
      establishConnection(candidate, identity);
      return;
    }
    channel.config().setAutoRead(false);
    long answerCount = candidate.process.getAnswerCount();
    PeerAddress required = candidate.process.getRequiredAddress(claimed);
    // An answer at an address of the caller's choice does not show that it is a member.
    if (!candidate.process.isKnownAddress(required)
        && !network.isOperator(peerTokenProof, certificate)) {
      String reason =
          "node %d is not known at %s, and the files operator.token of the two nodes have no token in common"
              .formatted(candidate.getNodeId(), claimed);
      sendRefusal(new Refusal(false, reason));
      return;
    }
    network.openConnection(
        candidate.getNodeId(),
        required,
        Dial.Purpose.VERIFICATION,
        () -> {
          if (channel.isActive()
              && candidate.process.isCurrentCaller(identity.incarnation(), certificate)) {
            establishConnection(candidate, identity);
          } else if (channel.isActive()) {
            refuseProcess(
                candidate.getNodeId(),
                claimed,
                required,
                candidate.process.getAnswerCount() > answerCount);
          }
        });
  }

  /** Returns null without TLS. */
  private @Nullable Certificate findPeerCertificate() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    try {
      return tls == null ? null : tls.engine().getSession().getPeerCertificates()[0];
    } catch (SSLPeerUnverifiedException e) {
      throw new IllegalStateException("The TLS contexts must require the peer's certificate", e);
    }
  }

  private void refuseProcess(
      int nodeId, PeerAddress claimed, PeerAddress required, boolean isDuplicate) {
    String reason =
        ("node %d has the cluster address %s, where %s process answers. Stop the process that"
                + " advertises %s if it is a copy; 'tierflow node move' changes a member's address")
            .formatted(nodeId, required, isDuplicate ? "another" : "no", claimed);
    sendRefusal(new Refusal(isDuplicate, reason));
  }

  private void sendRefusal(Refusal refusal) {
    ByteBuf buffer = channel.alloc().ioBuffer();
    refusal.writeFrame(buffer);
    writeFrames(buffer);
    rejectConnection(refusal.reason());
  }

  private void receiveRefusal(Refusal refusal) {
    closeChannel();
    if (dial != null && peerIdentity != null) {
      network.getPeer(dial.nodeId()).onRefused();
      network.onRefused(dial.nodeId(), refusal);
    }
  }

  private void holdEnvelope(Envelope envelope) {
    if (channel.config().isAutoRead()) {
      rejectConnection("it sent a message without the identity of its process");
    } else {
      heldEnvelopes.add(envelope);
    }
  }

  /**
   * An answer to a process can admit it. A crash must not then make this node forget that process,
   * or accept its predecessor again.
   */
  private void establishConnection(Peer verified, ProcessIdentity identity) {
    network.mergeSuperseded(verified.getNodeId(), identity.supersededIncarnations());
    channel.config().setAutoRead(false);
    network.incarnations.runWhenSaved(
        verified.getNodeId(),
        () -> {
          if (channel.isActive() && verified.process.isCurrent(identity.incarnation())) {
            startMessages(verified);
          } else {
            closeChannel();
          }
        });
  }

  private void startMessages(Peer verified) {
    handshakeTimer.cancel();
    HighDescriptors.duplicateUntilClose(channel);
    network.onEstablished(this);
    peer = verified;
    verified.addConnection(this);
    heldEnvelopes.forEach(envelope -> network.deliverEnvelope(verified.getNodeId(), envelope));
    heldEnvelopes.clear();
    channel.config().setAutoRead(true);
  }

  private static @Nullable String findMismatch(Handshake local, Handshake remote) {
    if (local.clusterId() != 0
        && remote.clusterId() != 0
        && local.clusterId() != remote.clusterId()) {
      return "it belongs to cluster %x, and this node to cluster %x"
          .formatted(remote.clusterId(), local.clusterId());
    }
    if (remote.nodeId() < 0 || remote.nodeId() == local.nodeId()) {
      return "its node id " + remote.nodeId() + " is negative or is this node's";
    }
    if (local.expectedNodeId() != Handshake.ANY_NODE && local.expectedNodeId() != remote.nodeId()) {
      return "expected node " + local.expectedNodeId() + ", but it is node " + remote.nodeId();
    }
    if (remote.expectedNodeId() != Handshake.ANY_NODE
        && remote.expectedNodeId() != local.nodeId()) {
      return "it expected node " + remote.expectedNodeId() + ", but this is node " + local.nodeId();
    }
    return null;
  }

  private void rejectConnection(String reason) {
    network.logWarning("Closing the connection with " + channel.remoteAddress() + ": " + reason);
    closeChannel();
  }
}
