package io.tierflow.node.history;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IndexProgressTest {
  @Test
  void reportsOnlyLastingRefusalsWithTheirLatestCause() {
    IndexProgress progress = new IndexProgress(0, "It pauses");
    progress.recordRefusal(SECONDS.toNanos(5), "The index is full");
    assertThat(progress.describeStall(SECONDS.toNanos(10))).isEmpty();
    assertThat(progress.describeStall(SECONDS.toNanos(30))).contains("30 s", "is full", "pauses");

    progress.recordRefusal(SECONDS.toNanos(30), "");
    assertThat(progress.describeStall(SECONDS.toNanos(90))).isEmpty();

    progress.recordCause("It reads a backlog");
    progress.recordRefusal(SECONDS.toNanos(35), "The index is behind");
    assertThat(progress.describeStall(SECONDS.toNanos(40))).isEmpty();
    assertThat(progress.describeStall(SECONDS.toNanos(55))).contains("25 s", "behind", "backlog");
  }
}
