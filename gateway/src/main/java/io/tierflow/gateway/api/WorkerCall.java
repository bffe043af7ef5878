package io.tierflow.gateway.api;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.core.GatewayCore;
import io.tierflow.gateway.jobs.JobBroker;
import io.tierflow.gateway.jobs.JobHandle;
import io.tierflow.gateway.jobs.JobReceiver;
import io.tierflow.protocol.schema.LeasedJob;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects a poll or stream on an I/O thread with its handle on the core's loop. */
public final class WorkerCall {
  private static final CallResult TOO_MANY_WORKERS =
      CallResult.createFailure(
          Outcome.OVERLOADED,
          "The node has reached its limit of workers, of %d combinations of job type, timeout and variables, or of %d MiB of long fetchVariable lists. Use another node"
              .formatted(JobBroker.MAX_SUBSCRIPTIONS, JobBroker.MAX_EXCESS_NAME_BYTES >> 20));
  private static final CallResult UNCONFIRMED_BACKLOG =
      CallResult.createFailure(
          Outcome.UNAVAILABLE,
          "Jobs may exist, but this node could not reach all of them within the poll's time limit."
              + " No job was activated; retry");
  private static final CallResult MISSED_JOBS =
      CallResult.createFailure(
          Outcome.UNAVAILABLE,
          "The poll's jobs could not be sent within their timeout, or their partition did not store"
              + " the worker's name. They are available again; retry, or raise 'timeout'");

  /** Not {@code UNAVAILABLE}, which would promise that the poll has left no lease. */
  static final CallResult UNRETURNED_JOBS =
      CallResult.createRepeatableTimeout(
          "The outcome is unknown: a partition has leased jobs for the poll, and has not confirmed"
              + " their return. They were not sent, and may wait for their timeout; poll again");

  private static final CallResult LATE_ANSWER =
      CallResult.createFailure(
          Outcome.UNAVAILABLE,
          "The poll's jobs arrived after its requestTimeout, and are available again; retry");
  private static final CallResult RECONNECT =
      CallResult.createFailure(
          Outcome.UNAVAILABLE,
          "The node is shutting down, reaches no leader, or has too many of the workers; reconnect");

  /**
   * Smaller writes are not worth a task on the core's loop. gRPC's readiness has this threshold.
   */
  private static final int MIN_REPORTED_BYTES = 32 << 10;

  /** A poll's client may give up this long after the poll should have ended. */
  private static final long MAX_ANSWER_DELAY_MILLIS = 150;

  private final CoreBridge bridge;
  private final ReplyQueue replies;
  private final JobListener listener;

  private final String workerName;
  private final long maxDurationMillis;

  // Confined to the I/O thread.
  private long startNanos;
  private long bufferedBytes;
  private boolean isResultStored;
  private boolean isSuspended;

  /**
   * Relative to {@link #startNanos}. The core's loop writes it before it queues the jobs' reply.
   */
  private long firstLeaseExpiryMillis = Long.MAX_VALUE;

  /** Confined to the core's loop. */
  private @Nullable JobHandle handle;

  /** Opens a worker on the core's loop. */
  interface Opener {
    @Nullable JobHandle openWorker(GatewayCore core, JobReceiver receiver);
  }

  WorkerCall(CoreBridge bridge, JobListener listener, String workerName, long maxDurationMillis) {
    this.workerName = workerName;
    this.bridge = bridge;
    this.maxDurationMillis = maxDurationMillis;
    this.listener = listener;
    replies = bridge.getReplyQueue();
  }

  WorkerCall start(Opener opener) {
    startNanos = System.nanoTime();
    boolean isQueued =
        bridge.offerCall(
            0,
            core -> {
              handle = opener.openWorker(core, new Receiver());
              if (handle == null && !core.isJobDeliveryStopped()) {
                replies.addReply(() -> listener.onFailure(TOO_MANY_WORKERS));
              }
            });
    if (!isQueued) {
      listener.onFailure(ClientApi.QUEUE_FULL);
    }
    return this;
  }

  /** The client has disconnected or cancelled the call, or gets another call's result. */
  public void close() {
    runWithHandle(JobHandle::close);
    reportFlushed();
    listener.onClosed();
  }

