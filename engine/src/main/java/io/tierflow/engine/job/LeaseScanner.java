package io.tierflow.engine.job;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.GatewayId;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.index.DueIndex;
import io.tierflow.engine.schema.LeaseRecord;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the live leases of a set of slots, one pass at a time. */
final class LeaseScanner {
  private static final int MAX_SLOTS_PER_SCAN = 512;
  private static final int RECORDS_PER_SCAN = 8_192;

  /** An entry of the lease index that names a gateway. It is a hint: the lease may have ended. */
  record GatewayLease(GatewayId gateway, LeaseRecord record, KeyValue entry) {
    /** Returns null if the lease names no gateway. */
    static @Nullable GatewayLease parseEntry(KeyValue entry) {
      LeaseRecord lease = Records.parseRecord(LeaseRecord.parser(), entry.value());
      GatewayId gateway = new GatewayId(lease.getGatewayNodeId(), lease.getGatewayIncarnation());
      return lease.hasGatewayIncarnation() ? new GatewayLease(gateway, lease, entry) : null;
    }

    /** Returns the deadline by which the gateway identifies the lease. */
    long getPushedDeadlineMillis() {
      long deadlineMillis =
          record.hasOriginalDeadlineMillis()
              ? record.getOriginalDeadlineMillis()
              : DueIndex.getDueMillis(entry.key());
      return deadlineMillis - record.getPostponementMillis();
    }
  }

  private final EngineHost host;
  private final DueIndex leases;
  private boolean isScanning;

  LeaseScanner(EngineHost host, DueIndex leases) {
    this.host = host;
    this.leases = leases;
  }

  /** Returns whether no pass is running, and the probe has told which slots have leases. */
  boolean canStartPass() {
    return !isScanning && !leases.hasUnprobedSlots();
  }

  void startPass(BitSet slots, Consumer<List<GatewayLease>> onLeases, Runnable onFinished) {
    continuePass((BitSet) slots.clone(), new ArrayList<>(), onLeases, onFinished);
  }

  /** Scans {@code batch}, the unfinished ranges, together with the next of {@code slots}. */
  private void continuePass(
      BitSet slots,
      List<KeyRange> batch,
      Consumer<List<GatewayLease>> onLeases,
      Runnable onFinished) {
    int slot = slots.nextSetBit(0);
    for (; slot >= 0 && batch.size() < MAX_SLOTS_PER_SCAN; slot = slots.nextSetBit(slot)) {
      slots.clear(slot);
      if (leases.mayHaveEntries(slot)) {
        long slotTimeMillis = host.getTimeMillis() + host.getTimeOffsetMillis(slot);
        ByteString start = leases.startKey(slot, slotTimeMillis).build();
        batch.add(new KeyRange(start, leases.startKey(slot, Long.MAX_VALUE).build()));
      }
    }
    isScanning = !batch.isEmpty();
    if (!isScanning) {
      onFinished.run();
      return;
    }

    int pageSize = RECORDS_PER_SCAN / batch.size();
    host.scanRanges(
        batch,
        pageSize,
        pages -> {
          onLeases.accept(parseLeases(pages));
          List<KeyRange> unfinished = new ArrayList<>();
          for (int index = 0; index < batch.size(); index++) {
            if (pages.get(index).size() == pageSize) {
              unfinished.add(batch.get(index).getRangeAfter(pages.get(index).getLast().key()));
            }
          }
          continuePass(slots, unfinished, onLeases, onFinished);
        });
  }

  private static List<GatewayLease> parseLeases(List<List<KeyValue>> pages) {
    return pages.stream()
        .flatMap(List::stream)
        .map(GatewayLease::parseEntry)
        .filter(Objects::nonNull)
        .toList();
  }
}
