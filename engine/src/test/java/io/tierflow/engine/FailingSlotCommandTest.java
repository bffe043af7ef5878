package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** As for a message's open in {@link StuckWorkTest}, an incident must end the repeats. */
class FailingSlotCommandTest extends EngineFixture {
  @Test
  @ExpectedFailure(message = "answered calls")
  void registrationOfAMainKeyThatKeepsFailingDoesNotBlockItsInstance() {
    String property = "<zeebe:property name='tierflow:mainCorrelationKey' value='=key'/>";
    client.deployResource(
        createProcess(
            PROCESS,
            createExtensions("<zeebe:properties>" + property + "</zeebe:properties>"),
            connectItems(START, createTask("work"))));
    List<RuntimeException> failures = new ArrayList<>();
    cluster.taskFailureListener = failures::add;
    cluster.writeInterceptor =
        key -> {
          if (StorageKeys.getSlotOrNamespace(key) == Slots.getSlotOfCorrelationKey("remote")) {
            throw new IllegalStateException("planted defect");
          }
        };
    Request.Builder creation = client.createInstanceRequest(PROCESS, "k", "{'key':'remote'}");
    creation.getCreateInstanceBuilder().setPlacementDefinitionKey(0);

    long callId = client.submitHeldRequest(creation);
    cluster.runFor(45_000);

    assertThat(failures).isNotEmpty();
    assertThat(cluster.responses).as("answered calls").containsKey(callId);
  }
}
