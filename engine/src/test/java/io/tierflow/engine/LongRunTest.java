package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createSubProcess;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Steps that take very many transactions: finite ones are atomic, and all can be cancelled. */
class LongRunTest extends EngineFixture {
  /** Costs about as much as 1,000 simple steps. */
  private static final String COSTLY_SUM = "=count + count(for i in 1..2500 return i) / 2500";

  private static final String WAIT = createCatch("wait", createMessage("scan"));
  private static final String AGAIN = createNode("exclusiveGateway", "again");

  @Test
  void costlyMultiInstanceIsAcknowledgedAfterItsWaitsExist() {
    String script = createScript("sum", "count", COSTLY_SUM, createLoop(false, "", ""));
    assertNextMessageArrives(500, connectItems(START, script, WAIT));
  }

  @Test
  void costlyCycleIsAcknowledgedAfterItsWaitsExist() {
    assertNextMessageArrives(500, createCostlyCycle(500));
  }

  @Test
  void costlyCycleOfOverAThousandRepetitionsIsAcknowledgedAfterItsWaitsExist() {
    cluster.missProbability = 0;
    long key = deployAndStart("{'key':'k','count':0}", createCostlyCycle(1_100));

    client.publishMessage("scan", "k", 0, "{'isReceived':true}");
    cluster.runFor(60_000);

    Map<String, String> variables =
        client.isRunning(key) ? client.getVariables(key) : client.awaitResult(key);
    assertThat(variables).containsEntry("count", "1100");
    assertThat(variables).as("variables after the last repetition").containsKey("isReceived");
  }

  @Test
  @ExpectedFailure(message = "responses within a call's deadline")
  void largeCostlyMultiInstanceIsAcknowledgedWithinTenSeconds() {
    cluster.missProbability = 0;
    String expression = "=count(for i in 1..10000 return i)";
    String script = createScript("sum", "count", expression, createLoop(false, "", ""));
    client.deployResource(createProcess(PROCESS, connectItems(START, script, WAIT)));
    String variables = "{'key':'k','items':" + formatRange(2_000) + "}";
    long callId = client.submitHeldRequest(client.createInstanceRequest(PROCESS, "k", variables));

    cluster.runFor(10_000);

    assertThat(cluster.heldNotices.get(callId).getKey()).isPositive();
    assertThat(cluster.responses).as("responses within a call's deadline").containsKey(callId);
  }

  @ParameterizedTest
  @CsvSource({"5, true", "4, false"})
  void noticeOfAHeldCreationReportsItsUnfinishedSteps(int featureLevel, boolean isReported) {
    requireDefaultBudget();
    cluster.featureLevel = featureLevel;
    long callId = submitLongCreation();

    cluster.runFor(100);

    assertThat(cluster.heldNotices.get(callId).getIsRunningSteps()).isEqualTo(isReported);
  }

  private long submitLongCreation() {
    cluster.missProbability = 0;
    String script = createScript("sum", "count", "=1", createLoop(false, "", ""));
    client.deployResource(createProcess(PROCESS, connectItems(START, script, WAIT)));
    String variables = "{'key':'k','items':" + formatRange(1_000) + "}";
    cluster.pauseTasks();
    return client.submitRequest(client.createInstanceRequest(PROCESS, "k", variables), 0);
  }

  @Test
  void mergesOfDifferentLoopInstancesAreNoCycle() {
    String instance =
        createNode(
            "subProcess",
            "each",
            createLoop(false, "", ""),
            connectItems(
                createNode("startEvent", "eachStart"),
                AGAIN,
                "=item < 0",
                createScript("sum", "count", "=count + 1")),
            connectItems("again", "=item >= 0", createNode("task", "other"), "sum"));
    assertNextMessageArrives(30_000, connectItems(START, instance, WAIT));
  }

  @Test
  void cancellationEndsAFiniteRunThatWouldTakeHours() {
    String script = createScript("sum", "count", "=count + 1", createLoop(true, "", ""));
    String outer =
        createNode(
            "subProcess",
            "each",
            createLoop(true, "", ""),
            connectItems(createNode("startEvent", "eachStart"), script));
    long key =
        deployAndStart(
            "{'count':0,'items':" + formatRange(50_000) + "}",
            connectItems(START, createTask("begin"), outer));
    long jobKey = client.activateJob("begin").getLease().getJobKey();
    cluster.pauseTasks();
    long completionId = client.submitHeldRequest(client.createCompleteRequest(jobKey, "{}"));
    long repeatId = client.submitHeldRequest(client.createCompleteRequest(jobKey, "{}"));
    Request.Builder cancellation = client.startRequestForKey(key);
    cancellation.getCancelInstanceBuilder().setInstanceKey(key);
    long cancellationId = client.submitHeldRequest(cancellation);

    for (int round = 0; round < 1_000 && !cluster.responses.containsKey(cancellationId); round++) {
      cluster.runPausedTasksOnce();
    }

    assertThat(cluster.responses.get(cancellationId).getStatus()).isEqualTo(Response.Status.OK);
    cluster.resumeTasks();
    assertThat(client.waitForResponse(completionId).getStatus()).isEqualTo(Response.Status.OK);
    assertThat(client.waitForResponse(repeatId).getStatus()).isEqualTo(Response.Status.NOT_FOUND);
    cluster.assertNoRecordRemains();
  }

