package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Slots;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bursts of waits for keys in other slots. */
class ManyWaitsTest extends EngineFixture {
  @BeforeEach
  void deployProcesses() {
    cluster.missProbability = 0;
    client.deployResource(MessageClient.createReceiver("single"));
    String receive =
        createNode(
            "receiveTask",
            "each messageRef='scan'",
            createExtensions(createMappings("input key=item")),
            createLoop(false, "", ""));
    client.deployResource(createProcess(PROCESS, connectItems(START, receive, END)));
  }

  @Test
  void unansweredOpensAreRepeatedAtABoundedRate() {
    blockPartition(1);
    startWaits(10_000);
    cluster.runFor(15_000);
    cluster.statistics.resetCounters();

    cluster.runFor(1_000);

    assertThat(cluster.statistics.slotCommandCount).isBetween(1L, 2_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForAnUnavailablePartitionDoNotBlockOthers(boolean hasNewTerm) {
    blockPartition(1);
    startWaits(70_000);
    cluster.runFor(4_000);
    cluster.lossProbability = 1;
    long instanceKey =
        client.createHeldInstance(
            "single", "k", MessageClient.formatVariables(listKeys(0, 1).getFirst(), 1));
    if (hasNewTerm) {
      cluster.restartPartition(0);
    }
    cluster.lossProbability = 0;
    cluster.runFor(5_000);

    assertThat(client.getActiveElementIds(instanceKey)).containsExactly("receive");
  }

  private void blockPartition(int index) {
    IntStream.range(0, MemoryCluster.HALF)
        .forEach(slot -> cluster.blockedSlots.add(index * MemoryCluster.HALF + slot));
  }

  /** The instance is in partition 0, and its keys are in partition 1. */
  private void startWaits(int count) {
    String items = listKeys(1, count).stream().collect(Collectors.joining("','", "['", "']"));
    client.createHeldInstance(PROCESS, "k", "{'items':" + items + "}");
  }

  private static List<String> listKeys(int partitionIndex, int count) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(Integer::toString)
        .filter(key -> Slots.getSlotOfCorrelationKey(key) / MemoryCluster.HALF == partitionIndex)
        .limit(count)
        .toList();
  }
}
