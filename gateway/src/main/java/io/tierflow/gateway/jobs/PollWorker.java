package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.WorkerMix;
import io.tierflow.runtime.EventLoop;
import java.util.List;

/** A poll, which ends with its first delivery or at its timeout. */
final class PollWorker extends Worker {
  /** A long poll that is not full waits this long for the jobs of other partitions. */
  private static final long GATHER_NANOS = MILLISECONDS.toNanos(50);

  /** Half of a smaller poll leaves no room for a stream's job and the one that is just ending. */
  private static final int MIN_SHARED_JOBS = 3;

  /**
   * A long poll asks for evidence after half of its duration, or after this long. That is below the
   * refresh interval of {@link JobSession}, so that the demand replaces a refresh.
   */
  private static final long MAX_CHECK_DELAY_MILLIS = 4_000;

  final PollRequest request;

  /** The first demand after the call. */
  final long openedSequence;

  final long openedEvidenceSlotCount;

  /** The first demand whose confirmation shows the backlog that this poll must see. */
  long requiredSequence;

  private final JobHost host;
  private EventLoop.Timer timer;
  private boolean isInFinalCheck;
  private boolean hasSeenEmptyBacklog;

  /** A job was leased for this poll, but returned because its lease had expired on arrival. */
  private boolean hasMissedJob;

  PollWorker(JobHost host, Subscription subscription, JobReceiver receiver, PollRequest request) {
    super(subscription, receiver, false);
    this.host = host;
    this.request = request;
    openedSequence = subscription.broker.getNextSequence();
    openedEvidenceSlotCount = subscription.getEvidenceSlotCount();
    requiredSequence = request.isShort() ? openedSequence : subscription.firstSequence;
    if (request.isImmediate()) {
      timer = scheduleTask(request.getMaxDurationMillis(), this::answerPoll);
    } else if (request.isShort()) {
      timer = scheduleTask(request.timeoutMillis(), this::startFinalCheck);
    } else {
      long timeoutNanos = host.getNanos() + MILLISECONDS.toNanos(request.getWaitMillis());
      timer = host.scheduleTask(computeCheckDelayNanos(), () -> requestEvidence(timeoutNanos));
    }
  }

  /**
   * Checks start at whole seconds where they can, so that one quorum round at each partition serves
   * many gateways.
   */
  private long computeCheckDelayNanos() {
    long maxDelayNanos =
        MILLISECONDS.toNanos(Math.min(request.getWaitMillis() / 2, MAX_CHECK_DELAY_MILLIS));
    long excessNanos = (host.getNanos() + maxDelayNanos) % SECONDS.toNanos(1);
    return excessNanos < maxDelayNanos / 4 ? maxDelayNanos - excessNanos : maxDelayNanos;
  }

  /** Most long polls get a job before this, or share the check that another one has started. */
  private void requestEvidence(long timeoutNanos) {
    timer = host.scheduleTask(Math.max(0, timeoutNanos - host.getNanos()), this::handleTimeout);
    if (!subscription.isInBacklogCheck(this)) {
      subscription.broker.startBacklogCheck();
    }
  }

  /** A long poll waits for outstanding evidence, unless a partition is known to be unavailable. */
  private void handleTimeout() {
    JobBroker broker = subscription.broker;
    if (!canAnswerLongPollEmpty()
        && subscription.heldJobs.isEmpty()
        && (broker.hasServedPoll(subscription, openedSequence)
            || broker.awaitsOnlyNewPartitions(subscription, openedSequence))) {
      startFinalCheck();
    } else {
      answerPoll();
    }
  }

  private void startFinalCheck() {
    timer =
        scheduleTask(request.getMaxDurationMillis() - request.timeoutMillis(), this::answerPoll);
    isInFinalCheck = true;
    if (request.isShort()) {
      subscription.addShortPoll(this);
    }
  }

  /** Call when every slot has confirmed an empty backlog since this long poll was opened. */
  void recordEmptyBacklog() {
    hasSeenEmptyBacklog = true;
    if (isInFinalCheck) {
      answerPoll();
    }
  }

  /** A poll without free capacity needs no evidence: its worker's stream gets the jobs instead. */
  private boolean canAnswerLongPollEmpty() {
    JobBroker broker = subscription.broker;
    return broker.hasServedPoll(subscription, openedSequence)
        ? hasSeenEmptyBacklog || getFreeCapacity() == 0
        : hasSeenEmptyBacklog && broker.awaitsOnlyNewPartitions(subscription, openedSequence);
  }

