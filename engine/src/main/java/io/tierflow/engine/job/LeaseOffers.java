package io.tierflow.engine.job;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.engine.EngineHost;
import io.tierflow.engine.GatewayId;
import io.tierflow.engine.background.DueIndex;
import io.tierflow.engine.schema.LeaseRecord;
import io.tierflow.engine.state.Records;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.LeaseOffer;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Offers gateways their live leases again, because a push may have been lost. Requests that arrive
 * during a pass over the lease index share the next pass.
 */
final class LeaseOffers {
  private static final int MAX_SLOTS_PER_SCAN = 512;
  private static final int RECORDS_PER_SCAN = 8_192;

  private final EngineHost host;
  private final DueIndex leases;
  private final Map<GatewayId, GatewayRegistration> waitingRegistrations = new LinkedHashMap<>();
  private final BitSet waitingSlots = new BitSet();
  private boolean isScanning;

  LeaseOffers(EngineHost host, DueIndex leases) {
    this.host = host;
    this.leases = leases;
  }

  void offerLeases(Collection<GatewayRegistration> registrations, SlotRange slots) {
    if (registrations.isEmpty()) {
      return;
    }
    registrations.forEach(added -> waitingRegistrations.put(added.gateway, added));
    waitingSlots.set(slots.getStart(), slots.getEnd());
    startPass();
  }

  /** Starts the requested pass, once the probe has told which slots have leases. */
  void startPass() {
    if (isScanning || waitingRegistrations.isEmpty() || leases.hasUnprobedSlots()) {
      return;
    }
    Map<GatewayId, GatewayRegistration> recipients = new HashMap<>(waitingRegistrations);
    BitSet slots = (BitSet) waitingSlots.clone();
    waitingRegistrations.clear();
    waitingSlots.clear();
    continuePass(recipients, slots, new ArrayList<>());
  }

  /** Scans {@code batch}, the unfinished ranges, together with the next of {@code slots}. */
  private void continuePass(
      Map<GatewayId, GatewayRegistration> recipients, BitSet slots, List<KeyRange> batch) {
    int slot = slots.nextSetBit(0);
    for (; slot >= 0 && batch.size() < MAX_SLOTS_PER_SCAN; slot = slots.nextSetBit(slot)) {
      slots.clear(slot);
      if (leases.mayHaveEntries(slot)) {
        ByteString start =
            leases.startKey(slot, host.getTimeMillis() + host.getTimeOffsetMillis(slot)).build();
        batch.add(new KeyRange(start, leases.startKey(slot, Long.MAX_VALUE).build()));
      }
    }
    isScanning = !batch.isEmpty();
    if (!isScanning) {
      startPass();
      return;
    }

    int pageSize = RECORDS_PER_SCAN / batch.size();
    host.scanRanges(
        batch,
        pageSize,
        pages -> {
          sendOffers(recipients, pages);
          List<KeyRange> unfinished = new ArrayList<>();
          for (int index = 0; index < batch.size(); index++) {
            if (pages.get(index).size() == pageSize) {
              unfinished.add(batch.get(index).getRangeAfter(pages.get(index).getLast().key()));
            }
          }
          continuePass(recipients, slots, unfinished);
        });
  }

  private static void sendOffers(
      Map<GatewayId, GatewayRegistration> recipients, List<List<KeyValue>> pages) {
    Map<GatewayId, LeaseOffer.Builder> offers = new LinkedHashMap<>();
    for (KeyValue entry : pages.stream().flatMap(List::stream).toList()) {
      LeaseRecord lease = Records.parseRecord(LeaseRecord.parser(), entry.value());
      GatewayId gateway = new GatewayId(lease.getGatewayNodeId(), lease.getGatewayIncarnation());
      if (lease.hasGatewayIncarnation() && recipients.containsKey(gateway)) {
        offers
            .computeIfAbsent(gateway, _ -> LeaseOffer.newBuilder())
            .addLeasesBuilder()
            .setJobKey(lease.getJob().getElementKey())
            .setLeaseId(lease.getLeaseId())
            .setDeadlineMillis(DueIndex.getDueMillis(entry.key()));
      }
    }
    offers.forEach((gateway, offer) ->
        requireNonNull(recipients.get(gateway)).sendEvent(JobEvent.newBuilder().setOffer(offer)));
  }
}
