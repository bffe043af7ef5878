package io.tierflow.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.HardState;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.raft.spi.GroupLog;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogVerifierTest {
  private static final HardState HARD_STATE = HardState.newBuilder().setTerm(7).build();

  private final LogFixture fixture = new LogFixture(1);

  @Test
  void intactLogIsLeftAlone() {
    GroupLog group = fixture.openGroup(1);
    List<LogEntry> entries = fixture.appendEntries(group, 30);
    group.setFlushedIndex(30);
    verifyLog();
    assertThat(fixture.log.getDamageCount()).isZero();
    assertThat(fixture.readAllEntries(group)).isEqualTo(entries);
  }

  /** The offsets are in a segment header, a batch header and a body. Segment 2 is the last. */
  @ParameterizedTest
  @CsvSource({"0, 10", "0, 130", "1, 214", "2, 214"})
  void damagedSegmentIsDiscardedAfterAFlushAndTheVoteSurvives(int segmentIndex, int offset) {
    AtomicBoolean flushRequested = new AtomicBoolean();
    GroupLog group = fixture.session.openLog(1, () -> flushRequested.set(true));
    group.saveHardState(HARD_STATE);
    fixture.appendEntries(group, 30);
    String name = fixture.listSegmentNames().get(segmentIndex);
    fixture.files.flipBit(name, offset, 0);

    verifyLog();
    assertThat(fixture.log.getDamage()).contains(name);
    assertThat(flushRequested).isTrue();
    assertThat(group.getBaseIndex()).as("unflushed entries stay").isZero();

    group.setFlushedIndex(30);
    List<LogEntry> laterEntries = fixture.appendEntries(group, 2);
    fixture.runBackgroundTasks();
    assertThat(fixture.log.getDamage()).isNull();
    assertThat(fixture.log.getDamageCount()).isEqualTo(1);

    fixture.restartProcess();
    GroupLog recovered = fixture.openGroup(1);
    assertThat(recovered.getHardState()).isEqualTo(HARD_STATE);
    assertThat(fixture.readAllEntries(recovered)).containsSequence(laterEntries);
  }

  @ParameterizedTest
  @CsvSource({"0", "2"})
  void deletedSegmentIsDiscardedAndTheVoteSurvives(int segmentIndex) {
    GroupLog group = fixture.openGroup(1);
    group.saveHardState(HARD_STATE);
    fixture.appendEntries(group, 30);
    String name = fixture.listSegmentNames().get(segmentIndex);
    fixture.files.deleteFile(name);

    verifyLog();
    assertThat(fixture.log.getDamage()).contains(name, "missing");
    group.setFlushedIndex(30);
    fixture.appendEntries(group, 2);
    fixture.runBackgroundTasks();

    fixture.restartProcess();
    assertThat(fixture.openGroup(1).getHardState()).isEqualTo(HARD_STATE);
  }

  private void verifyLog() {
    fixture.log.listVerificationTasks().forEach(task -> task.work().run());
    fixture.runBackgroundTasks();
  }
}
