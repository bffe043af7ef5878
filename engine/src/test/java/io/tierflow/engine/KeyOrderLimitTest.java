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
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The order of messages must not depend on the main key, or on the number of other waits. */
class KeyOrderLimitTest extends EngineFixture {
  private static final String WAIT =
      connectItems(START, createCatch("wait", createMessage("scan")));
  private static final String CALLED_ELEMENT =
      createExtensions("<zeebe:calledElement processId='called'/>");

  @Test
  @ExpectedFailure(message = "element behind the older message")
  void waitForSeveralKeysTakesTheOldestBufferedMessage() {
    String model =
        createProcess(
            PROCESS,
            connectItems(
                START,
                createNode("receiveTask", "receive messageRef='scan'"),
                createTask("scanned")),
            connectItems(
                createBoundary("cancel", "receive", true, createMessage("stop")),
                createTask("stopped")));
    client.deployResource(model.replaceFirst("correlationKey='=key'", "correlationKey='=scanKey'"));
    client.publishMessage("scan", "remote", TestClient.TTL_MILLIS, "{}");
    cluster.runFor(5_000);
    client.publishMessage("stop", "k", TestClient.TTL_MILLIS, "{}");

    long key = client.createInstance(PROCESS, "k", "{'key':'k','scanKey':'remote'}");

    assertThat(client.getActiveElementIds(key))
        .as("element behind the older message")
        .containsExactly("scanned");
  }

  @Test
  @ExpectedFailure(message = "values in the order of the calls")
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
  @ExpectedFailure(message = "element behind the older message")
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
}
