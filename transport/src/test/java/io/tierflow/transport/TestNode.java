package io.tierflow.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Envelope;
import io.tierflow.runtime.Network;
import io.tierflow.transport.loop.LoopPool;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A network on a loopback port that records its events. */
final class TestNode implements Network.Listener, AutoCloseable {
  record Received(int fromNodeId, Envelope envelope) {}

  final BlockingQueue<Received> messages = new LinkedBlockingQueue<>();
  final BlockingQueue<Integer> resets = new LinkedBlockingQueue<>();
  final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  final LoopPool pool = new LoopPool("test", 1, failures::add);
  final NettyEventLoop loop = new NettyEventLoop(pool.createLoop("test"), failures::add);
  final NettyNetwork network;
  final int nodeId;
  final int port;
  volatile RuntimeException listenerFailure;

  TestNode(int nodeId, int requestedPort, TlsContexts tls) {
    this(nodeId, requestedPort, tls, _ -> {});
  }

  TestNode(int nodeId, int requestedPort, TlsContexts tls, Consumer<NettyNetwork> configure) {
    this.nodeId = nodeId;
    network = new NettyNetwork(loop, nodeId, tls);
    configure.accept(network);
    port = network.bind("127.0.0.1", requestedPort);
    network.start(this);
  }

  static <T> T takeEvent(BlockingQueue<T> events) throws InterruptedException {
    T event = events.poll(20, TimeUnit.SECONDS);
    assertThat(event).as("an event within the timeout").isNotNull();
    return event;
  }

  void addPeer(TestNode peer) {
    network.setPeerAddress(peer.nodeId, peer.network.getAdvertisedAddress());
  }

  /** Resends until {@code target} receives a message. Returns false after {@code attemptCount}. */
  boolean sendUntilReceived(int targetId, TestNode target, int attemptCount)
      throws InterruptedException {
    for (int attempt = 0; attempt < attemptCount; attempt++) {
      network.send(targetId, Envelopes.HEARTBEAT);
      if (target.messages.poll(20, TimeUnit.MILLISECONDS) != null) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void onMessage(int fromNodeId, Envelope envelope) {
    assertThat(loop.isCurrentThread()).isTrue();
    if (listenerFailure != null) {
      throw listenerFailure;
    }
    messages.add(new Received(fromNodeId, envelope));
  }

  @Override
  public void onConnectionReset(int peerId) {
    resets.add(peerId);
  }

  /** Closes a node that may have had failures of {@code expectedType}. */
  void close(Class<? extends Throwable> expectedType) {
    network.close();
    loop.close();
    failures.removeIf(expectedType::isInstance);
  }

  @Override
  public void close() {
    network.close();
    loop.close();
    assertThat(failures).isEmpty();
  }
}
