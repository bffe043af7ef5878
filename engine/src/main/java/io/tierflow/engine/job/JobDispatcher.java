package io.tierflow.engine.job;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.BacklogEstimate;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.GatewayId;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.index.DueIndex;
import io.tierflow.engine.index.SlotProbe;
import io.tierflow.engine.index.TaskQueue;
import io.tierflow.engine.schema.BacklogEntry;
import io.tierflow.engine.schema.InstanceRef;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.JobDemand;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.JobSubscription;
import io.tierflow.protocol.schema.Lease;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Matches the gateways' demand with jobs, and maintains the backlog index. */
public final class JobDispatcher implements SlotProbe.ProbedIndex {
  /** An expired registration is kept this long, in case its gateway was only cut off. */
  private static final long REGISTRATION_RETENTION_MILLIS = 300_000;

  /** Leases the job of a backlog entry to {@code consumer}, unless the entry is stale. */
  @FunctionalInterface
  public interface BacklogHandler {
    void leaseJob(Transaction transaction, KeyValue entry, JobConsumer consumer);
  }

  /**
   * Makes the job of a lease that no worker has got available again, unless the lease has ended.
   */
  @FunctionalInterface
  public interface RevocationHandler {
    void revokeLease(Transaction transaction, Lease lease);
  }

  final Map<GatewayId, GatewayRegistration> registrations = new LinkedHashMap<>();

  private final EngineHost host;
  private final BacklogHandler handler;
  private final RevocationHandler revocationHandler;
  private final TaskQueue revocations;
  private final LeaseOffers leaseOffers;
  private final OutageCatchUp catchUp;
  private final Progress progress = new Progress();
  private final BacklogDirectory directory;
  private final JobQueues queues = new JobQueues(this::createQueue);
  private final BacklogBudget budget = new BacklogBudget();
  private final PushedJobs pushedJobs = new PushedJobs();

  /** The queues that are dispatched again at the next tick, or when their wait may have ended. */
  private final Set<JobQueue> waitingQueues = new LinkedHashSet<>();

  private final BitSet ownedSlots = new BitSet();

  /** The acquired slots of which it is not yet known whether they have a backlog. */
  private final BitSet unprobedSlots = new BitSet();

  /** The share of the budget at the last tick. */
  private int appliedShare;

  public JobDispatcher(
      EngineHost host,
      DueIndex leases,
      DueIndex dueTasks,
      BacklogHandler handler,
      RevocationHandler revocationHandler) {
    this.host = host;
    this.handler = handler;
    this.revocationHandler = revocationHandler;
    this.revocations = new TaskQueue(host);
    this.leaseOffers = new LeaseOffers(host, leases, registrations, this::dispatchWaitingQueues);
    this.catchUp = new OutageCatchUp(host, List.of(leases, dueTasks));
    this.directory = new BacklogDirectory(host, this::addDiscoveredSlots);
  }

  /**
   * Returns a consumer for a job that would otherwise join the backlog, or null if older jobs need
   * all credit or no gateway can take it now.
   *
   * @param reserved the consumers to which the current transaction has leased jobs of this type
   */
  public @Nullable JobConsumer selectConsumer(String type, List<JobConsumer> reserved) {
    JobQueue queue = queues.findQueue(type);
    return queue == null ? null : queue.selectConsumer(reserved);
  }

  /** Spends one credit and pushes the job once {@code transaction} has succeeded. */
  public void pushJob(
      Transaction transaction, JobConsumer consumer, LeasedJob.Builder job, InstanceRef instance) {
    job.setTimeOffsetMillis(host.getTimeOffsetMillis(transaction.getSlot()));
    transaction.runAfterSuccess(() -> {
      pushedJobs.addJob(job.getLease(), instance, consumer.registration);
      queues.getQueue(consumer).pushJob(consumer, job);
    });
  }

  /** Returns the instance of a job that this engine pushed recently, or null. */
  public @Nullable InstanceRef findJobLocation(long jobKey) {
    return pushedJobs.findInstance(jobKey);
  }

  /** Tells the job's gateway that its lease has ended, once {@code transaction} has succeeded. */
  public void endLease(Transaction transaction, long jobKey) {
    transaction.runAfterSuccess(() -> pushedJobs.endLease(jobKey));
  }

