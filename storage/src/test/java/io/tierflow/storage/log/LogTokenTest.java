package io.tierflow.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.HardState;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.raft.spi.GroupLog;
import io.tierflow.runtime.FreshnessToken;
import io.tierflow.runtime.testing.SimulatedCrash;
import io.tierflow.runtime.testing.SimulatedFileStore;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Kills a log at any file operation, copies it then, and restores copies under two tokens. */
class LogTokenTest {
  private static final int SEED_COUNT = 300;

  @Test
  void tokenSurvivesKillsAndIsValidOnlyIfTheLogHoldsAllThatWasAcknowledgedWithIt() {
    int validCount = 0;
    int invalidCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Run run = new Run(seed);
      for (int round = 0; round < 40; round++) {
        run.writeUntilKill();
        boolean isValid = run.restartAndVerify("seed " + seed + ", round " + round);
        validCount += isValid ? 1 : 0;
        invalidCount += isValid ? 0 : 1;
      }
    }
    assertThat(List.of(validCount, invalidCount)).allMatch(count -> count > SEED_COUNT);
  }

  /** Each write has a term of its own, so no two histories share an entry by chance. */
  private record Acknowledged(long entryIndex, long entryTerm, long hardStateTerm) {}

  private static final class Run {
    private final LogFixture fixture;
    private final SplittableRandom random;
    private final List<SimulatedFileStore> copies = new ArrayList<>();
    private final MemorySegment otherMachine = FreshnessToken.allocateMemory();
    private final Map<Long, Acknowledged> acknowledgedByTokenId = new HashMap<>();
    private GroupLog group;
    private long term;

    Run(long seed) {
      fixture = new LogFixture(seed);
      random = fixture.scheduler.getRandom();
      group = fixture.openGroup(1);
    }

    void writeUntilKill() {
      long tokenId = fixture.log.getToken().getId();
      fixture.files.crashAfterOperations(random.nextInt(12));
      for (int count = random.nextInt(4); count > 0 && fixture.process.isAlive(); count--) {
        if (random.nextBoolean()) {
          LogEntry entry =
              fixture.createEntry(group.getLastIndex() + 1, ++term, random.nextInt(600));
          group.appendEntry(entry);
        }
        group.saveHardState(HardState.newBuilder().setTerm(++term).build());
        Acknowledged state =
            new Acknowledged(group.getLastIndex(), group.getTerm(group.getLastIndex()), term);
        fixture.session.syncLogs(() -> acknowledgedByTokenId.put(tokenId, state));
        fixture.scheduler.runFor(Duration.ofMillis(random.nextInt(5)));
        copies.add(fixture.files.createCopy());
      }
      fixture.files.cancelCrash();
    }

    /** Returns whether the token was valid. */
    boolean restartAndVerify(String description) {
      boolean isUndisturbed = true;
      while (true) {
        isUndisturbed &= !disturbDisk();
        fixture.files.crashAfterOperations(random.nextInt(20));
        try {
          fixture.restartProcess();
          break;
        } catch (SimulatedCrash crash) {
          copies.add(fixture.files.createCopy());
        } finally {
          fixture.files.cancelCrash();
        }
      }
      group = fixture.openGroup(1);
      FreshnessToken token = fixture.log.getToken();
      assertThat(token.isValid() || !isUndisturbed).as("valid token in %s", description).isTrue();
      Acknowledged state = acknowledgedByTokenId.get(token.getId());
      if (state != null) {
        assertThat(token.isValid()).as(description).isTrue();
        assertThat(group.getLastIndex()).as(description).isGreaterThanOrEqualTo(state.entryIndex());
        assertThat(group.getTerm(state.entryIndex())).as(description).isEqualTo(state.entryTerm());
        assertThat(group.getHardState().getTerm())
            .as(description)
            .isGreaterThanOrEqualTo(state.hardStateTerm());
      }
      return token.isValid();
    }

    /** Returns whether it has restored a recent copy or changed the machine. */
    private boolean disturbDisk() {
      boolean restores = !copies.isEmpty() && random.nextInt(3) == 0;
      boolean moves = random.nextInt(5) == 0;
      if (restores) {
        fixture.files.restoreFrom(
            copies.get(random.nextInt(Math.max(0, copies.size() - 6), copies.size())));
      }
      if (moves) {
        MemorySegment previous = FreshnessToken.allocateMemory().copyFrom(fixture.tokenMemory);
        fixture.tokenMemory.copyFrom(otherMachine);
        otherMachine.copyFrom(previous);
      }
      return restores || moves;
    }
  }
}
