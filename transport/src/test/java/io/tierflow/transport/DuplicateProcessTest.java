package io.tierflow.transport;

import static io.tierflow.transport.Envelopes.HEARTBEAT;
import static io.tierflow.transport.TestNode.takeEvent;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.ProcessCheck;
import io.tierflow.runtime.FileStore;
import io.tierflow.runtime.IdentityConflictException;
import io.tierflow.runtime.ProcessVerifier;
import io.tierflow.runtime.testing.SimulatedFileStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two processes with one node id and one cluster id. */
@Timeout(40)
class DuplicateProcessTest {
  private static final int MANY_ATTEMPTS = 1000;
  private static final int FEW_ATTEMPTS = 25;

  private final List<TestNode> nodes = new ArrayList<>();
  private final TestNode observer = startNode(1);
  private final TestNode original = startNode(2);
  private final TestNode copy = startNode(2);

  @AfterEach
  void closeNodes() {
    nodes.forEach(TestNode::close);
  }

  @Test
  void copyAtAnotherAddressIsRefusedWhetherOrNotTheOriginalRuns() throws Exception {
    observer.addPeer(original);
    copy.addPeer(observer);
    assertThat(observer.sendUntilReceived(2, original, MANY_ATTEMPTS)).isTrue();

    assertCopyIsEnded();
    assertThat(observer.resets).isEmpty();

    original.close();
    TestNode laterCopy = startNode(2);
    laterCopy.addPeer(observer);
    assertThat(laterCopy.sendUntilReceived(1, observer, FEW_ATTEMPTS)).isFalse();
    assertThat(observer.sendUntilReceived(2, laterCopy, FEW_ATTEMPTS)).isFalse();
  }

  @Test
  void copyThatAdvertisesTheAddressOfTheOriginalIsRefused() throws Exception {
    observer.addPeer(original);
    copy.network.setAdvertisedAddress(original.network.getAdvertisedAddress());
    copy.addPeer(observer);

    assertCopyIsEnded();
    assertThat(observer.sendUntilReceived(2, original, MANY_ATTEMPTS)).isTrue();
    assertThat(copy.messages).isEmpty();
  }

  @Test
  void dialOfAnotherNodeVerifiesAProcessUnlessItsAnswerIsStale() throws Exception {
    TestNode relay = startNode(3);
    try (Forwarder name = new Forwarder(original.port)) {
      String address = name.getAddress();
      observer.network.setPeerAddress(2, address);
      relay.network.setPeerAddress(2, address);
      ProcessCheck.Answer first = identifyProcess(relay);
      name.targetPort = copy.port;
      ProcessCheck.Answer second = identifyProcess(relay);
      long copyId = copy.network.getProcessVerifier().getLocalProcessId();

      assertThat(acceptAnswer(0, second.toBuilder().setAddress("other:1").build())).isZero();
      assertThat(acceptAnswer(0, second)).isEqualTo(copyId);
      assertThat(acceptAnswer(0, first)).isEqualTo(copyId);
      assertThat(acceptAnswer(1, second.toBuilder().setProcessId(7).build())).isEqualTo(7);
      assertThat(acceptAnswer(2, second)).as("a superseded process").isEqualTo(7);
    }
  }

  private static ProcessCheck.Answer identifyProcess(TestNode relay) throws InterruptedException {
    BlockingQueue<ProcessCheck.Answer> answers = new LinkedBlockingQueue<>();
    relay.loop.execute(() -> relay.network.getProcessVerifier().identifyProcess(2, answers::add));
    return takeEvent(answers);
  }

  /** Returns the observer's process of node 2 after the answer. */
  private long acceptAnswer(long verificationCount, ProcessCheck.Answer answer)
      throws InterruptedException {
    BlockingQueue<Long> processIds = new LinkedBlockingQueue<>();
    ProcessVerifier verifier = observer.network.getProcessVerifier();
    observer.loop.execute(() -> {
      verifier.acceptAnswer(2, verificationCount, answer);
      processIds.add(verifier.getProcessId(2));
    });
    return takeEvent(processIds);
  }

