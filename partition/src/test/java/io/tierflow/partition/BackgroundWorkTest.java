package io.tierflow.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.partition.host.LoadBudget;
import io.tierflow.protocol.StorageKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Tasks that fail, wait for memory or compute on another thread. */
class BackgroundWorkTest {
  private static final int SLOT = 7;

  private final PartitionFixture fixture = new PartitionFixture(1);
  private final EngineHost host =
      fixture.engineHosts.stream().filter(each -> each.ownsSlot(SLOT)).findFirst().orElseThrow();

  @Test
  void reportsAFailedTaskUntilItsRepetitionsWouldHaveFailedToo() {
    host.submitTask(
        SLOT,
        _ -> {
          throw new IllegalStateException("planted failure");
        });

    fixture.scheduler.runFor(Duration.ofSeconds(20));
    assertThat(fixture.host.getEngineStatuses().getFirst().recentFailure())
        .contains("slot 7", "planted failure");
    fixture.scheduler.runFor(Duration.ofSeconds(20));
    assertThat(fixture.host.getEngineStatuses().getFirst().recentFailure()).isEmpty();
  }

  @Test
  void admitsOnlyTheLoadsThatFitAndFinishesAllOfThem() {
    Set<Integer> loadingIndexes = new HashSet<>();
    List<Integer> concurrencies = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      int taskIndex = index;
      host.submitTask(
          SLOT,
          transaction -> {
            transaction.reserveMemory(LoadBudget.MAX_BYTES / 3);
            loadingIndexes.add(taskIndex);
            transaction.get(
                StorageKeys.getPrefix(SLOT).concat(ByteString.copyFromUtf8("key" + taskIndex)));
            concurrencies.add(loadingIndexes.size());
            loadingIndexes.remove(taskIndex);
          });
    }

    fixture.scheduler.runFor(Duration.ofSeconds(5));

    assertThat(concurrencies).hasSize(20).contains(3).allMatch(count -> count <= 3);
  }

  @Test
  void finishesATaskWhoseComputationIsOutdatedAtEachAttempt() {
    AtomicInteger input = new AtomicInteger();
    List<Boolean> matches = new ArrayList<>();
    host.submitTask(
        SLOT,
        transaction -> {
          Integer current = input.incrementAndGet();
          matches.add(
              current.equals(
                  transaction.computeInBackground(current, Integer.class, _ -> current)));
        });

    fixture.scheduler.runFor(Duration.ofSeconds(5));

    assertThat(matches).containsExactly(true);
    assertThat(input.get()).as("attempts").isGreaterThan(1);
  }
}