  /** {@code jobs} were written, and wait in the node until {@link #reportFlushed}. */
  public void reportBuffered(List<LeasedJob> jobs, boolean isClientBlocked) {
    long sizeBytes = bufferedBytes + jobs.stream().mapToLong(LeasedJob::getSerializedSize).sum();
    if (isClientBlocked || sizeBytes >= MIN_REPORTED_BYTES) {
      bufferedBytes = sizeBytes;
      runWithHandle(open -> open.setBufferedBytes(sizeBytes));
    }
  }

  /** See {@link JobHandle#setSuspended}. */
  public void setSuspended(boolean suspends) {
    if (suspends != isSuspended) {
      isSuspended = suspends;
      runWithHandle(open -> open.setSuspended(suspends));
    }
  }

  public void reportFlushed() {
    if (bufferedBytes > 0) {
      bufferedBytes = 0;
      runWithHandle(open -> open.setBufferedBytes(0));
    }
  }

  /**
   * Makes {@code jobs} available again. They certainly have not reached the client, and will not.
   */
  public void returnJobs(List<LeasedJob> jobs) {
    if (!jobs.isEmpty() && !isResultStored) {
      bridge.runOnCore(core -> core.returnJobs(jobs, () -> {}));
    }
  }

  /** See {@link JobBroker#settleJobs}. */
  void settleJobs(List<LeasedJob> jobs) {
    if (!jobs.isEmpty() && listener.defersSettlement()) {
      bridge.runOnCore(core -> core.settleJobs(jobs));
    }
  }

  /** A repeat of the poll can now get its jobs, so {@link #returnJobs} must keep their leases. */
  void markResultStored() {
    isResultStored = true;
  }

  /** Returns the time until the first deadline of this poll's jobs. Call once they have arrived. */
  long getRemainingLeaseMillis() {
    return firstLeaseExpiryMillis - getElapsedMillis();
  }

  private long getElapsedMillis() {
    return NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  /** Fails the poll after {@code jobs} have been returned, so that a retry finds them. */
  void returnJobsAndFail(List<LeasedJob> jobs, CallResult failure) {
    returnJobsAndRun(jobs, () -> listener.onFailure(failure));
  }

  /**
   * {@code onReturned} runs on the I/O thread once the partitions have answered all returns. During
   * an outage, the poll fails with {@link #UNRETURNED_JOBS} instead.
   */
  void returnJobsAndRun(List<LeasedJob> jobs, Runnable onReturned) {
    if (jobs.isEmpty()) {
      onReturned.run();
    } else {
      bridge.runOnCore(
          core -> core.returnJobs(jobs, () -> replies.addReply(onReturned), new Receiver()));
    }
  }

  private void runWithHandle(Consumer<JobHandle> action) {
    bridge.runOnCore(core -> {
      if (handle != null) {
        action.accept(handle);
      }
    });
  }

  private final class Receiver implements JobReceiver {
    @Override
    public void onLeaseAssigned(long remainingMillis) {
      firstLeaseExpiryMillis =
          Math.min(firstLeaseExpiryMillis, getElapsedMillis() + remainingMillis);
    }

    @Override
    public void onJobs(List<LeasedJob> jobs) {
      replies.addReply(() -> {
        if (!jobs.isEmpty() && getElapsedMillis() - MAX_ANSWER_DELAY_MILLIS > maxDurationMillis) {
          // Jobs in an answer that the client no longer reads would wait for their timeout.
          returnJobsAndFail(jobs, LATE_ANSWER);
        } else {
          listener.writeJobs(jobs, WorkerCall.this);
        }
      });
    }

    @Override
    public boolean defersSettlement() {
      return listener.defersSettlement();
    }

    @Override
    public void onUnconfirmedBacklog() {
      replies.addReply(() -> listener.onFailure(UNCONFIRMED_BACKLOG));
    }

    @Override
    public void onMissedJobs() {
      replies.addReply(() -> listener.onFailure(MISSED_JOBS));
    }

    @Override
    public void onUnreturnedJobs() {
      replies.addReply(() -> listener.onFailure(UNRETURNED_JOBS));
    }

    @Override
    public void onReturnsEnded() {
      replies.addReply(listener::onReturnsEnded);
    }

    @Override
    public void onStreamClosed() {
      onRelocation();
      replies.addReply(() -> listener.onFailure(RECONNECT));
    }

    @Override
    public void onRelocation() {
      replies.addReply(listener::retireConnection);
    }

    @Override
    public String getWorkerName() {
      return workerName;
    }

    @Override
    public boolean canReconnect() {
      return listener.canReconnect();
    }

    @Override
    public void onStalled() {
      replies.addReply(listener::resetConnection);
    }
  }
}