  @Test
  void newRecordedAddressDisconnectsTheProcessAtTheOldOne() throws Exception {
    observer.addPeer(original);
    original.addPeer(observer);
    original.network.send(1, HEARTBEAT);
    takeEvent(observer.messages);

    observer.addPeer(copy);

    assertThat(takeEvent(observer.resets)).isEqualTo(2);
    assertThat(original.sendUntilReceived(1, observer, FEW_ATTEMPTS)).isFalse();
    assertThat(observer.sendUntilReceived(2, copy, MANY_ATTEMPTS)).isTrue();
    original.close(IdentityConflictException.class);
  }

  @Test
  void successorBehindTheSameAddressEndsTheOriginal() throws Exception {
    try (Forwarder name = new Forwarder(original.port)) {
      replaceOriginal(name);

      assertThat(original.sendUntilReceived(1, observer, FEW_ATTEMPTS)).isFalse();
      assertThat(takeEvent(original.failures)).isInstanceOf(IdentityConflictException.class);
      original.close(IdentityConflictException.class);
    }
  }

  @Test
  void nodeThatStillReachesTheOriginalLearnsThatItIsSuperseded() throws Exception {
    TestNode other = startNode(3);
    other.addPeer(original);
    other.addPeer(observer);
    assertThat(other.sendUntilReceived(2, original, MANY_ATTEMPTS)).isTrue();
    try (Forwarder name = new Forwarder(original.port)) {
      replaceOriginal(name);

      other.network.send(1, HEARTBEAT);

      assertThat(takeEvent(other.resets)).isEqualTo(2);
      original.messages.clear();
      assertThat(other.sendUntilReceived(2, original, FEW_ATTEMPTS)).isFalse();
      original.close(IdentityConflictException.class);
    }
  }

  /** Neither of the observer's first two processes sees both processes of node 2. */
  @Test
  void originalCannotTakeItsAddressBackAfterRestartsOfItsPeer() throws Exception {
    SimulatedFileStore files = new SimulatedFileStore(new Random(1));
    try (Forwarder name = new Forwarder(original.port)) {
      for (TestNode target : List.of(original, copy)) {
        name.targetPort = target.port;
        try (TestNode restarted = startObserver(files, name)) {
          assertThat(restarted.sendUntilReceived(2, target, MANY_ATTEMPTS)).isTrue();
        }
        files.dropUnsyncedWrites();
      }
      name.targetPort = original.port;
      original.messages.clear();

      try (TestNode restarted = startObserver(files, name)) {
        assertThat(restarted.sendUntilReceived(2, original, FEW_ATTEMPTS)).isFalse();
        name.targetPort = copy.port;
        copy.messages.clear();
        assertThat(restarted.sendUntilReceived(2, copy, MANY_ATTEMPTS)).isTrue();
      }
      original.close(IdentityConflictException.class);
    }
  }

  @Test
  void processThatAMoveHasReplacedIsNotAcceptedWhenTheNodeMovesBack() throws Exception {
    observer.addPeer(original);
    assertThat(observer.sendUntilReceived(2, original, MANY_ATTEMPTS)).isTrue();
    observer.addPeer(copy);
    assertThat(observer.sendUntilReceived(2, copy, MANY_ATTEMPTS)).isTrue();
    original.messages.clear();

    observer.addPeer(original);

    assertThat(observer.sendUntilReceived(2, original, FEW_ATTEMPTS)).isFalse();
    original.close(IdentityConflictException.class);
  }

  @Test
  void processAtAnUnrecordedAddressDoesNotReplaceTheOriginal() throws Exception {
    observer.addPeer(original);
    assertThat(observer.sendUntilReceived(2, original, MANY_ATTEMPTS)).isTrue();
    observer.network.setUnrecordedPeerAddress(2, copy.network.getAdvertisedAddress());
    assertThat(observer.sendUntilReceived(2, copy, MANY_ATTEMPTS)).isTrue();
    original.messages.clear();

    observer.addPeer(original);

    assertThat(observer.sendUntilReceived(2, original, MANY_ATTEMPTS)).isTrue();
  }

