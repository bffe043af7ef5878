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
import io.tierflow.engine.state.WorkBudget;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.Response.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An instance's end lets a buffered message start its successor, whose open is lost. The key
 * "remote" is in another slot than "k".
 */
class SuccessorTest extends EngineFixture {
  private static final String REMOTE = "{'key':'remote'}";
  private static final String ORDER_START =
      createNode("startEvent", "start", createMessage("order"));
  private static final String SCAN_START = createNode("startEvent", "start", createMessage("scan"));
  private static final String RECEIVE = createCatch("receive", createMessage("scan"));

  @ParameterizedTest
  @ValueSource(ints = {1, WorkBudget.DEFAULT_LIMIT})
  void retryOfTheLastCompletionWaitsForTheSuccessor(int workLimit) {
    startWithBufferedSuccessor("{'key':'k'}", ORDER_START, RECEIVE, createTask("work"), END);
    client.publishMessage("scan", "k", 0, "");
    LeasedJob job = client.activateJob("work");
    Request.Builder completion = client.createCompleteRequest(job.getLease().getJobKey(), "{}");
    cluster.lossProbability = 1;
    cluster.workLimit = workLimit;
    client.submitHeldRequest(completion);
    restartPartitions();

    Response response = finishAfterOutage(client.submitHeldRequest(completion.setIsRetry(true)));

    assertThat(response.getStatus()).isEqualTo(Status.OK);
    client.publishMessage("scan", "remote", 0, "");
    client.completeJob("work", "{}");
    cluster.assertNoRecordRemains();
  }

