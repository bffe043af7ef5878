package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createEnd;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of one key's buffered messages across names. "remote" is in another slot than "k". */
class MessageOrderTest extends EngineFixture {
  private static final String COLLECT =
      createExtensions(createMappings("output seen=append(seen, value)"));

  @ParameterizedTest
  @ValueSource(ints = {0, 600})
  void successorStartsFromTheOldestMessageOfAnyName(int expiredCount) {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(
                createNode("startEvent", "ordered", createMessage("order")), createTask("work")),
            connectItems(createNode("startEvent", "scanned", createMessage("scan")), "work")));
    for (int value = 0; value < 6; value++) {
      client.publishMessage(
          value % 2 == 0 ? "order" : "scan", "k", TestClient.TTL_MILLIS, "{'value':" + value + "}");
      for (int count = 0; value == 0 && count < expiredCount; count++) {
        client.publishMessage("scan", "k", 0, "{'text':'" + "x".repeat(300) + "'}");
      }
    }

    for (int value = 0; value < 6; value++) {
      assertThat(client.completeJob("work", "")).containsEntry("value", Integer.toString(value));
    }
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @CsvSource({"scan,stop,3", "stop,scan,3", "stop,scan,30"})
  void competingInstancesTakeTheOldestMessages(String olderName, String newerName, int count) {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(
                START,
                createGateway("scanned", "stopped"),
                createCatch("scanned", createMessage("scan")),
                createTask("work")),
            connectItems("choice", createCatch("stopped", createMessage("stop")), "work")));
    for (int value = 0; value < 2 * count; value++) {
      client.publishMessage(
          value < count ? olderName : newerName,
          "k",
          TestClient.TTL_MILLIS,
          "{'value':" + value + "}");
    }
    cluster.maxDelayMillis = 20;
    List<Long> callIds =
        IntStream.range(0, count)
            .mapToObj(index ->
                client.submitRequest(
                    client.createInstanceRequest(PROCESS, "remote" + index, "{'key':'k'}"), 0))
            .toList();

    assertThat(callIds)
        .map(callId -> client.getVariables(client.waitForResponse(callId).getKey()).get("value"))
        .map(Integer::valueOf)
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, count).boxed().toList());
  }

  /** Each scan opens a further sibling, and the instance's record holds only eight of them. */
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.2})
  void newerMessageDoesNotOvertakeWhileStepsOpenSiblings(double lossProbability) {
    deployWithConfirmation(
        connectItems(START, createTask("idle")),
        connectItems(
            createBoundary("update", "idle", false, COLLECT, createMessage("scan")),
            createCatch("confirm", createMessage("confirmation"))),
        connectItems(
            createBoundary("cancel", "idle", true, COLLECT, createMessage("stop")),
            createTask("cancelled")));
    for (int value = 0; value <= 20; value++) {
      client.publishMessage(
          value < 20 ? "scan" : "stop", "remote", TestClient.TTL_MILLIS, "{'value':" + value + "}");
    }
    cluster.lossProbability = lossProbability;
    cluster.duplicationProbability = lossProbability;
    cluster.maxDelayMillis = lossProbability == 0 ? 0 : 30;

    long instanceKey = client.createInstance(PROCESS, "k", "{'key':'remote','seen':[]}");

    assertThat(client.getVariables(instanceKey)).containsEntry("seen", formatRange(21));
    client.cancelInstance(instanceKey);
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 100, 300})
  void newerMessageDoesNotOvertakeOnAnyOfManyKeys(int keyCount) {
    assertThat(runItems(keyCount, "")).containsOnly("confirmed");
  }

  /** Keys have no order among them, so a stop may precede its item's request. */
  @ParameterizedTest
  @ValueSource(ints = {3, 10, 100, 300})
  void newerMessageDoesNotOvertakeAWaitThatAnotherKeyHasBegun(int keyCount) {
    assertThat(runItems(keyCount, "other"))
        .contains("confirmed")
        .as("items whose stop overtook their confirmation")
        .doesNotContain("requested");
  }

  /**
   * Returns each item's last state. Its request begins the wait for its confirmation, which is
   * older than the stop that ends the item. All three are buffered.
   */
  private List<String> runItems(int itemCount, String requestKeyPrefix) {
    deployWithConfirmation(
        connectItems(
            START,
            createNode(
                "subProcess",
                "parcel",
                createExtensions(
                    createMappings("input key=string(item)", "input state=&quot;idle&quot;")),
                createLoop(false, "outputCollection='states' outputElement='=state'", ""),
                connectItems(createNode("startEvent", "begin"), createTask("idle")),
                connectItems(
                    createBoundary("requested", "idle", false, createMessage("request")),
                    createScript("noteRequest", "state", "=&quot;requested&quot;"),
                    createCatch("confirm", createMessage("confirmation")),
                    createScript("noteConfirmation", "state", "=&quot;confirmed&quot;")),
                connectItems(
                    createBoundary("cancel", "idle", true, createMessage("stop")),
                    createEnd("stopped", "<terminateEventDefinition/>"))),
            createTask("last")));
    for (int item = 0; item < itemCount; item++) {
      client.publishMessage("request", requestKeyPrefix + item, TestClient.TTL_MILLIS, "");
      client.publishMessage("confirm", Integer.toString(item), TestClient.TTL_MILLIS, "");
      client.publishMessage("stop", Integer.toString(item), TestClient.TTL_MILLIS, "");
    }
    cluster.lossProbability = 0.2;
    cluster.maxDelayMillis = 30;
    String variables =
        "{'prefix':'%s','items':%s}".formatted(requestKeyPrefix, formatRange(itemCount));
    long instanceKey = client.createInstance(PROCESS, "k", variables);
    String states = client.getVariables(instanceKey).get("states");
    client.cancelInstance(instanceKey);
    cluster.assertNoRecordRemains();
    return Pattern.compile("[a-z]+").matcher(states).results().map(MatchResult::group).toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"k", "remote"})
  void olderWaitOfAnInstanceKeepsItsPositionInTheQueue(String key) {
    deployWithConfirmation(
        connectItems(START, createTask("idle")),
        connectItems(
            createBoundary("update", "idle", false, createMessage("scan")),
            createGateway("confirm", "abandon"),
            createCatch("confirm", createMessage("confirmation"))),
        connectItems("choice", createCatch("abandon", createMessage("stop"))),
        connectItems(
            createBoundary("cancel", "idle", true, createMessage("stop")),
            createTask("cancelled")));
    client.publishMessage("scan", key, TestClient.TTL_MILLIS, "");
    long instanceKey = client.createInstance(PROCESS, "k", "{'key':'" + key + "'}");

    client.publishMessage("stop", key, 0, "");

    assertThat(client.getActiveElementIds(instanceKey))
        .contains("cancelled")
        .doesNotContain("idle");
  }

  private void deployWithConfirmation(String... parts) {
    String subscription = createExtensions("<zeebe:subscription correlationKey='=key'/>");
    String message = "<message id='confirmation' name='confirm'>" + subscription + "</message>";
    String request =
        "<message id='request' name='request'>%s</message>"
            .formatted(createExtensions("<zeebe:subscription correlationKey='=prefix + key'/>"));
    client.deployResource(
        createProcess(PROCESS, parts).replace("</process>", "</process>" + message + request));
  }

  private static String createGateway(String firstId, String secondId) {
    return createNode(
        "eventBasedGateway",
        "choice",
        "<outgoing>choice-%s</outgoing><outgoing>choice-%s</outgoing>"
            .formatted(firstId, secondId));
  }
}
