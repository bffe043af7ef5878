package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.gateway.jobs.JobHost.CommandResult;
import io.tierflow.protocol.PayloadLimits;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.WorkerMixes;
import io.tierflow.protocol.schema.EmptyBacklog;
import io.tierflow.protocol.schema.FailJob;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.Lease;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.ResponseBatch;
import io.tierflow.protocol.schema.WorkerMix;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Registers the workers' demand with every leader, and passes the leased jobs to subscriptions. */
public final class JobBroker {
  /** Every demand lists all subscriptions, so their number and their names bound its size. */
  public static final int MAX_SUBSCRIPTIONS = 2_000;

  /** The variable names of all subscriptions may exceed their allowances by this much in total. */
  public static final int MAX_EXCESS_NAME_BYTES = 2 << 20;

  /** The Java client's inbound limit of 5 MiB, minus space for the fields that the gateway adds. */
  private static final int MAX_JOB_BYTES = (5 << 20) - (16 << 10);

  private static final long TICK_MILLIS = 100;
  private static final long TICK_NANOS = MILLISECONDS.toNanos(TICK_MILLIS);
  private static final int TICKS_PER_STREAM_REVIEW = 50;

  /** After this long without a leader, the workers are served sooner by another node. */
  static final long MAX_UNSERVED_MILLIS = 5_000;

  private static final long MAX_UNSERVED_TICKS = MAX_UNSERVED_MILLIS / TICK_MILLIS;

  final LeaseLedger ledger;
  final Deliveries deliveries;
  final WriteBudget writeBudget;
  final StallDetector stalls = new StallDetector();

  private final JobHost host;
  private final JobSettings settings;
  private final InheritedDeliveries inheritedDeliveries;
  private final JobHost.EarliestTimer tickTimer;
  private final Map<Integer, JobSession> sessions = new TreeMap<>();
  private final Map<JobSelection, Subscription> subscriptions = new LinkedHashMap<>();
  private final Map<Long, Subscription> subscriptionsById = new HashMap<>();
  private final ServingSessions serving = new ServingSessions();
  private final Set<Subscription> changed = new LinkedHashSet<>();
  private long lastSubscriptionId;
  private long excessNameBytes;
  private int workerCount;
  private boolean isShutDown;

  /** The sequence of the demands of the next flush, at all partitions. */
  private long nextSequence = 1;

  /** Whether any session may have to send or register in the next flush. */
  private boolean needsUpdate;

  private long tickCount;

  /** The ticks without a serving partition since one last confirmed a demand. */
  private int unservedTickCount;

  public JobBroker(JobHost host, JobSettings settings) {
    this.host = host;
    this.settings = settings;
    ledger = new LeaseLedger(host, settings);
    deliveries = new Deliveries(host, ledger, settings.maxRememberedLeases());
    inheritedDeliveries = new InheritedDeliveries(host);
    writeBudget = new WriteBudget(host);
    tickTimer = host.createTimer(this::runTick);
  }

  public long getDeliveredJobCount() {
    return deliveries.getTotalCount();
  }

  public long getReturnedJobCount() {
    return ledger.returnedJobCount;
  }

  /** Returns the delivered jobs whose leases are not known to have ended. */
  public int getUnfinishedJobCount() {
    return deliveries.getUnfinishedCount();
  }

  public int getWorkerCount() {
    return workerCount;
  }

  public int getStreamCount() {
    return subscriptions.values().stream().mapToInt(Subscription::getStreamCount).sum();
  }

  /** Makes {@code count} streams or polls reconnect, the same fraction of each subscription's. */
  public void relocateWorkers(boolean isStreaming, int count) {
    List<Worker> candidates =
        subscriptions.values().stream()
            .flatMap(subscription -> subscription.getWorkers().stream())
            .filter(worker -> worker.account.isStreaming() == isStreaming)
            .filter(worker -> worker.receiver.canReconnect())
            .toList();
    int relocatedCount = Math.min(count, candidates.size());
    for (long index = 0; index < relocatedCount; index++) {
      candidates.get((int) (index * candidates.size() / relocatedCount)).relocate();
    }
  }

  void countWorkers(int difference) {
    workerCount += difference;
  }

  public boolean hasServingSession() {
    return sessions.values().stream().anyMatch(JobSession::isServing);
  }