  /**
   * Like {@link #endLease}, for the result of a job that no longer exists. If an earlier leader or
   * owner pushed it, its gateway is unknown.
   */
  public void reportLateResult(Transaction transaction, long jobKey) {
    transaction.runAfterSuccess(() -> {
      if (!pushedJobs.endLease(jobKey)) {
        registrations.values().stream()
            .filter(registration -> !registration.isExpired)
            .forEach(registration ->
                registration.sendEvent(JobEvent.newBuilder().setLateResultJobKey(jobKey)));
      }
    });
  }

  /** Like {@link #endLease}, for a job that is removed. */
  public void cancelLease(Transaction transaction, long jobKey) {
    transaction.runAfterSuccess(() -> pushedJobs.cancelLease(jobKey));
  }

  /** Call when a job of {@code type} has come back without having reached a worker. */
  public void recordReturn(Transaction transaction, String type) {
    runOnQueue(transaction, type, JobQueue::recordReturn);
  }

  /** Call when the job of the backlog entry {@code key} stays in the backlog without a lease. */
  public void recordHeldJob(Transaction transaction, String type, ByteString key) {
    runOnQueue(transaction, type, queue -> queue.recordHeldJob(key));
  }

  /** Call when the job of {@code entry} exceeds the payload limit of {@code consumer}. */
  public void recordSkippedJob(Transaction transaction, JobConsumer consumer, KeyValue entry) {
    transaction.runAfterSuccess(() -> queues.getQueue(consumer).recordSkippedJob(consumer, entry));
  }

  private void runOnQueue(Transaction transaction, String type, Consumer<JobQueue> action) {
    transaction.runAfterSuccess(() -> {
      JobQueue queue = queues.findQueue(type);
      if (queue != null) {
        action.accept(queue);
      }
    });
  }

  /** Adds a job to the backlog of its type. {@code sequence} is a public key of the slot. */
  public void addToBacklog(Transaction transaction, String type, long sequence, BacklogEntry job) {
    int slot = transaction.getSlot();
    KeyValue entry = new KeyValue(BacklogKeys.createKey(slot, type, sequence), job.toByteString());
    transaction.put(entry.key(), entry.value());
    transaction.runAfterSuccess(() -> directory.addEntry(entry));
    runOnQueue(transaction, type, queue -> queue.addEntry(entry));
  }

  public void removeFromBacklog(
      Transaction transaction, String type, long sequence, long sinceMillis) {
    ByteString key = BacklogKeys.createKey(transaction.getSlot(), type, sequence);
    transaction.delete(key);
    transaction.runAfterSuccess(() -> directory.removeEntry(key, sinceMillis));
    runOnQueue(transaction, type, queue -> queue.removeEntry(key));
  }

  /** Counts a job in backoff as part of the backlog. No worker gets it. */
  public void addBackoff(Transaction transaction, long jobKey) {
    addToBacklog(transaction, BacklogKeys.BACKOFF_TYPE, jobKey, BacklogEntry.getDefaultInstance());
  }

  public void removeBackoff(Transaction transaction, long jobKey) {
    removeFromBacklog(transaction, BacklogKeys.BACKOFF_TYPE, jobKey, 0);
  }

  public Map<String, BacklogEstimate> estimateBacklogByType() {
    return directory.getBacklogByType();
  }

  public long estimateBacklog() {
    return directory.getEntryCount();
  }

  /** Notes that a message of {@code gateway} has arrived, so it was alive a moment ago. */
  public void recordContact(GatewayId gateway) {
    GatewayRegistration registration = registrations.get(gateway);
    if (registration != null) {
      registration.recordContact();
    }
  }

