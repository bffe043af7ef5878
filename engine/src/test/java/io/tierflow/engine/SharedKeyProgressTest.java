package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The reads that order a key's buffered messages must not spend the budget for their delivery. */
class SharedKeyProgressTest extends EngineFixture {
  private static final int MESSAGE_COUNT = 12;

  @ParameterizedTest
  @CsvSource({"14, 6, 1", "16, 4, 1", "16, 9, 1", "18, 9, 1", "100, 6, 1", "16, 6, 3", "40, 9, 3"})
  void processesThatWaitForSeveralNamesTakeAllBufferedMessages(
      int processCount, int nameCount, int instanceCount) {
    for (int index = 0; index < processCount; index++) {
      client.deployResource(createModel("p" + index, nameCount, MESSAGE_COUNT / instanceCount));
    }
    Random random = new Random(1);
    for (int token = 0; token < MESSAGE_COUNT; token++) {
      client.publishMessage(
          "name" + random.nextInt(nameCount),
          "remote",
          MessageClient.HOUR_MILLIS,
          "{'token':%d,'payload':'%s'}".formatted(token, "x".repeat(3_000)));
    }
    cluster.minDelayMillis = 1;
    int expectedResponseCount = cluster.responses.size() + processCount * instanceCount;

    for (int index = 0; index < processCount * instanceCount; index++) {
      client.submitRequest(
          client.createInstanceRequest(
              "p" + index % processCount, "k" + index, "{'key':'remote','log':[]}"),
          0);
    }
    // Matching that never advances would keep runFor in one instant for ever.
    for (int millis = 0;
        millis < 60_000 && cluster.responses.size() < expectedResponseCount;
        millis += 5) {
      cluster.nowMillis += 5;
      for (int eventCount = 0; cluster.hasPendingEvent(); eventCount++) {
        assertThat(eventCount).as("events in one instant").isLessThan(5_000);
        cluster.runNextEvent();
      }
      cluster.partitions.forEach(partition -> partition.engine.onTick());
    }

    cluster.minDelayMillis = 0;
    assertThat(client.activateJobs("done"))
        .hasSize(processCount * instanceCount)
        .allMatch(job ->
            instanceCount > 1
                || formatRange(MESSAGE_COUNT)
                    .equals(TestClient.parseVariables(job.getVariables()).get("log")));
  }

  private static String createModel(String processId, int nameCount, int messageCount) {
    String outgoing =
        IntStream.range(0, nameCount)
            .mapToObj("<outgoing>choice-wait%d</outgoing>"::formatted)
            .collect(joining());
    StringBuilder body =
        new StringBuilder(
            connectItems(
                START,
                createNode("exclusiveGateway", "loop"),
                createNode("eventBasedGateway", "choice", outgoing)));
    StringBuilder messages = new StringBuilder();
    for (int index = 0; index < nameCount; index++) {
      String mappings = createExtensions(createMappings("output log=append(log, token)"));
      String wait = createCatch("wait" + index, mappings, createMessage("name" + index));
      body.append(connectItems("choice", wait, "test"));
      messages.append(
          createNode(
              "message",
              "name%d name='name%d'".formatted(index, index),
              createExtensions("<zeebe:subscription correlationKey='=key'/>")));
    }
    body.append(
        connectItems(
            createNode("exclusiveGateway", "test"),
            "=count(log) = " + messageCount,
            createTask("done")));
    body.append(connectItems("test", "=count(log) != " + messageCount, "loop"));
    return createProcess(processId, body.toString()).replace("</process>", "</process>" + messages);
  }
}
