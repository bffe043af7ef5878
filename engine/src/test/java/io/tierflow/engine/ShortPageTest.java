package io.tierflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The pages of single messages, and the short keys of pages, against the layout of level 4. */
class ShortPageTest extends EngineFixture {
  private static final int STEP_COUNT = 400;
  private static final long TTL_MILLIS = 600_000;
  private static final List<String> PROCESS_IDS = List.of("a", "b");
  private static final List<String> KEYS = List.of("k", "long-" + "k".repeat(70));
  private static final List<Long> TTLS_MILLIS = List.of(0L, 30_010L, 300_010L, 900_010L);
  private static final List<Integer> SIZES_BYTES = List.of(1, 150, 150, 150, 900, 20_000);

  private final MessageClient messages = new MessageClient(client);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void clientsSeeTheSameAtEachLevelAndAcrossTheUpgrade(int seed) {
    Script level4 = new Script(seed, STEP_COUNT);
    Script level5 = new Script(seed, 0);
    Script upgraded = new Script(seed, STEP_COUNT / 2);

    List<Object> expected = level4.runSteps();
    assertThat(level5.runSteps()).isEqualTo(expected);
    assertThat(upgraded.runSteps()).isEqualTo(expected);
    assertThat(level5.pageWriteCount).isGreaterThan(level4.pageWriteCount);
    assertThat(level4.pageKeyForms).containsExactly("long");
    assertThat(level5.pageKeyForms).containsExactly("short");
    assertThat(upgraded.pageKeyForms).containsExactly("long", "short");
  }

  @Test
  void laterMessagesDoNotRewriteARetainedOne() {
    client.deployResource(MessageClient.createReceiver(PROCESS));
    messages.createReceiver(PROCESS, "k", "k", 100);
    messages.publishRange("k", 0, 1, TTL_MILLIS, 150);
    cluster.advanceTime(200_000);
    messages.publishRange("k", 1, 2, TTL_MILLIS, 150);
    for (int value = 2; value < 20; value++) {
      cluster.advanceTime(200_000);
      cluster.statistics.resetCounters();
      messages.publishRange("k", value, value + 1, TTL_MILLIS, 150);

      assertThat(cluster.statistics.readCount).isEqualTo(1);
      assertThat(cluster.statistics.writtenBytes).isLessThan(550);
    }
    assertThat(cluster.countRecords().get(RecordKind.MESSAGE_PAGE)).isBetween(3, 4);
  }

  @Test
  void messagesWithoutASubscriberShareTheirPages() {
    for (int value = 0; value < 12; value++) {
      messages.publishRange("k", value, value + 1, TTL_MILLIS, 150);
      cluster.advanceTime(TTL_MILLIS / 13);
    }

    assertThat(cluster.countRecords()).containsEntry(RecordKind.MESSAGE_PAGE, 3);
  }

  /** The two ids have the same 16-bit fingerprint, so the second publication reads the page. */
  @Test
  void equalFingerprintsAreNoDuplicate() {
    client.sendAndExpectOk(messages.createRequest("k", 0, TTL_MILLIS, 900, "id6992"));
    cluster.statistics.resetCounters();
    client.sendAndExpectOk(messages.createRequest("k", 1, TTL_MILLIS, 900, "id8600"));
    assertThat(cluster.statistics.readCount).isEqualTo(2);

    for (String id : List.of("id6992", "id8600")) {
      assertThat(client.sendRequest(messages.createRequest("k", 2, TTL_MILLIS, 1, id)).getStatus())
          .isEqualTo(Response.Status.ALREADY_EXISTS);
    }
  }

  @Test
  void compactNumbersSortNumerically() {
    List<ByteString> keys = new ArrayList<>();
    for (int bits = 1; bits < Long.SIZE - 1; bits++) {
      keys.add(createCompactKey((1L << bits) - 1).addLong(-1).build());
      keys.add(createCompactKey(1L << bits).addLong(0).build());
    }

    assertThat(keys).isSortedAccordingTo(ByteString.unsignedLexicographicalComparator());
  }

  private static KeyBuilder createCompactKey(long value) {
    return RecordKind.MESSAGE_PAGE.startKey(0).addCompactLong(value);
  }

  /** Random calls with a few messages per TTL, and occasional bursts. */
  private static final class Script {
    final Set<String> pageKeyForms = new TreeSet<>();
    int pageWriteCount;