  @Test
  void heldCreationAndSearchReportTheKeyOfALongRunningInstance() {
    String script = createScript("sum", "count", "=count + 1", createLoop(true, "", ""));
    client.deployResource(createProcess(PROCESS, connectItems(START, AGAIN, script, "again")));
    Request.Builder creation =
        client.createInstanceRequest(
            PROCESS, "k", "{'count':0,'items':" + formatRange(50_000) + "}");
    cluster.pauseTasks();

    long key = waitForHeldNotice(creation).getKey();

    assertThat(key).isPositive();
    assertThat(waitForHeldNotice(creation.setIsRetry(true)).getKey()).isEqualTo(key);
    Request.Builder confirmation = client.startRequestForKey(key).clearRequestId();
    confirmation.getConfirmHitBuilder().setKey(key).setCorrelationKey("k");
    assertThat(waitForHeldNotice(confirmation).getKey()).isEqualTo(key);

    Request.Builder cancellation = client.startRequestForKey(key);
    cancellation.getCancelInstanceBuilder().setInstanceKey(key);
    long cancellationId = client.submitHeldRequest(cancellation);
    for (int round = 0; round < 1_000 && !cluster.responses.containsKey(cancellationId); round++) {
      cluster.runPausedTasksOnce();
    }
    assertThat(cluster.responses.get(cancellationId).getStatus()).isEqualTo(Response.Status.OK);
    cluster.resumeTasks();
    assertThat(client.findInstances("k")).isEmpty();
  }

  /** One of the two tokens is always in the sub-process, and waits for a new key. */
  @Test
  void endlessLoopThatOpensSubscriptionsInOtherSlotsCanBeCancelled() {
    String attempt =
        createSubProcess("attempt", createTasks("step", 20))
            + createBoundary("abort", "attempt", true, createMessage("scan"));
    String xml =
        createProcess(
            PROCESS,
            connectItems(START, createTask("begin"), AGAIN),
            connectItems("again", createScript("add", "count", "=count + 1"), "attempt", "again"),
            attempt,
            connectItems(createTasks("offset", 12)),
            connectItems("begin", "offset0"),
            connectItems("offset11", "again"));
    client.deployResource(xml.replace("'=key'", "'=string(count)'"));
    long key = client.createInstance(PROCESS, "k", "{'count':0}");
    long jobKey = client.activateJob("begin").getLease().getJobKey();
    cluster.minDelayMillis = 30;
    cluster.missProbability = 0;
    setCycleWorkLimit(Long.MAX_VALUE);
    cluster.pauseTasks();
    long callId = client.submitHeldRequest(client.createCompleteRequest(jobKey, "{}"));
    Request.Builder cancellation = client.startRequestForKey(key);
    cancellation.getCancelInstanceBuilder().setInstanceKey(key);

    long cancellationId = client.submitHeldRequest(cancellation);
    runTasksSlowlyUntilAnswered(cancellationId);
    cluster.resumeTasks();

    assertThat(cluster.responses.get(cancellationId).getStatus()).isEqualTo(Response.Status.OK);
    assertThat(client.waitForResponse(callId).getStatus()).isEqualTo(Response.Status.OK);
    cluster.assertNoRecordRemains();
  }

  @Test
  void endlessLoopOfLinksRaisesAnIncident() {
    String link = "<linkEventDefinition name='again'/>";
    long key =
        deployAndStart(
            "{}",
            connectItems(START, createNode("intermediateThrowEvent", "enter", link)),
            connectItems(
                createCatch("target", link), createNode("intermediateThrowEvent", "repeat", link)));

    assertThat(client.getIncident(key).getElementId()).isEqualTo("target");
    assertThat(client.cancelInstance(key).getStatus()).isEqualTo(Response.Status.OK);
  }

  private Response waitForHeldNotice(Request.Builder request) {
    long callId = client.submitHeldRequest(request);
    cluster.waitUntil(() -> cluster.heldNotices.containsKey(callId));
    assertThat(cluster.responses).doesNotContainKey(callId);
    return cluster.heldNotices.get(callId);
  }

  private void assertNextMessageArrives(int itemCount, String... parts) {
    cluster.missProbability = 0;
    long key =
        deployAndStart("{'key':'k','count':0,'items':" + formatRange(itemCount) + "}", parts);

    client.publishMessage("scan", "k", 0, "{'isReceived':true}");

    assertThat(client.isRunning(key)).isFalse();
    assertThat(client.awaitResult(key))
        .containsEntry("isReceived", "true")
        .containsEntry("count", Integer.toString(itemCount));
  }

  private static String[] createCostlyCycle(int repetitionCount) {
    String script = createScript("sum", "count", COSTLY_SUM);
    return new String[] {
      connectItems(START, script, AGAIN, "=count < " + repetitionCount, "sum"),
      connectItems("again", "=count >= " + repetitionCount, WAIT)
    };
  }

  private static String[] createTasks(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> createNode("task", prefix + index))
        .toArray(String[]::new);
  }
}
