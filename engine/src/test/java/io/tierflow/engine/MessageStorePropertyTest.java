package io.tierflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.schema.MessageView;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares one channel with a plain list of messages. A page holds few messages, so that bursts
 * reach every tier of the log. Outages hold publications, and cancellations return them.
 */
class MessageStorePropertyTest {
  private static final String KEY = "k";
  private static final int STEP_COUNT = 150;
  private static final List<String> PROCESS_IDS = List.of("a", "b", "c");
  private static final List<Long> TTLS_MILLIS = List.of(0L, 2_010L, 40_010L, 900_010L);
  private static final List<Integer> SIZES_BYTES = List.of(1, 1, 300, 900, 900, 20_000);

  private final List<Entry> entries = new ArrayList<>();
  private final Map<String, Receiver> receiversByProcessId = new TreeMap<>();
  private final Set<RecordKind> writtenKinds = EnumSet.noneOf(RecordKind.class);
  private MemoryCluster cluster;
  private TestClient client;
  private MessageClient messages;
  private Random random;
  private int nextValue;

  private static final class Entry {
    final int value;
    final String id;
    final long ttlMillis;
    final Set<String> consumerIds = new TreeSet<>();
    long expiryMillis = Long.MAX_VALUE;

    Entry(int value, String id, long ttlMillis) {
      this.value = value;
      this.id = id;
      this.ttlMillis = ttlMillis;
    }
  }

