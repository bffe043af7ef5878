package io.tierflow.transport;

import static io.tierflow.transport.TestNode.takeEvent;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.WallClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlushPacerTest {
  private final List<Runnable> tasks = new ArrayList<>();
  private long nowNanos;
  private int flushCount;

  @ParameterizedTest
  @CsvSource({"47, 0, 0", "16, 4000, 0", "17, 4000, 4000", "47, 4000, 8000"})
  void nextFlushWaitsOnePeriodPerSixteenFurtherPeers(
      int peerCount, long periodNanos, long expectedDelayNanos) {
    FlushPacer pacer = new FlushPacer(new InstantLoop(), tasks::add, () -> periodNanos);
    IntStream.range(0, peerCount).forEach(_ -> pacer.addFlush(() -> flushCount++));
    runTasks();
    assertThat(nowNanos).isZero();

    pacer.addFlush(() -> flushCount++);
    runTasks();

    assertThat(nowNanos).isEqualTo(expectedDelayNanos);
    assertThat(flushCount).isEqualTo(peerCount + 1);
  }

  @Test
  @Timeout(40)
  void pacedAndImmediateEnvelopesKeepTheirOrderAndPrecedeTheClose() throws InterruptedException {
    List<TestNode> receivers =
        IntStream.rangeClosed(1, FlushPacer.PEERS_PER_PERIOD + 2)
            .mapToObj(nodeId -> new TestNode(nodeId, 0, null))
            .toList();
    List<Envelope> envelopes =
        IntStream.range(0, 20).mapToObj(FlushPacerTest::createEnvelope).toList();
    try {
      try (TestNode sender = new TestNode(0, 0, null)) {
        for (TestNode receiver : receivers) {
          sender.addPeer(receiver);
          sender.network.send(receiver.nodeId, Envelopes.HEARTBEAT);
          takeEvent(receiver.messages);
        }
        sender.pool.setMinPeriod(Duration.ofMillis(10));
        for (Envelope envelope : envelopes) {
          receivers.forEach(receiver -> sender.network.send(receiver.nodeId, envelope));
          Thread.sleep(5);
        }
      }

      for (TestNode receiver : receivers) {
        for (Envelope envelope : envelopes) {
          assertThat(takeEvent(receiver.messages).envelope()).isEqualTo(envelope);
        }
      }
    } finally {
      receivers.forEach(TestNode::close);
    }
  }

  private static Envelope createEnvelope(int number) {
    return number % 8 == 0
        ? Envelope.newBuilder().setLeader(LeaderHint.newBuilder().setTerm(number)).build()
        : Envelopes.createEnvelope(number, 10);
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.removeFirst().run();
    }
  }

  /** Advances the time to each timer at once. */
  private final class InstantLoop implements EventLoop {
    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      nowNanos += delayNanos;
      tasks.add(task);
      return () -> {};
    }

    @Override
    public long getMonotonicNanos() {
      return nowNanos;
    }

    @Override
    public WallClock getWallClock() {
      throw new UnsupportedOperationException();
    }
  }
}
