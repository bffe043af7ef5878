package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Slots;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The waits behind a delayed delivery count from its match, but not from before another branch. */
class DelayedDeliveryTest extends EngineFixture {
  private static final String WORK = createTask("work");
  private static final String LAST_WAIT = createCatch("last", createMessage("stop"));
  private static final String RECEIVED = createTask("received");
  private static final String REMOTE_WAIT =
      createNode(
          "receiveTask",
          "remoteWait messageRef='scan'",
          Models.createExtensions(Models.createMappings("input key=otherKey")));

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

  /** The message for {@code remoteWait} is matched at 0 s, and the job is completed at 5 s. */
  private long completeJobDuringDelivery(long ttlMillis, String... parts) {
    long instanceKey = deployAndStart("{'key':'k','otherKey':'remote','items':[1,2]}", parts);
    long jobKey = client.activateJob("work").getLease().getJobKey();
    client.publishMessage("stop", "k", ttlMillis, "{}");
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("k"));
    client.submitRequest(
        client.createPublishRequest("scan", "remote", MessageClient.HOUR_MILLIS, "{}"), 0);
    cluster.runFor(5_000);
    client.waitForResponse(client.submitRequest(client.createCompleteRequest(jobKey, "{}"), 0));
    cluster.runFor(5_000);
    cluster.blockedSlots.clear();
    cluster.runFor(2_000);
    return instanceKey;
  }
}
