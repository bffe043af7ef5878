package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createSubProcess;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.runtime.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Costly expressions behind a timer neither fail an earlier step nor hide a wait. */
class AnnouncementCostTest extends AnnouncementFixture {
  /** Two of these exceed the limit of a step. */
  private static final String COSTLY_CONDITION = "count(for i in 1..45000 return i) > 0";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keysBehindSeveralTimersRaiseNoIncidentAndAreAnnounced(boolean isKeyChanged) {
    String work = connectItems(START, createTask("work"));
    for (int index = 0; index < 3; index++) {
      String duration = "=duration(\"PT10S\") * " + (index == 2 ? 1 : 100);
      work +=
          connectItems(
              createBoundary("late" + index, "work", true, createTimer("timeDuration", duration)),
              createCatch("wait" + index, createMessage("scan")),
              createTask("received" + index));
    }
    String keyExpression = "=if %s then key else null".formatted(COSTLY_CONDITION);
    client.deployResource(
        createProcess(PROCESS, work)
            .replaceFirst("correlationKey='=key'", "correlationKey='" + keyExpression + "'"));
    long key = client.createInstance(PROCESS, "k", isKeyChanged ? "{'key':'old'}" : VARIABLES);
    cluster.runFor(100);
    assertThat(client.activateJobs("work")).as("jobs of the timers' task").hasSize(1);
    client.setVariables(key, VARIABLES);
    cluster.runFor(100);

    publishDuringOutage();
    cluster.runFor(1_000);

    assertThat(client.activateJobs("received2")).hasSize(1);
  }

  @Test
  void announcedKeysDoNotCountTowardTheLimitOfACycle() {
    cluster.cycleWorkLimit = 30_000;
    cluster.restartPartition(0);
    cluster.restartPartition(1);
    client.deployResource(createLoopModel(1_100, "=count(for i in 1..200 return i)"));

    client.createInstance(PROCESS, "k", "{'n':0}");

    assertThat(client.activateJobs("done")).hasSize(1);
  }

  @Test
  void trialsThatWaitForTheStepsOfTheirInstanceDelayNoTimer() {
    String near = createCatch("delay", createTimer("timeDuration", "PT0.2S"));
    long key = deployAndStart("{}", connectItems(START, near, RECEIVED));
    String distant = createCatch("delay", createTimer("timeDuration", "P30D"));
    String item = connectItems(createNode("startEvent", "itemStart"), distant, SET_KEY, WAIT);
    String each = createNode("subProcess", "each", Models.createLoop(false, "", ""), item);
    client.deployResource(createProcess("items", connectItems(START, each)));
    cluster.pauseTasks();
    long callId =
        client.submitRequest(
            client.createInstanceRequest("items", "k", "{'items':" + formatRange(2_000) + "}"), 0);
    for (int round = 0; round < 400 && !cluster.responses.containsKey(callId); round++) {
      cluster.runPausedTasksOnce();
    }

    for (int round = 0; round < 10; round++) {
      cluster.runPausedTasksOnce();
    }

    assertThat(client.getActiveElementIds(key)).containsExactly("received");
    assertThat(cluster.partitions)
        .as("no due entry is unfinished, which would also delay signals")
        .allMatch(partition -> partition.engine.getPurgeBoundMillis() > cluster.nowMillis - 100);
    cluster.resumeTasks();
    cluster.runFor(1_000);
    assertThat(cluster.countRecords().get(RecordKind.DUE_TASK))
        .as("entries of 2,000 timers, after their trials")
        .isLessThan(2_010);
  }

  @Test
  @ExpectedFailure(message = "time for rounds whose timers never outlast them")
  void loopEvaluatesNoKeyBehindATimerThatEndsInItsRound() {
    assertThat(measureLoop("=if %s then key else null".formatted(COSTLY_CONDITION)))
        .as("time for rounds whose timers never outlast them")
        .isLessThan(measureLoop("=key") + 200);
  }

  /** Costly steps are followed by pauses, so the virtual time shows their work. */
  private long measureLoop(String keyExpression) {
    client.deployResource(createLoopModel(10, keyExpression));
    long startMillis = cluster.nowMillis;
    client.createInstance(PROCESS, "k", "{'n':0,'key':'remote'}");
    return cluster.nowMillis - startMillis;
  }

  private static String createLoopModel(int roundCount, String keyExpression) {
    String body =
        connectItems(
                START,
                createNode("exclusiveGateway", "loop"),
                "=n < " + roundCount,
                createSubProcess("round", createScript("count", "n", "=n + 1")),
                "loop")
            + connectItems("loop", "=n = " + roundCount, createTask("done"))
            + connectItems(createBoundary("late", "round", true, TIMER), WAIT);
    return createProcess(PROCESS, body)
        .replaceFirst("correlationKey='=key'", "correlationKey='" + keyExpression + "'");
  }

  @Test
  void callerCountsForATimerWhoseCalledProcessEndsAtOnce() {
    client.deployResource(createProcess("inner", connectItems(START, Models.END)));
    String keepsVariables = " propagateAllChildVariables='false'";
    String inner = CALL.replace("'called'", "'inner'" + keepsVariables);
    client.deployResource(createProcess("called", connectItems(START, DELAY, inner)));
    String call = CALL.replace("'called'", "'called'" + keepsVariables);
    long key = deployAndStart("{'key':'old'}", connectItems(START, call, WAIT, RECEIVED));
    cluster.runFor(100);
    client.setVariables(key, VARIABLES);
    cluster.runFor(100);

    publishDuringOutage();

    assertThat(client.activateJobs("received")).hasSize(1);
  }

  @Test
  @ExpectedFailure(message = "jobs behind the changed route")
  void changedRouteAmongKeysBeyondTheLimitIsAnnounced() {
    StringBuilder body =
        new StringBuilder(connectItems(START, DELAY, createNode("exclusiveGateway", "choice")));
    StringBuilder messages = new StringBuilder();
    for (int index = 0; index < 4; index++) {
      String wait = createCatch("wait" + index, createMessage("message" + index));
      body.append(
          connectItems("choice", "=route = " + index, wait, createTask("received" + index)));
      messages.append(
          createNode(
              "message",
              "message%d name='scan'".formatted(index),
              createExtensions(
                  "<zeebe:subscription correlationKey='=if %s then keys[%d] else null'/>"
                      .formatted(COSTLY_CONDITION, index + 1))));
    }
    client.deployResource(
        createProcess(PROCESS, body.toString()).replace("</process>", "</process>" + messages));
    long key = client.createInstance(PROCESS, "k", "{'route':0,'keys':['a','b','c','remote']}");
    cluster.runFor(100);
    client.setVariables(key, "{'route':3}");
    cluster.runFor(100);

    publishDuringOutage();
    cluster.runFor(1_000);

    assertThat(client.activateJobs("received3")).as("jobs behind the changed route").hasSize(1);
  }

  @Test
  void trialContinuesAfterACostlyScript() {
    String script = createScript("costly", "result", "=" + COSTLY_CONDITION);
    deployAndStart("{'key':'k'}", connectItems(START, DELAY, script, SET_KEY, WAIT, RECEIVED));
    cluster.runFor(100);

    publishDuringOutage();
    cluster.runFor(1_000);

    assertThat(client.activateJobs("received")).hasSize(1);
  }
}
