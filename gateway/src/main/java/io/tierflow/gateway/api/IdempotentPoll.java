package io.tierflow.gateway.api;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.gateway.jobs.PollRequest;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.PollClaim;
import io.tierflow.protocol.schema.PollResult;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.StorePollResult;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * A poll with an idempotency key. Its result is stored before the client gets it, and every call
 * with the key gets the first stored result. A lease that may be in that result is never returned.
 *
 * <p>The call has a stored claim on the key while it may hold leases, so that no other call stores
 * a result which denies those jobs. Confined to the call's I/O thread.
 */
final class IdempotentPoll implements JobListener {
  /** Not {@code UNAVAILABLE}, which would promise that no result was stored for the key. */
  private static final CallResult EXPIRED_LEASE =
      CallResult.createFailure(
          Outcome.UNKNOWN,
          "The outcome is unknown: the partition did not confirm the poll's result within the job"
              + " timeout. Poll with a new idempotency-key");

  private static final CallResult FAILED_LOOKUP =
      CallResult.createFailure(
          Outcome.UNAVAILABLE,
          "This node could not read the result of the idempotency-key in time. This call activated"
              + " no job; retry with the same key");

  private static final CallResult CONCURRENT_CALL =
      CallResult.createFailure(
          Outcome.UNAVAILABLE,
          "This call activated no job, but another call with its idempotency-key may have. Retry,"
              + " or poll with a new idempotency-key");

  /** How often a call repeats a claim that a concurrent call with its key excludes. */
  private static final long CLAIM_INTERVAL_MILLIS = 20;

  /** How often a polling call asks for the result of a concurrent call with its key. */
  private static final long LOOKUP_INTERVAL_MILLIS = 500;

  /** A claim covers a poll that starts this long after it was sent. A later one claims again. */
  private static final long MAX_START_DELAY_MILLIS = 10_000;

  private enum State {
    CLAIMING,
    POLLING,
    STORING,
    ENDED
  }

  private final long claimantId = ThreadLocalRandom.current().nextLong();
  private final PollClaim claim;
  private final PollRequest poll;
  private final ClientApi api;
  private final String jobType;
  private final CallOptions options;
  private final JobListener client;
  private State state = State.CLAIMING;

  /** False for the calls that an outage refuses, so that those leave no repeated command. */
  private boolean mayHaveClaim;

  IdempotentPoll(
      ClientApi api,
      JobSelection selection,
      PollRequest poll,
      CallOptions options,
      JobListener client) {
    long leaseMillis = Math.min(selection.timeoutMillis(), Limits.IDEMPOTENCY_RETENTION_MILLIS);
    claim =
        PollClaim.newBuilder()
            .setDurationMillis(MAX_START_DELAY_MILLIS + poll.getMaxDurationMillis() + leaseMillis)
            .setIsShort(poll.isShort())
            .build();
    jobType = selection.jobType();
    this.poll = poll;
    this.api = api;
    this.options = options;
    this.client = client;
  }

  /** Answers with the stored result, or starts {@code worker} if there is none. */
  WorkerCall startPoll(WorkerCall worker, WorkerCall.Opener opener) {
    claimKey(worker, opener, System.nanoTime());
    return worker;
  }

