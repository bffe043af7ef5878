package io.tierflow.audit.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.tierflow.audit.history.ClusterStatus;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.HistoryFiles;
import io.tierflow.audit.history.HistoryWriter;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Manifest;
import io.tierflow.audit.history.StatusSample;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks status samples and recoveries, through the files. */
class HistoryCheckerTest {
  @TempDir Path directory;
  private final List<StatusSample> samples = new ArrayList<>();
  private List<JsonNode> problems = List.of();
  private List<ClusterStatus.Node> nodes = List.of();
  private long controlTerm = 1;

  /** Adds one sample per second, with node 0 as the recorded leader of term 1. */
  private void addSamples(int count, int controlLeader, ClusterStatus.Engine... engines) {
    addRecords(count, controlLeader, new ClusterStatus.Partition(1, 0, 1, List.of(engines)));
  }

  private void addRecords(int count, int controlLeader, ClusterStatus.Partition... partitions) {
    var status =
        new ClusterStatus(
            new ClusterStatus.Control(controlLeader, controlTerm, List.of(0, 1, 2)),
            nodes,
            List.of(partitions),
            List.of(),
            problems);
    for (int index = 0; index < count; index++) {
      long startMicros = samples.size() * 1_000_000L;
      samples.add(new StatusSample(startMicros, startMicros + 1000, 0, status));
    }
  }

  private Report checkHistory(String... recoveryFailures) throws IOException {
    HistoryFiles files = new HistoryFiles(directory);
    HistoryWriter writer = new HistoryWriter(files);
    samples.forEach(writer::appendStatus);
    writer.appendEvent(Event.newBuilder().setCaseId(300).setKind(Kind.CREATE).setToken(1).build());
    writer.finishHistory(
        new Manifest(
            Manifest.FORMAT_VERSION,
            "run",
            "",
            1000,
            Map.of("KILL", 2L),
            List.of(recoveryFailures),
            "invalid JSON"));
    return HistoryChecker.checkHistory(files, Duration.ZERO);
  }

  @Test
  void reportsTwoEnginesInOneTerm() throws IOException {
    addSamples(1, 0, new ClusterStatus.Engine(0, 2));
    addSamples(1, 0, new ClusterStatus.Engine(1, 2));
    assertThat(checkHistory().getTally(Promise.ONE_ENGINE).violationCount).isEqualTo(1);
  }

  @Test
  void reportsRecordThatLagsMoreThanFiveSeconds() throws IOException {
    addSamples(7, 0, new ClusterStatus.Engine(1, 2));
    assertThat(checkHistory().getTally(Promise.RECORD_CATCHES_UP).violationCount).isEqualTo(1);
  }

  @Test
  void reportsDeposedEngineThatKeepsRunning() throws IOException {
    addSamples(7, 0, new ClusterStatus.Engine(0, 1), new ClusterStatus.Engine(1, 0));
    assertThat(checkHistory().getTally(Promise.RECORD_CATCHES_UP).violationCount).isEqualTo(1);
  }

  @Test
  void acceptsLagWhileAnElectionIsUnsettled() throws IOException {
    addSamples(9, -1, new ClusterStatus.Engine(1, 2));
    addSamples(5, 0, new ClusterStatus.Engine(1, 2));
    addSamples(5, 0, new ClusterStatus.Engine(2, 3));
    assertThat(checkHistory().getTally(Promise.RECORD_CATCHES_UP).violationCount).isZero();
  }

  @Test
  void reportsRecordThatGoesBackInAnyConfirmedAnswer() throws IOException {
    addRecords(1, 0, new ClusterStatus.Partition(1, 1, 2, List.of()));
    addSamples(3, -1);
    addSamples(3, 2);
    addSamples(1, 0);
    assertThat(checkHistory().getTally(Promise.RECORD_MONOTONIC).violationCount).isEqualTo(4);
  }

  @Test
  void reportsPartitionWithoutEngineAtTheEnd() throws IOException {
    addSamples(2, 0, new ClusterStatus.Engine(0, 1));
    addSamples(5, 0);
    assertThat(checkHistory().getTally(Promise.ENDS_HEALTHY).violationCount).isEqualTo(1);
  }

  @Test
  void acceptsClusterThatRecoversBeforeTheEnd() throws IOException {
    addSamples(5, 0);
    addSamples(2, 0, new ClusterStatus.Engine(0, 1));
    assertThat(checkHistory().getTally(Promise.ENDS_HEALTHY).violationCount).isZero();
  }

