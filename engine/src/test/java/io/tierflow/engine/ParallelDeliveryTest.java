package io.tierflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.protocol.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Competing waits get the same buffered messages as if they took them one after the other. */
class ParallelDeliveryTest extends EngineFixture {
  private static final int WAIT_COUNT = 100;
  private static final int PLACEMENT_COUNT = 4;

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("engine.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void eachWaitGetsTheNextMessagesUnderFaults(int seed) {
    Random random = new Random(seed);
    cluster.random.setSeed(seed);
    client.deployResource(MessageClient.createReceiver("single"));
    MessageClient messages = new MessageClient(client);
    int[] quotas = random.ints(WAIT_COUNT, -20, 4).map(quota -> Math.max(1, quota)).toArray();
    int messageCount = IntStream.of(quotas).sum() + random.nextInt(-10, 10);
    for (int value = 0; value < messageCount; value++) {
      messages.publishRange("remote", value, value + 1, MessageClient.HOUR_MILLIS, 20);
      if (random.nextInt(8) == 0) {
        messages.publishRange("remote", -2, -1, 1, 20);
      }
    }
    cluster.advanceTime(10);
    List<Long> instanceKeys = registerWaits(quotas);

    cluster.workLimit = seed % 4 == 0 ? 100 : cluster.workLimit;
    cluster.lossProbability = 0.1 * (seed % 3);
    cluster.duplicationProbability = 0.3;
    cluster.maxDelayMillis = 30;
    for (int step = 0; step < 150; step++) {
      cluster.advanceTime(10);
      if (random.nextInt(50) == 0) {
        cluster.restartPartition(random.nextInt(2));
      }
    }
    cluster.lossProbability = 0;
    cluster.waitUntil(() -> !cluster.countRecords().containsKey(RecordKind.OUTBOX));

    int start = 0;
    for (int index = 0; index < WAIT_COUNT; index++) {
      int end = Math.min(messageCount, start + quotas[index]);
      assertThat(messages.getSeenValues(instanceKeys.get(index)))
          .as("the messages of wait %d", index)
          .isEqualTo(IntStream.range(start, end).boxed().toList());
      start = end;
    }
    instanceKeys.forEach(client::cancelInstance);
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "random number() > 0.7",
        "modulo(now().second, 2) = 1 and value > 5 and count(seen) = 1"
      })
  void waitThatLoopsByChanceTakesConsecutiveMessages(String condition) {
    String model =
        MessageClient.createReceiver("single")
            .replaceFirst("count\\(seen\\) (>|&gt;)= quota", "not(again)")
            .replaceFirst("count\\(seen\\) (<|&lt;) quota", "again")
            .replace(
                "</zeebe:ioMapping>",
                "<zeebe:output source='=" + condition + "' target='again'/></zeebe:ioMapping>");
    client.deployResource(model);
    MessageClient messages = new MessageClient(client);
    messages.publishRange("remote", 0, 10 * WAIT_COUNT, MessageClient.HOUR_MILLIS, 20);
    List<Long> instanceKeys =
        registerWaits(IntStream.generate(() -> 1).limit(WAIT_COUNT).toArray());

    cluster.minDelayMillis = 200;
    cluster.waitUntil(() -> !cluster.countRecords().containsKey(RecordKind.OUTBOX));

    List<Integer> values =
        instanceKeys.stream().flatMap(key -> messages.getSeenValues(key).stream()).toList();
    assertThat(values).hasSizeGreaterThan(WAIT_COUNT).isSorted();
  }

  /** No trial can foresee such an end, so the test forges the answer of a wait that has ended. */
  @Test
  void messageOfAWaitThatEndsAfterItsTrialGoesToAnother() {
    client.deployResource(MessageClient.createReceiver("single"));
    MessageClient messages = new MessageClient(client);
    messages.publishRange("remote", 0, 20, MessageClient.HOUR_MILLIS, 20);
    List<Long> instanceKeys = registerWaits(IntStream.generate(() -> 1).limit(21).toArray());
    long endedKey = instanceKeys.get(10);
    int[] closeCount = {0};
    cluster.slotCommandInterceptor =
        payload -> {
          SlotCommand command = Records.parseRecord(SlotCommand.parser(), payload);
          if (!command.hasCloseAfterMessageKey()
              || command.getSubscription().getInstance().getInstanceKey() != endedKey) {
            return payload;
          }
          // The first copy has no effect, so that the later waits answer before this one.
          return (closeCount[0]++ == 0
                  ? command.toBuilder().setDeferred(true)
                  : command.toBuilder().setCloseAfterMessageKey(0))
              .build()
              .toByteString();
        };
    cluster.minDelayMillis = 10;

    cluster.waitUntil(() -> !cluster.countRecords().containsKey(RecordKind.OUTBOX));

    assertThat(messages.getSeenValues(instanceKeys.get(11))).containsExactly(11);
    assertThat(messages.getSeenValues(instanceKeys.getLast())).containsExactly(10);
  }

  /** The channel registers the waits in order, and none of its commands arrives meanwhile. */
  private List<Long> registerWaits(int[] quotas) {
    List<Long> instanceKeys = new ArrayList<>();
    for (int index = 0; index < quotas.length; index++) {
      String placementKey = "k" + index % PLACEMENT_COUNT;
      cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey(placementKey));
      instanceKeys.add(
          client.createHeldInstance(
              "single", placementKey, MessageClient.formatVariables("remote", quotas[index])));
      cluster.advanceTime(1);
    }
    cluster.blockedSlots.clear();
    return instanceKeys;
  }
}
