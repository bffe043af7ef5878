package io.tierflow.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;

/** Pauses a node again and again, each time too briefly for an election. */
final class RepeatedPauses {
  private static final Duration PAUSE_DURATION = Duration.ofMillis(300);
  private static final Duration RUN_DURATION = Duration.ofMillis(50);

  private final Thread thread;
  private volatile boolean isStopped;

  RepeatedPauses(LocalNode node) {
    thread = Thread.ofPlatform().name("pauses").daemon().unstarted(() -> repeatPauses(node));
  }

  void start() {
    thread.start();
  }

  /** Returns once the node runs without pauses. */
  void stop() throws InterruptedException {
    isStopped = true;
    thread.join();
  }

  private void repeatPauses(LocalNode node) {
    try {
      while (!isStopped) {
        LocalNode.sendSignal("STOP", List.of(node));
        Thread.sleep(PAUSE_DURATION);
        LocalNode.sendSignal("CONT", List.of(node));
        Thread.sleep(RUN_DURATION);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
