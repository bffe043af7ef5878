package io.tierflow.engine;

import static io.tierflow.engine.Models.SIGNAL;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** As for a message's open in {@link StuckWorkTest}, an incident must end the repeats. */
class FailingSlotCommandTest extends EngineFixture {
  private final List<RuntimeException> failures = new ArrayList<>();

  @Test
  void registrationOfAMainKeyThatKeepsFailingDoesNotBlockItsInstance() {
    long callId = createInstanceWithFailingMainKey();

    assertThat(failures).isNotEmpty();
    assertThat(cluster.responses).as("answered calls").containsKey(callId);
    long key = cluster.responses.get(callId).getKey();
    resolveIncident(key, "The main correlation key 'remote'");
    Request.Builder search = client.startRequest(Slots.getSlotOfCorrelationKey("remote"));
    search.clearRequestId().getFindInstancesBuilder().setCorrelationKey("remote");
    assertThat(client.sendAndExpectOk(search).getPage().getUnconfirmedHitsList()).hasSize(1);
    client.cancelInstance(key);
    cluster.assertNoRecordRemains();
  }

  @Test
  void previousFeatureLevelRaisesNoIncidentForAMainKey() {
    cluster.featureLevel = 4;

    long callId = createInstanceWithFailingMainKey();

    assertThat(failures).isNotEmpty();
    assertThat(cluster.responses).as("answered calls").doesNotContainKey(callId);
    cluster.writeInterceptor = _ -> {};
    assertThat(client.isRunning(client.waitForResponse(callId).getKey())).isTrue();
  }

  @Test
  void waitForASignalThatKeepsFailingDoesNotBlockOtherSignals() {
    client.deployResource(createProcess(PROCESS, connectItems(START, createCatch("wait", SIGNAL))));
    failWritesOfSlot("alert");
    long key = client.createInstance(PROCESS, "k", "{}");
    cluster.runFor(45_000);

    client.sendAndExpectOk(client.createBroadcastRequest("other", "{}"));

    resolveIncident(key, "The wait for the signal 'alert'");
    client.sendAndExpectOk(client.createBroadcastRequest("alert", "{}"));
    assertThat(client.isRunning(key)).isFalse();
  }

  /** An incident needs a write to the slot that fails. */
  @Test
  @ExpectedFailure(message = "answered publications")
  void deliveryThatKeepsFailingDoesNotBlockItsPublication() {
    deployAndStart(
        "{'key':'remote'}", connectItems(START, createCatch("wait", createMessage("scan"))));
    failWritesOfSlot("k");
    long callId = client.submitHeldRequest(client.createPublishRequest("scan", "remote", 0, "{}"));

    cluster.runFor(45_000);

    assertThat(failures).isNotEmpty();
    assertThat(cluster.responses).as("answered publications").containsKey(callId);
  }

  private long createInstanceWithFailingMainKey() {
    String property = "<zeebe:property name='tierflow:mainCorrelationKey' value='=key'/>";
    client.deployResource(
        createProcess(
            PROCESS,
            createExtensions("<zeebe:properties>" + property + "</zeebe:properties>"),
            connectItems(START, createTask("work"))));
    failWritesOfSlot("remote");
    Request.Builder creation = client.createInstanceRequest(PROCESS, "k", "{'key':'remote'}");
    creation.getCreateInstanceBuilder().setPlacementDefinitionKey(0);

    long callId = client.submitHeldRequest(creation);
    cluster.runFor(45_000);
    return callId;
  }

  private void resolveIncident(long instanceKey, String description) {
    IncidentView incident = client.getIncident(instanceKey);
    assertThat(incident.getErrorMessage()).contains(description, "planted defect");
    cluster.writeInterceptor = _ -> {};
    client.resolveIncident(incident.getIncidentKey());
  }

  private void failWritesOfSlot(String correlationKey) {
    int slot = Slots.getSlotOfCorrelationKey(correlationKey);
    cluster.taskFailureListener = failures::add;
    cluster.writeInterceptor =
        key -> {
          if (StorageKeys.getSlotOrNamespace(key) == slot) {
            throw new IllegalStateException("planted defect");
          }
        };
  }
}
