package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.protocol.PayloadLimits;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.EmptyBacklog;
import io.tierflow.protocol.schema.JobSubscription;
import io.tierflow.protocol.schema.Lease;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.protocol.schema.WorkerMix;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.ToLongFunction;

/** The workers that have one selection, and the jobs that a poll of theirs is gathering. */
final class Subscription {
  /** Standing credit may exceed the capacity for this long, unless the capacity is 0. */
  private static final long LINGER_NANOS = MILLISECONDS.toNanos(10);

  /** Credit outlasts an empty long poll by this much, so that its renewal sends no demand. */
  private static final long IDLE_LINGER_NANOS = MILLISECONDS.toNanos(500);

  /** Polls count as scarce for this long after a job has found no worker. */
  private static final long SCARCITY_NANOS = MILLISECONDS.toNanos(1_000);

  private static final long NO_EXCESS = Long.MAX_VALUE;

  final long id;
  final JobSelection selection;
  final JobBroker broker;
  final PollActivity polling;
  final StreamActivity streaming;
  final HeldJobs heldJobs;

  /** The first demand that includes this subscription. */
  final long firstSequence;

  final Set<StreamWorker> relocatingStreams = new LinkedHashSet<>();

  private final JobHost host;
  private final JobSubscription description;
  private final JobHost.EarliestTimer deadlineTimer;
  private final Set<Worker> workers = new LinkedHashSet<>();
  private final Set<StreamWorker> streams = new LinkedHashSet<>();
  private final WorkerPool pool = new WorkerPool();

  /** Streams whose workers may not have sent their first poll yet, oldest first. */
  private final SequencedSet<StreamWorker> newStreams = new LinkedHashSet<>();

  /** New streams that have not seen an empty backlog yet. */
  private final Set<StreamWorker> streamsAwaitingBacklog = new LinkedHashSet<>();

  /** Polls that end as soon as no backlog is left, oldest first. */
  private final SequencedSet<PollWorker> shortPolls = new LinkedHashSet<>();

  /** Long polls since whose opening not every slot has confirmed an empty backlog, oldest first. */
  private final SequencedSet<PollWorker> unconfirmedPolls = new LinkedHashSet<>();

  /** The demand of the last {@link #startBacklogCheck}. */
  private long checkSequence;

  /** The slots of all evidence so far that was new for some long poll. */
  private long evidenceSlotCount;

  private WorkerMix localMix = WorkerMix.getDefaultInstance();

  /** Includes the workers of other gateways. */
  private WorkerMix totalMix = WorkerMix.getDefaultInstance();

  private boolean isLocalMixOutdated;

  private long excessUntilNanos = NO_EXCESS;
  private long scarceUntilNanos = Long.MIN_VALUE;

  /** Whether a long poll has ended empty since the last job arrived. */
  private boolean isIdle;

  /** The unanswered returns of leases that were reported as assigned to a worker. */
  private int unexpectedReturnCount;

  /** The first demand after the last such return. */
  private long minEvidenceSequence;

  /** Set from a job that does not fit beside the held ones, until a worker takes those. */
  private int maxPayloadBytes = PayloadLimits.UNLIMITED;

  Subscription(
      JobHost host, JobBroker broker, long id, JobSelection selection, long firstSequence) {
    this.host = host;
    this.broker = broker;
    this.id = id;
    this.selection = selection;
    this.firstSequence = firstSequence;
    polling = new PollActivity(host);
    streaming = new StreamActivity(host);
    heldJobs = new HeldJobs(host, broker.ledger, this::discardEvidence);
    description =
        JobSubscription.newBuilder()
            .setSubscriptionId(id)
            .setJobType(selection.jobType())
            .setTimeoutMillis(selection.timeoutMillis())
            .addAllFetchVariables(selection.fetchVariables())
            .build();
    deadlineTimer = host.createTimer(() -> broker.markChanged(this));
  }

  JobSubscription createJobSubscription(JobSession.Credit credit) {
    return description.toBuilder()
        .setIssueLimit(credit.issueLimit)
        .setFreeWorkerCount(pool.getWorkerCount())
        .setMix(localMix)
        .setHasShortPoll(!shortPolls.isEmpty() || isBacklogCheckRunning())
        .setMaxPayloadBytes(maxPayloadBytes)
        .build();
  }

