package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.MessageView;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The count of messages that expire unconsumed, and the list of a key's messages. */
class BufferedMessageTest extends EngineFixture {
  @BeforeEach
  void deployReceiver() {
    client.deployResource(
        createProcess(
            PROCESS, connectItems(START, createCatch("receive", createMessage("scan")), END)));
  }

  @Test
  void countsAMessageSoonAfterItExpires() {
    client.publishMessage("scan", "k", 0, "");
    assertThat(cluster.expiredCountsByName).isEqualTo(Map.of("scan", 1L));
    client.publishMessage("stop", "k", 5_000, "");
    cluster.runFor(4_900);
    assertThat(cluster.expiredCountsByName).doesNotContainKey("stop");

    cluster.runFor(10_200);

    assertThat(cluster.expiredCountsByName).isEqualTo(Map.of("scan", 1L, "stop", 1L));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void everyMessageIsConsumedOrCountedOnce(int seed) {
    Random random = new Random(seed);
    List<Long> instanceKeys = new ArrayList<>();
    int publishedCount = 0;
    for (int step = 0; step < 1_500; step++) {
      int choice = random.nextInt(20);
      if (choice < 14) {
        long ttlMillis = List.of(0, 100, 20_000, 500_000).get(random.nextInt(4));
        client.publishMessage("scan", "k", ttlMillis, "{'text':'" + "x".repeat(100) + "'}");
        publishedCount++;
      } else if (choice < 14 + seed / 2) {
        String placementKey = random.nextBoolean() ? "k" : "elsewhere";
        instanceKeys.add(client.createInstance(PROCESS, placementKey, "{'key':'k'}"));
      } else {
        cluster.advanceTime(random.nextInt(10_000));
      }
    }
    List<Long> waitingKeys = instanceKeys.stream().filter(client::isRunning).toList();
    waitingKeys.forEach(client::cancelInstance);
    cluster.assertNoRecordRemains();

    long consumedCount = instanceKeys.size() - waitingKeys.size();
    assertThat(cluster.expiredCountsByName).containsEntry("scan", publishedCount - consumedCount);
  }

  @Test
  void listsUnexpiredMessagesByNameInPages() {
    List<String> expected = new ArrayList<>();
    for (int nameIndex = 10; nameIndex < 22; nameIndex++) {
      String name = "name" + nameIndex;
      for (int value : IntStream.range(0, nameIndex == 15 ? 900 : 3).toArray()) {
        client.publishMessage(name, "k", 0, "");
        client.publishMessage(name, "k", TestClient.TTL_MILLIS, "{'value':" + value + "}");
        expected.add(name + "{\"value\":" + value + "}");
      }
    }

    assertThat(listMessages(""))
        .map(message -> message.getName() + message.getVariables().toStringUtf8())
        .isEqualTo(expected);
    assertThat(listMessages("name21")).hasSize(3);
  }

  @Test
  void listNamesTheProcessesThatHaveConsumedAMessage() {
    client.publishMessage("scan", "k", TestClient.TTL_MILLIS, "");
    client.publishMessage("scan", "k", TestClient.TTL_MILLIS, "");
    client.createInstance(PROCESS, "elsewhere", "{'key':'k'}");
    cluster.runPending();

    assertThat(listMessages(""))
        .map(message -> List.copyOf(message.getConsumerProcessIdsList()))
        .containsExactly(List.of(PROCESS), List.of());
  }

  /** Each message causes a job, and the worker completes one for every ten publications. */
  @Test
  @ExpectedFailure(message = "seconds of work in the buffered messages")
  void publicationsThatOutrunTheJobsAreRefusedBeforeMinutesOfWorkWait() {
    deployAndStart(
        "{'key':'k'}",
        connectItems(
            START, createCatch("receive", createMessage("scan")), createTask("work"), "receive"));
    int bufferedCount = 0;

    for (int second = 0; second < 120; second++) {
      for (int index = 0; index < 10; index++) {
        Response response =
            client.sendRequest(
                client.createPublishRequest("scan", "k", MessageClient.HOUR_MILLIS, "{}"));
        bufferedCount += response.getStatus() == Response.Status.OK ? 1 : 0;
      }
      client.completeJob("work", "{}");
      bufferedCount--;
      cluster.advanceTime(1_000);
    }

    assertThat(bufferedCount).as("seconds of work in the buffered messages").isLessThan(120);
  }

  private List<MessageView> listMessages(String name) {
    Request.Builder request =
        client.startRequest(Slots.getSlotOfCorrelationKey("k")).clearRequestId();
    request.getListMessagesBuilder().setCorrelationKey("k").setName(name).setLimit(7);
    List<MessageView> messages = new ArrayList<>();
    Page page;
    do {
      page = client.sendAndExpectOk(request).getPage();
      assertThat(page.getMessagesCount()).isLessThanOrEqualTo(7);
      messages.addAll(page.getMessagesList());
      request.getListMessagesBuilder().setStart(page.getNextMessage());
    } while (page.hasNextMessage());
    return messages;
  }
}
