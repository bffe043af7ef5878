package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createEnd;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createJobType;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Response;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ControlFlowTest extends EngineFixture {
  @AfterEach
  void assertNoRecordRemains() {
    cluster.assertNoRecordRemains();
  }

  @Test
  void mergesJobVariablesAndAppliesMappings() {
    long key =
        deployAndStart(
            "{'a':1,'big':12345678901234567890.10}",
            connectItems(
                START,
                createTask("first"),
                createTask(
                    "second", createMappings("input local=b + 1", "output c=result * local")),
                END));
    assertThat(client.completeJob("first", "{'b':2}")).containsEntry("a", "1");
    assertThat(client.completeJob("second", "{'result':10}")).containsEntry("local", "3");
    assertThat(client.awaitResult(key))
        .isEqualTo(Map.of("a", "1", "b", "2", "c", "30", "big", "12345678901234567890.10"));
  }

  @Test
  void innerVariablesShadowOuterOnes() {
    String scope =
        createNode(
            "subProcess",
            "scope",
            createExtensions(createMappings("input x=2")),
            connectItems(createNode("startEvent", "inner"), createTask("a"), createTask("b")));
    long key = deployAndStart("{'x':1}", connectItems(START, scope, END));
    assertThat(client.completeJob("a", "{'x':3,'y':4}")).containsEntry("x", "2");
    assertThat(client.completeJob("b", "")).containsEntry("x", "3");
    assertThat(client.awaitResult(key)).isEqualTo(Map.of("x", "1", "y", "4"));
  }

  @Test
  void variablesMoveBetweenInlineColdAndLargeRecords() {
    String large = "'" + "L".repeat(5_000) + "'";
    String cold = "'" + "c".repeat(600) + "'";
    long key =
        deployAndStart(
            "{'a':" + large + ",'b':" + cold + "}",
            connectItems(START, createTask("one"), createTask("two"), createTask("three"), END));
    assertThat(cluster.countRecords())
        .containsKeys(RecordKind.LARGE_VARIABLE, RecordKind.COLD_VARIABLES);
    assertThat(client.completeJob("one", "{'a':" + cold + ",'b':" + large + "}"))
        .isEqualTo(Map.of("a", large, "b", cold));
    assertThat(client.completeJob("two", "{'a':1,'b':2}")).isEqualTo(Map.of("a", cold, "b", large));
    assertThat(cluster.countRecords()).doesNotContainKey(RecordKind.LARGE_VARIABLE);
    client.completeJob("three", "");
    assertThat(client.awaitResult(key)).isEqualTo(Map.of("a", "1", "b", "2"));
  }

  @Test
  void parallelGatewayWaitsForAllBranches() {
    long key =
        deployAndStart(
            "",
            connectItems(
                START,
                createNode("parallelGateway", "fork"),
                createTask("a"),
                createNode("parallelGateway", "join"),
                createTask("c"),
                END),
            connectItems("fork", createTask("b"), "join"));
    client.completeJob("a", "");
    assertThat(client.getActiveElementIds(key)).containsExactly("b");
    client.completeJob("b", "");
    client.completeJob("c", "");
    assertThat(client.isRunning(key)).isFalse();
  }

  @Test
  void inclusiveGatewayWaitsOnlyForTokensThatCanArrive() {
    long key =
        deployAndStart(
            "{'x':1}",
            connectItems(
                START,
                createNode("inclusiveGateway", "fork"),
                "=x = 1",
                createTask("a"),
                createNode("inclusiveGateway", "join"),
                createTask("d"),
                END),
            connectItems("fork", "=x > 0", createTask("b"), "join"),
            connectItems("fork", "=x = 2", createTask("c"), "join"),
            connectItems(
                createBoundary("timeout", "b", true, createTimer("timeDuration", "PT1S")),
                createEnd("abandoned")));
    client.completeJob("a", "");
    assertThat(client.getActiveElementIds(key)).containsExactly("b");
    cluster.runFor(1_100);
    client.completeJob("d", "");
    assertThat(client.isRunning(key)).isFalse();
  }

  @Test
  void exclusiveGatewayWithoutEligibleFlowRaisesAnIncident() {
    long key =
        deployAndStart(
            "{'x':0}",
            connectItems(START, createNode("exclusiveGateway", "choice"), "=x = 1", END),
            connectItems("choice", "=x = 2", createScript("two", "route", "=2")));
    IncidentView incident = client.getIncident(key);
    assertThat(incident.getErrorType()).isEqualTo("CONDITION_ERROR");
    client.setVariables(incident.getElementInstanceKey(), "{'x':2}");
    assertThat(client.resolveIncident(incident.getIncidentKey()).getStatus())
        .isEqualTo(Response.Status.OK);
    assertThat(client.resolveIncident(incident.getIncidentKey()).getStatus())
        .isEqualTo(Response.Status.NOT_FOUND);
    assertThat(client.awaitResult(key)).containsEntry("route", "2");
  }

  @Test
  void resolvingAnIncidentEvaluatesInputMappingsAgain() {
    String task =
        createNode(
            "serviceTask",
            "task",
            createExtensions(createJobType("=type"), createMappings("input type=type")));
    long key =
        deployAndStart(
            "",
            connectItems(START, task, END),
            connectItems(
                createBoundary("stopped", "task", true, createTimer("timeDuration", "P1D"))));
    assertThat(cluster.countRecords()).doesNotContainKey(RecordKind.DUE_TASK);
    client.setVariables(key, "{'type':'fixed'}");
    client.resolveIncident(client.getIncident(key).getIncidentKey());
    client.completeJob("fixed", "");
    assertThat(client.isRunning(key)).isFalse();
  }

  /** The gateway refuses a poll for such a type, so no worker could ever get the job. */
  @Test
  void raisesAnIncidentForABlankJobType() {
    long key =
        deployAndStart(
            "{'type':' '}",
            connectItems(
                START,
                Models.createNode(
                    "serviceTask", "work", Models.createExtensions(Models.createJobType("=type"))),
                END));

    assertThat(client.getIncident(key).getErrorMessage()).contains("job type", "blank");
    client.setVariables(key, "{'type':'fixed'}");
    client.resolveIncident(client.getIncident(key).getIncidentKey());
    client.completeJob("fixed", "");
  }

  @Test
  void terminateEndEventEndsOnlyItsScope() {
    String scope =
        createNode(
            "subProcess",
            "scope",
            connectItems(
                createNode("startEvent", "inner"),
                createNode("parallelGateway", "fork"),
                createTask("slow")),
            connectItems(
                "fork", createTask("fast"), createEnd("halt", "<terminateEventDefinition/>")));
    long key = deployAndStart("", connectItems(START, scope, createTask("after"), END));
    client.completeJob("fast", "");
    assertThat(client.getActiveElementIds(key)).containsExactly("after");
    assertThat(client.activateJobs("slow")).isEmpty();
    client.completeJob("after", "");
  }

  @Test
  void linkAndManualTaskPassTheTokenOn() {
    String link = "<linkEventDefinition name='jump'/>";
    long key =
        deployAndStart(
            "",
            connectItems(
                START,
                createNode("manualTask", "manual"),
                createNode("intermediateThrowEvent", "from", link)),
            connectItems(createCatch("to", link), createScript("arrive", "arrived", "=true"), END));
    assertThat(client.awaitResult(key)).containsEntry("arrived", "true");
  }

  @Test
  void callActivityPassesVariablesBothWays() {
    client.deployResource(createProcess("child", connectItems(START, createTask("work"), END)));
    String called = "<zeebe:calledElement processId='child' propagateAllChildVariables='true'/>";
    long key =
        deployAndStart(
            "{'in':1}",
            connectItems(START, createNode("callActivity", "call", createExtensions(called)), END));
    LeasedJob job = client.activateJob("work");
    assertThat(job.getDefinition().getProcessId()).isEqualTo("child");
    assertThat(client.queryInstance(job.getInstanceKey()).getInstance().getParentInstanceKey())
        .isEqualTo(key);
    assertThat(client.getVariables(job.getInstanceKey())).containsEntry("in", "1");
    assertThat(client.cancelInstance(job.getInstanceKey()).getStatus())
        .isEqualTo(Response.Status.FAILED_PRECONDITION);
    client.completeJob(job, "{'out':2}");
    assertThat(client.awaitResult(key)).containsEntry("out", "2");
  }

  @Test
  void callOfAMissingProcessRaisesAnIncidentUntilItIsDeployed() {
    String called = "<zeebe:calledElement processId='child' propagateAllChildVariables='false'/>";
    long key =
        deployAndStart(
            "",
            connectItems(START, createNode("callActivity", "call", createExtensions(called)), END));
    IncidentView incident = client.getIncident(key);
    assertThat(incident.getErrorMessage()).contains("'child'");
    client.deployResource(
        createProcess("child", connectItems(START, createScript("set", "hidden", "=1"))));
    client.resolveIncident(incident.getIncidentKey());
    assertThat(client.awaitResult(key)).isEmpty();
  }

  @Test
  void endlessRecursionStopsAtAnIncident() {
    cluster.missProbability = 0;
    long key =
        deployAndStart(
            "",
            connectItems(
                START,
                createNode(
                    "callActivity",
                    "call",
                    createExtensions("<zeebe:calledElement processId='process'/>"))));
    cluster.waitUntil(() -> cluster.countRecords().containsKey(RecordKind.INCIDENT));
    assertThat(client.cancelInstance(key).getStatus()).isEqualTo(Response.Status.OK);
  }

  @Test
  void parallelMultiInstanceCollectsOutputsInInputOrder() {
    String loop = createLoop(false, "outputCollection='results' outputElement='=result'", "");
    long key =
        deployAndStart(
            "{'items':[5,6,7]}",
            connectItems(
                START,
                createNode("serviceTask", "each", createExtensions(createJobType("each")), loop),
                END));
    for (LeasedJob job : client.activateJobs("each").reversed()) {
      Map<String, String> variables = TestClient.parseVariables(job.getVariables());
      client.completeJob(
          job, "{'result':" + variables.get("loopCounter") + variables.get("item") + "}");
    }
    assertThat(client.awaitResult(key))
        .containsEntry("results", "[15,26,37]")
        .doesNotContainKey("result");
  }

  @Test
  void sequentialMultiInstanceStopsAtItsCompletionCondition() {
    String loop =
        createLoop(
            true,
            "outputCollection='results' outputElement='=item'",
            "=numberOfCompletedInstances = 2");
    long key =
        deployAndStart(
            "{'items':[5,6,7]}",
            connectItems(
                START,
                createNode("serviceTask", "each", createExtensions(createJobType("each")), loop),
                END));
    assertThat(client.completeJob("each", "")).containsEntry("item", "5");
    assertThat(client.completeJob("each", "")).containsEntry("item", "6");
    assertThat(client.awaitResult(key)).containsEntry("results", "[5,6,null]");
  }

  @Test
  void completionConditionTerminatesTheOtherParallelInstances() {
    long key =
        deployAndStart(
            "{'items':[1,2,3]}",
            connectItems(
                START,
                createNode(
                    "serviceTask",
                    "each",
                    createExtensions(createJobType("each")),
                    createLoop(false, "", "=item = 2")),
                END));
    List<LeasedJob> jobs = client.activateJobs("each");
    client.completeJob(jobs.get(1), "");
    assertThat(client.isRunning(key)).isFalse();
  }

  @Test
  void emptyMultiInstanceCompletesAtOnce() {
    String loop = createLoop(false, "outputCollection='results' outputElement='=x'", "");
    long key =
        deployAndStart(
            "{'items':[]}", connectItems(START, createScript("each", "x", "=item", loop), END));
    assertThat(client.awaitResult(key)).containsEntry("results", "[]");
  }

  @Test
  void compensationRunsTheHandlersOfCompletedActivitiesOnly() {
    String compensate = "<compensateEventDefinition/>";
    long key =
        deployAndStart(
            "",
            connectItems(
                START,
                createTask("book"),
                createNode("intermediateThrowEvent", "undo", compensate),
                createTask("pay"),
                END),
            createBoundary("onBook", "book", true, compensate)
                + createTask("cancel isForCompensation='true'"),
            createBoundary("onPay", "pay", true, compensate)
                + createTask("refund isForCompensation='true'"),
            "<association id='a1' sourceRef='onBook' targetRef='cancel'/>",
            "<association id='a2' sourceRef='onPay' targetRef='refund'/>");
    client.completeJob("book", "");
    assertThat(client.getActiveElementIds(key)).containsExactly("undo", "cancel");
    client.completeJob("cancel", "");
    client.completeJob("pay", "");
    assertThat(client.isRunning(key)).isFalse();
  }
}