  int getMaxPayloadBytes() {
    return maxPayloadBytes;
  }

  private void setMaxPayloadBytes(int limitBytes) {
    if (limitBytes != maxPayloadBytes) {
      maxPayloadBytes = limitBytes;
      broker.requestDemands();
    }
  }

  boolean hasWorkersOrJobs() {
    return !workers.isEmpty() || !heldJobs.isEmpty();
  }

  Set<Worker> getWorkers() {
    return workers;
  }

  int getStreamCount() {
    return streams.size();
  }

  WorkerMix getTotalMix() {
    return totalMix;
  }

  /** Returns whether the partitions are still told of a worker that may come back. */
  boolean hasReportedWorkers() {
    return !localMix.equals(WorkerMix.getDefaultInstance());
  }

  void addStream(StreamWorker stream) {
    streams.add(stream);
    newStreams.add(stream);
    streamsAwaitingBacklog.add(stream);
    recordPolls(stream);
    addWorker(stream);
  }

  void addPoll(PollWorker poll) {
    polling.changeActivity(poll, 1);
    if (poll.request.isImmediate()) {
      stopAwaitingPolls(Long.MAX_VALUE);
      addShortPoll(poll);
    } else if (!poll.request.isShort()) {
      unconfirmedPolls.add(poll);
    }
    addWorker(poll);
  }

  /** From the demand {@code sequence} on, asks for the evidence that the open long polls lack. */
  void startBacklogCheck(long sequence) {
    checkSequence = sequence;
  }

  /** Returns whether the evidence for the long poll {@code poll} has been requested. */
  boolean isInBacklogCheck(PollWorker poll) {
    return poll.openedSequence <= checkSequence;
  }

  private boolean isBacklogCheckRunning() {
    return !unconfirmedPolls.isEmpty() && isInBacklogCheck(unconfirmedPolls.getFirst());
  }

  void addShortPoll(PollWorker poll) {
    poll.requiredSequence = broker.requestSync();
    shortPolls.add(poll);
    broker.markChanged(this);
  }

  private void addWorker(Worker worker) {
    workers.add(worker);
    broker.countWorkers(1);
    updateLocalMix();
    updateCapacity(worker);
    dispatchJobs();
  }

  void removeWorker(Worker worker) {
    workers.remove(worker);
    if (worker instanceof PollWorker poll) {
      polling.changeActivity(poll, -1);
      unconfirmedPolls.remove(poll);
      setMaxPayloadBytes(PayloadLimits.UNLIMITED);
      if (shortPolls.remove(poll) && shortPolls.isEmpty()) {
        broker.requestDemands();
      }
    } else if (worker instanceof StreamWorker stream) {
      streams.remove(stream);
      relocatingStreams.remove(stream);
      newStreams.remove(stream);
      streamsAwaitingBacklog.remove(stream);
    }
    broker.countWorkers(-1);
    updateCapacity(worker);
  }

  void updateCapacity(Worker worker) {
    isLocalMixOutdated |= worker instanceof StreamWorker stream && streaming.updateStream(stream);
    if (pool.updateWorker(worker) || isLocalMixOutdated) {
      broker.markChanged(this);
    }
  }

  void updateCapacities() {
    workers.forEach(this::updateCapacity);
  }

  /** Applies what changes with time alone. */
  void runTick() {
    stopAwaitingPolls(host.getNanos() - StreamWindow.FIRST_POLL_NANOS);
    relocatingStreams.removeIf(StreamWorker::tryEndRelocation);
    updateLocalMix();
  }

  private void stopAwaitingPolls(long openedBeforeNanos) {
    while (!newStreams.isEmpty() && newStreams.getFirst().openedNanos <= openedBeforeNanos) {
      StreamWorker stream = newStreams.removeFirst();
      streamsAwaitingBacklog.remove(stream);
      stream.window.stopAwaitingPoll();
      updateCapacity(stream);
    }
  }

  private void updateLocalMix() {
    isLocalMixOutdated = false;
    WorkerMix.Builder names = WorkerMix.newBuilder();
    polling.describeWorkers(names);
    streaming.describeWorkers(names, totalMix.getExclusivePollerNames());
    WorkerMix mix = names.build();
    if (!mix.equals(localMix)) {
      localMix = mix;
      broker.requestDemands();
      updateTotalMix();
    }
  }

