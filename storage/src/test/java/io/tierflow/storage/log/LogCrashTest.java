package io.tierflow.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.protocol.schema.Configuration;
import io.tierflow.protocol.schema.HardState;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.raft.spi.GroupLog;
import io.tierflow.raft.spi.LogStorage;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.SimulatedCrash;
import io.tierflow.runtime.testing.SimulatedFileStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random operations of two sessions, with crashes at any file operation, against a model. */
class LogCrashTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 200);
  private static final int GROUPS_PER_SESSION = 3;

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void recoversPrefixThatIncludesEverySyncedOperation(int featureLevel) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        Run run = new Run(seed, featureLevel);
        for (int round = 0; round < 12; round++) {
          run.runOperations();
          run.crashAndRestart();
          run.verifyRecovery();
        }
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("Seed " + seed + " failed", e);
      }
    }
  }

  @Test
  void modelRejectsRolledBackDisk() {
    Run run = new Run(1, 4);
    SimulatedFileStore backup = run.fixture.files.createCopy();
    for (int round = 0; round < 5; round++) {
      run.runOperations();
      run.crashAndRestart();
      run.verifyRecovery();
    }
    run.fixture.files.restoreFrom(backup);
    run.fixture.restartProcess();
    assertThatThrownBy(run::verifyRecovery).hasMessageContaining("no prefix");
  }

  private static final class Run {
    final LogFixture fixture;
    final SplittableRandom random;
    final List<SessionDriver> drivers = new ArrayList<>();

    Run(long seed, int featureLevel) {
      fixture = new LogFixture(seed, LogFixture.SETTINGS, featureLevel);
      random = fixture.scheduler.getRandom();
      drivers.add(new SessionDriver(fixture, 0));
      drivers.add(new SessionDriver(fixture, GROUPS_PER_SESSION));
      verifyRecovery();
    }

    void runOperations() {
      fixture.files.crashAfterOperations(random.nextInt(800));
      fixture.process.setDiskLatency(Latency.ofMicros(10, random.nextBoolean() ? 200 : 3000));
      for (int step = 0; step < 600 && fixture.process.isAlive(); step++) {
        drivers.get(random.nextInt(drivers.size())).runOperation();
        fixture.scheduler.runFor(Duration.ofNanos(random.nextInt(400_000)));
      }
    }

    /** Some crashes keep the page cache, and some interrupt the recovery itself. */
    void crashAndRestart() {
      while (true) {
        if (random.nextInt(3) > 0) {
          fixture.files.losePower();
        }
        fixture.files.crashAfterOperations(random.nextInt(12));
        try {
          fixture.restartProcess();
          fixture.files.cancelCrash();
          return;
        } catch (SimulatedCrash crash) {
          fixture.files.cancelCrash();
        }
      }
    }

    void verifyRecovery() {
      drivers.forEach(SessionDriver::verifyRecovery);
    }
  }

  private static final class SessionDriver {
    private final LogFixture fixture;
    private final SplittableRandom random;
    private final int firstGroupId;
    private final GroupLog[] logs = new GroupLog[GROUPS_PER_SESSION];

    /** The state of the session's groups after each operation. */
    private final List<List<GroupModel>> history = new ArrayList<>();

    private LogStorage.Session session;
    private int durableOperation;
    private long term = 1;

    SessionDriver(LogFixture fixture, int firstGroupId) {
      this.fixture = fixture;
      this.random = fixture.scheduler.getRandom();
      this.firstGroupId = firstGroupId;
      history.add(List.of(GroupModel.EMPTY, GroupModel.EMPTY, GroupModel.EMPTY));
    }

    void verifyRecovery() {
      session = fixture.log.openSession(fixture.process.createEventLoop());
      List<List<LogEntry>> entries = new ArrayList<>();
      List<GroupModel> recovered = new ArrayList<>();
      for (int group = 0; group < logs.length; group++) {
        GroupLog log = openLog(group);
        long baseIndex = log.getBaseIndex();
        entries.add(fixture.readAllEntries(log));
        recovered.add(
            new GroupModel(
                log.getHardState(),
                baseIndex,
                log.getTerm(baseIndex),
                baseIndex,
                entries.getLast()));
        assertThat(fixture.log.getRecoveredGroupIds().contains(firstGroupId + group))
            .isEqualTo(log.getHardState() != null);
      }
      boolean found =
          history.subList(durableOperation, history.size()).stream()
              .anyMatch(models ->
                  IntStream.range(0, logs.length)
                      .allMatch(group ->
                          models.get(group).matchesLog(logs[group])
                              && models
                                  .get(group)
                                  .getEntriesFrom(logs[group].getBaseIndex() + 1)
                                  .equals(entries.get(group))));
      assertThat(found).withFailMessage("The log matches no prefix of the operations").isTrue();
      history.clear();
      history.add(recovered);
      durableOperation = 0;
    }

    /** Group 0 ignores flush requests, so that its entries are moved. */
    private GroupLog openLog(int group) {
      logs[group] =
          session.openLog(
              firstGroupId + group,
              () -> {
                if (group > 0) {
                  flushGroup(group);
                }
              });
      return logs[group];
    }

    void runOperation() {
      int group = random.nextInt(12) == 0 ? 0 : 1 + random.nextInt(logs.length - 1);
      GroupModel model = history.getLast().get(group);
      assertThat(model.matchesLog(logs[group])).isTrue();
      int choice = random.nextInt(1000);
      if (choice < 500) {
        appendEntry(group, model.getLastIndex() + 1);
      } else if (choice < 540) {
        term++;
        appendEntry(
            group, Math.max(model.flushedIndex() + 1, model.getLastIndex() - random.nextInt(6)));
      } else if (choice < 570) {
        HardState hardState = HardState.newBuilder().setTerm(++term).build();
        logs[group].saveHardState(hardState);
        recordModel(group, model.withHardState(hardState));
      } else if (choice < 580) {
        flushGroup(group);
      } else if (choice < 584) {
        long baseIndex = random.nextLong(model.getLastIndex() + 20);
        logs[group].resetLog(baseIndex, baseIndex == 0 ? 0 : term);
        recordModel(group, model.withReset(baseIndex, baseIndex == 0 ? 0 : term));
      } else if (choice < 587) {
        logs[group].deleteLog();
        openLog(group);
        recordModel(group, GroupModel.EMPTY);
      } else if (choice < 700) {
        verifyRead(group, model);
      } else {
        int operation = history.size() - 1;
        session.syncLogs(() -> {
          assertThat(operation).isGreaterThanOrEqualTo(durableOperation);
          durableOperation = operation;
        });
      }
    }

    private void appendEntry(int group, long index) {
      LogEntry entry =
          fixture.createEntry(index, term, random.nextInt(random.nextInt(60) == 0 ? 6000 : 400));
      if (random.nextInt(15) == 0) {
        entry =
            entry.toBuilder()
                .setConfiguration(Configuration.newBuilder().setEpoch(random.nextInt(1000)))
                .build();
      }
      logs[group].appendEntry(entry);
      recordModel(group, history.getLast().get(group).withEntry(entry));
    }

    private void flushGroup(int group) {
      GroupModel model = history.getLast().get(group);
      long index = Math.max(model.flushedIndex(), model.getLastIndex() - random.nextInt(8));
      logs[group].setFlushedIndex(index);
      recordModel(group, model.withFlushedIndex(index));
    }

    private void verifyRead(int group, GroupModel model) {
      long fromIndex = random.nextLong(logs[group].getBaseIndex(), model.getLastIndex() + 1) + 1;
      List<LogEntry> expected = model.getEntriesFrom(fromIndex);
      boolean readable =
          durableOperation == history.size() - 1
              && fromIndex > model.flushedIndex()
              && !expected.isEmpty();
      logs[group].readEntries(
          fromIndex,
          random.nextInt(2000),
          entries -> {
            assertThat(entries).hasSizeBetween(readable ? 1 : 0, expected.size());
            assertThat(entries).isEqualTo(expected.subList(0, entries.size()));
          });
    }

    private void recordModel(int group, GroupModel model) {
      List<GroupModel> models = new ArrayList<>(history.getLast());
      models.set(group, model);
      history.add(models);
    }
  }
}
