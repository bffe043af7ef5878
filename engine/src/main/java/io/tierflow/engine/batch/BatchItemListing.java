package io.tierflow.engine.batch;

import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.query.SearchCall;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.BatchAnswer;
import io.tierflow.protocol.schema.BatchItem;
import io.tierflow.protocol.schema.BatchQuery;
import io.tierflow.protocol.schema.Response;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayList;
import java.util.List;

/** Answers one query for the items of a batch, from consecutive slots of this partition. */
final class BatchItemListing {
  private static final int MAX_SLOT_COUNT = 1_024;
  private static final int MAX_SCAN_BYTES = 128 << 10;

  private final SearchCall call;
  private final BatchQuery.Items query;
  private final int startSlot;

  BatchItemListing(SearchCall call) {
    this.call = call;
    this.query = call.request().getQueryBatch().getListItems();
    this.startSlot = call.request().getSlot();
  }

  void startScan() {
    List<KeyRange> ranges = new ArrayList<>();
    for (int slot = startSlot;
        slot < Math.min(Slots.COUNT, startSlot + MAX_SLOT_COUNT) && call.host().ownsSlot(slot);
        slot++) {
      ranges.add(createRange(slot));
    }
    call.host().scanRanges(ranges, query.getLimit(), MAX_SCAN_BYTES, this::sendPage);
  }

  private KeyRange createRange(int slot) {
    BatchItem after = slot == startSlot ? query.getAfter() : createStart(slot);
    KeyBuilder prefix = BatchKeys.startSlotKey(slot, query.getBatchKey());
    KeyRange range =
        (query.hasState() ? prefix.addLong(query.getStateValue()) : prefix).buildRange();
    return range.getRangeAfter(
        BatchKeys.createItemKey(
            query.getBatchKey(),
            query.hasState() ? query.getState() : after.getState(),
            after.getKey()));
  }

  /** No item has a key with the counter 0. */
  private static BatchItem createStart(int slot) {
    return BatchItem.newBuilder().setKey(Keys.createKey(slot, 0)).build();
  }

  private void sendPage(List<List<KeyValue>> pages) {
    if (call.tryRefuseMovedSlot()) {
      return;
    }
    BatchAnswer.Builder answer = BatchAnswer.newBuilder();
    long byteCount = 0;
    int slot = startSlot;
    // The records of a slot that has moved meanwhile may be incomplete.
    for (; slot - startSlot < pages.size() && call.host().ownsSlot(slot); slot++) {
      for (KeyValue record : pages.get(slot - startSlot)) {
        BatchItem item = Records.parseRecord(BatchItem.parser(), record.value());
        byteCount += record.key().size() + record.value().size();
        if (answer.addItems(item).getItemsCount() == query.getLimit()
            || byteCount >= MAX_SCAN_BYTES) {
          call.sendResponse(Response.newBuilder().setBatchAnswer(answer.setLastPosition(item)));
          return;
        }
      }
    }
    if (slot < Slots.COUNT) {
      answer.setLastPosition(createStart(slot));
    }
    call.sendResponse(Response.newBuilder().setBatchAnswer(answer));
  }
}
