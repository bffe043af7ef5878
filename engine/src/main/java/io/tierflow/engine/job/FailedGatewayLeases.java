package io.tierflow.engine.job;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.GatewayId;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.index.DueIndex;
import io.tierflow.engine.index.TaskQueue;
import io.tierflow.engine.job.LeaseScanner.GatewayLease;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Ends the leases of a silent gateway after a limit instead of at their deadlines. Their jobs may
 * be running, so this gives up the promise of one worker per lease.
 *
 * <p>After half of the limit, the deadlines move to its end. They are stored, so a later change of
 * leader does not start the wait again. They move back if the gateway answers before that end.
 */
public final class FailedGatewayLeases {
  /** Ends the lease of {@code entry} after {@code timeoutMillis}, or at its original deadline. */
  @FunctionalInterface
  public interface Handler {
    void shortenLease(Transaction transaction, KeyValue entry, long timeoutMillis);
  }

  /** An idle gateway is pinged this often per limit, which bounds how late its leases end. */
  private static final int PINGS_PER_LIMIT = 20;

  private record Acquisition(SlotRange slots, long monotonicMillis) {}

  private final EngineHost host;
  private final Map<GatewayId, GatewayRegistration> registrations;
  private final long limitMillis;
  private final long halfLimitMillis;
  private final Handler handler;
  private final LeaseScanner scanner;
  private final TaskQueue tasks;

  /** The gateways of these slots' leases may still be about to register. */
  private final Deque<Acquisition> recentAcquisitions = new ArrayDeque<>();

  private final BitSet settledSlots = new BitSet();
  private final BitSet waitingSlots = new BitSet();
  private final Set<GatewayId> silentGateways = new HashSet<>();

  /** A {@code limitMillis} of 0 turns this off. */
  public FailedGatewayLeases(
      EngineHost host,
      JobDispatcher dispatcher,
      DueIndex leases,
      long limitMillis,
      Handler handler) {
    this.host = host;
    this.handler = handler;
    registrations = dispatcher.registrations;
    this.limitMillis = limitMillis;
    halfLimitMillis = limitMillis / 2;
    scanner = new LeaseScanner(host, leases);
    tasks = new TaskQueue(host);
  }

  public void acquireSlots(SlotRange slots) {
    if (halfLimitMillis > 0) {
      settledSlots.clear(slots.getStart(), slots.getEnd());
      recentAcquisitions.add(new Acquisition(slots, host.getMonotonicMillis()));
    }
  }

  public void releaseSlots(SlotRange slots) {
    tasks.releaseSlots(slots);
  }

  public void onTick() {
    if (halfLimitMillis == 0) {
      return;
    }
    long cutoffMillis = host.getMonotonicMillis() - halfLimitMillis;
    while (!recentAcquisitions.isEmpty()
        && recentAcquisitions.getFirst().monotonicMillis() <= cutoffMillis) {
      SlotRange slots = recentAcquisitions.removeFirst().slots();
      settledSlots.set(slots.getStart(), slots.getEnd());
      waitingSlots.set(slots.getStart(), slots.getEnd());
    }
    if (silentGateways.removeIf(
        gateway -> !registrations.containsKey(gateway) || !isSilent(gateway))) {
      waitingSlots.or(settledSlots);
    }
    for (GatewayRegistration registration : registrations.values()) {
      // A gateway without traffic may refresh its demand less often than the limit requires.
      if (registration.liveness.getSilenceMillis(host.getMonotonicMillis())
          >= limitMillis / PINGS_PER_LIMIT) {
        registration.events.addPing();
      }
      if (isSilent(registration.gateway) && silentGateways.add(registration.gateway)) {
        waitingSlots.or(settledSlots);
      }
    }
    if (!waitingSlots.isEmpty() && scanner.canStartPass() && tasks.getSize() == 0) {
      scanner.startPass(waitingSlots, this::adjustLeases, () -> {});
      waitingSlots.clear();
    }
  }

  /** Returns how much longer the lease of a due {@code entry} may last, if it was shortened. */
  public long getRemainingMillis(KeyValue entry) {
    GatewayLease lease = GatewayLease.parseEntry(entry);
    return lease == null ? 0 : getRemainingMillis(lease.gateway(), 0);
  }

  /**
   * {@code unregisteredMillis} is the result for a gateway that has not registered in this term.
   */
  private long getRemainingMillis(GatewayId gateway, long unregisteredMillis) {
    GatewayRegistration registration = registrations.get(gateway);
    if (registration == null) {
      return unregisteredMillis;
    }
    return isSilent(gateway)
        ? Math.max(0, limitMillis - getUnansweredMillis(registration))
        : Long.MAX_VALUE;
  }

  private boolean isSilent(GatewayId gateway) {
    GatewayRegistration registration = registrations.get(gateway);
    return registration == null || getUnansweredMillis(registration) > halfLimitMillis;
  }

  private long getUnansweredMillis(GatewayRegistration registration) {
    return registration.liveness.getUnansweredMillis(host.getMonotonicMillis());
  }

  private boolean needsAdjustment(GatewayLease lease) {
    return isSilent(lease.gateway()) != lease.record().hasOriginalDeadlineMillis();
  }

  private void adjustLeases(List<GatewayLease> leases) {
    for (GatewayLease lease : leases) {
      int slot = StorageKeys.getSlotOrNamespace(lease.entry().key());
      if (host.ownsSlot(slot) && settledSlots.get(slot) && needsAdjustment(lease)) {
        tasks.addTask(
            slot,
            transaction -> {
              if (needsAdjustment(lease)) {
                long timeoutMillis = getRemainingMillis(lease.gateway(), halfLimitMillis);
                handler.shortenLease(transaction, lease.entry(), timeoutMillis);
              }
            });
      }
    }
  }
}