  private EventLoop.Timer scheduleTask(long delayMillis, Runnable task) {
    return host.scheduleTask(MILLISECONDS.toNanos(Math.max(0, delayMillis)), task);
  }

  /** Returns whether the stream of this poll's worker must get no job. */
  boolean isExclusive() {
    return request.maxJobs() < MIN_SHARED_JOBS;
  }

  /**
   * The stock Java worker polls for its capacity minus its polled jobs, and deadlocks if the answer
   * does not fit beside the jobs of its stream. The poll therefore gets nothing until the stream is
   * down to its {@link StreamWindow}, and then half. That also leaves room for the jobs of streams
   * that were lost with their nodes.
   */
  @Override
  int getFreeCapacity() {
    WorkerMix mix = subscription.getTotalMix();
    if (request.isImmediate() || !isNamedIn(mix.getStreamerNames())) {
      return request.maxJobs();
    }
    if (isExclusive()) {
      return isNamedIn(mix.getActiveStreamerNames()) ? 0 : request.maxJobs();
    }
    return isNamedIn(mix.getConcurrentStreamerNames()) ? 0 : request.maxJobs() / 2;
  }

  @Override
  boolean needsAllJobs() {
    return request.isImmediate();
  }

  @Override
  boolean isIdle() {
    return true;
  }

  /**
   * A poll that does not wait gets all existing jobs, because its caller may take a partial answer
   * for the whole backlog. It waits for every partition until it ends, or until its first job has
   * spent a tenth of its timeout.
   */
  @Override
  long getGatherNanos() {
    if (!subscription.canGatherJobs(this)) {
      return 0;
    }
    long timeoutShareMillis = subscription.selection.timeoutMillis() / 10;
    if (!request.isImmediate()) {
      return subscription.broker.mayHaveBacklog(subscription, requiredSequence)
          ? Math.min(MILLISECONDS.toNanos(timeoutShareMillis), GATHER_NANOS)
          : 0;
    }
    return subscription.isBacklogGathered(requiredSequence)
        ? 0
        : MILLISECONDS.toNanos(Math.min(timeoutShareMillis, PollRequest.FINAL_CHECK_MILLIS));
  }

  @Override
  void takeJobs() {
    int jobCount =
        request.isImmediate()
            ? getFreeCapacity()
            : Math.min(getFreeCapacity(), subscription.getPollShare());
    List<LeasedJob> jobs = takeHeldJobs(jobCount);
    if (!jobs.isEmpty()) {
      finishPoll(jobs);
    }
  }

  private List<LeasedJob> takeHeldJobs(int maxJobs) {
    int heldCount = subscription.heldJobs.getCount();
    List<LeasedJob> jobs = subscription.takeHeldJobs(maxJobs, this);
    hasMissedJob |= subscription.heldJobs.getCount() + jobs.size() < heldCount;
    return jobs;
  }

  @Override
  void finishJob(long durationNanos) {
    subscription.polling.changeActivity(this, -1);
  }

  /** Ends the poll with the held jobs, if any. */
  void answerPoll() {
    List<LeasedJob> jobs = takeHeldJobs(getCapacity());
    if (jobs.isEmpty() && !request.isShort()) {
      subscription.keepIdleCredit();
    }
    if (jobs.isEmpty()) {
      finishWithoutJobs();
    } else {
      finishPoll(jobs);
    }
  }

  /** An empty answer claims that no job exists, so a poll without evidence of that is refused. */
  private void finishWithoutJobs() {
    boolean hasEvidence =
        request.isShort()
            ? subscription.isBacklogEmpty(requiredSequence)
            : canAnswerLongPollEmpty();
    if (hasEvidence && !hasMissedJob) {
      finishPoll(List.of());
      return;
    }
    if (!request.isShort() && !subscription.broker.hasServedPoll(subscription, openedSequence)) {
      // Another node may reach the leaders that this one does not.
      relocate();
    }
    close();
    host.deferCallback(hasMissedJob ? receiver::onMissedJobs : receiver::onUnconfirmedBacklog);
  }

  @Override
  void relocate() {
    host.deferCallback(receiver::onRelocation);
  }

  @Override
  void shutDown() {
    relocate();
    finishWithoutJobs();
  }

  private void finishPoll(List<LeasedJob> jobs) {
    subscription.polling.changeActivity(this, jobs.size());
    close();
    WorkerReport.deliverJobs(host, this, jobs, receiver::onMissedJobs);
  }

  @Override
  public void close() {
    timer.cancel();
    super.close();
  }
}
