package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.definition.Definitions;
import io.tierflow.engine.schema.StartTimersRecord;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.ProcessDefinition;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A start timer does not repeat its firings when another version comes and goes. */
class StartTimerTest extends EngineFixture {
  private static final String PAST_DATE = "2020-01-01T00:00:00Z";
  private static final String WITHOUT_TIMER = createProcess(PROCESS, connectItems(START, END));

  @ParameterizedTest
  @CsvSource({
    "timeDate, " + PAST_DATE + ", 1, 0",
    "timeCycle, R2/PT1S, 2, 0",
    "timeCycle, R5/PT1S, 2, 3",
    "timeDate, =now() + duration(\"PT5S\"), 0, 1"
  })
  void restoredVersionFiresOnlyWhatRemained(
      String kind, String value, int earlierCount, int laterCount) {
    client.deployResource(createModel(kind, value));
    cluster.runFor(2_500);
    assertThat(client.activateJobs("work")).hasSize(earlierCount);
    client.deployResource(WITHOUT_TIMER);
    cluster.runFor(10_000);

    deleteSecondVersion();
    cluster.runFor(10_000);

    assertThat(client.activateJobs("work")).hasSize(laterCount);
  }

  @ParameterizedTest
  @CsvSource({"15000", "19000", "23000"})
  void restoredCycleContinuesWithItsNextOccurrence(long deletionMillis) {
    long startMillis = cluster.nowMillis;
    client.deployResource(
        createModel("timeCycle", "R/" + Instant.ofEpochMilli(startMillis) + "/PT12S"));
    cluster.runFor(13_000);
    assertThat(client.activateJobs("work")).hasSize(2);
    client.deployResource(WITHOUT_TIMER);
    cluster.runFor(startMillis + deletionMillis - cluster.nowMillis);

    deleteSecondVersion();
    cluster.runFor(startMillis + 25_000 - cluster.nowMillis);

    assertThat(client.activateJobs("work")).hasSize(1);
  }

  /** Release 0.2.0 kept no record of the versions that it replaced. */
  @Test
  void restoredVersionWithoutARecordSkipsAPastDate() {
    client.deployResource(createModel("timeDate", PAST_DATE));
    cluster.runFor(100);
    client.deployResource(WITHOUT_TIMER);
    for (Map.Entry<ByteString, ByteString> entry : cluster.store.entrySet()) {
      if (RecordKind.getKind(entry.getKey()) == RecordKind.START_TIMERS) {
        StartTimersRecord record =
            Records.parseRecord(StartTimersRecord.parser(), entry.getValue());
        entry.setValue(record.toBuilder().clearReplacedVersions().build().toByteString());
        cluster.values.put(entry.getKey(), entry.getValue());
      }
    }

    deleteSecondVersion();
    cluster.runFor(1_000);

    assertThat(client.activateJobs("work")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"timeDate, " + PAST_DATE + ", 0", "timeCycle, R5/PT1S, 3"})
  void newVersionOfAnUnchangedFileContinuesItsTimers(String kind, String value, int laterCount) {
    client.deployResource(createModel(kind, value));
    cluster.runFor(2_500);
    client.activateJobs("work");

    client.deployResource(createModel(kind, value));
    cluster.runFor(10_000);

    assertThat(client.activateJobs("work"))
        .hasSize(laterCount)
        .allMatch(job -> job.getDefinition().getVersion() == 2);
  }

  @Test
  void newVersionOfAFileWithoutIndexTablesContinuesItsTimers() {
    client.deployLevel1Resource(createModel("timeCycle", "R5/PT1S"));
    cluster.runFor(2_500);

    client.deployResource(createModel("timeCycle", "R5/PT1S"));
    cluster.runFor(10_000);

    assertThat(client.activateJobs("work")).hasSize(5);
  }

  @Test
  void restoredVersionKnowsTheFiringsOfItsUnchangedSuccessor() {
    client.deployResource(createModel("timeCycle", "R2/PT1S"));
    cluster.runFor(2_500);
    client.deployResource(createModel("timeCycle", "R2/PT1S"));
    cluster.runFor(100);
    client.deployResource(WITHOUT_TIMER);
    cluster.runFor(100);

    deleteAndRestoreFirstVersion(3);
    cluster.runFor(10_000);

    assertThat(client.activateJobs("work")).hasSize(2);
  }

  @Test
  void restoredVersionDoesNotContinueTheTimersOfALaterCopy() {
    client.deployResource(createModel("timeCycle", "R2/PT1S"));
    cluster.runFor(2_500);
    client.deployResource(WITHOUT_TIMER);
    cluster.runFor(100);
    client.deployResource(createModel("timeCycle", "R2/PT1S"));
    cluster.runFor(100);

    deleteAndRestoreFirstVersion(3);
    cluster.runFor(10_000);

    assertThat(client.activateJobs("work")).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"1500, true, 1", "1500, false, 1", "500, true, 0"})
  void replacedVersionFiresOnlyIfItWasDueAtTheDeployment(
      long deploymentMillis, boolean isTimerQueued, int expectedCount) {
    client.deployResource(createModel("timeCycle", "R/PT1S"));
    cluster.pauseTasks();
    cluster.nowMillis += deploymentMillis;
    if (isTimerQueued) {
      cluster.runFor(100);
    }

    client.deployResource(WITHOUT_TIMER);
    cluster.runFor(2_000);
    cluster.resumeTasks();
    cluster.runFor(5_000);

    assertThat(client.activateJobs("work")).hasSize(expectedCount);
  }

  @Test
  void restoredVersionDoesNotRepeatAFiringThatWasOverdueAtItsReplacement() {
    client.deployResource(createModel("timeCycle", "R1/PT1S"));
    cluster.nowMillis += 1_500;
    client.deployResource(WITHOUT_TIMER);
    cluster.runFor(100);
    assertThat(client.activateJobs("work")).hasSize(1);

    deleteSecondVersion();
    cluster.runFor(5_000);

    assertThat(client.activateJobs("work")).isEmpty();
  }

  @Test
  void deletedVersionDoesNotFireItsOverdueTimer() {
    client.deployResource(WITHOUT_TIMER);
    client.deployResource(createModel("timeCycle", "R/PT1S"));
    cluster.nowMillis += 1_500;

    deleteSecondVersion();
    cluster.runFor(5_000);

    assertThat(client.activateJobs("work")).isEmpty();
  }

  private static String createModel(String kind, String value) {
    String start = createNode("startEvent", "start", createTimer(kind, value));
    return createProcess(PROCESS, connectItems(start, createTask("work")));
  }

  private void deleteSecondVersion() {
    deleteAndRestoreFirstVersion(2);
  }

  private void deleteAndRestoreFirstVersion(int deletedVersion) {
    deleteAndRestoreFirstVersion(cluster, PROCESS, deletedVersion);
  }

  static void deleteAndRestoreFirstVersion(
      MemoryCluster cluster, String processId, int deletedVersion) {
    Deployment.Builder deployment = Deployment.newBuilder();
    deployment
        .getDeletionBuilder()
        .setDefinition(getDefinition(cluster, processId, deletedVersion))
        .setRestored(getDefinition(cluster, processId, 1))
        .setRestoredSequence(1);
    cluster.installDeployment(deployment.build());
  }

  private static ProcessDefinition getDefinition(
      MemoryCluster cluster, String processId, int version) {
    return Records.parseRecord(
        ProcessDefinition.parser(),
        cluster.values.get(Definitions.createVersionKey(processId, version)));
  }
}
