package io.tierflow.engine.job;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.GatewayId;
import io.tierflow.engine.api.Transaction;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.WorkerMixes;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.protocol.schema.WorkerMix;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Leases the backlog of one job type to its consumers, and tells them what they need to know. */
final class JobQueue {
  private static final Logger LOG = LoggerFactory.getLogger(JobQueue.class);

  private static final int MAX_OUTSTANDING_TASKS = 32;

  /** Learns of the progress that other queues or registrations wait for. */
  interface Listener {
    void onScanFinished();

    /** {@code queue} waits for a gateway or for {@link #findSettledSlots}. Dispatch it again. */
    void onQueueWaiting(JobQueue queue);

    /**
     * Returns the owned slots, or null while they may have jobs of any type that no queue knows of.
     */
    @Nullable List<SlotRange> findSettledSlots();
  }

  final long typeHash;
  final BacklogWindow window;

  private final EngineHost host;
  private final JobDispatcher.BacklogHandler handler;
  private final Listener listener;
  private final List<JobConsumer> consumers = new ArrayList<>();
  private final ConsumerSelector selector = new ConsumerSelector(consumers);

  /** The submitted lease tasks by the keys of their entries. */
  private final Map<ByteString, LeaseTask> tasks = new LinkedHashMap<>();

  /** The entries that have left the window, and whose jobs wait until their instances settle. */
  private final Set<ByteString> heldKeys = new HashSet<>();

  private final Map<GatewayId, LeaseReceipt> lastPushes = new LinkedHashMap<>();
  private final RecentWorkers recentWorkers = new RecentWorkers();
  private boolean hasMixChanged;

  /** Whether the last dispatch left no backlog, and no consumer that waits for evidence of that. */
  private boolean isIdle;

  JobQueue(
      EngineHost host,
      String type,
      BacklogBudget budget,
      JobDispatcher.BacklogHandler handler,
      Listener listener) {
    this.host = host;
    this.handler = handler;
    this.listener = listener;
    typeHash = SlotTypeFilter.hashType(BacklogKeys.encodeType(type));
    window =
        new BacklogWindow(
            host,
            type,
            budget,
            () -> {
              dispatchJobs();
              listener.onScanFinished();
            });
  }

  boolean hasConsumers() {
    return !consumers.isEmpty();
  }

  void attachConsumer(JobConsumer consumer) {
    consumer.isAttached = true;
    consumers.add(consumer);
    selector.addConsumer(consumer);
    lastPushes.values().removeIf(receipt -> receipt.isSettled() && !receipt.isGathered());
    hasMixChanged = true;
  }

  void detachConsumer(JobConsumer consumer) {
    consumer.isAttached = false;
    consumers.remove(consumer);
    restoreSkippedJobs(consumer);
    recentWorkers.addAllWorkers(consumer.subscription, host.getMonotonicMillis());
    hasMixChanged = true;
  }

  void recordReturn() {
    consumers.forEach(consumer -> consumer.returnWaits.forEach(ReturnWait::abortRound));
  }

  void recordAcquisition() {
    consumers.forEach(consumer -> consumer.returnWaits.forEach(ReturnWait::discardRounds));
    listener.onQueueWaiting(this);
  }

  void recordHeldJob(ByteString key) {
    heldKeys.add(key);
  }

  void recordSkippedJob(JobConsumer consumer, KeyValue entry) {
    consumer.skippedEntries.add(entry);
  }

  /** Call when {@code consumer} gets a higher payload limit, which its evidence does not cover. */
  void recordRaisedLimit(JobConsumer consumer) {
    consumer.returnWaits.forEach(ReturnWait::discardRounds);
    restoreSkippedJobs(consumer);
  }

  /** Call periodically. A skipped job waits for a gateway only while that answers pings. */
  void checkSkippedJobs(long nowMillis) {
    for (JobConsumer consumer : consumers) {
      if (!consumer.skippedEntries.isEmpty()) {
        pingGateway(consumer.registration);
        if (consumer.registration.liveness.isSuspect(nowMillis)) {
          restoreSkippedJobs(consumer);
        }
      }
    }
  }

  private void restoreSkippedJobs(JobConsumer consumer) {
    if (!consumer.skippedEntries.isEmpty()) {
      consumer.skippedEntries.forEach(window::addEntry);
      consumer.skippedEntries.clear();
      recordReturn();
    }
  }

