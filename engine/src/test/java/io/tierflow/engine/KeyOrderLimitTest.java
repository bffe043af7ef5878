package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The order of messages must not depend on the main key, or on the number of other waits. */
class KeyOrderLimitTest extends EngineFixture {
  private static final String WAIT =
      connectItems(START, createCatch("wait", createMessage("scan")));
  private static final String CALLED_ELEMENT =
      createExtensions("<zeebe:calledElement processId='called'/>");

  @ParameterizedTest
  @CsvSource({
    "remote, k, 5000, false",
    "remote, k, 1, false",
    "k, remote, 1, false",
    "remote, other, 1, false",
    "other, remote, 1, false",
    "remote, k, 1, true",
    "k, remote, 1, true",
    "other, remote, 1, true"
  })
  void waitForSeveralKeysTakesTheOldestBufferedMessage(
      String scanKey, String stopKey, long intervalMillis, boolean isInItem) {
    String wait =
        connectItems(
                createNode("startEvent", "waitStart"),
                createNode("receiveTask", "receive messageRef='scan'"),
                createTask("scanned"))
            + connectItems(
                createBoundary("cancel", "receive", true, createMessage("stop")),
                createTask("stopped"));
    String loop = isInItem ? createLoop(false, "", "") : "";
    deployWithScanKey(
        "=scanKey", connectItems(START, createNode("subProcess", "each", loop, wait)));
    for (List<String> names : List.of(List.of("scan", "stop"), List.of("stop", "scan"))) {
      for (String name : names) {
        client.publishMessage(name, name.equals("scan") ? scanKey : stopKey, 20_000, "{}");
        cluster.nowMillis += intervalMillis;
      }
      long startMillis = cluster.nowMillis;

      long key =
          client.createInstance(
              PROCESS, "k", "{'key':'%s','scanKey':'%s','items':[0]}".formatted(stopKey, scanKey));

      assertThat(cluster.nowMillis - startMillis).as("time without a resend").isLessThan(100);
      assertThat(client.getActiveElementIds(key))
          .as("element behind the older message")
          .containsOnly("each", names.getFirst().equals("scan") ? "scanned" : "stopped");
      cluster.advanceTime(21_000);
    }
  }

  @Test
  void oldestMessageEndsAMultiInstanceWithACompletionCondition() {
    assertThat(runItemsWithReversedMessages("=true")).containsEntry("value", "4");
  }

  /** Ordering the items would cost a round trip each. */
  @Test
  @ExpectedFailure(message = "value of the newest message")
  void concurrentItemsWriteASharedVariableInTheOrderOfTheirMessages() {
    assertThat(runItemsWithReversedMessages(""))
        .as("value of the newest message")
        .containsEntry("value", "0");
  }

  @ParameterizedTest
  @CsvSource({"k, k, 50", "k, k, 600", "k, remote, 50", "k, remote, 600", "other, remote, 600"})
  void manyOrderedItemsThatShareTheirKeysNeedFewResends(
      String evenKey, String oddKey, int itemCount) {
    String loop = createLoop(false, "", "=false");
    deployWithScanKey(
        "=if even(item) then evenKey else oddKey",
        connectItems(START, createNode("receiveTask", "receive messageRef='scan'", loop)));
    for (int item = 0; item < itemCount; item++) {
      cluster.nowMillis++;
      client.publishMessage("scan", item % 2 == 0 ? evenKey : oddKey, TestClient.TTL_MILLIS, "{}");
    }
    String variables =
        "{'evenKey':'%s','oddKey':'%s','items':%s}"
            .formatted(evenKey, oddKey, formatRange(itemCount));

    long callId = client.submitRequest(client.createInstanceRequest(PROCESS, "k", variables), 0);
    cluster.runFor(5_000);

    assertThat(cluster.responses).containsKey(callId);
  }