  private void claimKey(WorkerCall worker, WorkerCall.Opener opener, long startNanos) {
    long sentNanos = System.nanoTime();
    long timeoutMillis = options.timeoutMillis() - NANOSECONDS.toMillis(sentNanos - startNanos);
    if (timeoutMillis <= 0 || options.isCancelled().getAsBoolean()) {
      onFailure(FAILED_LOOKUP);
      return;
    }
    submitCommand(
        StorePollResult.newBuilder().setClaim(claim),
        options.withTimeoutMillis(timeoutMillis),
        result -> {
          mayHaveClaim |=
              result.outcome() == Outcome.NOT_FOUND || result.outcome() == Outcome.UNKNOWN;
          switch (result.outcome()) {
            case OK -> writeStoredJobs(result, worker);
            case NOT_FOUND -> {
              if (options.isCancelled().getAsBoolean()) {
                releaseClaim();
              } else if (NANOSECONDS.toMillis(System.nanoTime() - sentNanos)
                  > MAX_START_DELAY_MILLIS) {
                claimKey(worker, opener, startNanos);
              } else {
                state = State.POLLING;
                worker.start(opener);
                scheduleLookup(worker);
              }
            }
            case ALREADY_EXISTS ->
                api.getReplyQueue()
                    .scheduleOnIoThread(
                        CLAIM_INTERVAL_MILLIS, () -> claimKey(worker, opener, startNanos));
            case UNAVAILABLE, UNKNOWN -> {
              // Another node may reach the leader that this one does not.
              client.retireConnection();
              onFailure(FAILED_LOOKUP);
            }
            default -> onFailure(result);
          }
        });
  }

  private void scheduleLookup(WorkerCall worker) {
    api.getReplyQueue().scheduleOnIoThread(LOOKUP_INTERVAL_MILLIS, () -> lookUpResult(worker));
  }

  private void lookUpResult(WorkerCall worker) {
    if (state != State.POLLING) {
      return;
    }
    submitCommand(
        StorePollResult.newBuilder(),
        options,
        result -> {
          if (!result.isOk()) {
            scheduleLookup(worker);
          } else if (state == State.POLLING) {
            state = State.ENDED;
            worker.close();
            writeStoredJobs(result, worker);
          }
        });
  }

  @Override
  public void writeJobs(List<LeasedJob> jobs, WorkerCall worker) {
    if (state == State.ENDED) {
      worker.returnJobsAndRun(jobs, () -> {});
      return;
    }
    state = State.STORING;
    PollResult ownResult = PollResult.newBuilder().addAllJobs(jobs).build();
    StorePollResult.Builder command =
        StorePollResult.newBuilder()
            .setResult(ownResult)
            .setImpliesEmptyBacklog(poll.isImmediate() && jobs.size() < poll.maxJobs());
    submitCommand(
        command,
        options,
        result -> {
          if (result.outcome() == Outcome.ALREADY_EXISTS) {
            worker.returnJobsAndRun(jobs, () -> handleConflict(worker, !jobs.isEmpty()));
            return;
          }
          if (isOtherResult(result, ownResult)) {
            // A concurrent call with the same key has stored its result first.
            worker.returnJobsAndRun(jobs, () -> writeStoredJobs(result, worker));
            return;
          }
          if (result.outcome() == Outcome.UNAVAILABLE
              || result.outcome() == Outcome.OVERLOADED
              || (!result.isOk() && jobs.isEmpty())) {
            worker.returnJobsAndFail(jobs, result);
            return;
          }
          worker.settleJobs(jobs);
          if (!result.isOk()) {
            // The call keeps its leases, and therefore its claim.
            storeResultAgain(command, worker);
            client.onFailure(result);
          } else if (worker.getRemainingLeaseMillis() <= 0) {
            // Omitting only the expired jobs would make a repeat's answer differ from this one.
            client.onFailure(EXPIRED_LEASE);
          } else {
            writeStoredJobs(result, worker);
          }
        });
  }

  /**
   * Repeats {@code command} after its call has failed, while its leases last. Until the partition
   * has decided on it, the call's claim makes other calls with the key fail.
   */
  private void storeResultAgain(StorePollResult.Builder command, WorkerCall worker) {
    state = State.ENDED;
    long timeoutMillis = Math.min(worker.getRemainingLeaseMillis(), Limits.MAX_RETRY_MILLIS);
    if (timeoutMillis <= 0) {
      return;
    }
    PollResult ownResult = command.getResult();
    submitDetachedCommand(
        command,
        timeoutMillis,
        result -> {
          if (result.outcome() == Outcome.ALREADY_EXISTS || isOtherResult(result, ownResult)) {
            worker.returnJobsAndRun(ownResult.getJobsList(), this::releaseClaim);
          }
        });
  }

