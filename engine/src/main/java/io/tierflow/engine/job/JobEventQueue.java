package io.tierflow.engine.job;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.GatewayId;
import io.tierflow.protocol.schema.JobEvent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The events of one registration that have not left the node. They leave in order, after their
 * commit. A push also waits until the gateway is known to be alive, and until then it can be
 * withdrawn. An event gets its sequence when it leaves, so a withdrawal causes no gap.
 */
final class JobEventQueue {
  private static final class Entry {
    final JobEvent.Builder event;
    final @Nullable LeaseReceipt receipt;
    boolean isCommitted;

    Entry(JobEvent.Builder event, @Nullable LeaseReceipt receipt) {
      this.event = event;
      this.receipt = receipt;
    }

    void completeReceipt(long eventSequence) {
      if (receipt != null) {
        receipt.eventSequence = eventSequence;
      }
    }
  }

  private final EngineHost host;
  private final GatewayId gateway;
  private final long registration;
  private final GatewayLiveness liveness;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private long sequence;
  private boolean hasQueuedPing;

  JobEventQueue(EngineHost host, GatewayId gateway, long registration, GatewayLiveness liveness) {
    this.host = host;
    this.gateway = gateway;
    this.registration = registration;
    this.liveness = liveness;
  }

  void addEvent(JobEvent.Builder event, @Nullable LeaseReceipt receipt) {
    Entry entry = new Entry(event, receipt);
    entries.add(entry);
    host.sendJobEventsAfterCommit(
        gateway,
        () -> {
          entry.isCommitted = true;
          return takeDueEvents();
        });
  }

  /** Asks for a demand that reflects all earlier events, unless a ping is under way. */
  void addPing() {
    if (!hasQueuedPing && !liveness.hasUnansweredPing()) {
      hasQueuedPing = true;
      addEvent(JobEvent.newBuilder(), null);
    }
  }

  /** Pings ahead of the queued events. */
  void sendPing() {
    host.sendCommittedJobEvents(gateway, List.of(numberEvent(JobEvent.newBuilder())));
  }

  /** Call after a contact or a removal, which may end the wait of committed events. */
  void sendDueEvents() {
    List<JobEvent> events = takeDueEvents();
    if (!events.isEmpty()) {
      host.sendCommittedJobEvents(gateway, events);
    }
  }

  /** Returns the removed events, which the gateway will never see. */
  List<JobEvent.Builder> removeEvents(Predicate<JobEvent.Builder> filter) {
    List<Entry> removed = entries.stream().filter(entry -> filter.test(entry.event)).toList();
    entries.removeIf(entry -> filter.test(entry.event));
    removed.forEach(entry -> entry.completeReceipt(sequence));
    return removed.stream().map(entry -> entry.event).toList();
  }

  boolean hasPush() {
    return entries.stream().anyMatch(entry -> entry.event.hasLeased());
  }

  private List<JobEvent> takeDueEvents() {
    if (entries.isEmpty() || !entries.getFirst().isCommitted) {
      return List.of();
    }
    boolean isAlive = liveness.hasRecentContact(host.getMonotonicMillis());
    List<JobEvent> events = new ArrayList<>();
    while (!entries.isEmpty() && entries.getFirst().isCommitted) {
      if (entries.getFirst().event.hasLeased() && !isAlive) {
        if (!liveness.hasUnansweredPing()) {
          events.add(numberEvent(JobEvent.newBuilder()));
        }
        break;
      }
      Entry entry = entries.removeFirst();
      hasQueuedPing &= !isPing(entry.event);
      events.add(numberEvent(entry.event));
      entry.completeReceipt(sequence);
    }
    return events;
  }

  private JobEvent numberEvent(JobEvent.Builder event) {
    if (isPing(event)) {
      liveness.recordPing(host.getMonotonicMillis());
    }
    return event.setRegistration(registration).setSequence(++sequence).build();
  }

  private static boolean isPing(JobEvent.Builder event) {
    return event.getEventCase() == JobEvent.EventCase.EVENT_NOT_SET;
  }
}