  @Test
  void retryOfTheLastPublicationWaitsForTheSuccessor() {
    startWithBufferedSuccessor("{'key':'k'}", ORDER_START, RECEIVE, END);
    Request.Builder publication = client.createPublishRequest("scan", "k", 0, "");
    cluster.lossProbability = 1;
    client.submitHeldRequest(publication);
    restartPartitions();

    finishAfterOutage(client.submitHeldRequest(publication.setIsRetry(true)));

    assertSuccessorTakesLastMessage();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, WorkBudget.DEFAULT_LIMIT})
  void queryOfTheEndedInstanceWaitsForTheSuccessor(int workLimit) {
    long key = startWithBufferedSuccessor("{'key':'k'}", ORDER_START, RECEIVE, END);
    cluster.lossProbability = 1;
    cluster.workLimit = workLimit;
    client.submitHeldRequest(client.createPublishRequest("scan", "k", 0, ""));
    restartPartitions();

    assertThat(finishAfterOutage(submitHeldQuery(key)).getStatus()).isEqualTo(Status.NOT_FOUND);

    assertSuccessorTakesLastMessage();
  }

  @Test
  void queryWaitsForTheLastOfManySuccessors() {
    long key = startWithBufferedSuccessor("{'key':'k'}", ORDER_START, RECEIVE, END);
    for (int index = 0; index < 300; index++) {
      client.publishMessage("scan", "remote", TestClient.TTL_MILLIS, "");
      client.publishMessage("order", "k", TestClient.TTL_MILLIS, REMOTE);
    }
    cluster.lossProbability = 1;
    client.submitHeldRequest(client.createPublishRequest("scan", "k", 0, ""));

    finishAfterOutage(submitHeldQuery(key));

    assertSuccessorTakesLastMessage();
  }

  @Test
  void publicationFromAnotherSlotWaitsForTheSuccessor() {
    cluster.maxDelayMillis = 100;
    client.deployResource(createProcess(PROCESS, connectItems(ORDER_START, RECEIVE, END)));
    for (int index = 0; index <= 30; index++) {
      client.publishMessage("order", "k", TestClient.TTL_MILLIS, "{'key':'remote" + index + "'}");
    }

    for (int index = 0; index <= 30; index++) {
      client.publishMessage("scan", "remote" + index, 0, "");
    }

    assertThat(client.findInstances("k")).isEmpty();
    cluster.assertNoRecordRemains();
  }

  @Test
  void liveMessageThatStartsTheSuccessorWaitsForIt() {
    client.deployResource(createProcess(PROCESS, connectItems(SCAN_START, RECEIVE, END)));
    client.publishMessage("scan", "remote", TestClient.TTL_MILLIS, "{'key':'k'}");
    cluster.lossProbability = 1;
    client.submitHeldRequest(client.createPublishRequest("scan", "k", 0, ""));
    long callId = client.submitHeldRequest(client.createPublishRequest("scan", "k", 0, REMOTE));
    cluster.lossProbability = 0;
    cluster.maxDelayMillis = 100;

    client.waitForResponse(callId);

    assertThat(cluster.countRecords()).doesNotContainKey(RecordKind.PENDING_START);
    assertThat(client.findInstances("k")).hasSize(1);
  }

  @Test
  void heldCloseOfTheStartMessageDoesNotBlockTheSuccessor() {
    client.deployResource(
        createProcess(PROCESS, connectItems(SCAN_START, createTask("work"), RECEIVE, END)));
    for (int index = 0; index < 3; index++) {
      client.publishMessage("scan", "k", TestClient.TTL_MILLIS, "{'key':'k'}");
    }

    client.completeJob("work", "{}");
    client.completeJob("work", "{}");
    client.publishMessage("scan", "k", 0, "");

    assertThat(client.findInstances("k")).isEmpty();
    cluster.assertNoRecordRemains();
  }

  @Test
  void searchFindsExactlyOneInstanceAfterEachTransaction() {
    long key = startWithBufferedSuccessor("{'key':'k'}", ORDER_START, RECEIVE, END);
    cluster.workLimit = 1;
    long callId = client.submitRequest(client.createPublishRequest("scan", "k", 0, ""), 0);
    cluster.pauseTasks();
    cluster.runPending();

    while (!cluster.responses.containsKey(callId)) {
      assertThat(searchExactly()).containsExactly(key);
      cluster.runPausedTasksOnce();
    }

    assertThat(searchExactly()).hasSize(1).doesNotContain(key);
  }

  @Test
  void returnedMessageStartsTheSuccessorWhateverTheBudget() {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(SCAN_START, createTask("work"), END),
            Models.createBoundary("repeated", "work", true, createMessage("scan"))));
    client.publishMessage("scan", "k", 0, "{'key':'k'}");
    long jobKey = client.activateJob("work").getLease().getJobKey();
    cluster.workLimit = 1;
    cluster.pauseTasks();
    client.submitHeldRequest(client.createCompleteRequest(jobKey, "{}"));
    long callId = client.submitHeldRequest(client.createPublishRequest("scan", "k", 0, REMOTE));

    cluster.lossProbability = 1;
    cluster.resumeTasks();
    finishAfterOutage(callId);

    assertThat(client.activateJobs("work")).hasSize(1);
    assertSuccessorTakesLastMessage();
  }

  /** Its answer would show that the first message has started an instance. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publicationThatMeetsTheLockOfAnUnsettledStartWaits(boolean isCorrelation) {
    client.deployResource(createProcess(PROCESS, connectItems(ORDER_START, RECEIVE, END)));
    cluster.lossProbability = 1;
    client.submitHeldRequest(client.createPublishRequest("order", "k", 0, REMOTE));
    restartPartitions();
    Request.Builder second = client.createPublishRequest("order", "k", 0, REMOTE);
    second.getPublishMessageBuilder().setRequireCorrelation(isCorrelation);

    Response response = finishAfterOutage(client.submitHeldRequest(second));

    assertThat(response.getStatus()).isEqualTo(isCorrelation ? Status.NOT_FOUND : Status.OK);
    assertSuccessorTakesLastMessage();
  }

  /** Each instance opens a wait in another slot, and a live message is ready to end it. */
  @Test
  void backlogOfSuccessionsStarvesNoPublication() {
    String stop = createNode("receiveTask", "wait messageRef='stop'");
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(
                ORDER_START,
                createNode("parallelGateway", "fork"),
                stop,
                Models.createEnd("end", "<terminateEventDefinition/>")),
            connectItems(
                "fork",
                createNode(
                    "subProcess",
                    "other",
                    Models.createExtensions(Models.createMappings("input key=\"remote\"")),
                    connectItems(createNode("startEvent", "otherStart"), RECEIVE)))));
    for (int index = 0; index < 100; index++) {
      client.publishMessage("order", "k", TestClient.TTL_MILLIS, "{'key':'k'}");
    }
    cluster.lossProbability = 1;
    List<Long> stopCallIds = new ArrayList<>();
    for (int index = 0; index < 99; index++) {
      stopCallIds.add(client.submitHeldRequest(client.createPublishRequest("stop", "k", 0, "")));
    }
    long callId = client.submitHeldRequest(client.createPublishRequest("order", "k", 0, ""));
    cluster.lossProbability = 0;
    cluster.maxDelayMillis = 100;

    client.waitForResponse(callId);
    client.waitForResponse(stopCallIds.getFirst());

    assertThat(cluster.responses).doesNotContainKey(stopCallIds.get(10));
  }

  /** Returns the hits that need no confirmation. */
  private List<Long> searchExactly() {
    Request.Builder search = client.startRequest(Slots.getSlotOfCorrelationKey("k"));
    search.clearRequestId().getFindInstancesBuilder().setCorrelationKey("k");
    Page page = client.sendAndExpectOk(search).getPage();
    List<Long> keys = new ArrayList<>(page.getInstanceKeysList());
    page.getUnconfirmedHitsList().forEach(hit -> keys.remove(Long.valueOf(hit.getKey())));
    return keys;
  }

  private long startWithBufferedSuccessor(String variables, String... nodes) {
    client.deployResource(createProcess(PROCESS, connectItems(nodes)));
    client.publishMessage("order", "k", 0, variables);
    client.publishMessage("order", "k", TestClient.TTL_MILLIS, REMOTE);
    return client.findInstances("k").getFirst();
  }

  private long submitHeldQuery(long instanceKey) {
    Request.Builder query = client.startRequestForKey(instanceKey).clearRequestId();
    query.getGetInstanceBuilder().setInstanceKey(instanceKey);
    return client.submitHeldRequest(query);
  }

  private void assertSuccessorTakesLastMessage() {
    client.publishMessage("scan", "remote", 0, "");
    assertThat(client.findInstances("k")).isEmpty();
    cluster.assertNoRecordRemains();
  }

  /** Asserts that the call stays unanswered until commands between slots arrive again. */
  private Response finishAfterOutage(long callId) {
    cluster.runFor(2_000);
    assertThat(cluster.responses).doesNotContainKey(callId);
    cluster.lossProbability = 0;
    return client.waitForResponse(callId);
  }
}