  private record Receiver(long instanceKey, int quota, List<Integer> seen) {
    boolean isWaiting() {
      return seen.size() < quota;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void channelBehavesLikeAList(int seed) {
    cluster = new MemoryCluster(seed);
    client = new TestClient(cluster);
    messages = new MessageClient(client);
    random = new Random(seed);
    cluster.writeInterceptor = key -> writtenKinds.add(RecordKind.getKind(key));
    PROCESS_IDS.forEach(id -> client.deployResource(MessageClient.createReceiver(id)));

    for (int step = 0; step < STEP_COUNT; step++) {
      if (step % 75 == 20) {
        skipAlternateMessages();
      }
      runRandomOperation();
      receiversByProcessId.values().forEach(this::checkReceiver);
      if (step % 5 == 0) {
        checkList();
      }
    }

    assertThat(writtenKinds)
        .contains(RecordKind.MESSAGE_DEDUP, RecordKind.RUN_DEDUP, RecordKind.RANGE_PAGE);
    PROCESS_IDS.forEach(this::cancelReceiver);
    cluster.assertNoRecordRemains();
  }

  private void runRandomOperation() {
    String processId = pickItem(PROCESS_IDS);
    switch (random.nextInt(12)) {
      case 0, 1 -> publishMessage(pickItem(TTLS_MILLIS), pickItem(SIZES_BYTES));
      case 2 -> {
        for (int count = random.nextInt(40); count > 0; count--) {
          publishMessage(pickItem(TTLS_MILLIS), pickItem(SIZES_BYTES));
        }
      }
      case 3, 4 -> startReceiver(processId, random.nextBoolean(), pickItem(List.of(1, 7, 10_000)));
      case 5 -> cancelReceiver(processId);
      case 6 -> correlateMessage();
      case 7 -> failCorrelation(processId);
      case 8 -> holdPublications(processId, random.nextBoolean());
      case 9 -> {
        cluster.restartPartition(random.nextInt(2));
        cluster.advanceTime(pickItem(List.of(20, 130_000)));
      }
      default -> {
        cluster.advanceTime(pickItem(List.of(1_000, 9_000, 60_000, 500_000)));
        cluster.runFor(100);
      }
    }
  }

  private void publishMessage(long ttlMillis, int sizeBytes) {
    String id = random.nextBoolean() ? "" : "id" + random.nextInt(200);
    boolean isDuplicate =
        !id.isEmpty() && listUnexpired().stream().anyMatch(entry -> entry.id.equals(id));
    long publishMillis = cluster.nowMillis;
    Response response =
        client.sendRequest(messages.createRequest(KEY, nextValue, ttlMillis, sizeBytes, id));
    assertThat(response.getStatus())
        .isEqualTo(isDuplicate ? Response.Status.ALREADY_EXISTS : Response.Status.OK);
    if (!isDuplicate) {
      addEntry(id, ttlMillis).expiryMillis = publishMillis + ttlMillis;
    }
  }

  private void correlateMessage() {
    Response response =
        client.sendRequest(messages.createCorrelation(KEY, nextValue, pickItem(SIZES_BYTES)));
    Entry entry = addEntry("", 0);
    entry.expiryMillis = 0;
    assertThat(response.getStatus())
        .isEqualTo(entry.consumerIds.isEmpty() ? Response.Status.NOT_FOUND : Response.Status.OK);
  }

  private void failCorrelation(String processId) {
    PROCESS_IDS.forEach(this::cancelReceiver);
    startReceiver(processId, true, 10_000);
    messages.failCorrelation(receiversByProcessId.remove(processId).instanceKey(), KEY, 900);
  }

  /** A receiver in the key's slot begins to wait during an outage of the other receiver's slot. */
  private void holdPublications(String processId, boolean isReturned) {
    PROCESS_IDS.forEach(this::cancelReceiver);
    startReceiver(processId, true, 10_000);
    cluster.lossProbability = 1;
    if (isReturned) {
      cancelReceiver(processId);
    }
    Map<Long, Entry> entriesByCallId = new LinkedHashMap<>();
    for (int count = pickItem(List.of(3, 40, 150)); count > 0; count--) {
      long ttlMillis = pickItem(TTLS_MILLIS.subList(0, 3));
      String id = "held" + nextValue;
      Request.Builder request =
          messages.createRequest(KEY, nextValue, ttlMillis, pickItem(SIZES_BYTES), id);
      entriesByCallId.put(client.submitHeldRequest(request), addEntry(id, ttlMillis));
    }
    cluster.advanceTime(5_000);
    startReceiver(PROCESS_IDS.get((PROCESS_IDS.indexOf(processId) + 1) % 3), false, 10_000);
    Map<Integer, MessageView> listedByValue = new HashMap<>();
    messages
        .listMessages(KEY)
        .forEach(next -> listedByValue.put(MessageClient.getValue(next), next));
    entriesByCallId
        .values()
        .forEach(entry -> {
          MessageView listed = listedByValue.get(entry.value);
          assertThat(listed.getIsLive()).isTrue();
          assertThat(listed.getConsumerProcessIdsList())
              .containsExactlyElementsOf(
                  entry.consumerIds.stream().filter(id -> !id.equals(processId)).toList());
        });
    cluster.lossProbability = 0;
    entriesByCallId.forEach((callId, entry) -> {
      assertThat(client.waitForResponse(callId).getStatus()).isEqualTo(Response.Status.OK);
      entry.expiryMillis = cluster.nowMillis + entry.ttlMillis;
    });
    checkList();
  }

  private void skipAlternateMessages() {
    PROCESS_IDS.forEach(this::cancelReceiver);
    for (int index = 0; index < 260; index++) {
      publishMessage(TTLS_MILLIS.get(index % 2 == 0 ? 1 : 3), index < 160 ? 1 : 900);
    }
    for (int index = 0; index < 80; index++) {
      publishMessage(TTLS_MILLIS.get(2), 900);
    }
    cluster.advanceTime(3_000);
    startReceiver(pickItem(PROCESS_IDS), random.nextBoolean(), 10_000);
    checkList();
  }

  private void startReceiver(String processId, boolean isRemote, int quota) {
    cancelReceiver(processId);
    List<Entry> matches = listUnexpired().stream().filter(entry -> entry.ttlMillis > 0).toList();
    long instanceKey = messages.createReceiver(processId, isRemote ? "remote" : KEY, KEY, quota);
    receiversByProcessId.put(processId, new Receiver(instanceKey, quota, new ArrayList<>()));
    matches.forEach(entry -> offerEntry(processId, entry));
  }

  private void cancelReceiver(String processId) {
    Receiver receiver = receiversByProcessId.remove(processId);
    if (receiver != null) {
      client.cancelInstance(receiver.instanceKey());
    }
  }

  private Entry addEntry(String id, long ttlMillis) {
    Entry entry = new Entry(nextValue++, id, ttlMillis);
    entries.add(entry);
    receiversByProcessId.keySet().forEach(processId -> offerEntry(processId, entry));
    return entry;
  }

  private void offerEntry(String processId, Entry entry) {
    Receiver receiver = receiversByProcessId.get(processId);
    if (receiver.isWaiting() && entry.consumerIds.add(processId)) {
      receiver.seen().add(entry.value);
    }
  }

  private void checkReceiver(Receiver receiver) {
    assertThat(messages.getSeenValues(receiver.instanceKey())).isEqualTo(receiver.seen());
  }

  private void checkList() {
    assertThat(messages.listMessages(KEY))
        .map(next ->
            describeEntry(
                MessageClient.getValue(next),
                next.getExpiryTimeMillis(),
                new TreeSet<>(next.getConsumerProcessIdsList())))
        .isEqualTo(
            listUnexpired().stream()
                .map(next -> describeEntry(next.value, next.expiryMillis, next.consumerIds))
                .toList());
  }

  private static String describeEntry(int value, long expiryMillis, Set<String> consumerIds) {
    return value + " until " + expiryMillis + " " + consumerIds;
  }

  private List<Entry> listUnexpired() {
    return entries.stream().filter(entry -> entry.expiryMillis > cluster.nowMillis).toList();
  }

  private <T> T pickItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