  /** Call when a partition has reported other gateways' workers, or its report is void. */
  void updateTotalMix() {
    WorkerMix mix = broker.addOtherWorkers(this, localMix);
    if (!mix.equals(totalMix)) {
      // The previous polls have lasted until now.
      recordPolls();
      totalMix = mix;
      recordPolls();
      updateCapacities();
    }
  }

  /** Call periodically, so that the streams forget workers that do not poll any more. */
  void recordPolls() {
    for (StreamWorker stream : streams) {
      recordPolls(stream);
      updateCapacity(stream);
    }
  }

  /**
   * An exclusive poll waits while any stream with its name holds a job. The streams then continue,
   * or one long job would stop all workers that share the name.
   */
  private void recordPolls(StreamWorker stream) {
    stream.window.recordPolls(
        stream.isNamedIn(totalMix.getPollerNames()),
        stream.isNamedIn(totalMix.getExclusivePollerNames() & ~totalMix.getBusyStreamerNames()),
        host.getNanos());
  }

  /** Passes held jobs to workers, returns those without one, and ends short polls. */
  void dispatchJobs() {
    if (isIdle && !heldJobs.isEmpty()) {
      isIdle = false;
      excessUntilNanos = NO_EXCESS;
    }
    if (!streamsAwaitingBacklog.isEmpty() && !broker.mayHaveBacklog(this, firstSequence)) {
      for (StreamWorker stream : streamsAwaitingBacklog) {
        stream.window.recordEmptyBacklog();
        updateCapacity(stream);
      }
      streamsAwaitingBacklog.clear();
    }
    while (isLocalMixOutdated) {
      updateLocalMix();
    }
    while (!heldJobs.isEmpty()
        && pool.getWorkerCount() > 0
        && !broker.stalls.isRecovering(host.getNanos())) {
      Worker worker = pool.selectWorker();
      if (worker.needsAllJobs()
          && heldJobs.returnUnfittingJobs(worker.getFreeCapacity())
          && heldJobs.hasFreeResponseBytes()) {
        setMaxPayloadBytes(heldJobs.getFreePayloadBytes());
      }
      long gatherNanos = worker.getGatherNanos() - heldJobs.getOldestHoldNanos();
      if (gatherNanos > 0) {
        heldJobs.gatherJobs(worker);
        deadlineTimer.runWithin(gatherNanos);
        return;
      }
      worker.takeJobs();
    }
    setMaxPayloadBytes(PayloadLimits.UNLIMITED);
    returnExcessJobs();
    while (!shortPolls.isEmpty() && isBacklogEmpty(shortPolls.getFirst().requiredSequence)) {
      shortPolls.getFirst().answerPoll();
    }
    while (isBacklogCheckRunning() && hasEvidence(unconfirmedPolls.getFirst())) {
      unconfirmedPolls.removeFirst().recordEmptyBacklog();
    }
  }

  /** If this node were killed, a held job would wait for its timeout. */
  private void returnExcessJobs() {
    if (!heldJobs.isEmpty()) {
      scarceUntilNanos = host.getNanos() + SCARCITY_NANOS;
      heldJobs.returnAllJobs();
    }
  }

  /** The count spares a visit of every partition for each partition's answer. */
  private boolean hasEvidence(PollWorker poll) {
    return evidenceSlotCount - poll.openedEvidenceSlotCount >= Slots.COUNT
        && isBacklogEmpty(poll.openedSequence);
  }

  void metadataConfirmation(JobSession.Credit credit, EmptyBacklog evidence) {
    EmptyBacklog previous = credit.emptyBacklog;
    credit.emptyBacklog = evidence;
    if (unconfirmedPolls.isEmpty()
        || (getCompleteSequence(previous) >= unconfirmedPolls.getLast().openedSequence
            && previous.getSlotsList().equals(evidence.getSlotsList()))) {
      return;
    }
    for (SlotRange slots : evidence.getSlotsList()) {
      evidenceSlotCount += slots.getEnd() - slots.getStart();
    }
  }

  long getEvidenceSlotCount() {
    return evidenceSlotCount;
  }

