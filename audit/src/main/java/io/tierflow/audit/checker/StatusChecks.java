package io.tierflow.audit.checker;

import io.tierflow.audit.history.ClusterStatus;
import io.tierflow.audit.history.StatusSample;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Checks the leader record and the engines in a sequence of status samples. */
final class StatusChecks {
  private static final long CATCH_UP_MILLIS = 5000;

  /** After a longer gap between samples, nothing shows that the election stayed settled. */
  private static final long MAX_GAP_MICROS = 3_000_000;

  /** The period at the end of a recording in which one sample must be healthy. */
  private static final long FINAL_PERIOD_MICROS = 3_000_000;

  private record RecordedTerm(long term, StatusSample sample) {}

  private record Term(int partitionId, long term) {}

  /** Consecutive samples in which a partition kept its term, and record and engines differed. */
  private record Mismatch(long engineTerm, long firstEndMicros, long lastStartMicros) {}

  private final Report report;
  private final Map<Term, Integer> leaderByTerm = new HashMap<>();
  private final Map<Integer, Mismatch> mismatchByPartition = new HashMap<>();
  private final Map<Integer, RecordedTerm> highestTermByPartition = new HashMap<>();

  StatusChecks(Report report) {
    this.report = report;
  }

  void checkSamples(List<StatusSample> samples) {
    for (StatusSample sample :
        samples.stream().sorted(Comparator.comparingLong(StatusSample::startMicros)).toList()) {
      boolean hasControlQuorum = sample.status().hasControlQuorum();
      for (ClusterStatus.Partition partition : sample.status().partitions()) {
        partition
            .engines()
            .forEach(engine -> checkLeader(sample, partition, engine.term(), engine.node()));
        Integer recordedLeader = partition.recordedLeader();
        if (recordedLeader != null && recordedLeader >= 0) {
          checkLeader(sample, partition, partition.recordedTerm(), recordedLeader);
        }
        checkMonotonicity(sample, partition);
        if (hasControlQuorum) {
          checkCatchUp(sample, partition);
        }
      }
      report.addCount("status samples without a control quorum", hasControlQuorum ? 0 : 1);
      report.addCount(
          "status samples without a control answer", sample.status().hasControlAnswered() ? 0 : 1);
      report.addMaximum("partitions", sample.status().partitions().size());
      report.addCount(
          "status samples with an operation in progress",
          sample.status().operations().isEmpty() ? 0 : 1);
    }
    report.addCount("status samples", samples.size());
    report.addCount("partition terms seen", leaderByTerm.size());
    checkFinalHealth(samples);
  }

  private void checkFinalHealth(List<StatusSample> samples) {
    Optional<StatusSample> last =
        samples.stream().max(Comparator.comparingLong(StatusSample::startMicros));
    long firstMicros = last.map(StatusSample::startMicros).orElse(0L) - FINAL_PERIOD_MICROS;
    report.addCheck(
        Promise.ENDS_HEALTHY,
        samples.stream()
            .anyMatch(sample -> sample.startMicros() >= firstMicros && sample.status().isHealthy()),
        () -> "problems of the last sample: " + last.map(sample -> sample.status().problems()));
  }

  /**
   * Every node shows a copy of some state of the record. A lower term is therefore a violation in
   * any copy that has a higher term for another group, and in any later answer of any node that the
   * control group has confirmed.
   */
  private void checkMonotonicity(StatusSample sample, ClusterStatus.Partition partition) {
    RecordedTerm highest = highestTermByPartition.get(partition.id());
    if (highest != null) {
      StatusSample earlier = highest.sample();
      boolean isCurrent = partition.recordedTerm() >= highest.term();
      boolean isOlderCopy =
          !isCurrent
              && !isLaterConfirmedAnswer(sample, earlier)
              && !sample.status().hasHigherTermThan(earlier.status());
      report.addCount("older copies of a leader record", isOlderCopy ? 1 : 0);
      report.addCheck(
          Promise.RECORD_MONOTONIC,
          isCurrent || isOlderCopy,
          () ->
              "%s at %d us, after term %d at %d us"
                  .formatted(
                      partition, sample.startMicros(), highest.term(), earlier.startMicros()));
    }
    if (highest == null || partition.recordedTerm() > highest.term()) {
      highestTermByPartition.put(
          partition.id(), new RecordedTerm(partition.recordedTerm(), sample));
    }
  }

  private static boolean isLaterConfirmedAnswer(StatusSample sample, StatusSample earlier) {
    return sample.status().hasControlAnswered() && earlier.endMicros() < sample.startMicros();
  }

  private void checkLeader(
      StatusSample sample, ClusterStatus.Partition partition, long term, int nodeId) {
    int firstNodeId = leaderByTerm.computeIfAbsent(new Term(partition.id(), term), _ -> nodeId);
    report.addCheck(
        Promise.ONE_ENGINE,
        firstNodeId == nodeId,
        () ->
            "node %d also led term %d: %s at %d us"
                .formatted(firstNodeId, term, partition, sample.startMicros()));
  }

  private void checkCatchUp(StatusSample sample, ClusterStatus.Partition partition) {
    Mismatch previous = mismatchByPartition.remove(partition.id());
    if (partition.engines().isEmpty()) {
      return;
    }
    long lagMillis = 0;
    if (!partition.matchesRecord()) {
      long engineTerm =
          partition.engines().stream().mapToLong(ClusterStatus.Engine::term).max().orElseThrow();
      long firstEndMicros =
          previous != null
                  && previous.engineTerm() == engineTerm
                  && sample.startMicros() - previous.lastStartMicros() <= MAX_GAP_MICROS
              ? previous.firstEndMicros()
              : sample.endMicros();
      mismatchByPartition.put(
          partition.id(), new Mismatch(engineTerm, firstEndMicros, sample.startMicros()));
      lagMillis = (sample.startMicros() - firstEndMicros) / 1000;
    }
    report.addMaximum("record and engines differed, ms", lagMillis);
    report.addCheck(
        Promise.RECORD_CATCHES_UP,
        lagMillis <= CATCH_UP_MILLIS,
        () -> "%s at %d us".formatted(partition, sample.startMicros()));
  }
}
