package io.tierflow.node.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.History;
import io.tierflow.runtime.DiskSpace;
import org.junit.jupiter.api.Test;

class IndexSpaceTest {
  private long usableBytes;
  private final DiskSpace disk = new DiskSpace(() -> usableBytes, 800);
  private final IndexSpace space = new IndexSpace(disk);

  @Test
  void indexReadsOnWhileTheNodeRefusesWork() {
    assertThat(checkPause(400)).isFalse();
    assertThat(space.mustReleaseEvents(createHistory(1_000))).isFalse();
    assertThat(checkPause(399)).isTrue();
    assertThat(checkPause(499)).isTrue();
    assertThat(checkPause(500)).isFalse();
  }

  @Test
  void pausedIndexReleasesOnlyEventsThatKeepItPaused() {
    assertThat(checkPause(390)).isTrue();

    assertThat(space.mustReleaseEvents(createHistory(109))).isFalse();
    assertThat(space.mustReleaseEvents(createHistory(110))).isTrue();
    try (var _ = disk.tryReserve(DiskSpace.Purpose.COMPACTION, 110)) {
      assertThat(space.mustReleaseEvents(createHistory(110))).isFalse();
    }
  }

  private boolean checkPause(long freeBytes) {
    usableBytes = freeBytes;
    return space.checkPause();
  }

  private static History createHistory(long eventBytes) {
    History.Builder history = History.newBuilder();
    history.addSegmentsBuilder().setSizeBytes(eventBytes);
    history.addConsumersBuilder().setName(Limits.INDEX_CONSUMER_NAME);
    return history.build();
  }
}
