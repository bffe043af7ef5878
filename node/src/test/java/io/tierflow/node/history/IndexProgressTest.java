package io.tierflow.node.history;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IndexProgressTest {
  @Test
  void reportsOnlyALastingStallWithItsLatestCause() {
    IndexProgress progress = new IndexProgress(0);
    progress.recordFailure("The index is full");
    assertThat(progress.describeStall(MINUTES.toNanos(1))).isEmpty();
    assertThat(progress.describeStall(MINUTES.toNanos(3))).contains("3 minutes", "is full");

    progress.recordAdvance(MINUTES.toNanos(3));

    assertThat(progress.describeStall(MINUTES.toNanos(4))).isEmpty();
    assertThat(progress.describeStall(MINUTES.toNanos(5))).contains("2 minutes", "backlog");
  }
}
