package io.tierflow.gateway.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each change of a partition's credit costs a demand. */
class CreditRevocationTest {
  private final List<JobSession.Credit> credits =
      Stream.generate(() -> new JobSession.Credit(new JobSession(null))).limit(4).toList();

  @Test
  void leaseAtOnePartitionChangesNoOtherCredit() {
    allocateCredit(10);
    credits.getLast().receivedCount++;

    allocateCredit(9);

    assertThat(credits).map(JobSession.Credit::getUnusedCount).containsExactly(3L, 3L, 2L, 1L);
  }

  @Test
  void creditFitsTheCapacityAndCoversAsManyPartitionsAsPossible() {
    Random random = new Random(1);
    for (int round = 0; round < 10_000; round++) {
      JobSession.Credit leasing = credits.get(random.nextInt(credits.size()));
      leasing.receivedCount += random.nextLong(leasing.getUnusedCount() + 1);
      leasing.lastLeaseNanos = round;
      int capacity = random.nextInt(20);

      allocateCredit(capacity);

      assertThat(credits.stream().mapToLong(JobSession.Credit::getUnusedCount).sum())
          .isLessThanOrEqualTo(capacity);
      assertThat(credits)
          .filteredOn(credit -> credit.getUnusedCount() > 0)
          .hasSize(Math.min(capacity, credits.size()));
    }
  }

  private void allocateCredit(long capacity) {
    CreditAllocator.allocateCredit(new ArrayList<>(credits), capacity, false, 0);
  }
}
