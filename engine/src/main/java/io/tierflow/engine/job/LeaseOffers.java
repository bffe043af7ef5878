package io.tierflow.engine.job;

import static java.util.Objects.requireNonNull;

import io.tierflow.engine.EngineHost;
import io.tierflow.engine.GatewayId;
import io.tierflow.engine.background.DueIndex;
import io.tierflow.engine.job.LeaseScanner.GatewayLease;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.LeaseOffer;
import io.tierflow.protocol.schema.SlotRange;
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
  private final LeaseScanner scanner;
  private final Map<GatewayId, GatewayRegistration> waitingRegistrations = new LinkedHashMap<>();
  private final BitSet waitingSlots = new BitSet();

  LeaseOffers(EngineHost host, DueIndex leases) {
    scanner = new LeaseScanner(host, leases);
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
    if (waitingRegistrations.isEmpty() || !scanner.canStartPass()) {
      return;
    }
    Map<GatewayId, GatewayRegistration> recipients = new HashMap<>(waitingRegistrations);
    BitSet slots = (BitSet) waitingSlots.clone();
    waitingRegistrations.clear();
    waitingSlots.clear();
    scanner.startPass(slots, leases -> sendOffers(recipients, leases), this::startPass);
  }

  private static void sendOffers(
      Map<GatewayId, GatewayRegistration> recipients, List<GatewayLease> leases) {
    Map<GatewayId, LeaseOffer.Builder> offers = new LinkedHashMap<>();
    for (GatewayLease lease : leases) {
      if (recipients.containsKey(lease.gateway())) {
        offers
            .computeIfAbsent(lease.gateway(), _ -> LeaseOffer.newBuilder())
            .addLeasesBuilder()
            .setJobKey(lease.record().getJob().getElementKey())
            .setLeaseId(lease.record().getLeaseId())
            .setDeadlineMillis(DueIndex.getDueMillis(lease.entry().key()));
      }
    }
    offers.forEach((gateway, offer) ->
        requireNonNull(recipients.get(gateway)).sendEvent(JobEvent.newBuilder().setOffer(offer)));
  }
}
