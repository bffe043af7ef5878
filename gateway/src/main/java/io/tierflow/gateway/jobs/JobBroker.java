package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tierflow.gateway.jobs.JobHost.CommandResult;
import io.tierflow.protocol.schema.FailJob;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.ResponseBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Registers the workers' demand with every leader, and passes the leased jobs to subscriptions. */
public final class JobBroker {
  /** Every demand lists all subscriptions, so their number bounds its size. */
  private static final int MAX_SUBSCRIPTIONS = 2_000;

  /** The Java client's inbound limit of 5 MiB, minus space for the fields that the gateway adds. */
  private static final int MAX_JOB_BYTES = (5 << 20) - (16 << 10);

  private static final long TICK_NANOS = MILLISECONDS.toNanos(100);
  private static final long IDLE_SUBSCRIPTION_NANOS = SECONDS.toNanos(2);

  private final JobHost host;
  private final JobSettings settings;
  private final LeaseLedger ledger;
  private final JobHost.EarliestTimer tickTimer;
  private final Map<Integer, JobSession> sessions = new TreeMap<>();
  private final Map<JobSelection, Subscription> subscriptions = new LinkedHashMap<>();
  private final Map<Long, Subscription> subscriptionsById = new HashMap<>();
  private final Set<Subscription> changed = new LinkedHashSet<>();
  private long lastSubscriptionId;
  private int workerCount;
  private boolean isShutDown;

  /** The sequence of the demands of the next flush, at all partitions. */
  private long nextSequence = 1;

  /** Whether any session may have to send or register in the next flush. */
  private boolean needsUpdate;

  long deliveredJobCount;

  public JobBroker(JobHost host, JobSettings settings) {
    this.host = host;
    this.settings = settings;
    ledger = new LeaseLedger(host, settings);
    tickTimer = host.createTimer(this::runTick);
  }

  public long getDeliveredJobCount() {
    return deliveredJobCount;
  }

  public long getReturnedJobCount() {
    return ledger.returnedJobCount;
  }

  public int getWorkerCount() {
    return workerCount;
  }

  void countWorkers(int difference) {
    workerCount += difference;
  }

  public boolean hasUnsettledSession() {
    return sessions.values().stream()
        .anyMatch(session -> session.isServing() && session.isUnsettled());
  }

  public @Nullable JobHandle openStream(JobSelection selection, JobReceiver receiver) {
    Subscription subscription = openSubscription(selection);
    if (subscription == null) {
      return null;
    }
    return addWorker(new StreamWorker(host, settings, ledger, subscription, receiver));
  }

  public @Nullable JobHandle openPoll(
      JobSelection selection, int maxJobs, long timeoutMillis, JobReceiver receiver) {
    Subscription subscription = openSubscription(selection);
    if (subscription == null) {
      return null;
    }
    long requiredSequence = timeoutMillis < 0 ? nextSequence : subscription.firstSequence;
    PollWorker poll =
        new PollWorker(host, subscription, receiver, maxJobs, timeoutMillis, requiredSequence);
    if (timeoutMillis < 0) {
      subscription.addImmediatePoll(poll);
      requestSyncOnAllPartitions();
    }
    return addWorker(poll);
  }

  private JobHandle addWorker(Worker worker) {
    worker.subscription.addWorker(worker);
    if (isShutDown) {
      worker.shutDown();
    } else {
      worker.subscription.dispatchJobs();
    }
    return worker;
  }

  private @Nullable Subscription openSubscription(JobSelection selection) {
    Subscription subscription = subscriptions.get(selection);
    if (workerCount >= settings.maxWorkers()
        || (subscription == null && subscriptions.size() >= MAX_SUBSCRIPTIONS)) {
      return null;
    }
    if (subscription == null) {
      subscription =
          new Subscription(host, this, ledger, ++lastSubscriptionId, selection, nextSequence);
      subscriptions.put(selection, subscription);
      subscriptionsById.put(subscription.id, subscription);
      requestSyncOnAllPartitions();
      tickTimer.runWithin(TICK_NANOS);
    }
    return subscription;
  }

  private void requestSyncOnAllPartitions() {
    sessions.values().forEach(session -> session.requestUpdate(true));
    requestUpdate();
  }

  private void requestUpdate() {
    needsUpdate = true;
    host.requestFlush();
  }

  /** The next flush dispatches the subscription's jobs and allocates its credit again. */
  void markChanged(Subscription subscription) {
    changed.add(subscription);
    requestUpdate();
  }