  /** Returns whether a shutdown has yet to confirm a delivery, and reaches a partition. */
  public boolean hasUnsentConfirmation() {
    return hasServingSession() && deliveries.hasUnsentConfirmation();
  }

  public List<Lease> listUnconfirmedDeliveries() {
    return Stream.concat(
            inheritedDeliveries.getUnconfirmedLeases().stream(),
            deliveries.streamUnconfirmedLeases())
        .toList();
  }

  public void confirmDeliveries(List<Lease> leases) {
    inheritedDeliveries.addLeases(leases);
  }

  public boolean hasUnsettledSession() {
    return sessions.values().stream()
        .anyMatch(session -> session.isServing() && session.isUnsettled());
  }

  /** Returns null if there are too many workers or selections, or after {@link #shutDown}. */
  public @Nullable JobHandle openStream(JobSelection selection, JobReceiver receiver) {
    Subscription subscription = openSubscription(selection, receiver);
    if (subscription == null) {
      return null;
    }
    StreamWorker stream =
        new StreamWorker(host, settings.maxJobsPerStream(), subscription, receiver);
    subscription.addStream(stream);
    return stream;
  }

  /** Returns null as {@link #openStream} does. */
  public @Nullable JobHandle openPoll(
      JobSelection selection, PollRequest request, JobReceiver receiver) {
    Subscription subscription = openSubscription(selection, receiver);
    if (subscription == null) {
      return null;
    }
    PollWorker poll = new PollWorker(host, subscription, receiver, request);
    subscription.addPoll(poll);
    return poll;
  }

  private @Nullable Subscription openSubscription(JobSelection selection, JobReceiver receiver) {
    if (isShutDown) {
      host.deferCallback(receiver::onStreamClosed);
      return null;
    }
    if (workerCount >= settings.maxWorkers()) {
      return null;
    }
    Subscription subscription = subscriptions.get(selection);
    if (subscription != null) {
      return subscription;
    }
    if (!hasCapacity(selection)) {
      List.copyOf(subscriptions.values()).stream()
          .filter(candidate -> !candidate.hasWorkersOrJobs())
          .forEach(this::removeSubscription);
      if (!hasCapacity(selection)) {
        return null;
      }
    }
    subscription = new Subscription(host, this, ++lastSubscriptionId, selection, requestSync());
    subscriptions.put(selection, subscription);
    excessNameBytes += selection.getExcessNameBytes();
    subscriptionsById.put(subscription.id, subscription);
    tickTimer.runWithin(TICK_NANOS);
    return subscription;
  }

  private boolean hasCapacity(JobSelection selection) {
    return subscriptions.size() < MAX_SUBSCRIPTIONS
        && excessNameBytes + selection.getExcessNameBytes() <= MAX_EXCESS_NAME_BYTES;
  }

  /** Asks all partitions to confirm the next demand, and returns its sequence. */
  long requestSync() {
    sessions.values().forEach(session -> session.requestUpdate(true));
    requestUpdate();
    return nextSequence;
  }

  /** Every demand lists all subscriptions, so one check serves the long polls of all of them. */
  void startBacklogCheck() {
    long sequence = requestSync();
    subscriptions.values().forEach(subscription -> subscription.startBacklogCheck(sequence));
  }

  /** Sends all partitions the next demand, even if their credit has not changed. */
  void requestDemands() {
    sessions.values().forEach(session -> session.requestUpdate(false));
    requestUpdate();
  }

  /** Returns {@code mix} with the workers that the partitions have reported for the selection. */
  WorkerMix addOtherWorkers(Subscription subscription, WorkerMix mix) {
    WorkerMix.Builder total = mix.toBuilder();
    for (JobSession session : sessions.values()) {
      if (!session.link.isRetired()) {
        WorkerMixes.addNames(total, session.getCredit(subscription).otherWorkers);
      }
    }
    return total.build();
  }

  void recordBufferedBytes(Worker worker, long sizeBytes) {
    if (writeBudget.setBufferedBytes(worker, sizeBytes)) {
      subscriptions.values().forEach(Subscription::updateCapacities);
    }
    tickTimer.runWithin(TICK_NANOS);
  }

  /** Call after any change of a session, or of the set of subscriptions. */
  private void requestUpdate() {
    serving.requestReview();
    requestAllocation();
  }

  private void requestAllocation() {
    needsUpdate = true;
    host.requestFlush();
  }