  void removeEntry(ByteString key) {
    if (heldKeys.remove(key)) {
      recordReturn();
    }
  }

  /** Call before {@code consumer} gets a subscription with another mix. */
  void recordMixChange(JobConsumer consumer) {
    recentWorkers.addPollers(consumer.subscription, host.getMonotonicMillis());
    hasMixChanged = true;
  }

  /** Call periodically. The consumers learn of a change with the next dispatch. */
  void removeOutdatedWorkers(long nowMillis) {
    hasMixChanged |= recentWorkers.removeOutdatedNames(nowMillis);
  }

  /** Returns the consumer for a new job, or null if the job must join the backlog. */
  @Nullable JobConsumer selectConsumer(List<JobConsumer> reserved) {
    long nowMillis = host.getMonotonicMillis();
    if (window.hasOverflow()
        || (window.getSize() > 0 && getCredit(nowMillis) <= window.getSize() + reserved.size())) {
      return null;
    }
    JobConsumer consumer = selector.selectConsumer(reserved, nowMillis);
    // Only a job with a backlog entry can be skipped.
    return consumer != null && !consumer.hasPayloadLimit() && consumer.registration.hasByteCredit()
        ? consumer
        : null;
  }

  void pushJob(JobConsumer consumer, LeasedJob.Builder job) {
    selector.recordLease(consumer);
    lastPushes.put(consumer.getGateway(), consumer.pushJob(job));
  }

  void addEntry(KeyValue entry) {
    window.addEntry(entry);
    dispatchJobs();
  }

  /** Schedules a scan of the slot's whole backlog of this type. */
  void addSlot(int slot) {
    window.addSlot(slot);
  }

  void releaseSlots(SlotRange slots) {
    window.releaseSlots(slots);
    heldKeys.removeIf(key -> Slots.containsSlot(slots, BacklogKeys.getSlot(key)));
    for (JobConsumer consumer : consumers) {
      consumer.skippedEntries.removeIf(
          entry -> Slots.containsSlot(slots, BacklogKeys.getSlot(entry.key())));
    }
    for (LeaseTask task : List.copyOf(tasks.values())) {
      if (Slots.containsSlot(slots, BacklogKeys.getSlot(task.entry.key()))) {
        task.removeTask();
      }
    }
    dispatchJobs();
  }

  /** Returns whether the consumers know if there is a backlog. */
  boolean isBacklogKnown() {
    return hasBacklog() || !window.hasUnreadSlots();
  }

  private boolean hasBacklog() {
    return hasQueuedJobs() || consumers.stream().anyMatch(JobConsumer::awaitsHeldJob);
  }

  private boolean hasQueuedJobs() {
    return window.getSize() > 0 || window.hasOverflow() || !tasks.isEmpty();
  }

  /** Most demands only renew credit. In an idle queue, they concern no other gateway's consumer. */
  void onDemand(JobConsumer consumer) {
    if (!isIdle
        || hasMixChanged
        || hasQueuedJobs()
        || window.hasUnreadSlots()
        || consumer.awaitsEmptyBacklog()) {
      dispatchJobs();
    }
  }

  /** Spends credit on the window, refills the window, and reports changes to the consumers. */
  void dispatchJobs() {
    isIdle = false;
    if (consumers.isEmpty()) {
      return;
    }
    if (hasMixChanged) {
      hasMixChanged = false;
      consumers.forEach(consumer -> consumer.reportOtherWorkers(describeOtherWorkers(consumer)));
    }
    long nowMillis = host.getMonotonicMillis();
    for (JobConsumer consumer : consumers) {
      if (consumer.awaitsHeldJob()) {
        consumer.expireReservations(nowMillis);
        listener.onQueueWaiting(this);
      }
    }
    while (window.hasNextEntry() && tasks.size() < MAX_OUTSTANDING_TASKS) {
      JobConsumer consumer = selector.selectConsumer(List.of(), nowMillis);
      if (consumer == null) {
        break;
      }
      if (!consumer.registration.hasByteCredit()) {
        pingGateway(consumer.registration);
        break;
      }
      submitLeaseTask(window.takeNextEntry(), consumer);
    }
    window.refillWindow();
    if (isBacklogKnown()) {
      reportBacklog(nowMillis);
    }
  }

