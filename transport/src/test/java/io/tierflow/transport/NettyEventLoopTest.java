package io.tierflow.transport;

import static io.tierflow.transport.TestNode.takeEvent;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(40)
class NettyEventLoopTest {
  private final TestNode node = new TestNode(1, 0, null);
  private final NettyEventLoop loop = node.loop;
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  @AfterEach
  void closeNode() {
    node.close();
  }

  @Test
  void runsTimersInDeadlineOrderUnlessCancelled() throws Exception {
    loop.execute(() -> {
      loop.schedule(100_000, () -> events.add("early"));
      loop.schedule(200_000, () -> events.add("cancelled")).cancel();
      loop.schedule(300_000, () -> events.add("late"));
    });
    assertThat(takeEvent(events)).isEqualTo("early");
    assertThat(takeEvent(events)).isEqualTo("late");
  }

  @Test
  void passesTaskAndTimerExceptionsToFatalHandler() throws Exception {
    RuntimeException failure = new IllegalStateException("broken invariant");
    Runnable task =
        () -> {
          throw failure;
        };
    loop.execute(task);
    loop.execute(() -> loop.schedule(1, task));
    assertThat(takeEvent(node.failures)).isSameAs(failure);
    assertThat(takeEvent(node.failures)).isSameAs(failure);
  }

  @Test
  void busyLoopStillRunsSocketsAndTimersAndCloses() throws Exception {
    resubmitTask();
    loop.execute(() -> loop.schedule(1_000_000, () -> events.add("timer")));
    try (TestNode peer = new TestNode(2, 0, null)) {
      node.addPeer(peer);
      node.network.send(2, Envelopes.HEARTBEAT);
      takeEvent(peer.messages);
      peer.network.send(1, Envelopes.HEARTBEAT);
      assertThat(takeEvent(node.messages).fromNodeId()).isEqualTo(2);
    }
    assertThat(takeEvent(events)).isEqualTo("timer");
    node.close();
    loop.execute(() -> events.add("after close"));
    assertThat(events).isEmpty();
  }

  private void resubmitTask() {
    loop.execute(this::resubmitTask);
  }
}
