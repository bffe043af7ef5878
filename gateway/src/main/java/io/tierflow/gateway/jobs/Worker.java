package io.tierflow.gateway.jobs;

/** A poll or stream of one subscription. */
abstract class Worker implements JobHandle {
  final Subscription subscription;
  final JobReceiver receiver;
  final WriteBudget.Account account;

  /** The worker's name in the sets of {@code WorkerMix}. */
  final long nameBit;

  /** The capacity that the subscription's total includes. */
  int countedCapacity;

  /** When the first lease expires among the jobs that it has taken last. */
  long takenJobsExpiryNanos;

  private boolean isClosed;
  private boolean isSuspended;
  private long bufferedBytes;

  Worker(Subscription subscription, JobReceiver receiver, boolean isStreaming) {
    this.subscription = subscription;
    this.receiver = receiver;
    nameBit = 1L << Math.floorMod(receiver.getWorkerName().hashCode(), Long.SIZE);
    account = new WriteBudget.Account(subscription.selection.jobType(), isStreaming);
  }

  /** Returns how many more jobs the worker accepts, if it is open and its client is reading. */
  abstract int getFreeCapacity();

  /** Returns false if the worker is known to be working on a job. */
  abstract boolean isIdle();

  /** Returns how long a held job may wait for others, so that one response carries them all. */
  long getGatherNanos() {
    return 0;
  }

  /** Returns whether its response must have all existing jobs that fit. */
  boolean needsAllJobs() {
    return false;
  }

  /** Returns whether a cancelled job uses capacity until its result arrives, or its timeout. */
  boolean countsCancelledJobs() {
    return false;
  }

  /**
   * Returns whether a job may stop using capacity without its partition's answer. {@code hasResult}
   * is true if the worker has sent a result for the job through any gateway.
   */
  boolean permitsUnconfirmedJobEnd(boolean hasResult) {
    return false;
  }

  /** Returns whether the worker's name is in {@code names}, a set of {@code WorkerMix}. */
  final boolean isNamedIn(long names) {
    return (names & nameBit) != 0;
  }

  /** Takes some of the subscription's held jobs. */
  abstract void takeJobs();

  /** One of the worker's jobs has ended, {@code durationNanos} after its delivery. */
  abstract void finishJob(long durationNanos);

  /** Makes the worker reconnect, without interrupting its work. */
  abstract void relocate();

  /** Closes the worker and notifies its receiver. */
  abstract void shutDown();

  final int getCapacity() {
    return isClosed
            || isSuspended
            || bufferedBytes > 0
            || subscription.broker.writeBudget.isFull(account)
        ? 0
        : getFreeCapacity();
  }

  final boolean isClosed() {
    return isClosed;
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      subscription.removeWorker(this);
    }
  }

  @Override
  public final void setSuspended(boolean suspends) {
    isSuspended = suspends;
    subscription.updateCapacity(this);
  }

  @Override
  public final void setBufferedBytes(long sizeBytes) {
    if (sizeBytes != bufferedBytes) {
      bufferedBytes = sizeBytes;
      subscription.broker.recordBufferedBytes(this, sizeBytes);
      subscription.updateCapacity(this);
    }
  }
}
