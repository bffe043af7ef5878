package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Waits that follow each other, and end sooner than a round trip to the slot of their key. */
class ShortWaitTest extends EngineFixture {
  @ParameterizedTest
  @CsvSource({"1,0", "1,600000", "3,0", "3,600000"})
  void publicationIsAppliedOnceAndAnswered(int instanceCount, long ttlMillis) {
    String collect = createExtensions(createMappings("output seen=append(seen, value)"));
    client.deployResource(
        createProcess(
            "child",
            connectItems(START, createCatch("receive", collect, createMessage("scan")), END)));
    String call =
        createExtensions(
            "<zeebe:calledElement processId='child' propagateAllChildVariables='true'/>");
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(START, createNode("callActivity", "call", call), createTask("work")),
            connectItems(
                createBoundary("timeout", "call", true, createTimer("timeDuration", "PT0.02S")),
                "call")));
    cluster.minDelayMillis = 40;
    for (int index = 0; index < instanceCount; index++) {
      client.createInstance(PROCESS, "k" + index, "{'key':'remote','seen':[]}");
    }
    cluster.runFor(500);
    long startMillis = cluster.nowMillis;

    client.publishMessage("scan", "remote", ttlMillis, "{'value':7}");

    assertThat(cluster.nowMillis - startMillis).isLessThan(1_000);
    assertThat(client.completeJob("work", "")).containsEntry("seen", "[7]");
  }
}