  /** Each instance is first for its own key, and needs the other key's bound. */
  @Test
  void instancesThatCompeteForTwoKeysNeedNoResend() {
    deployWithScanKey(
        "=scanKey",
        connectItems(START, createNode("receiveTask", "receive messageRef='scan'"))
            + createBoundary("cancel", "receive", true, createMessage("stop")));
    client.publishMessage("scan", "remote", TestClient.TTL_MILLIS, "{}");
    client.publishMessage("stop", "k", TestClient.TTL_MILLIS, "{}");
    cluster.minDelayMillis = 1;
    String variables = "{'key':'k','scanKey':'remote'}";

    Long[] callIds =
        Stream.of("k", "remote")
            .map(key ->
                client.submitRequest(client.createInstanceRequest(PROCESS, key, variables), 0))
            .toArray(Long[]::new);
    cluster.runFor(200);

    assertThat(cluster.responses).as("answers before a resend").containsKeys(callIds);
  }

  @Test
  void manyInstancesThatCompeteForTwoKeysNeedNoResend() {
    assertCompetitorsNeedNoResend(10);
  }

  /** A channel sends its bound only to the 128 subscribers that its group lists. */
  @Test
  @ExpectedFailure(message = "answers before a resend")
  void over128InstancesThatCompeteForTwoKeysNeedNoResend() {
    assertCompetitorsNeedNoResend(130);
  }

  private void assertCompetitorsNeedNoResend(int instancesPerKey) {
    deployReceiveWithStop();
    for (int index = 0; index < 10; index++) {
      client.publishMessage("scan", "remote", TestClient.TTL_MILLIS, "{}");
      cluster.nowMillis++;
      client.publishMessage("stop", "k", TestClient.TTL_MILLIS, "{}");
      cluster.nowMillis++;
    }
    cluster.minDelayMillis = 1;
    String variables = "{'key':'k','scanKey':'remote'}";

    Long[] callIds =
        IntStream.range(0, 2 * instancesPerKey)
            .mapToObj(index -> index < instancesPerKey ? "k" : "remote")
            .map(key ->
                client.submitRequest(client.createInstanceRequest(PROCESS, key, variables), 0))
            .toArray(Long[]::new);
    // A tick of runFor would lengthen each of the consecutive round trips.
    IntStream.range(0, 200).forEach(_ -> cluster.advanceTime(1));

    assertThat(cluster.responses).as("answers before a resend").containsKeys(callIds);
  }

  @ParameterizedTest
  @CsvSource({"4, stopped", "5, scanned"})
  void onlyTheNewFeatureLevelOrdersKeys(int featureLevel, String expectedElementId) {
    cluster.featureLevel = featureLevel;
    deployReceiveWithStop();
    client.publishMessage("scan", "remote", TestClient.TTL_MILLIS, "{}");
    cluster.nowMillis++;
    client.publishMessage("stop", "k", TestClient.TTL_MILLIS, "{}");

    long key = client.createInstance(PROCESS, "k", "{'key':'k','scanKey':'remote'}");

    assertThat(client.getActiveElementIds(key)).containsExactly(expectedElementId);
  }

  @Test
  void itemsTakeTheirBufferedMessagesConcurrently() {
    assertItemsNeedFewRoundTrips("");
  }

  @Test
  void itemsWithACompletionConditionTakeTheirBufferedMessagesConcurrently() {
    assertItemsNeedFewRoundTrips("=false");
  }

  /** One at a time, the 100 items would take a round trip of 20 ms each. */
  private void assertItemsNeedFewRoundTrips(String condition) {
    String loop = createLoop(false, "", condition);
    deployWithScanKey(
        "=string(item)",
        connectItems(START, createNode("receiveTask", "receive messageRef='scan'", loop)));
    for (int item = 0; item < 100; item++) {
      client.publishMessage("scan", Integer.toString(item), MessageClient.HOUR_MILLIS, "{}");
      cluster.nowMillis++;
    }
    cluster.minDelayMillis = 10;
    long startMillis = cluster.nowMillis;

    client.createInstance(PROCESS, "k", "{'items':" + formatRange(100) + "}");

    assertThat(cluster.nowMillis - startMillis)
        .as("time for the buffered messages of the items")
        .isLessThan(1_000);
  }

  @Test
  void lateMessagesOfManyWaitsForOneKeyNeedNoResend() {
    assertThat(measureLateMessages("remote")).isLessThan(10_000);
  }

