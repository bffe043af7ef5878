package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Response;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The waits behind a delayed delivery count from its match, but not from before an input that their
 * token follows.
 */
class DelayedDeliveryTest extends EngineFixture {
  private static final String VARIABLES = "{'key':'k','otherKey':'remote','items':[1,2]}";
  private static final String WORK = createTask("work");
  private static final String LAST_WAIT = createCatch("last", createMessage("stop"));
  private static final String RECEIVED = createTask("received");
  private static final String REMOTE_WAIT =
      createNode(
          "receiveTask",
          "remoteWait messageRef='scan'",
          Models.createExtensions(Models.createMappings("input key=otherKey")));

  /** The boundary event's key is {@code otherKey}, and that of the wait behind it is "k". */
  private static final String INTERRUPTED_SCOPE =
      connectItems(
              START,
              Models.createScript("useOtherKey", "key", "=otherKey"),
              Models.createSubProcess("scope", WORK, createTask("moreWork")))
          + connectItems(
              Models.createBoundary("interrupt", "scope", true, createMessage("scan")),
              Models.createScript("restoreKey", "key", "=\"k\""),
              LAST_WAIT,
              RECEIVED);

  /** The join waits for the job, whose token then takes the flow to the end event. */
  private static final String JOIN_WITH_DIVERTED_BRANCH =
      connectItems(
              START,
              createNode("inclusiveGateway", "fork"),
              "=true",
              REMOTE_WAIT,
              createNode("inclusiveGateway", "join"),
              LAST_WAIT,
              RECEIVED)
          + connectItems(
              "fork", "=true", WORK, createNode("exclusiveGateway", "split"), "=true", Models.END)
          + connectItems("split", "=false", "join");

  @ParameterizedTest
  @CsvSource({
    "parallelGateway, 4000, last",
    "parallelGateway, 6000, received",
    "inclusiveGateway, 4000, last",
    "inclusiveGateway, 6000, received"
  })
  void waitBehindAJoinBeginsAtItsLatestToken(String joinType, long ttlMillis, String expectedId) {
    long instanceKey =
        completeJobDuringDelivery(
            ttlMillis,
            connectItems(START, WORK, createNode(joinType, "join"), LAST_WAIT, RECEIVED),
            connectItems("start", REMOTE_WAIT, "join"));

    assertThat(client.getActiveElementIds(instanceKey)).containsExactly(expectedId);
  }

  @ParameterizedTest
  @CsvSource({"4000, last", "6000, received"})
  void waitBehindNestedSubProcessesBeginsAtTheirLatestToken(long ttlMillis, String expectedId) {
    String inner =
        createNode(
            "subProcess",
            "inner",
            connectItems(createNode("startEvent", "innerStart"), WORK),
            connectItems("innerStart", REMOTE_WAIT));
    long instanceKey =
        completeJobDuringDelivery(
            ttlMillis,
            connectItems(START, Models.createSubProcess("outer", inner), LAST_WAIT, RECEIVED));

    assertThat(client.getActiveElementIds(instanceKey)).containsExactly(expectedId);
  }

  @ParameterizedTest
  @CsvSource({"4000, last", "6000, received"})
  void waitBehindAParallelLoopBeginsAtItsLatestInstance(long ttlMillis, String expectedId) {
    String each =
        createNode(
            "subProcess",
            "each",
            Models.createLoop(false, "", ""),
            connectItems(
                createNode("startEvent", "eachStart"),
                createNode("exclusiveGateway", "split"),
                "=item = 1",
                WORK),
            connectItems("split", "=item = 2", REMOTE_WAIT));
    long instanceKey =
        completeJobDuringDelivery(ttlMillis, connectItems(START, each, LAST_WAIT, RECEIVED));

    assertThat(client.getActiveElementIds(instanceKey)).containsExactly(expectedId);
  }

  @Test
  void waitBesideAJoinBeginsAtItsOwnMessage() {
    long instanceKey =
        completeJobDuringDelivery(
            4_000,
            connectItems(START, WORK, createNode("parallelGateway", "join")),
            connectItems("start", REMOTE_WAIT, "join"),
            connectItems("remoteWait", createNode("task", "detour"), LAST_WAIT, RECEIVED));

    assertThat(client.getActiveElementIds(instanceKey)).containsExactly("received");
  }

  @Test
  void waitBehindAnInterruptionBeginsAtTheLatestInputOfItsScope() {
    long instanceKey = completeJobDuringDelivery(4_000, INTERRUPTED_SCOPE);

    assertThat(client.getActiveElementIds(instanceKey))
        .as("elements after the interruption")
        .containsExactly("last");
  }

  @Test
  void waitBehindAnInclusiveJoinBeginsAtTheEndOfADivertedBranch() {
    long instanceKey = completeJobDuringDelivery(4_000, JOIN_WITH_DIVERTED_BRANCH);

    assertThat(client.getActiveElementIds(instanceKey))
        .as("elements after the join")
        .containsExactly("last");
  }

  @ParameterizedTest
  @CsvSource({"4000, last", "6000, received"})
  void waitBehindAnUndelayedInterruptionBeginsAtItsMessage(long ttlMillis, String expectedId) {
    long instanceKey = completeJobWithoutOutage(ttlMillis, INTERRUPTED_SCOPE, false);

    assertThat(client.getActiveElementIds(instanceKey)).containsExactly(expectedId);
  }

  @ParameterizedTest
  @CsvSource({"4000, last", "6000, received"})
  void waitBehindAnUndelayedInclusiveJoinBeginsAtTheEndOfADivertedBranch(
      long ttlMillis, String expectedId) {
    long instanceKey = completeJobWithoutOutage(ttlMillis, JOIN_WITH_DIVERTED_BRANCH, true);

    assertThat(client.getActiveElementIds(instanceKey)).containsExactly(expectedId);
  }

  /** The job is completed at 5 s. "scan" is published at 0 s if {@code isMessageFirst}, or next. */
  private long completeJobWithoutOutage(long ttlMillis, String model, boolean isMessageFirst) {
    long instanceKey = deployAndStart(VARIABLES, model);
    client.publishMessage("stop", "k", ttlMillis, "{}");
    if (isMessageFirst) {
      client.publishMessage("scan", "remote", MessageClient.HOUR_MILLIS, "{}");
    }
    cluster.runFor(5_000);
    client.completeJob("work", "{}");
    if (!isMessageFirst) {
      client.publishMessage("scan", "remote", MessageClient.HOUR_MILLIS, "{}");
    }
    cluster.runFor(7_000);
    return instanceKey;
  }

  /** The message "scan" is matched at 0 s, and the job is completed at 5 s. */
  private long completeJobDuringDelivery(long ttlMillis, String... parts) {
    long instanceKey = deployAndStart(VARIABLES, parts);
    long jobKey = client.activateJob("work").getLease().getJobKey();
    client.publishMessage("stop", "k", ttlMillis, "{}");
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("k"));
    client.submitRequest(
        client.createPublishRequest("scan", "remote", MessageClient.HOUR_MILLIS, "{}"), 0);
    cluster.runFor(5_000);
    long callId = client.submitRequest(client.createCompleteRequest(jobKey, "{}"), 0);
    assertThat(client.waitForResponse(callId).getStatus()).isEqualTo(Response.Status.OK);
    cluster.runFor(5_000);
    cluster.blockedSlots.clear();
    cluster.runFor(2_000);
    return instanceKey;
  }
}
