package io.tierflow.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.raft.spi.GroupLog;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A log of about 50 entries, which may grow to about 400 for a replica that is behind. */
class LogRetentionTest {
  private static final LogSettings SETTINGS = new LogSettings(4096, 16_384, 131_072, 64);

  private final LogFixture fixture = new LogFixture(1, SETTINGS);
  private GroupLog group = fixture.openGroup(1);

  private void appendFlushedEntries(int entryCount) {
    for (int i = 0; i < entryCount; i++) {
      fixture.appendEntries(group, 1);
      group.setFlushedIndex(group.getLastIndex());
    }
    fixture.runBackgroundTasks();
  }

  private long getLogBytes() {
    return (long) fixture.listSegmentNames().size() * SETTINGS.segmentBytes();
  }

  @Test
  void keepsRetainedEntriesAcrossARestartAndReleasesThemWithoutFurtherWrites() {
    group.setRetainedIndex(100);
    appendFlushedEntries(300);
    assertThat(group.getBaseIndex()).isBetween(80L, 100L);

    fixture.restartProcess();
    group = fixture.openGroup(1);
    appendFlushedEntries(30);
    assertThat(group.getBaseIndex()).isBetween(80L, 100L);

    group.setRetainedIndex(group.getLastIndex());
    fixture.runBackgroundTasks();
    assertThat(getLogBytes()).isLessThan(2 * SETTINGS.retentionBytes());
  }

  @Test
  void staysWithinItsMaximumAndShrinksOnceTheRetainedEntryIsGone() {
    group.setRetainedIndex(0);
    long peakBytes = 0;
    for (int step = 0; step < 60; step++) {
      appendFlushedEntries(10);
      peakBytes = Math.max(peakBytes, getLogBytes());
    }
    assertThat(peakBytes)
        .isBetween(SETTINGS.maxBytes() - 4096, SETTINGS.maxBytes() + 4 * SETTINGS.segmentBytes());
    assertThat(getLogBytes()).isLessThan(2 * SETTINGS.retentionBytes());
  }

  @Test
  void takesAtMostHalfOfTheSpareDiskSpace() {
    AtomicLong spareBytes = new AtomicLong(1 << 20);
    fixture.log.limitToDiskSpace(
        () -> Math.max(0, spareBytes.get() - fixture.files.getUsedBytes()));
    group.setRetainedIndex(0);
    appendFlushedEntries(200);
    assertThat(group.getBaseIndex()).isZero();
    spareBytes.set(getLogBytes());
    appendFlushedEntries(20);
    assertThat(getLogBytes()).isLessThan(spareBytes.get() / 2);
  }

  /** The other half of the spare space stays free, and the returning replica needs a snapshot. */
  @Test
  @ExpectedFailure(message = "the base index")
  void keepsTheEntriesOfAnAbsentReplicaThatFitTheSpareDiskSpace() {
    fixture.log.limitToDiskSpace(() -> Math.max(0, 48_000 - fixture.files.getUsedBytes()));
    group.setRetainedIndex(0);

    appendFlushedEntries(90);

    assertThat(group.getBaseIndex()).as("the base index").isZero();
  }

  @Test
  void shrinksWithoutAWriteWhenTheDiskRunsShort() {
    group.setRetainedIndex(0);
    appendFlushedEntries(200);
    long fullBytes = getLogBytes();
    fixture.log.limitToDiskSpace(() -> 0);

    fixture.log.releaseDiskSpace();
    fixture.runBackgroundTasks();

    assertThat(getLogBytes()).isLessThan(fullBytes / 2);
  }

  @Test
  void limitsTheNumberOfIndexedEntries() {
    LogIndex index = LogRecovery.recoverLog(createFilesWithEntries(30), Runnable::run).index;
    assertThat(new LogRetention(SETTINGS, index, 30).computeLimitBytes()).isEqualTo(16_384);
    assertThat(new LogRetention(SETTINGS, index, 29).computeLimitBytes())
        .isLessThan(index.getSegments().stream().mapToLong(segment -> segment.endOffset).sum());
  }

  private SegmentFiles createFilesWithEntries(int entryCount) {
    appendFlushedEntries(entryCount);
    return new SegmentFiles(fixture.files, SETTINGS, LogFixture.DISK_ID);
  }
}
