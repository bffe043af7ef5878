package io.tierflow.audit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.tierflow.audit.history.ClusterStatus;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Outcome;
import io.tierflow.audit.history.StatusSample;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants histories whose verdict depends on the status samples. */
class ProgressAndStockWorkerChecksTest {
  private static final long SECOND_MICROS = 1_000_000;
  private static final String ADMISSION =
      "Partition 1: the replica on node 1 awaits admission by nodes [2]";

  private final List<Event> events = new ArrayList<>();
  private final List<StatusSample> samples = new ArrayList<>();

  /** Adds a sample for each of 60 seconds, in which the first {@code upCount} of 3 nodes are up. */
  private void addSamples(int upCount, String... problems) {
    var status =
        new ClusterStatus(
            null,
            IntStream.range(0, 3)
                .mapToObj(id -> new ClusterStatus.Node(id, id < upCount ? "UP" : "DOWN"))
                .toList(),
            List.of(new ClusterStatus.Partition(1, 0, 1, List.of(), List.of(0, 1, 2))),
            List.of(),
            Stream.of(problems).<JsonNode>map(TextNode::new).toList());
    addSamples(status);
  }

  private void addSamples(ClusterStatus status) {
    for (long second = 0; second < 60; second++) {
      samples.add(new StatusSample(second * SECOND_MICROS, second * SECOND_MICROS + 1, 0, status));
    }
  }

  private void addEvent(Kind kind, Outcome outcome, int second) {
    long micros = second * SECOND_MICROS;
    events.add(
        Event.newBuilder()
            .setKind(kind)
            .setOutcome(outcome)
            .setStartMicros(micros)
            .setEndMicros(micros + 10)
            .build());
  }

  private void addOutage(int seconds) {
    addEvent(Kind.PROBE, Outcome.OK, 1);
    IntStream.range(2, 2 + seconds)
        .forEach(second -> addEvent(Kind.PROBE, Outcome.REFUSED, second));
  }

  private long countViolations(Promise promise) {
    Report report = Report.createEmpty();
    HistoryChecker.checkCase(events, new HealthTimeline(samples), report, 10_000, 10);
    assertThat(report.getTally(promise).checkCount).isPositive();
    return report.getTally(promise).violationCount;
  }

  @Test
  void acceptsShortOutage() {
    addSamples(3);
    addOutage(15);
    addEvent(Kind.PROBE, Outcome.OK, 17);
    assertThat(countViolations(Promise.PROGRESS)).isZero();
  }

  @Test
  void reportsLongOutageWhetherOrNotItEnds() {
    addSamples(2);
    addOutage(20);
    assertThat(countViolations(Promise.PROGRESS)).isOne();
    addEvent(Kind.PROBE, Outcome.OK, 22);
    assertThat(countViolations(Promise.PROGRESS)).isOne();
  }

  @Test
  void acceptsOutageWithoutAMajorityUnlessAnotherNodeSeesOne() {
    addSamples(1);
    addOutage(20);
    assertThat(countViolations(Promise.PROGRESS)).isZero();
    addSamples(2);
    assertThat(countViolations(Promise.PROGRESS)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"5, 1", "15, 0", "25, 0"})
  void excusesOnlyKeysThatDependOnAPartitionWithoutAMajority(long slot, long expectedCount) {
    var status =
        new ClusterStatus(
            null,
            List.of(new ClusterStatus.Node(0, "UP"), new ClusterStatus.Node(1, "DOWN")),
            List.of(
                new ClusterStatus.Partition(1, 0, 1, List.of(), List.of(0)),
                new ClusterStatus.Partition(2, 1, 1, List.of(), List.of(1))),
            List.of(),
            List.of(),
            List.of(new ClusterStatus.SlotOwner(0, 20, 1), new ClusterStatus.SlotOwner(20, 30, 2)),
            List.of(new ClusterStatus.SlotMove(10, 20, 1, 2)));
    addSamples(status);
    addOutage(20);
    events.set(0, events.getFirst().toBuilder().setKey(slot << 49 | 1).build());
    assertThat(countViolations(Promise.PROGRESS)).isEqualTo(expectedCount);
  }

  @Test
  void acceptsWaitForAdmissionOnlyWhileANodeIsDown() {
    addSamples(2, ADMISSION);
    addOutage(20);
    assertThat(countViolations(Promise.PROGRESS)).isZero();
    samples.clear();
    addSamples(3, ADMISSION, ADMISSION.replace("node 1", "node 0"));
    assertThat(countViolations(Promise.PROGRESS)).isOne();
  }

  @Test
  void reportsSecondRunOnlyWithinTheDefaultTimeout() {
    addEvent(Kind.CREATE_STOCK, Outcome.OK, 10);
    addEvent(Kind.DELIVERY, Outcome.OK, 11);
    addEvent(Kind.DELIVERY, Outcome.OK, 311);
    assertThat(countViolations(Promise.STOCK_JOB_ONCE)).isZero();
    events.removeLast();
    addEvent(Kind.DELIVERY, Outcome.OK, 12);
    assertThat(countViolations(Promise.STOCK_JOB_ONCE)).isOne();
  }

  @Test
  void reportsMissingJobUnlessANodeFailed() {
    addEvent(Kind.CREATE_STOCK, Outcome.OK, 10);
    assertThat(countViolations(Promise.STOCK_JOB_ARRIVES)).isZero();
    addSamples(3);
    assertThat(countViolations(Promise.STOCK_JOB_ARRIVES)).isOne();
    addSamples(2);
    assertThat(countViolations(Promise.STOCK_JOB_ARRIVES)).isZero();
  }
}
