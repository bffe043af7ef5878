package io.tierflow.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.HardState;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.raft.spi.GroupLog;
import io.tierflow.raft.spi.LogStorage;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteAheadLogTest {
  private static final HardState HARD_STATE = HardState.newBuilder().setTerm(9).build();

  private final LogFixture fixture = new LogFixture(1);

  @Test
  void sessionsShareOneFsync() {
    fixture.runBackgroundTasks();
    long previousSyncCount = fixture.files.getSyncCount();
    List<Integer> durableGroupIds = new ArrayList<>();
    for (int groupId : List.of(1, 2, 3)) {
      LogStorage.Session session = fixture.log.openSession(fixture.process.createEventLoop());
      session.openLog(groupId, () -> {}).appendEntry(fixture.createEntry(1, 1, 100));
      session.syncLogs(() -> durableGroupIds.add(groupId));
    }
    fixture.runBackgroundTasks();
    assertThat(durableGroupIds).containsExactlyInAnyOrder(1, 2, 3);
    assertThat(fixture.files.getSyncCount()).isEqualTo(previousSyncCount + 1);
  }

  @Test
  void progressCountsCompletedSyncs() {
    GroupLog group = fixture.openGroup(1);
    fixture.runBackgroundTasks();
    long previousCount = fixture.log.getProgressCount();
    group.appendEntry(fixture.createEntry(1, 1, 100));
    fixture.session.syncLogs(() -> {});
    assertThat(fixture.log.getProgressCount()).isEqualTo(previousCount);

    fixture.runBackgroundTasks();
    assertThat(fixture.log.getProgressCount()).isEqualTo(previousCount + 1);
  }

  @Test
  void retainsFlushedEntriesUpToRetention() {
    GroupLog group = fixture.openGroup(1);
    fixture.appendEntries(group, 30);
    group.setFlushedIndex(30);
    fixture.runBackgroundTasks();
    assertThat(fixture.readAllEntries(group)).hasSize(30);
  }

  @Test
  void stuckAndUnopenedGroupsDoNotGrowLog() {
    GroupLog unopened = fixture.openGroup(1);
    unopened.saveHardState(HARD_STATE);
    List<LogEntry> unopenedEntries = fixture.appendEntries(unopened, 8);
    fixture.restartProcess();
    List<LogEntry> stuckEntries = fixture.appendEntries(fixture.openGroup(2), 8);
    GroupLog busy = fixture.openGroup(3);
    fixture.session.openLog(3, () -> busy.setFlushedIndex(busy.getLastIndex()));

    for (int i = 0; i < 300; i++) {
      fixture.appendEntries(busy, 10);
      assertThat(fixture.files.getUsedBytes()).isLessThan(4 * LogFixture.SETTINGS.retentionBytes());
    }

    fixture.files.losePower();
    fixture.restartProcess();
    assertThat(fixture.log.getRecoveredGroupIds()).containsExactly(1);
    assertThat(fixture.openGroup(1).getHardState()).isEqualTo(HARD_STATE);
    assertThat(fixture.readAllEntries(fixture.openGroup(1))).isEqualTo(unopenedEntries);
    assertThat(fixture.readAllEntries(fixture.openGroup(2))).isEqualTo(stuckEntries);
  }

  @Test
  void compactionEndsWhenItsOwnRecordsExceedRetention() {
    for (int groupId = 0; groupId < 500; groupId++) {
      fixture.openGroup(groupId).saveHardState(HARD_STATE);
    }
    fixture.appendEntries(fixture.openGroup(1), 1);
    fixture.runBackgroundTasks();
    fixture.appendEntries(fixture.openGroup(1), 1);
    fixture.openGroup(1).setFlushedIndex(2);
    fixture.runBackgroundTasks();
    long syncCount = fixture.files.getSyncCount();
    fixture.runBackgroundTasks();
    assertThat(fixture.files.getSyncCount()).isEqualTo(syncCount);
  }

  @Test
  void recoversEntriesLargerThanSegmentsAndBatches() {
    GroupLog group = fixture.openGroup(1);
    List<LogEntry> entries =
        List.of(
            fixture.createEntry(1, 1, 3 << 20),
            fixture.createEntry(2, 1, Limits.MAX_TRANSACTION_BYTES),
            fixture.createEntry(3, 1, 0));
    entries.forEach(group::appendEntry);
    fixture.syncSession();
    fixture.files.losePower();
    fixture.restartProcess();
    assertThat(fixture.readAllEntries(fixture.openGroup(1)).equals(entries)).isTrue();
  }

  @Test
  void recoveryMakesInheritedSegmentNamesDurable() {
    for (int operationCount = 0; operationCount < 8; operationCount++) {
      LogFixture run = new LogFixture(1);
      run.files.crashAfterOperations(operationCount);
      run.runBackgroundTasks();
      run.files.cancelCrash();
      run.restartProcess(_ -> _ -> {});
      List<LogEntry> entries = run.appendEntries(run.openGroup(1), 20);
      run.files.dropUnsyncedWrites();
      run.restartProcess();
      assertThat(run.readAllEntries(run.openGroup(1))).isEqualTo(entries);
    }
  }

  @Test
  void acknowledgesNothingAfterFailedFsync() {
    fixture.runBackgroundTasks();
    List<RuntimeException> failures = new ArrayList<>();
    fixture.process.setExceptionHandler(failures::add);
    List<Boolean> acknowledgements = new ArrayList<>();
    for (boolean failing : List.of(true, false)) {
      fixture.files.setSyncFailing(failing);
      fixture.openGroup(1).saveHardState(HARD_STATE);
      fixture.session.syncLogs(() -> acknowledgements.add(failing));
      fixture.runBackgroundTasks();
    }
    assertThat(acknowledgements).isEmpty();
    assertThat(failures).hasSize(2).first().isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void restartDiscardsTheBatchWhoseSyncFailed() {
    GroupLog group = fixture.openGroup(1);
    List<LogEntry> syncedEntries = fixture.appendEntries(group, 2);
    fixture.runBackgroundTasks();
    fixture.process.setExceptionHandler(_ -> {});
    fixture.files.setSyncFailing(true);
    group.appendEntry(fixture.createEntry(3, 1, 200));
    fixture.session.syncLogs(() -> {});
    fixture.runBackgroundTasks();
    fixture.files.setSyncFailing(false);

    fixture.restartProcess();

    assertThat(fixture.readAllEntries(fixture.openGroup(1))).isEqualTo(syncedEntries);
  }

  @Test
  void restartDiscardsABatchThatAKillAfterAFailedSyncLeftInThePageCache() {
    GroupLog group = fixture.openGroup(1);
    List<LogEntry> syncedEntries = fixture.appendEntries(group, 2);
    fixture.runBackgroundTasks();
    fixture.process.setExceptionHandler(_ -> {});
    fixture.files.crashAfterOperations(1);
    group.appendEntry(fixture.createEntry(3, 1, 200));
    fixture.session.syncLogs(() -> {});
    fixture.runBackgroundTasks();
    fixture.files.cancelCrash();
    fixture.files.markPagesClean();

    fixture.restartProcess();
    assertThat(fixture.readAllEntries(fixture.openGroup(1))).isEqualTo(syncedEntries);
    fixture.files.dropUnsyncedWrites();
    fixture.restartProcess();
    assertThat(fixture.readAllEntries(fixture.openGroup(1))).isEqualTo(syncedEntries);
  }

  @Test
  void rejectsAppendWithGapOrBelowFlushedIndex() {
    GroupLog group = fixture.openGroup(1);
    fixture.appendEntries(group, 3);
    group.setFlushedIndex(2);
    for (long index : List.of(2L, 5L)) {
      assertThatThrownBy(() -> group.appendEntry(fixture.createEntry(index, 1, 0)))
          .hasMessageContaining("outside [3, 4]");
    }
  }
}
