package io.tierflow.engine;

import static io.tierflow.engine.Models.SIGNAL;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.ConfirmHit;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The search for the instances of a correlation key. */
class KeySearchTest extends EngineFixture {
  @Test
  void subscriptionsOfOneInstanceDoNotUseUpTheLimit() {
    client.deployResource(
        createProcess(
            "many",
            connectItems(
                START,
                createNode(
                    "receiveTask", "receive messageRef='scan'", createLoop(false, "", "")))));
    client.deployResource(MessageClient.createReceiver(PROCESS));
    long manyKey =
        client.createInstance("many", "remote", "{'key':'k','items':" + formatRange(600) + "}");
    long otherKey = client.createInstance(PROCESS, "z", MessageClient.formatVariables("k", 1));
    long thirdKey = client.createInstance(PROCESS, "remote", MessageClient.formatVariables("k", 1));

    assertThat(client.findInstances("k", 3)).containsExactlyInAnyOrder(manyKey, otherKey, thirdKey);
  }

  @Test
  void continuedSearchReplacesItsRefutedHits() {
    client.deployResource(MessageClient.createReceiver(PROCESS));
    for (int count = 0; count < 4; count++) {
      client.createInstance(PROCESS, "remote", MessageClient.formatVariables("k", 1));
    }
    List<Long> keys = client.findInstances("k");
    Request.Builder search =
        client.startRequest(Slots.getSlotOfCorrelationKey("k")).clearRequestId();
    search
        .getFindInstancesBuilder()
        .setCorrelationKey("k")
        .setLimit(2)
        .addRefutedKeys(keys.get(0))
        .addConfirmedKeys(keys.get(1));

    Page page = client.sendAndExpectOk(search).getPage();

    assertThat(page.getInstanceKeysList()).isEqualTo(keys.subList(1, 3));
    assertThat(page.getUnconfirmedHitsList())
        .extracting(ConfirmHit::getKey)
        .containsExactly(keys.get(2));
    assertThat(page.getHasMoreInstances()).isTrue();
  }

  @Test
  void signalNameIsNoCorrelationKey() {
    client.deployResource(createProcess(PROCESS, connectItems(START, createCatch("wait", SIGNAL))));
    for (int count = 0; count < 6; count++) {
      client.createInstance(PROCESS, "k", "");
    }

    assertThat(client.findInstances("alert")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "k"})
  void findsByItsMainKeyAnInstanceThatAMessageStarted(String startKey) {
    deployWithMainKey(createNode("startEvent", "start", createMessage("order")));
    client.publishMessage("order", startKey, 0, "{'key':'main'}");

    checkFoundWhileRunning();
  }

  @Test
  void findsByItsMainKeyAnInstanceThatASignalStarted() {
    deployWithMainKey(createNode("startEvent", "start", SIGNAL));
    client.broadcastSignal("alert", "{'key':'main'}");

    checkFoundWhileRunning();
  }

  @Test
  void findsByItsMainKeyAnInstanceThatAnotherVersionPlaced() {
    deployWithMainKey(START);
    Request.Builder request = client.createInstanceRequest(PROCESS, "outdated", "{'key':'main'}");
    request.getCreateInstanceBuilder().setPlacementDefinitionKey(0);
    client.sendAndExpectOk(request);

    assertThat(client.findInstances("outdated")).isEmpty();
    checkFoundWhileRunning();
  }

  @Test
  void findsByAMainKeyOfItsOwnSlotAnInstanceThatAnotherKeyStarted() {
    int slot = Slots.getSlotOfCorrelationKey("main");
    findsByItsMainKeyAnInstanceThatAMessageStarted(
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(Integer::toString)
            .filter(key -> Slots.getSlotOfCorrelationKey(key) == slot)
            .findFirst()
            .orElseThrow());
  }

  private void deployWithMainKey(String start) {
    String property = "<zeebe:property name='tierflow:mainCorrelationKey' value='=key'/>";
    client.deployResource(
        createProcess(
            PROCESS,
            createExtensions("<zeebe:properties>" + property + "</zeebe:properties>"),
            connectItems(start, createTask("work"))));
  }

  private void checkFoundWhileRunning() {
    Request.Builder search =
        client.startRequest(Slots.getSlotOfCorrelationKey("main")).clearRequestId();
    search.getFindInstancesBuilder().setCorrelationKey("main");
    List<ConfirmHit> hits = client.sendAndExpectOk(search).getPage().getUnconfirmedHitsList();
    assertThat(hits).hasSize(1);
    client.sendAndExpectOk(
        client
            .startRequestForKey(hits.getFirst().getKey())
            .clearRequestId()
            .setConfirmHit(hits.getFirst()));

    client.completeJob("work", "");
    assertThat(client.findInstances("main")).isEmpty();
    cluster.assertNoRecordRemains();
  }
}