  /** Returns whether a serving partition has a backlog, or has not confirmed {@code sequence}. */
  boolean mayHaveBacklog(Subscription subscription, long sequence) {
    for (JobSession session : sessions.values()) {
      if (session.isServing()
          && (session.syncedSequence < sequence || session.getCredit(subscription.id).hasBacklog)) {
        return true;
      }
    }
    return false;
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
      if (!session.acceptEvent(event, nowNanos)) {
        continue;
      }
      switch (event.getEventCase()) {
        case LEASED -> receiveJob(session, event.getLeased(), affected);
        case BACKLOG -> {
          Subscription subscription = subscriptionsById.get(event.getBacklog().getSubscriptionId());
          if (subscription != null) {
            session.getCredit(subscription.id).hasBacklog = event.getBacklog().getHasBacklog();
            markChanged(subscription);
            affected.add(subscription);
          }
        }
        case OFFER -> event.getOffer().getLeasesList().forEach(ledger::settleOffer);
        case SYNCED -> affected.addAll(subscriptions.values());
        default -> {}
      }
    }
    affected.forEach(Subscription::dispatchJobs);
    if (session.needsRegistration()) {
      requestUpdate();
    }
  }

  private void receiveJob(JobSession session, LeasedJob job, Set<Subscription> affected) {
    Subscription subscription = subscriptionsById.get(job.getSubscriptionId());
    if (subscription != null) {
      JobSession.Credit credit = session.getCredit(subscription.id);
      credit.receivedCount++;
      credit.lastLeaseNanos = host.getNanos();
      markChanged(subscription);
      affected.add(subscription);
    }
    LeaseLedger.Entry entry = ledger.receiveLease(job.getLease());
    if (entry == null) {
      return;
    }
    if (subscription == null) {
      ledger.returnLease(job.getLease());
    } else if (job.getSerializedSize() > MAX_JOB_BYTES) {
      failOversizedJob(job);
    } else {
      subscription.holdJob(job, entry, session.link);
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

  public void returnJobs(List<LeasedJob> jobs) {
    jobs.forEach(job -> ledger.returnLease(job.getLease()));
    tickTimer.runWithin(TICK_NANOS);
  }

  /**
   * Returns what to call with the result of {@code request}, which completes or fails the job with
   * {@code jobKey}, or null if this gateway knows no lease of that job.
   */
  public @Nullable Consumer<CommandResult> trackJobEnd(Request request, long jobKey) {
    // Looked up now, because a failed job can have a new lease when the answer arrives.
    LeaseLedger.Entry entry = ledger.findLatestLease(jobKey);
    if (entry == null) {
      return null;
    }
    // The stored result of a client's earlier call may refer to an earlier lease.
    boolean mayBeReplayed = request.hasRequestId() && !request.hasCompleteJob();
    return result -> {
      boolean isApplied = result == CommandResult.APPLIED;
      if (result == CommandResult.JOB_NOT_FOUND || (isApplied && !mayBeReplayed)) {
        ledger.removeDelivery(entry);
      } else if (isApplied) {
        LeaseLedger.releaseStream(entry);
      }
    };
  }

  /** Computes the demands that are sent with the next request batches. */
  public void prepareDemands() {
    if (!needsUpdate) {
      return;
    }
    long nowNanos = host.getNanos();
    List<JobSession> serving = new ArrayList<>();
    for (JobSession session : sessions.values()) {
      updateSessionActivity(session);
      if (session.isActive && session.isServing()) {
        serving.add(session);
        if (session.renewRegistration(nowNanos)) {
          changed.addAll(subscriptions.values());
        }
      }
    }
    for (Subscription subscription : List.copyOf(changed)) {
      subscription.dispatchJobs();
      if (subscriptionsById.containsKey(subscription.id)) {
        subscription.allocateCredit(
            serving.stream().map(session -> session.getCredit(subscription.id)).toList());
      }
      changed.remove(subscription);
    }
    serving.forEach(session ->
        session.sendDemand(subscriptions.values(), nextSequence, serving.size(), nowNanos));
    nextSequence++;
    needsUpdate = !changed.isEmpty();
  }

  private void updateSessionActivity(JobSession session) {
    session.isActive = !subscriptions.isEmpty() || session.isUnsettled();
    session.link.setHasJobSession(session.isActive);
  }

  private void runTick() {
    long nowNanos = host.getNanos();
    for (Subscription subscription : List.copyOf(subscriptions.values())) {
      if (subscription.isUnusedSince(nowNanos - IDLE_SUBSCRIPTION_NANOS)) {
        removeSubscription(subscription);
      }
    }
    boolean isActive = !subscriptions.isEmpty() || !ledger.isEmpty();
    long earliestTimeMillis = Long.MAX_VALUE;
    for (JobSession session : sessions.values()) {
      updateSessionActivity(session);
      isActive |= session.isActive;
      if (session.isActive && session.checkRefresh(nowNanos) && session.isServing()) {
        requestUpdate();
      }
      if (session.link.hasPartitionTime()) {
        earliestTimeMillis = Math.min(earliestTimeMillis, session.link.getPartitionTimeMillis());
      }
    }
    if (earliestTimeMillis != Long.MAX_VALUE) {
      ledger.removeExpiredLeases(earliestTimeMillis);
    }
    if (isActive) {
      tickTimer.runWithin(TICK_NANOS);
    }
  }

  private void removeSubscription(Subscription subscription) {
    subscriptions.remove(subscription.selection);
    subscriptionsById.remove(subscription.id);
    sessions.values().forEach(session -> session.removeCredit(subscription.id));
    requestUpdate();
  }

  public void shutDown() {
    isShutDown = true;
    for (Subscription subscription : List.copyOf(subscriptions.values())) {
      subscription.shutDown();
      removeSubscription(subscription);
    }
  }
}
