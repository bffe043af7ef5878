package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createSubProcess;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.schema.DueTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A timer that a loop restarts reuses its index entry, and still fires on time and in order. */
class TimerEntryTest extends EngineFixture {
  private static final String VARIABLES = "{'key':'k','delay':'PT100S','trace':[]}";
  private static final String RACE =
      connectItems(
          createNode(
              "eventBasedGateway",
              "race",
              "<outgoing>race-receive</outgoing><outgoing>race-timeout</outgoing>"),
          createCatch("timeout", createTimer("timeDuration", "=delay")),
          createScript("noteTimeout", "trace", "=append(trace, 1)"));
  private static final String RECEIVE = createCatch("receive", createMessage("scan"));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedTimerIsReplacedOncePerHalfOfItsDuration(boolean hasJob) {
    requireDefaultBudget();
    long key = startLoop(hasJob);
    AtomicInteger writeCount = new AtomicInteger();
    cluster.missProbability = 0;
    cluster.writeInterceptor =
        storageKey ->
            writeCount.addAndGet(RecordKind.getKind(storageKey) == RecordKind.DUE_TASK ? 1 : 0);
    for (int second = 0; second < 200; second++) {
      cluster.advanceTime(1_000);
      restartTimer(hasJob, "");
    }
    assertThat(writeCount.get()).isBetween(2, 12);
    client.cancelInstance(key);
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastTimerFiresAtItsDueTime(boolean hasJob) {
    for (int round = 0; round < 30; round++) {
      long key = round == 0 ? startLoop(hasJob) : client.createInstance(PROCESS, "k", VARIABLES);
      int delaySeconds = 100;
      for (int count = cluster.random.nextInt(8); count > 0; count--) {
        cluster.advanceTime(cluster.random.nextInt(delaySeconds * 1_000));
        delaySeconds =
            cluster.random.nextBoolean() ? delaySeconds : 1 + cluster.random.nextInt(200);
        restartTimer(hasJob, "{'delay':'PT" + delaySeconds + "S'}");
        if (cluster.random.nextInt(8) == 0) {
          cluster.restartPartition(0);
          cluster.restartPartition(1);
          cluster.runPending();
        }
      }
      cluster.advanceTime(delaySeconds * 1_000L - 1);
      assertThat(client.isRunning(key)).isTrue();
      cluster.advanceTime(1);
      assertThat(client.isRunning(key)).isFalse();
    }
    cluster.assertNoRecordRemains();
  }

  @Test
  void endOfTheInstanceDeletesTheRetainedEntry() {
    long key = startLoop(true);
    restartTimer(true, "");
    client.publishMessage("scan", "k", 0, "");
    client.activateJob("work");
    assertThat(countTimerEntries()).isEqualTo(1);
    client.cancelInstance(key);
    cluster.runFor(100);
    assertThat(countTimerEntries()).isZero();
  }

  /** The restarted timer is due at 130 s, and reuses an entry that is due at 110 s. */
  @ParameterizedTest
  @ValueSource(ints = {105, 120, 140})
  void overdueTimersFireInTheOrderOfTheirDueTimes(int reminderSeconds) {
    long key =
        deployAndStart(
            VARIABLES,
            connectItems(
                START,
                createSubProcess(
                        "loop", createNode("exclusiveGateway", "again"), "race", RECEIVE, "again")
                    .replace("</subProcess>", RACE + "</subProcess>"),
                END),
            connectItems(
                createBoundary(
                    "reminder",
                    "loop",
                    true,
                    createTimer("timeDuration", "PT" + reminderSeconds + "S")),
                createScript("noteReminder", "trace", "=append(trace, 2)")));
    for (int count = 0; count < 3; count++) {
      cluster.advanceTime(10_000);
      restartTimer(false, "");
    }
    cluster.advanceTime(1_000_000);
    assertThat(client.awaitResult(key))
        .containsEntry("trace", reminderSeconds < 130 ? "[2]" : "[1]");
    cluster.assertNoRecordRemains();
  }

  private long countTimerEntries() {
    return cluster.store.entrySet().stream()
        .filter(entry -> RecordKind.getKind(entry.getKey()) == RecordKind.DUE_TASK)
        .filter(entry -> Records.parseRecord(DueTask.parser(), entry.getValue()).hasTimer())
        .count();
  }

  private long startLoop(boolean hasJob) {
    return deployAndStart(
        VARIABLES,
        connectItems(START, createNode("exclusiveGateway", "again"), "race", RECEIVE),
        hasJob
            ? connectItems("receive", createTask("work"), "again")
            : connectItems("receive", "again"),
        RACE);
  }

  private void restartTimer(boolean hasJob, String variables) {
    client.publishMessage("scan", "k", 0, variables);
    if (hasJob) {
      client.completeJob("work", "");
    }
  }
}