  @Test
  @ExpectedFailure(message = "time to take the messages")
  void lateMessagesOfManyWaitsForTheMainKeyNeedNoResend() {
    assertThat(measureLateMessages("k")).as("time to take the messages").isLessThan(10_000);
  }

  @Test
  void manyCalledInstancesKeepTheirOrderWhenOpensAreLost() {
    int callCount = 100;
    client.deployResource(createProcess("called", WAIT));
    String loop = createLoop(false, "outputCollection='values' outputElement='=value'", "");
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(START, createNode("callActivity", "call", CALLED_ELEMENT, loop))));
    String items = formatRange(callCount);
    cluster.lossProbability = 0.2;
    long key = client.createInstance(PROCESS, "k", "{'key':'remote','items':" + items + "}");
    cluster.lossProbability = 0;

    IntStream.range(0, callCount)
        .forEach(value ->
            client.publishMessage(
                "scan", "remote", TestClient.TTL_MILLIS, "{'value':" + value + "}"));

    assertThat(client.awaitResult(key).get("values"))
        .as("values in the order of the calls")
        .isEqualTo(items);
  }

  @Test
  void callerTakesTheOlderMessageBesideManyOtherProcessIds() {
    for (int index = 0; index < 40; index++) {
      String processId = "other" + index;
      client.deployResource(
          createProcess(
              processId, connectItems(START, createCatch("wait", createMessage("stop")), "wait")));
      client.createInstance(processId, "remote", "{'key':'remote'}");
    }
    client.deployResource(createProcess("called", WAIT));
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(
                START, createNode("callActivity", "call", CALLED_ELEMENT), createTask("scanned")),
            connectItems(
                createBoundary("cancel", "call", true, createMessage("stop")),
                createTask("stopped"))));
    client.publishMessage("stop", "remote", TestClient.TTL_MILLIS, "{}");
    client.publishMessage("scan", "remote", TestClient.TTL_MILLIS, "{}");

    long key = client.createInstance(PROCESS, "k", "{'key':'remote'}");

    assertThat(client.getActiveElementIds(key))
        .as("element behind the older message")
        .containsExactly("stopped");
  }

  private void deployReceiveWithStop() {
    deployWithScanKey(
        "=scanKey",
        connectItems(
                START,
                createNode("receiveTask", "receive messageRef='scan'"),
                createTask("scanned"))
            + connectItems(
                createBoundary("cancel", "receive", true, createMessage("stop")),
                createTask("stopped")));
  }

  private void deployWithScanKey(String expression, String body) {
    client.deployResource(
        createProcess(PROCESS, body)
            .replaceFirst("correlationKey='=key'", "correlationKey='" + expression + "'"));
  }

  private Map<String, String> runItemsWithReversedMessages(String condition) {
    String loop = createLoop(false, "", condition);
    deployWithScanKey(
        "=string(item)",
        connectItems(START, createNode("receiveTask", "receive messageRef='scan'", loop)));
    for (int item = 4; item >= 0; item--) {
      client.publishMessage("scan", "" + item, TestClient.TTL_MILLIS, "{'value':" + item + "}");
      cluster.nowMillis++;
    }
    return client.awaitResult(
        client.createInstance(PROCESS, "k", "{'items':" + formatRange(5) + "}"));
  }

  /** Returns how long 400 waits behind an overdue timer take for messages that are 2 s apart. */
  private long measureLateMessages(String correlationKey) {
    int waitCount = 400;
    long key =
        deployAndStart(
            "{'key':'%s','items':%s}".formatted(correlationKey, formatRange(waitCount)),
            connectItems(
                START,
                createCatch("delay", createTimer("timeDuration", "PT1S")),
                createNode("receiveTask", "receive messageRef='scan'", createLoop(false, "", ""))));
    cluster.pauseTasks();
    for (int index = 0; index < waitCount; index++) {
      cluster.nowMillis += 2_000;
      client.publishMessage("scan", correlationKey, MessageClient.HOUR_MILLIS, "{}");
    }
    long startMillis = cluster.nowMillis;
    cluster.resumeTasks();
    while (client.isRunning(key)) {
      cluster.runFor(100);
    }
    return cluster.nowMillis - startMillis;
  }
}
