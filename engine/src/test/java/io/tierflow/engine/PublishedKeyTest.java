package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.event.Element;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.Request;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each key of an active element that a client can learn must resolve without an earlier query. */
class PublishedKeyTest extends EngineFixture {
  private final EventReplay replay = new EventReplay(cluster);

  @ParameterizedTest
  @CsvSource({"INSTANCES, 1", "ELEMENTS, 27"})
  void keysOfEventsResolve(Level level, int expectedCount) {
    long instanceKey = startInstance(level);

    Set<Long> keys = new HashSet<>();
    for (Event event : replay.readEvents()) {
      keys.add(event.getInstance().getParentElementInstanceKey());
      if (event.getElement().getAction() == Element.Action.ACTIVATED) {
        keys.add(event.getElement().getKey());
      } else {
        keys.remove(event.getElement().getKey());
      }
    }
    keys.remove(0L);

    assertThat(keys).hasSize(expectedCount).allSatisfy(key -> client.setVariables(key, "{'a':1}"));
    client.cancelInstance(instanceKey);
    cluster.assertNoRecordRemains();
  }

  @Test
  void scopeKeyOfATaskVariableResolves() {
    startInstance(Level.INSTANCES);
    long taskKey =
        replay.readEvents().stream()
            .filter(event -> event.getUserTask().getElementId().equals("approve"))
            .findFirst()
            .orElseThrow()
            .getUserTask()
            .getKey();
    Request.Builder query = client.startRequestForKey(taskKey).clearRequestId();
    query
        .getGetInstanceBuilder()
        .setInstanceKey(taskKey)
        .getTaskVariablesBuilder()
        .addNames("limit")
        .setLimit(1);
    long scopeKey =
        client.sendAndExpectOk(query).getInstance().getTaskVariables().getItems(0).getScopeKey();

    client.setVariables(scopeKey, "{'limit':2}");

    assertThat(
            client
                .sendAndExpectOk(query)
                .getInstance()
                .getTaskVariables()
                .getItems(0)
                .getValue()
                .toStringUtf8())
        .isEqualTo("2");
  }

  private long startInstance(Level level) {
    cluster.historyLevel = level;
    new RepairClient(client).deployProcess("child", connectItems(START, createTask("work")));
    return deployAndStart(
        "{'key':'k','items':" + formatRange(21) + "}",
        connectItems(
            START,
            createNode("parallelGateway", "fork"),
            createCatch("paid", createMessage("scan"))),
        connectItems(
            "fork",
            createNode(
                "callActivity",
                "call",
                createExtensions("<zeebe:calledElement processId='child'/>"))),
        connectItems(
            "fork",
            createNode(
                "userTask",
                "pack",
                createExtensions("<zeebe:userTask/>"),
                createLoop(false, "", ""))),
        connectItems(
            "fork",
            createNode(
                "subProcess",
                "review",
                createExtensions(createMappings("input limit=1")),
                connectItems(
                    createNode("startEvent", "in"),
                    createNode("userTask", "approve", createExtensions("<zeebe:userTask/>"))))));
  }
}
