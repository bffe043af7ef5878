package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.state.WorkBudget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Instances compete for the messages of several names and keys, all of which were published before
 * their overdue timers fire. Each must settle, and take its share in the order of publication.
 */
@Tag("slow")
class BufferedMergePropertyTest {
  private static final List<String> NAMES = List.of("scan", "stop");
  private static final List<Integer> WORK_LIMITS = List.of(1, 30, WorkBudget.DEFAULT_LIMIT);

  private record ChannelId(String name, String key) {}

  static LongStream getSeeds() {
    long firstSeed = Long.getLong("models.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Integer.getInteger("models.seedCount", 16));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void competingInstancesTakeEachMessageOnceAndInOrder(long seed) {
    assertMessagesAreTakenInOrder(seed, false);
  }

  /** These are 1 ms apart and precede the timers. A completion condition orders the items. */
  @ParameterizedTest
  @MethodSource("getSeeds")
  void messagesThatPrecedeTheWaitsAreTakenInOrder(long seed) {
    assertMessagesAreTakenInOrder(seed, true);
  }

  private static void assertMessagesAreTakenInOrder(long seed, boolean precedesWaits) {
    MemoryCluster cluster = new MemoryCluster(new SplittableRandom(seed).nextLong());
    TestClient client = new TestClient(cluster);
    Random random = cluster.random;
    client.deployResource(createModel(precedesWaits ? "=false" : ""));
    int keyCount = 1 + random.nextInt(seed % 4 == 0 ? 80 : 4);
    Supplier<ChannelId> drawChannel =
        () -> new ChannelId(NAMES.get(random.nextInt(2)), "k" + random.nextInt(keyCount));
    // A channel stores at most 128 undrained subscribers.
    int instanceCount = seed % 24 == 1 ? 300 : 1 + random.nextInt(5);
    Map<ChannelId, Integer> demandByChannel = new HashMap<>();
    List<Long> instanceKeys = new ArrayList<>();
    for (int index = 0; index < instanceCount; index++) {
      StringJoiner items = new StringJoiner(",", "{'seen':[],'items':[", "]}");
      for (int count = 1 + random.nextInt(2 * keyCount); count > 0; count--) {
        ChannelId channel = drawChannel.get();
        int quota = 1 + random.nextInt(3);
        demandByChannel.merge(channel, quota, Integer::sum);
        items.add(
            "{'name':'%s','key':'%s','quota':%d}".formatted(channel.name(), channel.key(), quota));
      }
      instanceKeys.add(client.createInstance("process", "k" + index, items.toString()));
    }
    cluster.nowMillis += precedesWaits ? 0 : 20_000;
    List<Integer> expectedValues = new ArrayList<>();
    for (int value = 0; value < 20 + 2 * keyCount; value++) {
      cluster.nowMillis += precedesWaits ? 1 : 1_000;
      ChannelId channel = drawChannel.get();
      client.publishMessage(
          channel.name(), channel.key(), MessageClient.HOUR_MILLIS, "{'value':" + value + "}");
      if (demandByChannel.merge(channel, -1, Integer::sum) >= 0) {
        expectedValues.add(value);
      }
    }

    cluster.nowMillis += precedesWaits ? 20_000 : 0;
    runWithFaults(cluster);

    List<Integer> allValues = new ArrayList<>();
    for (long instanceKey : instanceKeys) {
      List<Integer> values = new MessageClient(client).getSeenValues(instanceKey);
      assertThat(values).isSorted();
      allValues.addAll(values);
      client.cancelInstance(instanceKey);
    }
    assertThat(allValues).containsExactlyInAnyOrderElementsOf(expectedValues);
    cluster.assertNoRecordRemains();
  }

  private static void runWithFaults(MemoryCluster cluster) {
    Random random = cluster.random;
    cluster.workLimit = WORK_LIMITS.get(random.nextInt(WORK_LIMITS.size()));
    cluster.maxDelayMillis = 20;
    cluster.lossProbability = 0.1;
    cluster.duplicationProbability = 0.1;
    for (int round = 0; round < 6; round++) {
      cluster.runFor(random.nextInt(1_000));
      if (random.nextBoolean()) {
        cluster.restartPartition(random.nextInt(2));
      } else {
        cluster.moveSlots(random.nextInt(2));
      }
    }
    cluster.lossProbability = 0;
    cluster.waitUntil(() -> !cluster.countRecords().containsKey(RecordKind.OUTBOX));
  }

  private static String createModel(String completionCondition) {
    String each =
        createNode(
            "subProcess",
            "each",
            createExtensions(createMappings("input key=item.key")),
            createLoop(false, "", completionCondition),
            createNode("startEvent", "eachStart"),
            connectItems("eachStart", createNode("exclusiveGateway", "split")),
            createWaits("scan"),
            createWaits("stop"));
    return createProcess(
        "process",
        connectItems(
            START,
            createCatch("delay", createTimer("timeDuration", "PT10S")),
            each,
            createTask("last")));
  }

  private static String createWaits(String name) {
    String loop =
        createLoop(true, "", "")
            .replace("=items", "=for i in 1..item.quota return i")
            .replace("'item'", "'round'");
    String wait =
        createNode(
            "subProcess",
            name + "Loop",
            loop,
            connectItems(
                createNode("startEvent", name + "Start"),
                createCatch(name + "Wait", createMessage(name)),
                createScript(name + "Note", "seen", "=append(seen, value)")));
    return connectItems("split", "=item.name = \"" + name + "\"", wait);
  }
}