  @Test
  void newProcessReceivesNothingUntilItIsStored() throws Exception {
    BlockingQueue<Runnable> writes = new LinkedBlockingQueue<>();
    KnownProcessFile file =
        new KnownProcessFile(new SimulatedFileStore(new Random(1)), writes::add);
    try (TestNode stalled = new TestNode(1, 0, null, file::attachNetwork)) {
      stalled.network.setClusterId(7);
      stalled.addPeer(original);
      assertThat(stalled.sendUntilReceived(2, original, FEW_ATTEMPTS)).isFalse();

      takeEvent(writes).run();

      assertThat(stalled.sendUntilReceived(2, original, MANY_ATTEMPTS)).isTrue();
    }
  }

  @Test
  void damagedFileOfKnownProcessesIsIgnored() throws Exception {
    SimulatedFileStore files = new SimulatedFileStore(new Random(1));
    try (FileStore.File file = files.openFile("known-processes")) {
      file.write(0, UTF_8.encode("version 1\nnode 2 ?? 7\n"));
    }
    try (Forwarder name = new Forwarder(original.port);
        TestNode restarted = startObserver(files, name)) {
      assertThat(restarted.sendUntilReceived(2, original, MANY_ATTEMPTS)).isTrue();
    }
  }

  @Test
  void nodeWithoutClusterIdDropsAnUnrecordedAddressWhenItJoins() throws Exception {
    TestNode empty = new TestNode(4, 0, null);
    nodes.add(empty);
    empty.addPeer(original);
    copy.addPeer(empty);
    copy.network.send(4, HEARTBEAT);
    takeEvent(empty.messages);

    empty.network.setClusterId(7);

    assertThat(empty.sendUntilReceived(2, original, MANY_ATTEMPTS)).isTrue();
    assertThat(copy.sendUntilReceived(4, empty, FEW_ATTEMPTS)).isFalse();
    copy.close(IdentityConflictException.class);
  }

  private void assertCopyIsEnded() throws InterruptedException {
    copy.network.send(1, HEARTBEAT);
    assertThat(takeEvent(copy.failures)).hasMessageContaining("another process answers");
    assertThat(observer.messages).isEmpty();
    copy.close(IdentityConflictException.class);
  }

  /** Connects the original to the observer, and then points its name at the copy. */
  private void replaceOriginal(Forwarder name) throws InterruptedException {
    observer.network.setPeerAddress(2, name.getAddress());
    original.addPeer(observer);
    original.network.send(1, HEARTBEAT);
    takeEvent(observer.messages);
    name.targetPort = copy.port;
    copy.addPeer(observer);
    copy.network.send(1, HEARTBEAT);
    takeEvent(observer.messages);
    assertThat(observer.resets.poll(20, TimeUnit.SECONDS)).isEqualTo(2);
  }

  private static TestNode startObserver(FileStore files, Forwarder name) {
    TestNode node =
        new TestNode(1, 0, null, new KnownProcessFile(files, Runnable::run)::attachNetwork);
    node.network.setClusterId(7);
    node.network.setPeerAddress(2, name.getAddress());
    return node;
  }

  private TestNode startNode(int nodeId) {
    nodes.add(new TestNode(nodeId, 0, null));
    nodes.getLast().network.setClusterId(7);
    return nodes.getLast();
  }

  /** A stable address whose target changes, as that of a DNS name does. */
  private static final class Forwarder implements AutoCloseable {
    private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    volatile int targetPort;

    Forwarder(int targetPort) throws IOException {
      this.targetPort = targetPort;
      Thread.startVirtualThread(this::acceptConnections);
    }

    String getAddress() {
      return "127.0.0.1:" + server.getLocalPort();
    }

    private void acceptConnections() {
      try {
        while (true) {
          Socket client = server.accept();
          Socket target = new Socket(InetAddress.getLoopbackAddress(), targetPort);
          Thread.startVirtualThread(() -> copyBytes(client, target));
          Thread.startVirtualThread(() -> copyBytes(target, client));
        }
      } catch (IOException closed) {
        // The test has ended.
      }
    }

    private static void copyBytes(Socket source, Socket target) {
      try (source;
          target) {
        source.getInputStream().transferTo(target.getOutputStream());
      } catch (IOException closed) {
        // The other direction has closed both sockets.
      }
    }

    @Override
    public void close() throws IOException {
      server.close();
    }
  }
}
