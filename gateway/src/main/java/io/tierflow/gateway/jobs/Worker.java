package io.tierflow.gateway.jobs;

/** A poll or stream of one subscription. */
abstract class Worker implements JobHandle {
  final Subscription subscription;
  final JobReceiver receiver;

  /** The capacity that the subscription's total includes. */
  int countedCapacity;

  private boolean isClosed;
  private boolean isReady = true;

  Worker(Subscription subscription, JobReceiver receiver) {
    this.subscription = subscription;
    this.receiver = receiver;
  }

  /** Returns how many more jobs the worker accepts, if it is open and ready. */
  abstract int getFreeCapacity();

  /** Takes some of the subscription's held jobs. Returns false to wait for more of them. */
  abstract boolean takeJobs();

  /** Closes the worker and notifies its receiver. */
  abstract void shutDown();

  final int getCapacity() {
    return isClosed || !isReady ? 0 : getFreeCapacity();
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
  public final void setReady(boolean newIsReady) {
    isReady = newIsReady;
    subscription.updateCapacity(this);
  }
}