  /**
   * Returns whether {@code poll} has room for more jobs, and may wait for them. A long poll does so
   * only as the only worker, or during a backlog: if it ended with its first job, the jobs that are
   * under way for the rest of its capacity would be returned.
   */
  boolean canGatherJobs(PollWorker poll) {
    return heldJobs.getCount() < poll.getFreeCapacity()
        && (poll.request.isImmediate()
            ? heldJobs.hasFreeResponseBytes()
            : (pool.getWorkerCount() == 1 || broker.hasBacklog(this))
                && !heldJobs.isResponseFull());
  }

  /** As {@link JobBroker#isBacklogEmpty}, without the evidence that a return has outdated. */
  boolean isBacklogEmpty(long sequence) {
    return hasEvidenceSince(sequence, Subscription::getCompleteSequence);
  }

  /** Like {@link #isBacklogEmpty}, although a gathering poll may still return its jobs. */
  boolean isBacklogGathered(long sequence) {
    return hasEvidenceSince(sequence, EmptyBacklog::getDemandSequence);
  }

  private boolean hasEvidenceSince(long sequence, ToLongFunction<EmptyBacklog> getSequence) {
    long minSequence = Math.max(sequence, minEvidenceSequence);
    return unexpectedReturnCount == 0
        && broker.isBacklogEmpty(
            this, evidence -> getSequence.applyAsLong(evidence) >= minSequence);
  }

  private static long getCompleteSequence(EmptyBacklog evidence) {
    return evidence.getDemandSequence() - evidence.getGatheredSequenceLag();
  }

  /** No partition waits for the return of {@code lease} before it confirms an empty backlog. */
  private void discardEvidence(Lease lease) {
    unexpectedReturnCount++;
    broker.ledger.runWhenSettled(
        lease,
        () -> {
          unexpectedReturnCount--;
          minEvidenceSequence = broker.requestSync();
        });
  }

  /** Call when a long poll has ended without a job. Its worker will poll again at once. */
  void keepIdleCredit() {
    isIdle = true;
    excessUntilNanos = host.getNanos() + IDLE_LINGER_NANOS;
  }

  /**
   * Returns the most held jobs that one poll takes. The workers share them, unless there is a
   * backlog or jobs have recently found no worker: a poll that takes one job is used up too.
   */
  int getPollShare() {
    return heldJobs.getCount() == 1
            || host.getNanos() < scarceUntilNanos
            || broker.mayHaveBacklog(this, firstSequence)
        ? heldJobs.getCount()
        : Math.ceilDiv(heldJobs.getCount(), pool.getWorkerCount());
  }

  /** Removes held jobs for one response to {@code worker}. */
  List<LeasedJob> takeHeldJobs(int maxJobs, Worker worker) {
    setMaxPayloadBytes(PayloadLimits.UNLIMITED);
    List<LeasedJob> jobs = heldJobs.takeJobs(maxJobs, worker);
    for (LeasedJob job : jobs) {
      broker.deliveries.addDelivery(job.getLease(), worker);
    }
    return jobs;
  }

  void allocateCredit(List<JobSession.Credit> credits) {
    long nowNanos = host.getNanos();
    if (excessUntilNanos == NO_EXCESS) {
      excessUntilNanos = nowNanos + LINGER_NANOS;
    }
    long fittingCount = pool.getWorkerCount() * heldJobs.getJobsPerResponse();
    if (!shortPolls.isEmpty() && heldJobs.hasFreeResponseBytes()) {
      // The estimate may stem from one large job, and must not stop a poll that is gathering.
      fittingCount = Math.max(fittingCount, heldJobs.getCount() + 1L);
    }
    long capacity = Math.min(pool.getTotalCapacity(), fittingCount);
    long totalCredit = Math.clamp(capacity - heldJobs.getCount(), 0, heldJobs.getMaxCredit());
    if (broker.stalls.isRecovering(nowNanos)) {
      totalCredit = 0;
      deadlineTimer.runWithin(broker.stalls.getRecoveredNanos() - nowNanos);
    }
    boolean mayKeepExcess = nowNanos < excessUntilNanos && (totalCredit > 0 || isIdle);
    if (!CreditAllocator.allocateCredit(credits, totalCredit, mayKeepExcess, nowNanos)) {
      excessUntilNanos = NO_EXCESS;
      return;
    }
    deadlineTimer.runWithin(excessUntilNanos - nowNanos);
  }

  void shutDown() {
    List.copyOf(workers).forEach(Worker::shutDown);
    heldJobs.returnAllJobs();
  }
}