  private void reportBacklog(long nowMillis) {
    boolean hasBacklog = hasBacklog();
    // Reporting jobs for which credit exists would only make the gateways move more of it here.
    boolean needsCredit =
        window.hasOverflow() || (window.getSize() > 0 && window.getSize() > getCredit(nowMillis));
    long timeMillis = host.getTimeMillis();
    long oldestMillis = window.getOldestMillis(timeMillis);
    isIdle = !hasBacklog;
    for (JobConsumer consumer : consumers) {
      boolean hasShortPoll = consumer.subscription.getHasShortPoll();
      boolean isExact =
          hasShortPoll || consumer.hasReportedBacklog() || consumer.registration.isSyncRequested;
      consumer.reportBacklog(isExact ? hasBacklog : needsCredit, oldestMillis, timeMillis);
      if (!hasBacklog && consumer.awaitsEmptyBacklog()) {
        confirmEmptyBacklog(consumer);
        isIdle &= !consumer.awaitsEmptyBacklog();
      }
    }
  }

  /** Sends {@code asking} the evidence for "no jobs", or asks the gateways for what it lacks. */
  private void confirmEmptyBacklog(JobConsumer asking) {
    boolean hasWithheldJob =
        !heldKeys.isEmpty() || consumers.stream().anyMatch(other -> other.withholdsJobFrom(asking));
    List<SlotRange> slots = hasWithheldJob ? null : listener.findSettledSlots();
    if (slots == null) {
      listener.onQueueWaiting(this);
      return;
    }
    boolean hasAdvanced = false;
    for (ReturnWait wait : asking.returnWaits) {
      long previousSequence = wait.getSettledSequence();
      wait.advanceRounds(asking.registration.syncRequestSequence, lastPushes.values())
          .forEach(receipt -> pingGateway(receipt.registration));
      hasAdvanced |= wait.getSettledSequence() > previousSequence;
    }
    if (hasAdvanced) {
      asking.reportEmptyBacklog(slots);
    }
  }

  private void pingGateway(GatewayRegistration registration) {
    registration.events.addPing();
    listener.onQueueWaiting(this);
  }

  private WorkerMix describeOtherWorkers(JobConsumer asking) {
    WorkerMix.Builder total = recentWorkers.describeWorkers(asking.subscription);
    for (JobConsumer consumer : consumers) {
      if (!consumer.equals(asking) && consumer.hasSelectionOf(asking)) {
        WorkerMixes.addNames(total, consumer.subscription.getMix());
      }
    }
    return total.build();
  }

  private long getCredit(long nowMillis) {
    long credit = 0;
    for (JobConsumer consumer : consumers) {
      credit += consumer.registration.liveness.isSuspect(nowMillis) ? 0 : consumer.getCredit();
    }
    return credit;
  }

  private void submitLeaseTask(KeyValue entry, JobConsumer consumer) {
    LeaseTask task = new LeaseTask(entry, consumer);
    if (tasks.putIfAbsent(entry.key(), task) == null) {
      consumer.reservedCount++;
      host.submitTask(BacklogKeys.getSlot(entry.key()), task);
    }
  }

  /** Leases one backlog entry to the consumer whose credit it has reserved. */
  private final class LeaseTask implements EngineHost.Task {
    final KeyValue entry;
    private final JobConsumer consumer;

    LeaseTask(KeyValue entry, JobConsumer consumer) {
      this.entry = entry;
      this.consumer = consumer;
    }

    @Override
    public void executeTransaction(Transaction transaction) {
      boolean isLeasing = consumer.canTakeReservedJob();
      // First, because the handler may put the entry back, and that may submit another task.
      transaction.runAfterSuccess(() -> {
        if (removeTask() && !isLeasing) {
          window.addEntry(entry);
        }
      });
      if (isLeasing) {
        handler.leaseJob(transaction, entry, consumer);
      }
      transaction.runAfterSuccess(JobQueue.this::dispatchJobs);
    }

    @Override
    public void onFailure(RuntimeException failure) {
      LOG.error("Leasing a job failed; it stays in the backlog until the next term", failure);
      removeTask();
      dispatchJobs();
    }

    boolean removeTask() {
      boolean isRemoved = tasks.remove(entry.key(), this);
      consumer.reservedCount -= isRemoved ? 1 : 0;
      return isRemoved;
    }
  }
}