  private static boolean isOtherResult(CallResult result, PollResult ownResult) {
    return result.isOk() && !result.response().getPollResult().equals(ownResult);
  }

  /** The partition has ended the claim of an empty result itself. */
  private void handleConflict(WorkerCall worker, boolean hasReturnedJobs) {
    if (hasReturnedJobs) {
      releaseClaim();
    }
    api.getReplyQueue()
        .scheduleOnIoThread(LOOKUP_INTERVAL_MILLIS, () -> answerAfterConflict(worker));
  }

  /** Of concurrent calls that all end without a job, the last one stores the result. */
  private void answerAfterConflict(WorkerCall worker) {
    submitCommand(
        StorePollResult.newBuilder(),
        options.withTimeoutMillis(LOOKUP_INTERVAL_MILLIS),
        result -> {
          if (result.isOk()) {
            writeStoredJobs(result, worker);
          } else {
            client.onFailure(CONCURRENT_CALL);
          }
        });
  }

  /**
   * A long poll returns its jobs if a concurrent call stores its result first. A short poll has its
   * exclusive claim instead: it waits for an empty backlog, which its own unsettled leases would
   * prevent.
   */
  @Override
  public boolean defersSettlement() {
    return !claim.getIsShort();
  }

  private void writeStoredJobs(CallResult result, WorkerCall worker) {
    state = State.ENDED;
    worker.markResultStored();
    client.writeJobs(result.response().getPollResult().getJobsList(), worker);
  }

  private void submitCommand(
      StorePollResult.Builder command, CallOptions commandOptions, Consumer<CallResult> callback) {
    int slot = Slots.getSlotOfCorrelationKey(Objects.requireNonNull(options.idempotencyKey()));
    command.setJobType(jobType).setClaimantId(claimantId);
    Request request = Request.newBuilder().setSlot(slot).setStorePollResult(command).build();
    api.submitCommand(request, commandOptions, callback);
  }

  /**
   * Submits a command that outlasts the client's deadline and its cancellation. The router refuses
   * it at once during a long outage, so it is submitted again until {@code timeoutMillis} is over.
   */
  private void submitDetachedCommand(
      StorePollResult.Builder command, long timeoutMillis, Consumer<CallResult> callback) {
    long startNanos = System.nanoTime();
    submitCommand(
        command,
        new CallOptions(timeoutMillis, options.idempotencyKey(), () -> false),
        result -> {
          long elapsedMillis = NANOSECONDS.toMillis(System.nanoTime() - startNanos);
          long remainingMillis = timeoutMillis - elapsedMillis - LOOKUP_INTERVAL_MILLIS;
          if (result.outcome() == Outcome.UNAVAILABLE && mayHaveClaim && remainingMillis > 0) {
            api.getReplyQueue()
                .scheduleOnIoThread(
                    LOOKUP_INTERVAL_MILLIS,
                    () -> submitDetachedCommand(command, remainingMillis, callback));
          } else {
            callback.accept(result);
          }
        });
  }

  /** Ends the call. */
  private void releaseClaim() {
    state = State.ENDED;
    submitDetachedCommand(
        StorePollResult.newBuilder().setReleaseClaim(true), Limits.MAX_RETRY_MILLIS, _ -> {});
  }

  @Override
  public void onFailure(CallResult failure) {
    if (state == State.ENDED) {
      return;
    }
    if (failure.equals(WorkerCall.UNRETURNED_JOBS)) {
      // The call may still have leases, and keeps its claim until onReturnsEnded.
      state = State.ENDED;
    } else {
      releaseClaim();
    }
    client.onFailure(failure);
  }

  @Override
  public void onReturnsEnded() {
    releaseClaim();
  }

  /** In the other states, the result of the running command ends the call. */
  @Override
  public void onClosed() {
    if (state == State.POLLING) {
      releaseClaim();
    }
  }

  @Override
  public void retireConnection() {
    client.retireConnection();
  }

  @Override
  public boolean canReconnect() {
    return client.canReconnect();
  }

  @Override
  public void resetConnection() {
    client.resetConnection();
  }
}
