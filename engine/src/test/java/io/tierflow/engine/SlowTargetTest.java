package io.tierflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Slots;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Instances open subscriptions in a partition whose queue is longer than any resend timeout. */
class SlowTargetTest extends EngineFixture {
  private static final int INSTANCE_COUNT = 1_000;
  private static final int SERVICE_MILLIS = 5;

  private final String localKey = findKeys(0, 1).getFirst();
  private final List<String> remoteKeys = findKeys(1, INSTANCE_COUNT);

  @BeforeEach
  void deployProcess() {
    client.deployResource(Models.createCollector("collector"));
    cluster.slotCommandServiceMillis = SERVICE_MILLIS;
  }

  @Test
  void queuedCommandsAreRarelyResent() {
    List<Long> callIds = remoteKeys.stream().map(this::submitCreation).toList();

    cluster.runFor(60_000);

    assertThat(cluster.responses).containsKeys(callIds.toArray(Long[]::new));
    // An open, its answer and a confirmation. Until the first one arrives, nothing shows the queue.
    assertThat(cluster.statistics.slotCommandCount)
        .isBetween(3L * INSTANCE_COUNT, 6L * INSTANCE_COUNT);
  }

  @Test
  void lostCommandIsResentOnceALaterOneIsAnswered() {
    remoteKeys.subList(1, 201).forEach(this::submitCreation);
    cluster.runFor(10);
    cluster.lossProbability = 1;
    long lostCallId = submitCreation(remoteKeys.getFirst());
    cluster.runFor(10);
    cluster.lossProbability = 0;

    // The queue stays one second long.
    for (String key : remoteKeys.subList(201, 801)) {
      submitCreation(key);
      cluster.runFor(SERVICE_MILLIS);
    }

    assertThat(cluster.responses).containsKey(lostCallId);
  }

  private long submitCreation(String key) {
    return client.submitRequest(
        client.createInstanceRequest("collector", localKey, "{'seen':[],'key':'" + key + "'}"), 0);
  }

  private static List<String> findKeys(int half, int count) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "key-" + index)
        .filter(key -> Slots.getSlotOfCorrelationKey(key) / (Slots.COUNT / 2) == half)
        .limit(count)
        .toList();
  }
}
