package io.tierflow.gateway.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.ListRecords;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lists of all incidents when each slot is a range of its own. */
class FragmentedListingTest {
  private static final int PARTITION_COUNT = 64;

  private final CoreFixture fixture = new CoreFixture(1, PARTITION_COUNT);
  private final GatewayCore core = fixture.addGateway();
  private final Random random = new Random(1);
  private final NavigableSet<Long> keys = new TreeSet<>();
  private int scanCount;
  private int movesPerScan;

  @BeforeEach
  void fragmentSlots() {
    Metadata.Builder metadata = fixture.cluster.getMetadata().toBuilder().clearSlotMap();
    for (int slot = 0; slot < Slots.COUNT; slot++) {
      fixture.cluster.moveSlot(slot, 1 + slot % PARTITION_COUNT);
      metadata
          .addSlotMapBuilder()
          .setSlots(Slots.createRange(slot, slot + 1))
          .setPartitionId(fixture.cluster.getOwner(slot))
          .setEpoch(slot + 1);
    }
    core.onMetadata(metadata.build());
    fixture.cluster.responder = request -> Response.newBuilder().setPage(scanSlots(request));
  }

  @ParameterizedTest
  @CsvSource({"0,0,100", "1,1,1", "900,1,1000", "150,20,1000", "4,250,100", "1000,1,100"})
  void needsAtMostThreeCallsPerPartitionAndPage(int slotCount, int recordsPerSlot, int limit) {
    addRecords(slotCount, recordsPerSlot);

    assertThat(listAllKeys(limit, 3 * PARTITION_COUNT)).isEqualTo(List.copyOf(keys));
  }

  @ParameterizedTest
  @CsvSource({"8000,1,1000", "300,10,100", "20,3,2"})
  void listsEachRecordOnceWhileSlotsMove(int slotCount, int recordsPerSlot, int limit) {
    addRecords(slotCount, recordsPerSlot);
    movesPerScan = 1;

    assertThat(listAllKeys(limit, 10 * PARTITION_COUNT)).isEqualTo(List.copyOf(keys));
  }

  @Test
  void needsOnlyThePartitionsThatPrecedeTheEndOfThePage() {
    keys.add(Keys.createKey(9, 1));
    fixture.cluster.deposeLeader(fixture.cluster.getOwner(10));

    assertThat(listPage(0, 1).response().getPage().getIncidentsList()).hasSize(1);
    assertThat(listPage(0, 2).outcome()).isEqualTo(Outcome.UNAVAILABLE);
  }

  private void addRecords(int slotCount, int recordsPerSlot) {
    for (int slot : random.ints(slotCount, 0, Slots.COUNT).toArray()) {
      for (int counter = 1; counter <= recordsPerSlot; counter++) {
        keys.add(Keys.createKey(slot, counter));
      }
    }
  }

  private List<Long> listAllKeys(int limit, int maxScansPerPage) {
    List<Long> listedKeys = new ArrayList<>();
    Page page = Page.newBuilder().setNextKey(0).build();
    while (page.hasNextKey()) {
      scanCount = 0;
      CallResult result = listPage(page.getNextKey(), limit);
      assertThat(scanCount).isLessThanOrEqualTo(maxScansPerPage);
      assertThat(result.outcome()).isEqualTo(Outcome.OK);
      page = result.response().getPage();
      assertThat(page.getIncidentsCount()).isBetween(page.hasNextKey() ? limit : 0, limit);
      page.getIncidentsList().stream().map(IncidentView::getIncidentKey).forEach(listedKeys::add);
    }
    return listedKeys;
  }

  private CallResult listPage(long startKey, int limit) {
    List<CallResult> results = new ArrayList<>();
    ListRecords.Builder query = ListRecords.newBuilder().setStartKey(startKey).setLimit(limit);
    core.listRecords(Request.newBuilder().setListIncidents(query).build(), 2_000, results::add);
    fixture.runMillis(3_000);
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  private Page.Builder scanSlots(Request request) {
    ListRecords query = request.getListIncidents();
    int partitionId = fixture.cluster.getOwner(request.getSlot());
    random
        .ints(movesPerScan, 0, Slots.COUNT)
        .forEach(slot -> fixture.cluster.moveSlot(slot, 1 + random.nextInt(PARTITION_COUNT)));
    scanCount++;
    Page.Builder page = Page.newBuilder();
    BitSet skippedSlots = new BitSet();
    for (int slot = request.getSlot(); slot < Slots.COUNT && !page.hasNextKey(); slot++) {
      if (fixture.cluster.getOwner(slot) == partitionId) {
        readSlot(query, slot, page);
      } else if (query.getSkipsUnownedSlots()) {
        skippedSlots.set(slot);
      } else {
        page.setNextKey(Keys.createKey(slot, 0));
      }
    }
    return page.setSkippedSlots(ByteString.copyFrom(skippedSlots.toByteArray()));
  }

  private void readSlot(ListRecords query, int slot, Page.Builder page) {
    for (long key : keys.tailSet(Math.max(query.getStartKey(), Keys.createKey(slot, 0)))) {
      if (Keys.getSlot(key) != slot || page.hasNextKey()) {
        return;
      }
      page.addIncidentsBuilder().setIncidentKey(key);
      if (page.getIncidentsCount() == query.getLimit()) {
        page.setNextKey(key + 1);
      }
    }
  }
}
