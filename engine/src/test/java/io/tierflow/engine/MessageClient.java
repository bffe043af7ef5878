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
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.MessageView;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Publishes numbered messages with the name "scan", and lists them. */
record MessageClient(TestClient client) {
  static final long HOUR_MILLIS = 3_600_000;
  static final int LARGE_BYTES = 3_900_000;

  /** Returns a process that appends the values of its messages to {@code seen}, up to a quota. */
  static String createReceiver(String processId) {
    String collect = createExtensions(createMappings("output seen=append(seen, value)"));
    return createProcess(
        processId,
        connectItems(
            START,
            createCatch("receive", collect, createMessage("scan")),
            createNode("exclusiveGateway", "more"),
            "=count(seen) >= quota",
            createTask("idle")),
        connectItems("more", "=count(seen) < quota", "receive"));
  }

  static String formatVariables(String key, int quota) {
    return "{'key':'%s','seen':[],'quota':%d}".formatted(key, quota);
  }

  static int getValue(MessageView message) {
    return Integer.parseInt(TestClient.parseVariables(message.getVariables()).get("value"));
  }

  long createReceiver(String processId, String placementKey, String key, int quota) {
    return client.createInstance(processId, placementKey, formatVariables(key, quota));
  }

  Request.Builder createRequest(String key, int value, long ttlMillis, int sizeBytes, String id) {
    String variables = "{'value':%d,'text':'%s'}".formatted(value, "x".repeat(sizeBytes));
    Request.Builder request = client.createPublishRequest("scan", key, ttlMillis, variables);
    request.getPublishMessageBuilder().setMessageId(id);
    return request;
  }

  Request.Builder createCorrelation(String key, int value, int sizeBytes) {
    Request.Builder request = createRequest(key, value, 0, sizeBytes, "");
    request.getPublishMessageBuilder().setRequireCorrelation(true);
    return request;
  }

  void publishRange(String key, int startValue, int endValue, long ttlMillis, int sizeBytes) {
    for (int value = startValue; value < endValue; value++) {
      client.sendAndExpectOk(createRequest(key, value, ttlMillis, sizeBytes, ""));
    }
  }

  /** Cancels an instance in another slot, and correlates before the channel knows that. */
  void failCorrelation(long instanceKey, String key, int sizeBytes) {
    client.cluster.lossProbability = 1;
    client.cancelInstance(instanceKey);
    long callId = client.submitHeldRequest(createCorrelation(key, -1, sizeBytes));
    client.cluster.lossProbability = 0;
    assertThat(client.waitForResponse(callId).getStatus()).isEqualTo(Response.Status.NOT_FOUND);
  }

  List<Integer> getSeenValues(long instanceKey) {
    return Arrays.stream(client.getVariables(instanceKey).get("seen").split("[\\[\\],]", -1))
        .filter(value -> !value.isEmpty())
        .map(Integer::valueOf)
        .toList();
  }

  List<Page> listPages(String key) {
    Request.Builder request =
        client.startRequest(Slots.getSlotOfCorrelationKey(key)).clearRequestId();
    request.getListMessagesBuilder().setCorrelationKey(key);
    List<Page> pages = new ArrayList<>();
    do {
      pages.add(client.sendAndExpectOk(request).getPage());
      if (pages.getLast().hasNextMessage()
          && pages.getLast().getNextMessage().equals(request.getListMessages().getStart())) {
        // The cursor waits for a repair, whose tasks are due only once virtual time has passed.
        assertThat(pages.size()).as("pages of key %s", key).isLessThan(1_000);
        client.cluster.runFor(10);
      }
      request.getListMessagesBuilder().setStart(pages.getLast().getNextMessage());
    } while (pages.getLast().hasNextMessage());
    return pages;
  }

  List<MessageView> listMessages(String key) {
    return listPages(key).stream().flatMap(page -> page.getMessagesList().stream()).toList();
  }
}
