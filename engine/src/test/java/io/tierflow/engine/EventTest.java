package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.ERROR;
import static io.tierflow.engine.Models.ESCALATION;
import static io.tierflow.engine.Models.SIGNAL;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createEnd;
import static io.tierflow.engine.Models.createEventSubProcess;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createSubProcess;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Response;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EventTest extends EngineFixture {
  @Test
  void timerFiresAtItsDueTimeAcrossANewTermAndASlotMove() {
    long key =
        deployAndStart(
            "", connectItems(START, createCatch("wait", createTimer("timeDuration", "PT1H")), END));
    cluster.advanceTime(1_000_000);
    cluster.restartPartition(0);
    cluster.restartPartition(1);
    cluster.moveSlots(Keys.getSlot(key) / MemoryCluster.HALF);
    cluster.runFor(1_000);
    cluster.advanceTime(2_598_999);
    assertThat(client.isRunning(key)).isTrue();
    cluster.advanceTime(1);
    assertThat(client.isRunning(key)).isFalse();
    cluster.assertNoRecordRemains();
  }

  @Test
  void timersOfOneSlotFireOnTimeInWhateverOrderTheyAreCreated() {
    requireDefaultBudget();
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(START, createCatch("wait", createTimer("timeDuration", "=delay")), END)));
    Map<Long, Long> dueMillisByKey = new LinkedHashMap<>();
    for (int round = 0; round < 600; round++) {
      long seconds = 1 + cluster.random.nextInt(cluster.random.nextBoolean() ? 60 : 3_000);
      long key = client.createInstance(PROCESS, "k", "{'delay':'PT" + seconds + "S'}");
      if (cluster.random.nextBoolean()) {
        client.cancelInstance(key);
      } else {
        dueMillisByKey.put(key, cluster.nowMillis + seconds * 1_000);
      }
      cluster.advanceTime(cluster.random.nextInt(20_000));
      dueMillisByKey.forEach((other, dueMillis) ->
          assertThat(client.isRunning(other)).isEqualTo(dueMillis > cluster.nowMillis));
      dueMillisByKey.values().removeIf(dueMillis -> dueMillis <= cluster.nowMillis);
    }
  }

  @Test
  void pastDateFiresAtOnce() {
    long key =
        deployAndStart(
            "",
            connectItems(
                START, createCatch("wait", createTimer("timeDate", "2001-01-01T00:00:00Z")), END));
    cluster.runFor(20);
    assertThat(client.isRunning(key)).isFalse();
  }

  @Test
  void nonInterruptingCycleFiresItsRepetitionsAndInterruptingTimerEndsTheJob() {
    long key =
        deployAndStart(
            "{'count':0}",
            connectItems(START, createTask("work"), END),
            connectItems(
                createBoundary("tick", "work", false, createTimer("timeCycle", "R3/PT1S")),
                createScript("add", "count", "=count + 1")),
            connectItems(
                createBoundary("timeout", "work", true, createTimer("timeDuration", "PT10S")),
                createEnd("late")));
    LeasedJob job = client.activateJob("work");
    assertThat(client.awaitResult(key)).containsEntry("count", "3");
    assertThat(
            client
                .sendRequest(client.createCompleteRequest(job.getLease().getJobKey(), ""))
                .getStatus())
        .isEqualTo(Response.Status.NOT_FOUND);
    cluster.assertNoRecordRemains();
  }

  @Test
  void eventBasedGatewayTakesTheFirstEventOnly() {
    long key =
        deployAndStart(
            "{'key':'remote'}",
            connectItems(
                START,
                createNode(
                    "eventBasedGateway",
                    "race",
                    "<outgoing>race-scanned</outgoing><outgoing>race-timeout</outgoing>"),
                createCatch("scanned", createMessage("scan")),
                createTask("won")),
            connectItems(
                "race",
                createCatch("timeout", createTimer("timeDuration", "PT1S")),
                createTask("lost")));
    client.publishMessage("scan", "remote", 0, "{'value':1}");
    cluster.runFor(2_000);
    assertThat(client.getActiveElementIds(key)).containsExactly("won");
    assertThat(client.completeJob("won", "")).containsEntry("value", "1");
    cluster.assertNoRecordRemains();
  }

  @Test
  void errorPrefersTheEventThatNamesItsCode() {
    long key =
        deployAndStart(
            "",
            connectItems(START, createTask("work"), END),
            connectItems(
                createBoundary("any", "work", true, "<errorEventDefinition/>"),
                createTask("generic")),
            connectItems(createBoundary("named", "work", true, ERROR), createTask("specific")));
    throwError(client.activateJob("work"), "E1", "{'reason':'late'}");
    assertThat(client.getActiveElementIds(key)).containsExactly("specific");
    assertThat(client.getVariables(key)).containsEntry("reason", "'late'");
  }

  @Test
  void uncaughtErrorRaisesAnIncidentWhoseResolutionRepeatsTheJob() {
    long key =
        deployAndStart(
            "",
            connectItems(START, createTask("work"), END),
            connectItems(createBoundary("named", "work", true, ERROR), createEnd("failed")));
    throwError(client.activateJob("work"), "E2", "");
    IncidentView incident = client.getIncident(key);
    assertThat(incident.getErrorType()).isEqualTo("UNHANDLED_ERROR_EVENT");
    assertThat(incident.getErrorMessage()).contains("'E2'");
    client.resolveIncident(incident.getIncidentKey());
    client.completeJob("work", "");
    cluster.assertNoRecordRemains();
  }

  @Test
  void errorEndEventOfACalledProcessReachesTheCaller() {
    client.deployResource(
        createProcess(
            "child", connectItems(START, createSubProcess("scope", createEnd("fail", ERROR)))));
    long key =
        deployAndStart(
            "",
            connectItems(
                START,
                createNode(
                    "callActivity",
                    "call",
                    createExtensions("<zeebe:calledElement processId='child'/>")),
                END),
            createEventSubProcess(
                "handler", true, ERROR, createScript("handle", "handled", "=true")));
    assertThat(client.awaitResult(key)).containsEntry("handled", "true");
    cluster.assertNoRecordRemains();
  }

  @Test
  void eventSubProcessDoesNotCatchItsOwnError() {
    long key =
        deployAndStart(
            "",
            connectItems(START, createEnd("fail", ERROR)),
            createEventSubProcess("handler", true, ERROR, createEnd("again", ERROR)));
    assertThat(client.getIncident(key).getElementId()).isEqualTo("again");
  }

  @Test
  void nonInterruptingEscalationLetsTheThrowerContinue() {
    long key =
        deployAndStart(
            "",
            connectItems(
                START,
                createSubProcess(
                    "scope",
                    createNode("intermediateThrowEvent", "raise", ESCALATION),
                    createTask("inside")),
                END),
            connectItems(
                createBoundary("noticed", "scope", false, ESCALATION), createTask("outside")));
    assertThat(client.getActiveElementIds(key)).containsExactly("scope", "inside", "outside");
  }

  @Test
  void eventSubProcessesRepeatOrInterrupt() {
    long key =
        deployAndStart(
            "{'key':'k','sum':0}",
            connectItems(START, createTask("work"), END),
            createEventSubProcess(
                "adder", false, createMessage("scan"), createScript("add", "sum", "=sum + value")),
            createEventSubProcess("stopper", true, createMessage("stop"), createTask("cleanUp")));
    client.publishMessage("scan", "k", 0, "{'value':1}");
    client.publishMessage("scan", "k", 0, "{'value':2}");
    client.publishMessage("stop", "k", 0, "");
    client.publishMessage("scan", "k", 0, "{'value':4}");
    assertThat(client.getActiveElementIds(key)).containsExactly("stopper", "cleanUp");
    client.completeJob("cleanUp", "");
    assertThat(client.awaitResult(key)).containsEntry("sum", "3");
    cluster.assertNoRecordRemains();
  }

  @Test
  void signalReachesEveryWaitingInstanceOnceAndNoLaterOne() {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(
                START,
                createCatch("first", SIGNAL),
                createTask("between"),
                createCatch("second", SIGNAL),
                END)));
    List<Long> keys = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      keys.add(client.createInstance(PROCESS, index % 3 == 0 ? "alert" : "key" + index, ""));
    }
    client.broadcastSignal("alert", "{'level':1}");
    long lateKey = client.createInstance(PROCESS, "late", "");
    cluster.runFor(1_000);
    client.activateJobs("between").forEach(job -> client.completeJob(job, ""));
    cluster.runFor(1_000);
    keys.forEach(key -> assertThat(client.getActiveElementIds(key)).containsExactly("second"));
    assertThat(client.getActiveElementIds(lateKey)).containsExactly("first");
    client.broadcastSignal("alert", "{'level':2}");
    keys.forEach(key -> assertThat(client.awaitResult(key)).containsEntry("level", "2"));
    client.cancelInstance(lateKey);
    cluster.assertNoRecordRemains();
  }

  @Test
  void thrownSignalStartsOneInstanceDespiteDuplicatedCommands() {
    cluster.duplicationProbability = 1;
    cluster.lossProbability = 0.5;
    cluster.maxDelayMillis = 100;
    client.deployResource(
        createProcess(
            "listener",
            connectItems(createNode("startEvent", "start", SIGNAL), createTask("react"))));
    deployAndStart(
        "",
        connectItems(
            START,
            createNode(
                "intermediateThrowEvent",
                "send",
                createExtensions(createMappings("input level=7")),
                SIGNAL)));
    cluster.runFor(10_000);
    cluster.maxDelayMillis = 0;
    assertThat(client.completeJob("react", "")).containsEntry("level", "7");
    cluster.assertNoRecordRemains();
  }

  @Test
  void startTimerFollowsTheLatestVersionAndSurvivesANewTerm() {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(
                createNode("startEvent", "start", createTimer("timeCycle", "R/PT1S")),
                createTask("old"))));
    cluster.runFor(1_500);
    cluster.restartPartition(0);
    cluster.restartPartition(1);
    cluster.runFor(1_000);
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(
                createNode("startEvent", "start", createTimer("timeCycle", "R3/PT1S")),
                createTask("new"))));
    cluster.runFor(10_000);
    assertThat(client.activateJobs("old")).hasSize(2);
    assertThat(client.activateJobs("new")).hasSize(3);
    assertThat(client.sendRequest(client.createInstanceRequest(PROCESS, "k", "")).getStatus())
        .isEqualTo(Response.Status.FAILED_PRECONDITION);
  }
}
