package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first partition owns the even slots of the lower half. */
class FragmentedSlotsTest extends EngineFixture {
  @BeforeEach
  void fragmentSlots() {
    IntStream.range(0, MemoryCluster.HALF)
        .filter(slot -> slot % 2 == 1)
        .forEach(cluster.swappedSlots::add);
    String task =
        createNode(
            "userTask", "task", createExtensions("<zeebe:userTask/>"), createLoop(false, "", ""));
    client.deployResource(Models.createProcess(PROCESS, connectItems(START, task)));
  }

  @Test
  void listsAllOwnedSlotsAndReportsTheOthers() {
    createTasks(2, 1);
    createTasks(3, 1);
    createTasks(4_000, 5);
    createTasks(8_000, 1);

    Page page = listUserTasks(0, true);

    assertThat(getSlots(page)).containsExactly(2, 4_000, 4_000, 4_000, 4_000, 4_000, 8_000);
    assertThat(page.getNextKey()).isEqualTo(Keys.createKey(MemoryCluster.HALF - 1, 0));
    assertThat(BitSet.valueOf(page.getSkippedSlots().toByteArray()).stream())
        .hasSize(MemoryCluster.HALF / 2 - 1)
        .allMatch(cluster.swappedSlots::contains);
  }

  @Test
  void stopsAtTheFirstUnownedSlotForAnOlderGateway() {
    assertThat(listUserTasks(0, false).getNextKey()).isEqualTo(Keys.createKey(1, 0));
  }

  @Test
  void stopsAtAMarkerThatFollowsASkippedSlot() {
    createTasks(2, 1);
    long key = createTasks(4, 2_000);
    cluster.pauseTasks();
    client.cancelInstance(key);

    Page page = listUserTasks(0, true);

    assertThat(getSlots(page)).containsExactly(2);
    assertThat(page.getUnconfirmedHitsList()).isEmpty();
    assertThat(page.getNextKey()).isEqualTo(Keys.createKey(4, 0));
    assertThat(listUserTasks(4, true).getUnconfirmedHitsList()).isNotEmpty();
  }

  @Test
  void acquiredRangesShareTheScanOfStartTimers() {
    long countBefore = cluster.statistics.scannedRangeCount;

    for (int slot = 0; slot < MemoryCluster.HALF; slot += 2) {
      cluster.getOwner(slot).engine.onSlotsAcquired(Slots.createRange(slot, slot + 1));
    }

    assertThat(cluster.statistics.scannedRangeCount - countBefore).isLessThan(10);
  }

  private long createTasks(int slot, int taskCount) {
    String variables = "{'items':" + formatRange(taskCount) + "}";
    return client
        .sendAndExpectOk(client.createInstanceRequest(PROCESS, "k", variables).setSlot(slot))
        .getKey();
  }

  private Page listUserTasks(int slot, boolean skipsUnownedSlots) {
    Request.Builder request = client.startRequest(slot).clearRequestId();
    request
        .getListUserTasksBuilder()
        .setStartKey(Keys.createKey(slot, 0))
        .setSkipsUnownedSlots(skipsUnownedSlots);
    return client.sendAndExpectOk(request).getPage();
  }

  private static List<Integer> getSlots(Page page) {
    return page.getUserTasksList().stream()
        .map(task -> Keys.getSlot(task.getUserTaskKey()))
        .toList();
  }
}