    private final MemoryCluster cluster;
    private final TestClient client;
    private final MessageClient messages;
    private final Random random;
    private final int upgradeStep;
    private final boolean hasBudget;
    private final List<Object> observations = new ArrayList<>();
    private final Map<List<String>, Long> instanceKeysByProcessAndKey = new HashMap<>();
    private int nextValue;

    Script(int seed, int upgradeStep) {
      this.cluster = new MemoryCluster(seed);
      this.client = new TestClient(cluster);
      this.messages = new MessageClient(client);
      this.random = new Random(seed);
      this.upgradeStep = upgradeStep;
      this.hasBudget = seed % 2 == 0;
    }

    List<Object> runSteps() {
      cluster.featureLevel = 4;
      cluster.workLimit = hasBudget ? cluster.workLimit : 1_000_000;
      cluster.writeInterceptor = this::recordPageKey;
      PROCESS_IDS.forEach(id -> client.deployResource(MessageClient.createReceiver(id)));
      for (int step = 0; step < STEP_COUNT; step++) {
        cluster.featureLevel = step < upgradeStep ? 4 : 5;
        String key = pickItem(KEYS);
        runRandomOperation(key);
        messages
            .listMessages(key)
            .forEach(message ->
                observations.add(
                    List.of(
                        MessageClient.getValue(message),
                        message.getExpiryTimeMillis() - cluster.nowMillis,
                        new TreeSet<>(message.getConsumerProcessIdsList()))));
      }
      KEYS.forEach(key -> PROCESS_IDS.forEach(id -> cancelReceiver(id, key)));
      cluster.assertNoRecordRemains();
      // The metric omits the expired messages that a consumer passes after its budget is spent.
      observations.add(hasBudget ? Map.of() : cluster.expiredCountsByName);
      return observations;
    }

    private void runRandomOperation(String key) {
      String processId = pickItem(PROCESS_IDS);
      switch (random.nextInt(20)) {
        case 0, 1, 2 -> {
          cancelReceiver(processId, key);
          String placementKey = random.nextBoolean() ? "remote" : key;
          int quota = pickItem(List.of(3, 10_000, 10_000));
          instanceKeysByProcessAndKey.put(
              List.of(processId, key),
              messages.createReceiver(processId, placementKey, key, quota));
        }
        case 3 -> cancelReceiver(processId, key);
        case 4 -> {
          for (int count = random.nextInt(40); count > 0; count--) {
            publishMessage(key);
          }
        }
        case 5 ->
            observations.add(
                client.sendRequest(messages.createCorrelation(key, nextValue++, 150)).getStatus());
        case 6 -> {
          cluster.moveSlots(random.nextInt(2));
          cluster.restartPartition(random.nextInt(2));
          cluster.runFor(100);
        }
        case 7, 8, 9, 10, 11 -> {
          cluster.advanceTime(pickItem(List.of(1_000, 100_000, 200_000, 1_100_000)));
          cluster.runFor(100);
        }
        default -> publishMessage(key);
      }
    }

    private void publishMessage(String key) {
      String id = random.nextInt(4) == 0 ? "" : "id" + random.nextInt(30);
      Request.Builder request =
          messages.createRequest(
              key, nextValue++, pickItem(TTLS_MILLIS), pickItem(SIZES_BYTES), id);
      Response response = client.sendRequest(request);
      observations.add(response.getStatus());
      if (random.nextInt(4) == 0) {
        Response repeat = client.sendRequest(request.setIsRetry(true));
        observations.add(List.of(repeat.getStatus(), repeat.getKey() == response.getKey()));
      }
    }

    private void cancelReceiver(String processId, String key) {
      Long instanceKey = instanceKeysByProcessAndKey.remove(List.of(processId, key));
      if (instanceKey != null) {
        observations.add(messages.getSeenValues(instanceKey));
        client.cancelInstance(instanceKey);
      }
    }

    private void recordPageKey(ByteString key) {
      if (RecordKind.MESSAGE_PAGE.isKindOf(key)) {
        pageWriteCount++;
        pageKeyForms.add(key.toStringUtf8().contains("scan") ? "long" : "short");
      }
    }

    private <T> T pickItem(List<T> items) {
      return items.get(random.nextInt(items.size()));
    }
  }
}
