package io.tierflow.gateway.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Eight partitions have a backlog, and that of the first is the oldest. */
class SlowBacklogCreditTest {
  private static final int CAPACITY = 160;
  private static final int ROUND_COUNT = 500;
  private static final long ROUND_NANOS = 20_000_000;

  /** The allocator reads only the partition's time. */
  private final PartitionLink link =
      (PartitionLink)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {PartitionLink.class},
              (_, _, _) -> 60_000L);

  private final List<JobSession.Credit> credits =
      Stream.generate(() -> new JobSession.Credit(new JobSession(link))).limit(8).toList();

  @Test
  void slowPartitionKeepsCreditWhenThereIsLessThanOneForEach() {
    JobSession.Credit oldest = credits.getFirst();
    credits.forEach(credit -> credit.setBacklog(true, credit.equals(oldest) ? 0 : 50_000));

    for (int round = 0; round < 50; round++) {
      CreditAllocator.allocateCredit(new ArrayList<>(credits), 6, false, round * ROUND_NANOS);
      assertThat(oldest.getUnusedCount()).isPositive();
      credits.stream().skip(1).forEach(credit -> credit.receivedCount = credit.issueLimit);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 70, 100", "160, 0, 25"})
  void othersGetTheCreditThatTheOldestBacklogCannotUse(
      int maxLeasesPerRound, int minOthersPercent, int maxOthersPercent) {
    JobSession.Credit oldest = credits.getFirst();
    credits.forEach(credit -> credit.setBacklog(true, credit.equals(oldest) ? 0 : 50_000));

    for (int round = 0; round < ROUND_COUNT; round++) {
      CreditAllocator.allocateCredit(
          new ArrayList<>(credits), CAPACITY, false, round * ROUND_NANOS);
      for (JobSession.Credit credit : credits) {
        credit.receivedCount +=
            Math.min(credit.getUnusedCount(), credit.equals(oldest) ? maxLeasesPerRound : CAPACITY);
      }
    }

    long othersCount = credits.stream().skip(1).mapToLong(credit -> credit.receivedCount).sum();
    assertThat(100 * othersCount / (CAPACITY * ROUND_COUNT))
        .isBetween((long) minOthersPercent, (long) maxOthersPercent);
    assertThat(oldest.receivedCount).isGreaterThanOrEqualTo(ROUND_COUNT);
  }
}
