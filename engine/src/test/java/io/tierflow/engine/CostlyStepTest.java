package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createJobType;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.bpmn.expression.Expression;
import io.tierflow.engine.api.WorkMeter;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.state.WorkBudget;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Models and variables that would occupy the event loop or the heap, measured in counted work. */
class CostlyStepTest extends EngineFixture {
  private static final int MIB = 1 << 20;

  /** The budget, and one step that starts within it and costs as much as an expression may. */
  private static final long MAX_TRANSACTION_WORK = Expression.MAX_COST + 600_000;

  private static final String DELAY = createCatch("delay", createTimer("timeDuration", "PT1S"));
  private static final String CALL =
      createNode(
          "callActivity", "call", createExtensions("<zeebe:calledElement processId='child'/>"));

  @Test
  void yieldsBetweenTheMappingsOfAMultiInstance() {
    String task =
        createNode(
            "serviceTask",
            "work",
            createExtensions(createJobType("work"), createMappings("input total=count(items)")),
            createLoop(false, "", ""));
    deployAndStart("{'items':" + formatRange(5_000) + "}", connectItems(START, DELAY, task));
    cluster.statistics.resetCounters();

    cluster.runFor(10_000);

    assertThat(cluster.statistics.maxWork)
        .isLessThan(2L * WorkBudget.DEFAULT_LIMIT * WorkBudget.UNITS_PER_STEP);
    assertThat(cluster.statistics.transactionCount)
        .as("transactions for 5,000 scans of 24 KB")
        .isGreaterThan(100);
    assertThat(client.activateJobs("work"))
        .hasSize(5_000)
        .allMatch(job -> job.getVariables().toStringUtf8().contains("\"total\":5000"));
  }

  @Test
  void yieldsWhenTheHostsClockSaysSo() {
    cluster.transactionDeadline = () -> true;
    String script =
        createScript(
            "copy",
            "copy",
            "=item",
            createLoop(false, "outputCollection='copies' outputElement='=copy'", ""));

    long key = deployAndStart("{'items':" + formatRange(300) + "}", connectItems(START, script));

    assertThat(client.awaitResult(key)).containsEntry("copies", formatRange(300));
    assertThat(cluster.statistics.maxWork)
        .isLessThan(WorkBudget.DEFAULT_LIMIT * WorkBudget.UNITS_PER_STEP / 2);
  }

  @Test
  void raisesAnIncidentAtASignalWhoseStartedInstancesWouldNotFitIntoATransaction() {
    for (int index = 0; index < 9; index++) {
      client.deployResource(
          createProcess(
              "started" + index,
              connectItems(createNode("startEvent", "start", Models.SIGNAL), END)));
    }
    String thrower =
        createNode(
            "intermediateThrowEvent",
            "throw",
            createExtensions(createMappings("input copy=document0")),
            Models.SIGNAL);
    long key = deployAndStart("{}", connectItems(START, DELAY, thrower));
    addDocuments(key, 1);

    cluster.runFor(2_000);

    resolveIncident(key, "limit is 932067", clearDocuments(1));
    assertThat(client.awaitResult(key)).containsEntry("document0", "0");
  }

  @Test
  void pausesBetweenStepsThatExceedTheBudget() {
    String script =
        createScript(
            "sum",
            "sum",
            "=sum(for i in 1..40000 return i)",
            createLoop(false, "outputCollection='sums' outputElement='=sum'", ""));
    long startMillis = cluster.nowMillis;

    long key = deployAndStart("{'items':" + formatRange(10) + "}", connectItems(START, script));

    assertThat(client.awaitResult(key).get("sums"))
        .isEqualTo("[" + "800020000,".repeat(9) + "800020000]");
    assertThat(cluster.statistics.maxWork).isBetween(1_000_000L, MAX_TRANSACTION_WORK);
    assertThat(cluster.nowMillis - startMillis).as("virtual time").isGreaterThan(8 * 50);
  }

