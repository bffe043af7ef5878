package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.state.DefinitionKeys;
import io.tierflow.engine.state.WorkBudget;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.runtime.KeyValue;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One message or signal that starts many processes, measured in counted work. */
class ManyStartsTest extends EngineFixture {
  private static final int MAX_PROCESS_COUNT = 1_000;

  enum Trigger {
    MESSAGE_WITH_KEY,
    MESSAGE_WITHOUT_KEY,
    CORRELATION,
    SIGNAL
  }

  enum Ending {
    COMPLETION,
    CANCELLATION,
    MESSAGE,
    MESSAGE_WITH_OTHER_KEY
  }

  @ParameterizedTest
  @EnumSource
  void startsEachProcessOnceWithinTheBudget(Trigger trigger) {
    deployProcesses(trigger, MAX_PROCESS_COUNT, createTask("work"));
    cluster.statistics.resetCounters();

    client.sendAndExpectOk(createRequest(trigger, "{}"));

    assertThat(cluster.countRecords()).containsEntry(RecordKind.BACKLOG, MAX_PROCESS_COUNT);
    assertThat(cluster.statistics.maxWork)
        .isLessThan((long) WorkBudget.DEFAULT_LIMIT * WorkBudget.UNITS_PER_STEP);
    assertThat(cluster.statistics.maxMutationCount).isLessThan(200);
    assertThat(cluster.statistics.writtenBytes).isLessThan(3_000L * MAX_PROCESS_COUNT);
    assertOneJobPerProcess(MAX_PROCESS_COUNT);
  }

  @ParameterizedTest
  @EnumSource
  void recordsReferToEveryDefinitionFromThePublicationOn(Trigger trigger) {
    deployProcesses(trigger, 100, createTask("work"));
    long callId = client.submitRequest(createRequest(trigger, "{}"), 0);
    while (!cluster.countRecords().containsKey(RecordKind.DEFERRED_STARTS)) {
      cluster.runNextEvent();
    }

    do {
      Set<Long> definitionKeys = new HashSet<>();
      cluster.values.forEach(
          (key, value) -> DefinitionKeys.findKeys(new KeyValue(key, value), definitionKeys::add));
      assertThat(definitionKeys).filteredOn(key -> key != 0).hasSize(100);
      cluster.runNextEvent();
    } while (cluster.hasPendingEvent() && !cluster.responses.containsKey(callId));
  }

  @ParameterizedTest
  @EnumSource
  void answersARetryOnlyAfterTheLastStartInALaterTerm(Trigger trigger) {
    deployProcesses(trigger, 100, createTask("work"));
    Request.Builder request = createRequest(trigger, "{}");
    client.submitRequest(request, 0);
    while (!cluster.countRecords().containsKey(RecordKind.DEFERRED_STARTS)) {
      cluster.runNextEvent();
    }
    cluster.pauseTasks();
    cluster.restartPartition(0);
    cluster.restartPartition(1);

    long callId = client.submitHeldRequest(request.setIsRetry(true));
    cluster.runFor(1_000);
    assertThat(cluster.responses).isEmpty();
    cluster.resumeTasks();

    assertThat(client.waitForResponse(callId).getStatus()).isEqualTo(Response.Status.OK);
    assertThat(cluster.countRecords()).containsEntry(RecordKind.BACKLOG, 100);
    assertOneJobPerProcess(100).forEach(job -> client.completeJob(job, "{}"));
    cluster.assertNoRecordRemains();
  }

  @Test
  void answersOnlyAfterDeferredInstancesWaitInAnotherSlot() {
    deployProcesses(
        Trigger.MESSAGE_WITH_KEY,
        40,
        createCatch("wait", createMessage("scan")),
        createTask("work"));
    cluster.maxDelayMillis = 100;

    client.sendAndExpectOk(createRequest(Trigger.MESSAGE_WITH_KEY, "{'key':'other'}"));
    client.publishMessage("scan", "other", 0, "{}");

    assertThat(cluster.countRecords()).containsEntry(RecordKind.BACKLOG, 40);
    cluster.maxDelayMillis = 0;
    cluster.runFor(200);
    assertOneJobPerProcess(40);
  }

