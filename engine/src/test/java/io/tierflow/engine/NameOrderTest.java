package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An instance that waits for many names takes one key's buffered messages in publication order. The
 * key "remote" is in another slot than "k".
 */
class NameOrderTest extends EngineFixture {
  private static final int MESSAGE_COUNT = 200;

  @ParameterizedTest
  @CsvSource({
    "k,3",
    "k,10",
    "k,40",
    "k,120",
    "remote,3",
    "remote,10",
    "remote,40",
    "remote,120",
    "remote,250"
  })
  void takesBufferedMessagesInOrderAcrossNames(String key, int nameCount) {
    client.deployResource(createModel(nameCount));
    for (int value = 0; value < MESSAGE_COUNT; value++) {
      String name = "name" + cluster.random.nextInt(nameCount);
      client.publishMessage(name, key, TestClient.TTL_MILLIS, "{'value':" + value + "}");
    }
    cluster.maxDelayMillis = 30;
    cluster.lossProbability = 0.1;
    cluster.duplicationProbability = 0.3;

    long instanceKey = client.createInstance(PROCESS, "k", "{'key':'" + key + "','seen':[]}");

    assertThat(client.getVariables(instanceKey)).containsEntry("seen", formatRange(MESSAGE_COUNT));
    assertThat(cluster.statistics.slotCommandCount).isLessThan(50L * (nameCount + MESSAGE_COUNT));
    client.cancelInstance(instanceKey);
    cluster.assertNoRecordRemains();
  }

  /** Each name has a non-interrupting boundary event that appends its message's value. */
  private static String createModel(int nameCount) {
    String collect = createExtensions(createMappings("output seen=append(seen, value)"));
    String events =
        IntStream.range(0, nameCount)
            .mapToObj(index ->
                createBoundary(
                    "event" + index, "idle", false, collect, createMessage("name" + index)))
            .collect(Collectors.joining());
    String subscription = createExtensions("<zeebe:subscription correlationKey='=key'/>");
    String messages =
        IntStream.range(0, nameCount)
            .mapToObj(index ->
                "<message id='name%d' name='name%d'>%s</message>"
                    .formatted(index, index, subscription))
            .collect(Collectors.joining());
    return createProcess(PROCESS, connectItems(START, createTask("idle")), events)
        .replace("</process>", "</process>" + messages);
  }
}
