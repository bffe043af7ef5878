package io.tierflow.engine.job;

import static java.util.Objects.requireNonNull;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.GatewayId;
import io.tierflow.engine.index.DueIndex;
import io.tierflow.engine.job.LeaseScanner.GatewayLease;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.LeaseOffer;
import io.tierflow.protocol.schema.SlotRange;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Offers gateways their live leases again, because a push may have been lost. Requests that arrive
 * during a pass over the lease index share the next pass.
 */
final class LeaseOffers {
  private static final long REMINDER_INTERVAL_MILLIS = 1_000;

  private final EngineHost host;
  private final LeaseScanner scanner;
  private final Map<GatewayId, GatewayRegistration> registrations;
  private final Runnable onPassFinished;
  private final Map<GatewayId, GatewayRegistration> waitingRegistrations = new LinkedHashMap<>();
  private final BitSet waitingSlots = new BitSet();

  /** The gateways that have leases and have not registered, with the end of the wait for each. */
  private final Map<GatewayId, Long> absentDeadlinesMillis = new HashMap<>();

  /**
   * The gateways that have yet to settle an offer, with the calendar time of their last deadline.
   */
  private final Map<GatewayId, Long> lastDeadlinesMillis = new LinkedHashMap<>();

  /**
   * The gateways that a pass has found or that have registered. While no pass is required, no other
   * gateway has a lease here.
   */
  private final Set<GatewayId> possibleHolders = new HashSet<>();

  private long remindedMillis;
  private long acquiredMillis;

  /** Whether the next pass, or the running one, may find a lease that its gateway will return. */
  private boolean isNextPassRequired;

  private boolean isRunningPassRequired;

  LeaseOffers(
      EngineHost host,
      DueIndex leases,
      Map<GatewayId, GatewayRegistration> registrations,
      Runnable onPassFinished) {
    this.host = host;
    this.registrations = registrations;
    this.onPassFinished = onPassFinished;
    scanner = new LeaseScanner(host, leases);
  }

  void acquireSlots(SlotRange slots) {
    acquiredMillis = host.getMonotonicMillis();
    isNextPassRequired = true;
    offerLeases(registrations.values(), slots);
  }

  /** {@code previous} is the registration that {@code added} replaces, if any. */
  void addRegistration(GatewayRegistration added, @Nullable GatewayRegistration previous) {
    isNextPassRequired |=
        lastDeadlinesMillis.containsKey(added.gateway)
            || (previous != null && previous.hasUnsettledLeases());
    // A node runs one gateway at a time.
    absentDeadlinesMillis.keySet().removeIf(each -> each.nodeId() == added.gateway.nodeId());
    // A pass seeks in nearly every slot, and a returning node registers at all partitions at once.
    boolean isFirstContact = possibleHolders.add(added.gateway);
    if (!isFirstContact || isNextPassRequired || isRunningPassRequired) {
      offerLeases(List.of(added), Slots.createRange(0, Slots.COUNT));
    }
  }

  /**
   * Returns whether every live gateway has settled the leases whose pushes may have been lost.
   * Pings those that have not.
   */
  boolean checkOffersSettled() {
    long nowMillis = host.getMonotonicMillis();
    absentDeadlinesMillis.values().removeIf(deadlineMillis -> deadlineMillis < nowMillis);
    boolean isSettled =
        !isNextPassRequired && !isRunningPassRequired && absentDeadlinesMillis.isEmpty();
    for (GatewayRegistration registration : registrations.values()) {
      if (registration.lastOffer != null && registration.lastOffer.mayReturnJob(false)) {
        registration.events.addPing();
        isSettled = false;
      }
    }
    return isSettled;
  }

  /** An idle gateway sends no demand, and does not know that its leases have moved here. */
  void onTick() {
    startPass();
    if (host.getMonotonicMillis() - remindedMillis < REMINDER_INTERVAL_MILLIS) {
      return;
    }
    remindedMillis = host.getMonotonicMillis();
    lastDeadlinesMillis.values().removeIf(deadlineMillis -> deadlineMillis < host.getTimeMillis());
    for (GatewayId gateway : List.copyOf(lastDeadlinesMillis.keySet())) {
      GatewayRegistration registration = registrations.get(gateway);
      if (registration == null) {
        host.sendCommittedJobEvents(gateway, List.of(JobEvent.getDefaultInstance()));
      } else if (registration.lastOffer != null && !registration.lastOffer.isSettled()) {
        registration.events.sendPing();
      } else {
        lastDeadlinesMillis.remove(gateway);
      }
    }
  }

  private void offerLeases(Collection<GatewayRegistration> recipients, SlotRange slots) {
    if (recipients.isEmpty()) {
      return;
    }
    recipients.forEach(added -> waitingRegistrations.put(added.gateway, added));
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
    isRunningPassRequired = isNextPassRequired;
    isNextPassRequired = false;
    scanner.startPass(slots, leases -> sendOffers(recipients, leases), this::finishPass);
  }

  private void finishPass() {
    isRunningPassRequired = false;
    startPass();
    onPassFinished.run();
  }

  private void recordAbsentGateway(GatewayId gateway) {
    long deadlineMillis = acquiredMillis + GatewayLiveness.FAILURE_TIMEOUT_MILLIS;
    if (waitingRegistrations.containsKey(gateway)) {
      isNextPassRequired = true;
    } else if (deadlineMillis >= host.getMonotonicMillis()
        && registrations.values().stream()
            .noneMatch(each ->
                each.gateway.equals(gateway)
                    || (each.gateway.nodeId() == gateway.nodeId() && !each.isExpired))) {
      absentDeadlinesMillis.putIfAbsent(gateway, deadlineMillis);
    }
  }

  private void sendOffers(
      Map<GatewayId, GatewayRegistration> recipients, List<GatewayLease> leases) {
    Map<GatewayId, LeaseOffer.Builder> offers = new LinkedHashMap<>();
    for (GatewayLease lease : leases) {
      possibleHolders.add(lease.gateway());
      if (recipients.containsKey(lease.gateway())) {
        offers
            .computeIfAbsent(lease.gateway(), _ -> LeaseOffer.newBuilder())
            .addLeasesBuilder()
            .setJobKey(lease.record().getJob().getElementKey())
            .setLeaseId(lease.record().getLeaseId())
            .setDeadlineMillis(lease.getPushedDeadlineMillis());
      }
    }
    offers.forEach((gateway, offer) -> requireNonNull(recipients.get(gateway)).sendOffer(offer));
    if (isRunningPassRequired) {
      for (GatewayLease lease : leases) {
        long offsetMillis =
            host.getTimeOffsetMillis(Keys.getSlot(lease.record().getJob().getElementKey()));
        lastDeadlinesMillis.merge(
            lease.gateway(), DueIndex.getDueMillis(lease.entry().key()) - offsetMillis, Math::max);
      }
      leases.stream().map(GatewayLease::gateway).distinct().forEach(this::recordAbsentGateway);
    }
  }
}