  @Test
  void locksDeferredStartsAgainstALaterMessage() {
    deployProcesses(Trigger.MESSAGE_WITH_KEY, 100, createTask("work"));
    cluster.pauseTasks();
    long callId = client.submitHeldRequest(createRequest(Trigger.MESSAGE_WITH_KEY, "{'n':1}"));
    long laterCallId =
        client.submitHeldRequest(
            client.createPublishRequest("order", "k", TestClient.TTL_MILLIS, "{'n':2}"));
    cluster.resumeTasks();
    client.waitForResponse(callId);
    client.waitForResponse(laterCallId);

    for (String expected : List.of("1", "2")) {
      for (LeasedJob job : assertOneJobPerProcess(100)) {
        assertThat(TestClient.parseVariables(job.getVariables())).containsEntry("n", expected);
        client.completeJob(job, "{}");
      }
    }
    cluster.assertNoRecordRemains();
  }

  @Test
  void startsInstancesWhoseVariablesTogetherExceedATransaction() {
    deployProcesses(Trigger.MESSAGE_WITH_KEY, 30, createTask("work"));

    client.sendAndExpectOk(
        createRequest(Trigger.MESSAGE_WITH_KEY, "{'text':'" + "x".repeat(1 << 20) + "'}"));

    assertThat(cluster.countRecords()).containsEntry(RecordKind.BACKLOG, 30);
    assertThat(cluster.statistics.maxReadBytes).isLessThan(4L << 20);
  }

  @ParameterizedTest
  @EnumSource
  void endsTheInstancesOfOneKeyWithLinearWork(Ending ending) {
    String wait = createCatch("wait", createMessage("scan"));
    deployProcesses(
        Trigger.MESSAGE_WITH_KEY,
        MAX_PROCESS_COUNT,
        ending == Ending.COMPLETION ? createTask("work") : wait);
    String waitKey = ending == Ending.MESSAGE_WITH_OTHER_KEY ? "other" : "k";
    client.sendAndExpectOk(createRequest(Trigger.MESSAGE_WITH_KEY, "{'key':'" + waitKey + "'}"));
    List<Long> instanceKeys = client.findInstances("k", MAX_PROCESS_COUNT);
    List<LeasedJob> jobs = client.activateJobs("work");
    assertThat(instanceKeys).hasSize(MAX_PROCESS_COUNT);
    cluster.statistics.resetCounters();

    switch (ending) {
      case COMPLETION -> jobs.forEach(job -> client.completeJob(job, "{}"));
      case CANCELLATION -> instanceKeys.forEach(client::cancelInstance);
      case MESSAGE, MESSAGE_WITH_OTHER_KEY -> client.publishMessage("scan", waitKey, 0, "{}");
    }

    // One record with all processes would take about 20 KB per end.
    assertThat(cluster.statistics.writtenBytes).isLessThan(2_500L * MAX_PROCESS_COUNT);
    assertThat(cluster.statistics.totalWork)
        .isLessThan(250L * WorkBudget.UNITS_PER_STEP * MAX_PROCESS_COUNT);
    assertThat(cluster.statistics.maxWork)
        .isLessThan((long) WorkBudget.DEFAULT_LIMIT * WorkBudget.UNITS_PER_STEP);
    assertThat(client.findInstances("k")).isEmpty();
    cluster.assertNoRecordRemains();
  }

  private void deployProcesses(Trigger trigger, int count, String... nodes) {
    String[] items = new String[nodes.length + 2];
    items[0] =
        createNode(
            "startEvent",
            "start",
            trigger == Trigger.SIGNAL ? Models.SIGNAL : createMessage("order"));
    System.arraycopy(nodes, 0, items, 1, nodes.length);
    items[items.length - 1] = END;
    for (int index = 0; index < count; index++) {
      client.deployResource(createProcess("process" + index, connectItems(items)));
    }
  }

  private Request.Builder createRequest(Trigger trigger, String variables) {
    if (trigger == Trigger.SIGNAL) {
      return client.createBroadcastRequest("alert", variables);
    }
    String key = trigger == Trigger.MESSAGE_WITHOUT_KEY ? "" : "k";
    Request.Builder request = client.createPublishRequest("order", key, 0, variables);
    request.getPublishMessageBuilder().setRequireCorrelation(trigger == Trigger.CORRELATION);
    return request;
  }

  private List<LeasedJob> assertOneJobPerProcess(int processCount) {
    List<LeasedJob> jobs = client.activateJobs("work");
    assertThat(jobs)
        .extracting(job -> job.getDefinition().getProcessId())
        .hasSize(processCount)
        .doesNotHaveDuplicates();
    return jobs;
  }
}