  /** The next flush dispatches the subscription's jobs and allocates its credit again. */
  void markChanged(Subscription subscription) {
    if (subscriptionsById.containsKey(subscription.id)) {
      changed.add(subscription);
      requestAllocation();
    }
  }

  /** Returns whether a serving partition has reported a backlog. */
  boolean hasBacklog(Subscription subscription) {
    return mayHaveBacklog(subscription, 0);
  }

  /** Returns whether a serving partition has a backlog, or has not confirmed {@code sequence}. */
  boolean mayHaveBacklog(Subscription subscription, long sequence) {
    for (JobSession session : sessions.values()) {
      JobSession.Credit credit = session.getCredit(subscription);
      if (session.isServing() && (session.syncedSequence < sequence || credit.hasBacklog)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether an owner of every slot has recently confirmed that it has no job for {@code
   * subscription}. The gateway's routing table is no evidence of that.
   */
  boolean isBacklogEmpty(Subscription subscription, Predicate<EmptyBacklog> isRecent) {
    BitSet confirmedSlots = new BitSet();
    for (JobSession session : sessions.values()) {
      EmptyBacklog evidence = session.getCredit(subscription).emptyBacklog;
      if (isRecent.test(evidence)
          && PayloadLimits.coversLimit(
              evidence.getMaxPayloadBytes(), subscription.getMaxPayloadBytes())) {
        evidence
            .getSlotsList()
            .forEach(slots -> confirmedSlots.set(slots.getStart(), slots.getEnd()));
      }
    }
    return confirmedSlots.nextClearBit(0) == Slots.COUNT;
  }

  /**
   * Returns whether {@link JobSession#hasServedPoll} holds for every known partition. A new
   * partition has no job before its first term.
   */
  boolean hasServedPoll(Subscription subscription, long sequence) {
    return hasServingSession() && findAwaitedSessions(subscription, sequence).isEmpty();
  }

  /** Returns whether {@link #hasServedPoll} fails only for partitions that have never answered. */
  boolean awaitsOnlyNewPartitions(Subscription subscription, long sequence) {
    List<JobSession> awaited = findAwaitedSessions(subscription, sequence);
    return hasServingSession()
        && !awaited.isEmpty()
        && awaited.stream().noneMatch(JobSession::hasConfirmedDemand);
  }

  private List<JobSession> findAwaitedSessions(Subscription subscription, long sequence) {
    return sessions.values().stream()
        .filter(session -> !session.link.isRetired() && session.link.getTerm() != 0)
        .filter(session -> !session.hasServedPoll(subscription, sequence))
        .toList();
  }

  long getNextSequence() {
    return nextSequence;
  }

  public void handleLinkChange(PartitionLink link) {
    JobSession session =
        sessions.computeIfAbsent(link.getPartitionId(), id -> new JobSession(link));
    // The confirmation reveals any event that was lost while the link was suspended.
    session.requestUpdate(true);
    changed.addAll(subscriptions.values());
    requestUpdate();
  }

  public void handleEvents(ResponseBatch batch) {
    JobSession session = sessions.get(batch.getPartitionId());
    if (session == null || batch.getJobEventsCount() == 0) {
      return;
    }
    long nowNanos = host.getNanos();
    Set<Subscription> affected = new LinkedHashSet<>();
    for (JobEvent event : batch.getJobEventsList()) {
      if (event.getRegistration() == 0) {
        session.recordPing(nowNanos);
        requestUpdate();
      }
      if (!session.acceptEvent(event, nowNanos)) {
        continue;
      }
      switch (event.getEventCase()) {
        case LEASED -> receiveJob(session, event.getLeased(), affected);
        case BACKLOG -> {
          Subscription subscription = subscriptionsById.get(event.getBacklog().getSubscriptionId());
          if (subscription != null) {
            session
                .getCredit(subscription)
                .setBacklog(
                    event.getBacklog().getHasBacklog(), event.getBacklog().getOldestMillis());
            markChanged(subscription);
            affected.add(subscription);
          }
        }
        case EMPTY_BACKLOG -> {
          Subscription subscription =
              subscriptionsById.get(event.getEmptyBacklog().getSubscriptionId());
          if (subscription != null) {
            subscription.metadataConfirmation(
                session.getCredit(subscription), event.getEmptyBacklog());
            affected.add(subscription);
          }
        }
        case OFFER -> {
          for (Lease lease : event.getOffer().getLeasesList()) {
            ledger.settleOffer(lease);
            ledger.trackLease(lease, session);
          }
        }
        case SYNCED -> {
          unservedTickCount = 0;
          affected.addAll(subscriptions.values());
        }
        case ENDED -> deliveries.endLease(event.getEnded());
        case CANCELLED -> deliveries.cancelLease(event.getCancelled());
        case LATE_RESULT_JOB_KEY -> deliveries.endJob(event.getLateResultJobKey());
        case OTHER_WORKERS -> {
          Subscription subscription =
              subscriptionsById.get(event.getOtherWorkers().getSubscriptionId());
          if (subscription != null) {
            session.getCredit(subscription).otherWorkers = event.getOtherWorkers().getMix();
            subscription.updateTotalMix();
          }
        }
        case EVENT_NOT_SET -> {
          session.recordPing(nowNanos);
          requestUpdate();
        }
      }
    }
    affected.forEach(Subscription::dispatchJobs);
    if (session.needsRegistration()) {
      requestUpdate();
    }
  }

  private void receiveJob(JobSession session, LeasedJob job, Set<Subscription> affected) {
    boolean isDeliverable = ledger.receiveLease(job.getLease());
    ledger.trackLease(job.getLease(), session);
    Subscription subscription = subscriptionsById.get(job.getSubscriptionId());
    if (subscription == null) {
      if (isDeliverable) {
        ledger.returnLease(job.getLease());
      }
      return;
    }
    JobSession.Credit credit = session.getCredit(subscription);
    credit.receivedCount++;
    credit.lastLeaseNanos = host.getNanos();
    markChanged(subscription);
    affected.add(subscription);
    if (isDeliverable && job.getSerializedSize() > MAX_JOB_BYTES) {
      ledger.settleLease(job.getLease());
      failOversizedJob(job);
    } else if (isDeliverable) {
      subscription.heldJobs.addJob(job, credit);
    }
  }

  /** Raises an incident. A client would reject the job each time, and its whole stream with it. */
  private void failOversizedJob(LeasedJob job) {
    FailJob.Builder failure =
        FailJob.newBuilder()
            .setJobKey(job.getLease().getJobKey())
            .setErrorMessage(
                "The job has %d bytes, and a worker can receive %d. Reduce its variables or set fetchVariables"
                    .formatted(job.getSerializedSize(), MAX_JOB_BYTES));
    host.startCommand(Request.newBuilder().setFailJob(failure), result -> {});
  }

  /** Ends {@link JobReceiver#defersSettlement} for {@code jobs}, which will not be returned. */
  public void settleJobs(List<LeasedJob> jobs) {
    jobs.forEach(job -> ledger.settleLease(job.getLease()));
  }

  /** {@code onReturned} runs once the partitions have answered all returns. */
  public void returnJobs(List<LeasedJob> jobs, Runnable onReturned) {
    for (LeasedJob job : jobs) {
      deliveries.forgetLease(job.getLease());
      ledger.returnLease(job.getLease());
    }
    ledger.runWhenSettled(jobs, onReturned);
    tickTimer.runWithin(TICK_NANOS);
  }

  /**
   * If an {@link OutageTimer} expires first, {@code receiver} gets {@link
   * JobReceiver#onUnreturnedJobs} in place of {@code onReturned}. {@code jobs} must not be empty.
   */
  public void returnJobs(List<LeasedJob> jobs, Runnable onReturned, JobReceiver receiver) {
    OutageTimer outageTimer = new OutageTimer(host, jobs, () -> reportOutage(jobs, receiver));
    returnJobs(jobs, outageTimer.wrapCompletion(onReturned));
  }

  /** Call once the returns of all {@code jobs} have begun. */
  void reportOutage(List<LeasedJob> jobs, JobReceiver receiver) {
    host.deferCallback(receiver::onUnreturnedJobs);
    ledger.runWhenSettled(jobs, receiver::onReturnsEnded);
  }

  /**
   * Returns what to call with the result of {@code request}, which completes or fails the job with
   * {@code jobKey}, or null if this gateway knows no lease of that job.
   */
  public @Nullable Consumer<CommandResult> trackJobEnd(Request request, long jobKey) {
    // Looked up now, because a failed job can have a new lease when the answer arrives.
    Deliveries.Delivery delivery = deliveries.findDelivery(jobKey);
    if (delivery == null) {
      return null;
    }
    // The stored result of a client's earlier call may refer to an earlier lease. The partition
    // reports the end of this one.
    boolean mayBeReplayed = request.hasRequestId() && !request.hasCompleteJob();
    delivery.recordResultStart();
    return result -> {
      delivery.recordResultEnd(host.getNanos());
      boolean isApplied = result == CommandResult.APPLIED;
      if (result == CommandResult.JOB_NOT_FOUND || (isApplied && !mayBeReplayed)) {
        deliveries.endLease(delivery.lease);
      }
    };
  }

  public void recordAnnouncedResult(long jobKey) {
    deliveries.recordAnnouncedResult(jobKey);
  }

  /** Computes the demands that are sent with the next request batches. */
  public void prepareDemands() {
    if (!needsUpdate) {
      return;
    }
    long nowNanos = host.getNanos();
    if (serving.reviewIfDue(sessions.values(), this::updateSessionActivity, nowNanos)) {
      changed.addAll(subscriptions.values());
      subscriptions.values().forEach(Subscription::updateTotalMix);
    }
    for (Subscription subscription : List.copyOf(changed)) {
      subscription.dispatchJobs();
      subscription.allocateCredit(serving.getCredits(subscription));
      changed.remove(subscription);
    }
    serving.sendDemands(subscriptions.values(), nextSequence, nowNanos);
    nextSequence++;
    needsUpdate = !changed.isEmpty();
  }

  private void updateSessionActivity(JobSession session) {
    session.isActive =
        !subscriptions.isEmpty()
            || deliveries.getUnfinishedCount() > 0
            || session.isUnsettled()
            || session.owesDemand();
    session.link.setHasJobSession(session.isActive);
  }

  private void runTick() {
    long nowNanos = host.getNanos();
    evictUnservedWorkers();
    boolean isReviewDue = ++tickCount % TICKS_PER_STREAM_REVIEW == 0;
    for (Subscription subscription : List.copyOf(subscriptions.values())) {
      // A partition remembers the streams of a subscription that disappears while it has some.
      if (!subscription.hasWorkersOrJobs() && !subscription.hasReportedWorkers()) {
        removeSubscription(subscription);
        continue;
      }
      subscription.runTick();
      if (isReviewDue) {
        subscription.recordPolls();
      }
    }
    deliveries.startDueChecks();
    writeBudget.disconnectStalledWorkers();
    boolean isActive = !subscriptions.isEmpty() || !ledger.isEmpty() || !writeBudget.isEmpty();
    long earliestTimeMillis = Long.MAX_VALUE;
    for (JobSession session : sessions.values()) {
      updateSessionActivity(session);
      isActive |= session.isActive;
      if (session.isActive && session.checkRefresh(nowNanos) && session.isServing()) {
        requestUpdate();
      }
      if (session.link.hasPartitionTime()) {
        earliestTimeMillis = Math.min(earliestTimeMillis, session.link.getEarliestSlotTimeMillis());
      }
    }
    if (earliestTimeMillis != Long.MAX_VALUE) {
      ledger.removeExpiredLeases(earliestTimeMillis);
    }
    stalls.recordTick(nowNanos, isActive);
    if (isActive) {
      tickTimer.runWithin(TICK_NANOS);
    }
  }

  /** The node is probably cut off or has not joined, and its clients may reach a better one. */
  private void evictUnservedWorkers() {
    if (workerCount > 0 && !hasServingSession() && ++unservedTickCount > MAX_UNSERVED_TICKS) {
      subscriptions.values().stream()
          .flatMap(subscription -> subscription.getWorkers().stream())
          .filter(worker -> worker.receiver.canReconnect())
          .toList()
          .forEach(Worker::shutDown);
    }
  }

  private void removeSubscription(Subscription subscription) {
    subscriptions.remove(subscription.selection);
    excessNameBytes -= subscription.selection.getExcessNameBytes();
    subscriptionsById.remove(subscription.id);
    changed.remove(subscription);
    sessions.values().forEach(session -> session.removeCredit(subscription.id));
    requestUpdate();
  }

  public boolean isShutDown() {
    return isShutDown;
  }

  public void shutDown() {
    isShutDown = true;
    deliveries.startDraining();
    inheritedDeliveries.stopSending();
    for (Subscription subscription : List.copyOf(subscriptions.values())) {
      subscription.shutDown();
      removeSubscription(subscription);
    }
  }
}
