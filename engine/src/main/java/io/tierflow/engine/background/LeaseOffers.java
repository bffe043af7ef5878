package io.tierflow.engine.background;

import static java.util.Objects.requireNonNull;

import io.tierflow.engine.EngineHost;
import io.tierflow.engine.GatewayId;
import io.tierflow.engine.schema.LeaseRecord;
import io.tierflow.engine.state.Records;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.LeaseOffer;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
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
    if (!isScanning) {
      startPass();
    }
  }

  private void startPass() {
    Map<GatewayId, GatewayRegistration> recipients = new HashMap<>(waitingRegistrations);
    Deque<KeyRange> ranges = new ArrayDeque<>();
    waitingSlots.stream()
        .filter(leases::mayHaveEntries)
        .forEach(slot ->
            ranges.add(
                new KeyRange(
                    leases.startKey(slot, host.getTimeMillis()).build(),
                    leases.startKey(slot, Long.MAX_VALUE).build())));
    waitingRegistrations.clear();
    waitingSlots.clear();
    continuePass(recipients, ranges);
  }

  private void continuePass(
      Map<GatewayId, GatewayRegistration> recipients, Deque<KeyRange> ranges) {
    isScanning = !ranges.isEmpty();
    if (!isScanning) {
      if (!waitingRegistrations.isEmpty()) {
        startPass();
      }
      return;
    }
    List<KeyRange> batch = new ArrayList<>();
    while (!ranges.isEmpty() && batch.size() < MAX_SLOTS_PER_SCAN) {
      batch.add(ranges.removeFirst());
    }
    int pageSize = RECORDS_PER_SCAN / batch.size();
    host.scan(
        batch,
        pageSize,
        pages -> {
          sendOffers(recipients, pages);
          for (int index = 0; index < batch.size(); index++) {
            if (pages.get(index).size() == pageSize) {
              ranges.add(batch.get(index).getRangeAfter(pages.get(index).getLast().key()));
            }
          }
          continuePass(recipients, ranges);
        });
  }

  private static void sendOffers(
      Map<GatewayId, GatewayRegistration> recipients, List<List<KeyValue>> pages) {
    Map<GatewayId, LeaseOffer.Builder> offers = new LinkedHashMap<>();
    for (KeyValue entry : pages.stream().flatMap(List::stream).toList()) {
      LeaseRecord lease = Records.parse(LeaseRecord.parser(), entry.value());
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