  public void updateDemand(GatewayId gateway, JobDemand demand) {
    GatewayRegistration registration = registrations.get(gateway);
    if (demand.getTerm() != host.getTerm()) {
      return;
    }
    if (registration == null || demand.getRegistration() > registration.number) {
      registration = registerGateway(gateway, demand.getRegistration());
    }
    if (demand.getRegistration() < registration.number
        || demand.getSequence() < registration.demandSequence) {
      return;
    }
    boolean hasSettledLeases =
        demand.getGatheredEventSequence() != registration.gatheredEventSequence
            || (registration.hasUnsettledLeases()
                && demand.getSettledEventSequence() > registration.settledEventSequence);
    registration.recordDemand(demand);
    replaceConsumers(registration, demand.getSubscriptionsList());
    registration
        .consumers
        .values()
        .forEach(consumer -> queues.getQueue(consumer).onDemand(consumer));
    if (hasSettledLeases) {
      dispatchWaitingQueues();
    }
    answerSyncRequest(registration);
  }

  public void suspendDemand(int nodeId) {
    registrations.values().stream()
        .filter(registration -> registration.gateway.nodeId() == nodeId)
        .forEach(this::dropDemand);
  }

  public void acquireSlots(SlotRange slots) {
    unprobedSlots.set(slots.getStart(), slots.getEnd());
    ownedSlots.set(slots.getStart(), slots.getEnd());
    updateBudget();
    leaseOffers.acquireSlots(slots);
    catchUp.acquireSlots();
    queues.getQueues().forEach(JobQueue::recordAcquisition);
  }

  @Override
  public RecordKind getKind() {
    return RecordKind.BACKLOG;
  }

  @Override
  public void onSlotProbed(int slot, @Nullable ByteString lowerBound) {
    unprobedSlots.clear(slot);
    if (lowerBound != null) {
      directory.discoverSlot(slot);
    }
  }

  @Override
  public void onBatchProbed() {
    leaseOffers.startPass();
    directory.scanSlots();
    dispatchWaitingQueues();
    answerSyncRequests();
  }

  public void releaseSlots(SlotRange slots) {
    ownedSlots.clear(slots.getStart(), slots.getEnd());
    directory.releaseSlots(slots);
    revocations.releaseSlots(slots);
    unprobedSlots.clear(slots.getStart(), slots.getEnd());
    queues.getQueues().forEach(queue -> queue.releaseSlots(slots));
  }

  public void onTick() {
    leaseOffers.onTick();
    catchUp.onTick();
    long nowMillis = host.getMonotonicMillis();
    for (GatewayRegistration registration : registrations.values()) {
      if (registration.isRefreshOverdue(nowMillis)) {
        dropDemand(registration);
      } else if (registration.isExpired || registration.liveness.isSuspect(nowMillis)) {
        withdrawPushes(registration);
        // A gateway that is alive may have seen neither the reset nor the previous ping.
        if (registration.liveness.isPingRepeatDue(nowMillis)) {
          registration.events.sendPing();
        }
      }
    }
    queues.getQueues().forEach(queue -> queue.removeOutdatedWorkers(nowMillis));
    queues.getQueues().forEach(queue -> queue.checkSkippedJobs(nowMillis));
    updateBudget();
    dispatchWaitingQueues();
    answerSyncRequests();
  }

  private void updateBudget() {
    List<BacklogWindow> windows =
        queues.getQueues().stream()
            .map(queue -> queue.window)
            .filter(window -> !window.isEmpty())
            .toList();
    budget.updateCounts(ownedSlots.cardinality(), windows.size());
    if (budget.getShare() < appliedShare) {
      windows.forEach(BacklogWindow::applyBudget);
    }
    appliedShare = budget.getShare();
  }

  private void dispatchWaitingQueues() {
    List<JobQueue> due = List.copyOf(waitingQueues);
    waitingQueues.clear();
    due.forEach(JobQueue::dispatchJobs);
  }

  private GatewayRegistration registerGateway(GatewayId gateway, long number) {
    GatewayRegistration previous = registrations.get(gateway);
    for (GatewayRegistration old : List.copyOf(registrations.values())) {
      // A late demand of a dead incarnation must not evict the node's live one.
      if (old.gateway.equals(gateway)
          || (old.isExpired && old.gateway.nodeId() == gateway.nodeId() && isAbandoned(old))) {
        dropDemand(old);
        old.markReplaced();
        registrations.remove(old.gateway);
      }
    }
    GatewayRegistration registration = new GatewayRegistration(host, gateway, number);
    registrations.put(gateway, registration);
    leaseOffers.addRegistration(registration, previous);
    return registration;
  }