  @Test
  void acceptsOldRecordOfNodeWithoutControlAnswer() throws IOException {
    addRecords(1, 0, new ClusterStatus.Partition(1, 1, 2, List.of()));
    problems = List.of(new TextNode("The control group did not answer; deployments wait"));
    addSamples(9, 0, new ClusterStatus.Engine(1, 2));
    Report report = checkHistory();
    assertThat(report.getTally(Promise.RECORD_MONOTONIC).violationCount).isZero();
    assertThat(report.getTally(Promise.RECORD_CATCHES_UP).violationCount).isZero();
  }

  @Test
  void reportsLagAcrossSampleOfNodeWithoutMetadata() throws IOException {
    addSamples(3, 0, new ClusterStatus.Engine(1, 2));
    String json =
        """
        {"control": {}, "nodes": [], "partitions": [], "operations": [], "problems": ["not joined"]}
        """;
    ClusterStatus status = HistoryFiles.JSON.readValue(json, ClusterStatus.class);
    samples.add(new StatusSample(3_000_000, 3_001_000, 0, status));
    addSamples(3, 0, new ClusterStatus.Engine(1, 2));
    assertThat(checkHistory().getTally(Promise.RECORD_CATCHES_UP).violationCount).isEqualTo(1);
  }

  @Test
  void reportsLagAcrossSampleWithoutControlAnswer() throws IOException {
    addSamples(3, 0, new ClusterStatus.Engine(1, 2));
    addSamples(1, -1, new ClusterStatus.Engine(1, 2));
    addSamples(3, 0, new ClusterStatus.Engine(1, 2));
    assertThat(checkHistory().getTally(Promise.RECORD_CATCHES_UP).violationCount).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({
    "UP, Node 1 is warming up, 1",
    "UP, The control group: the replica on node 1 awaits admission, 0",
    "UNREACHABLE, Partition 2 has no running engine, 0"
  })
  void reportsLagWithoutControlAnswerOnlyWithQuorum(
      String secondNodeState, String problem, int expectedViolationCount) throws IOException {
    nodes = List.of(new ClusterStatus.Node(0, "UP"), new ClusterStatus.Node(1, secondNodeState));
    problems = List.of(new TextNode("The control group did not answer"), new TextNode(problem));
    addSamples(7, 0, new ClusterStatus.Engine(1, 2));
    assertThat(checkHistory().getTally(Promise.RECORD_CATCHES_UP).violationCount)
        .isEqualTo(expectedViolationCount);
  }

  @Test
  void reportsLagAcrossControlElection() throws IOException {
    addSamples(4, 0, new ClusterStatus.Engine(1, 2));
    controlTerm++;
    addSamples(3, 1, new ClusterStatus.Engine(1, 2));
    assertThat(checkHistory().getTally(Promise.RECORD_CATCHES_UP).violationCount).isEqualTo(1);
  }

  @Test
  void reportsLowerTermInCopyWithHigherControlTerm() throws IOException {
    addRecords(1, 2, createRecord(1, 2));
    controlTerm++;
    addRecords(1, 2, createRecord(1, 1));
    assertThat(checkHistory().getTally(Promise.RECORD_MONOTONIC).violationCount).isEqualTo(1);
  }

  @Test
  void reportsLowerTermInCopyWithHigherTermOfAnotherPartition() throws IOException {
    problems = List.of(new TextNode("The control group did not answer"));
    addRecords(1, 2, createRecord(1, 2), createRecord(2, 1));
    addRecords(1, 2, createRecord(1, 1), createRecord(2, 1));
    addRecords(1, 2, createRecord(1, 1), createRecord(2, 2));
    assertThat(checkHistory().getTally(Promise.RECORD_MONOTONIC).violationCount).isEqualTo(1);
  }

  private static ClusterStatus.Partition createRecord(int partitionId, long term) {
    return new ClusterStatus.Partition(partitionId, 0, term, List.of());
  }

  @Test
  void addsReportsFromJson() throws IOException {
    String json = HistoryFiles.JSON.writeValueAsString(checkHistory("not healthy"));
    Report total = Report.createEmpty();
    total.addReport(HistoryFiles.JSON.readValue(json, Report.class));
    total.addReport(HistoryFiles.JSON.readValue(json, Report.class));
    assertThat(total.getTally(Promise.RECOVERY).checkCount).isEqualTo(4);
    assertThat(total.getTally(Promise.RECOVERY).violationCount).isEqualTo(2);
    assertThat(total.getTally(Promise.CREATION_DURABLE).violationCount).isEqualTo(2);
    assertThat(total.getTally(Promise.VALID_RESPONSES).violationCount).isEqualTo(2);
    assertThat(total.hasPassed()).isFalse();
  }

  @Test
  void failsEmptyOrIncompleteHistory() {
    assertThat(Report.createEmpty().hasPassed()).isFalse();
    assertThatThrownBy(
            () -> HistoryChecker.checkHistory(new HistoryFiles(directory), Duration.ZERO))
        .hasMessageContaining("did not finish");
  }
}