  /** The delivery continues the first instance's steps during their pauses. */
  @Test
  void stepsThatSkipTheirPausesDoNotDelayAnotherInstance() {
    String script =
        createScript("sum", "sum", "=sum(for i in 1..20000 return i)", createLoop(true, "", ""));
    client.deployResource(createProcess("other", connectItems(START, script)));
    client.publishMessage("scan", "remote", MessageClient.HOUR_MILLIS, "{}");
    deployAndStart(
        "{'key':'remote','items':" + formatRange(100) + "}",
        connectItems(START, createNode("parallelGateway", "fork"), script),
        connectItems("fork", createCatch("wait", Models.createMessage("scan"))));
    long startMillis = cluster.nowMillis;

    client.createInstance("other", "k", "{'items':" + formatRange(5) + "}");

    assertThat(cluster.nowMillis - startMillis).as("time of five steps").isLessThan(1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {6_000, 8_000, 20_000})
  void costlyStepsGetAThirdOfTheTimeWhateverTheirSize(int termCount) {
    cluster.missProbability = 0;
    String sum = "=sum(for i in 1.." + termCount + " return i)";
    String script = createScript("sum", "sum", sum, createLoop(false, "", ""));
    client.deployResource(createProcess(PROCESS, connectItems(START, script, createTask("work"))));
    long startMillis = cluster.nowMillis;

    client.createInstance(PROCESS, "k", "{'items':" + formatRange(300) + "}");

    double workMillis = cluster.statistics.totalWork * WorkMeter.NANOS_PER_UNIT / 1e6;
    assertThat(workMillis / (cluster.nowMillis - startMillis)).isBetween(0.31, 0.37);
  }

  @Test
  void limitsTheSumOfTheExpressionsOfAStep() {
    String[] mappings =
        IntStream.range(0, 100)
            .mapToObj(index -> "input a" + index + "=count(for i in 1..size return i)")
            .toArray(String[]::new);
    long key =
        deployAndStart(
            "{'size':10000}", connectItems(START, createTask("work", createMappings(mappings))));

    resolveIncident(key, "cost of the step", "{'size':10}");

    assertThat(client.completeJob("work", "{}")).containsEntry("a99", "10");
    assertThat(cluster.statistics.maxWork).isLessThan(MAX_TRANSACTION_WORK);
  }

  @Test
  void evaluatesManySmallMappingsOffTheEventLoop() {
    String[] mappings =
        IntStream.range(0, 100)
            .mapToObj(index -> "output order.a" + index + "=count(for i in 1..size return i)")
            .toArray(String[]::new);
    long key =
        deployAndStart(
            "{'size':200,'order':{'id':7}}",
            connectItems(START, createTask("work", createMappings(mappings))));

    client.completeJob("work", "{}");

    assertThat(client.awaitResult(key).get("order")).contains("'id':7", "'a0':200", "'a99':200");
    assertCostIsOffTheEventLoop();
  }

  @Test
  void evaluatesAMappingThatReadsATypedOneOffTheEventLoop() {
    String mappings =
        createMappings(
            "input day=date(text)", "input total=sum(for i in 1..20000 return day.month)");

    deployAndStart("{'text':'2020-03-01'}", connectItems(START, createTask("work", mappings)));

    assertThat(client.completeJob("work", "{}")).containsEntry("total", "60000");
    assertCostIsOffTheEventLoop();
  }

  @Test
  void splitsACollectionOffTheEventLoop() {
    String loop = createScript("script", "copy", "=item", createLoop(true, "", "=true"));

    long key =
        deployAndStart("{'items':[" + "0,".repeat(299_999) + "0]}", connectItems(START, loop));

    assertThat(client.awaitResult(key)).containsKey("items");
    assertThat(cluster.statistics.maxWork - cluster.statistics.maxLoopWork).isGreaterThan(500_000);
  }

  @Test
  void fitsTheDocumentedWorkIntoOneStep() {
    String[] paths =
        IntStream.range(0, 11)
            .mapToObj(index -> "input a" + index + "=order.id")
            .toArray(String[]::new);
    deployAndStart(
        "{'order':{'id':7,'text':'" + "x".repeat(4 * MIB - 8_192) + "'}}",
        connectItems(START, createTask("work", createMappings(paths))));
    cluster.runFor(1_000);
    assertThat(client.completeJob("work", "{}")).containsEntry("a10", "7");

    String loop = createScript("script", "copy", "=item", createLoop(true, "", "=true"));
    long key =
        deployAndStart("{'items':[" + "0,".repeat(799_999) + "0]}", connectItems(START, loop));
    assertThat(client.awaitResult(key)).containsKey("items");
  }

  @Test
  void limitsTheVariablesThatTheExpressionsOfAStepLoad() {
    String names =
        IntStream.range(0, 20)
            .mapToObj(index -> "document" + index)
            .collect(Collectors.joining(","));
    long key =
        deployAndStart(
            "{}",
            connectItems(START, DELAY, createScript("script", "r", "=count([" + names + "])")));
    addDocuments(key, 20);

    cluster.runFor(2_000);

    assertThat(client.getIncident(key).getErrorMessage()).contains("16777216 bytes");
    assertThat(cluster.statistics.maxReadBytes).isLessThan(17L * MIB);
  }

  @Test
  void loadsNoVariableForAJobThatWouldBeTooLarge() {
    long key = deployAndStart("{}", connectItems(START, createTask("work")));
    addDocuments(key, 20);

    assertThat(client.activateJobs("work")).isEmpty();
    assertThat(cluster.statistics.maxReadBytes).isLessThan(MIB);
    assertThat(client.getVariables(key)).containsOnlyKeys("document0");
    assertThat(cluster.statistics.maxReadBytes).isLessThan(4L * MIB);

    resolveIncident(key, "limit is 419", clearDocuments(20));
    assertThat(client.completeJob("work", "{}")).hasSize(20);
  }

  @Test
  void raisesAnIncidentAtACallActivityAndServesTheNextSubscriber() {
    client.deployResource(createProcess("child", connectItems(START, END)));
    long key =
        deployAndStart(
            "{'key':'other'}",
            connectItems(START, createCatch("wait", createMessage("scan")), CALL));
    addDocuments(key, 9);
    long nextKey = client.createInstance(PROCESS, "k2", "{'key':'other'}");

    client.publishMessage("scan", "other", TestClient.TTL_MILLIS, "{'number':1}");
    client.publishMessage("scan", "other", TestClient.TTL_MILLIS, "{'number':2}");

    assertThat(client.awaitResult(nextKey)).containsEntry("number", "2");
    assertThat(cluster.statistics.maxReadBytes).isLessThan(MIB);
    resolveIncident(key, "limit is 8388608", clearDocuments(9));
    assertThat(client.awaitResult(key)).containsEntry("number", "1");
    cluster.assertNoRecordRemains();
  }

  @Test
  void deliversAMessageThatAloneExceedsTheBudget() {
    client.publishMessage(
        "scan", "k", TestClient.TTL_MILLIS, "{'text':'" + "x".repeat(4 * MIB - 8_192) + "'}");

    long key =
        deployAndStart(
            "{'key':'k'}", connectItems(START, createCatch("wait", createMessage("scan"))));

    assertThat(client.awaitResult(key)).containsKey("text");
  }

  @Test
  void limitsTheNumberOfVariablesInAScope() {
    long key = deployAndStart(createVariables("a", 6_000), connectItems(START, createTask("work")));
    Request.Builder update = client.startRequestForKey(key);
    update
        .getSetVariablesBuilder()
        .setElementInstanceKey(key)
        .setVariables(TestClient.toJson(createVariables("b", 6_000)));

    Response refusal = client.sendRequest(update);
    client.setVariables(key, createVariables("a", 10_000));
    client.completeJob("work", "{'a1':'changed','another':1}");

    assertThat(refusal.getStatus()).isEqualTo(Response.Status.INVALID_ARGUMENT);
    assertThat(refusal.getErrorMessage()).contains("12000 variables", "10000");
    assertThat(client.getIncident(key).getErrorMessage()).contains("10001 variables");
    assertThat(client.getVariables(key)).hasSize(10_000).containsEntry("a1", "1");
    client.cancelInstance(key);
    cluster.assertNoRecordRemains();
  }

  @Test
  void appliesARetainedResultOnceItsScopeHasRoom() {
    String value = "'" + "x".repeat(1_000) + "'";
    long key =
        deployAndStart(
            createVariables("a", 3_000).replaceAll(":\\d+", ":" + value),
            connectItems(START, createTask("work")));

    client.completeJob("work", createVariables("b", 3_000).replaceAll(":\\d+", ":" + value));
    resolveIncident(key, "5242880", createVariables("a", 3_000));

    assertThat(client.awaitResult(key)).hasSize(6_000).containsEntry("b7", value);
  }

  @Test
  void recordsACreationWhoseResultIsTooLarge() {
    client.deployResource(
        createProcess(PROCESS, connectItems(START, createScript("copy", "b", "=a"))));
    cluster.workLimit = Integer.MAX_VALUE;
    Request.Builder creation =
        client.createInstanceRequest(PROCESS, "k", "{'a':'" + "x".repeat(3 * MIB) + "'}");

    Response first = client.sendAndExpectOk(creation);
    Response repeated = client.sendAndExpectOk(creation.setIsRetry(true));

    assertThat(first.getInstance().getResultOmissionCause()).contains("limit is 4190208");
    assertThat(repeated.getKey()).isEqualTo(first.getKey());
  }

  /** The input of a small loop is written after all steps, and that of a large one by its step. */
  @ParameterizedTest
  @ValueSource(ints = {2, 200})
  void turnsAStepThatThrowsIntoAnIncident(int itemCount) {
    String userTask =
        createNode(
            "userTask",
            "review",
            createExtensions("<zeebe:userTask/>"),
            Models.createLoop(true, "", ""));
    long key =
        deployAndStart(
            "{'count':0,'items':" + formatRange(itemCount) + "}",
            connectItems(START, DELAY, createScript("before", "count", "=count + 1"), userTask));
    failWrites(RecordKind.LOOP_INPUT);

    cluster.runFor(2_000);

    assertThat(client.getIncident(key).getElementId()).isEqualTo("review");
    cluster.writeInterceptor = _ -> {};
    resolveIncident(key, "planted defect", "{}");
    assertThat(client.getVariables(key)).containsEntry("count", "1");
    assertThat(cluster.countRecords())
        .containsEntry(RecordKind.USER_TASK, 1)
        .doesNotContainKey(RecordKind.INCIDENT);
  }

  @Test
  void turnsALeaseThatThrowsIntoAnIncident() {
    long key = deployAndStart("{}", connectItems(START, createTask("work")));
    failWrites(RecordKind.LEASE);

    assertThat(client.activateJobs("work")).isEmpty();

    cluster.writeInterceptor = _ -> {};
    resolveIncident(key, "planted defect", "{}");
    client.completeJob("work", "{}");
    assertThat(client.isRunning(key)).isFalse();
  }

  @Test
  void splitsATransactionThatWritesTooMuchAndRaisesAnIncidentAtTheOversizedStep() {
    long key =
        deployAndStart(
            "{'a':'" + "x".repeat(30_000) + "'}",
            connectItems(
                START,
                DELAY,
                createScript("first", "b", "=a"),
                createScript("second", "c", "=a"),
                createScript("oversized", "d", "=a + a")));
    cluster.maxTransactionBytes = 50_000;

    cluster.runFor(2_000);

    assertThat(client.getIncident(key).getElementId()).isEqualTo("oversized");
    assertThat(client.getVariables(key)).containsOnlyKeys("a", "b", "c");
    resolveIncident(key, "writes more than 50000", "{'a':'y','b':1,'c':1}");
    assertThat(client.awaitResult(key)).containsEntry("d", "'yy'");
  }

  private void assertCostIsOffTheEventLoop() {
    assertThat(cluster.statistics.maxWork).isGreaterThan(10L * Expression.MAX_TRIAL_COST);
    assertThat(cluster.statistics.maxLoopWork).isLessThan(2L * Expression.MAX_TRIAL_COST);
  }

  private void resolveIncident(long instanceKey, String expectedText, String variables) {
    cluster.runFor(500);
    IncidentView incident = client.getIncident(instanceKey);
    assertThat(incident.getErrorMessage()).contains(expectedText);
    client.setVariables(instanceKey, variables);
    assertThat(client.resolveIncident(incident.getIncidentKey()).getStatus())
        .isEqualTo(Response.Status.OK);
  }

  private void addDocuments(long key, int count) {
    for (int index = 0; index < count; index++) {
      client.setVariables(key, "{'document" + index + "':'" + "x".repeat(3_000_000) + "'}");
    }
  }

  private static String clearDocuments(int count) {
    return createVariables("document", count);
  }

  private static String createVariables(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> "'" + prefix + index + "':" + index)
        .collect(Collectors.joining(",", "{", "}"));
  }
}