  private boolean isAbandoned(GatewayRegistration registration) {
    return host.getMonotonicMillis() - registration.refreshedAtMillis
        > REGISTRATION_RETENTION_MILLIS;
  }

  private void replaceConsumers(
      GatewayRegistration registration, List<JobSubscription> subscriptions) {
    registration.isExpired = false;
    Map<Long, JobConsumer> removed = new LinkedHashMap<>(registration.consumers);
    for (JobSubscription subscription : subscriptions) {
      JobConsumer consumer = removed.remove(subscription.getSubscriptionId());
      if (consumer == null) {
        consumer = new JobConsumer(registration, subscription);
        registration.consumers.put(subscription.getSubscriptionId(), consumer);
      }
      if (!consumer.isAttached) {
        queues.attachConsumer(consumer);
      } else if (!subscription.getMix().equals(consumer.subscription.getMix())) {
        queues.getQueue(consumer).recordMixChange(consumer);
      }
      if (!consumer.coversPayloadLimit(subscription)) {
        queues.getQueue(consumer).recordRaisedLimit(consumer);
      }
      consumer.subscription = subscription;
    }
    registration.consumers.keySet().removeAll(removed.keySet());
    removed.values().stream()
        .filter(consumer -> consumer.isAttached)
        .forEach(queues::detachConsumer);
  }

  private void dropDemand(GatewayRegistration registration) {
    if (!registration.isExpired) {
      registration.isExpired = true;
      registration.consumers.values().forEach(queues::detachConsumer);
      withdrawPushes(registration);
    }
  }

  /** Offers again the jobs whose pushes have not left the node, and so have reached no worker. */
  private void withdrawPushes(GatewayRegistration registration) {
    for (Lease lease : registration.withdrawPushes()) {
      int slot = Keys.getSlot(lease.getJobKey());
      // A slot's new owner offers the lease to its gateway instead.
      if (host.ownsSlot(slot)) {
        revocations.addTask(slot, transaction -> revocationHandler.revokeLease(transaction, lease));
      }
    }
  }

  private JobQueue createQueue(String type) {
    budget.addWindow();
    JobQueue queue = new JobQueue(host, type, budget, handler, progress);
    directory.findSlots(queue.typeHash).stream().forEach(queue::addSlot);
    return queue;
  }

  private void addDiscoveredSlots(BitSet discoveredSlots) {
    for (JobQueue queue : queues.getQueues()) {
      BitSet slots = directory.findSlots(queue.typeHash);
      slots.and(discoveredSlots);
      slots.stream().forEach(queue::addSlot);
      queue.dispatchJobs();
    }
    answerSyncRequests();
  }

  /** Returns whether jobs may be available that are not yet in the queues of their types. */
  private boolean hasUnknownJobs() {
    return revocations.getSize() > 0 || !unprobedSlots.isEmpty() || !directory.isComplete();
  }

  private void answerSyncRequests() {
    registrations.values().forEach(this::answerSyncRequest);
  }

  private void answerSyncRequest(GatewayRegistration registration) {
    if (!registration.isSyncRequested || registration.isExpired || hasUnknownJobs()) {
      return;
    }
    for (JobConsumer consumer : registration.consumers.values()) {
      if (!queues.getQueue(consumer).isBacklogKnown()) {
        return;
      }
    }
    registration.isSyncRequested = false;
    registration.sendEvent(JobEvent.newBuilder().setSynced(registration.demandSequence));
  }

  private final class Progress implements JobQueue.Listener {
    @Override
    public void onScanFinished() {
      answerSyncRequests();
    }

    @Override
    public void onQueueWaiting(JobQueue queue) {
      waitingQueues.add(queue);
    }

    @Override
    public @Nullable List<SlotRange> findSettledSlots() {
      if (hasUnknownJobs() || !leaseOffers.checkOffersSettled() || !catchUp.isComplete()) {
        return null;
      }
      List<SlotRange> ranges = new ArrayList<>();
      for (int start = ownedSlots.nextSetBit(0); start >= 0; ) {
        int end = ownedSlots.nextClearBit(start);
        ranges.add(Slots.createRange(start, end));
        start = ownedSlots.nextSetBit(end);
      }
      return ranges;
    }
  }
}
