package io.tierflow.gateway.api;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.gateway.core.CallResult;
import io.tierflow.gateway.core.Outcome;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.LeasedJob;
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

  /** How often a call asks for the result of a concurrent call with its key. */
  private static final long LOOKUP_INTERVAL_MILLIS = 20;

  private final long claimantId;
  private final boolean isShort;
  private final ClientApi api;
  private final String jobType;
  private final CallOptions options;
  private final JobListener client;

  IdempotentPoll(
      ClientApi api, String jobType, boolean isShort, CallOptions options, JobListener client) {
    // Long polls need not get all existing jobs. With equal ids, they do not wait for each other.
    claimantId = isShort ? ThreadLocalRandom.current().nextLong() : 0;
    this.isShort = isShort;
    this.api = api;
    this.jobType = jobType;
    this.options = options;
    this.client = client;
  }

  /** Answers with the stored result, or starts {@code worker} if there is none. */
  WorkerCall startPoll(WorkerCall worker, WorkerCall.Opener opener) {
    lookUpResult(worker, opener, System.nanoTime());
    return worker;
  }

  private void lookUpResult(WorkerCall worker, WorkerCall.Opener opener, long startNanos) {
    long timeoutMillis =
        options.timeoutMillis() - NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    if (timeoutMillis <= 0 || options.isCancelled().getAsBoolean()) {
      client.onFailure(FAILED_LOOKUP);
      return;
    }
    submitCommand(
        StorePollResult.newBuilder().setClaimantId(claimantId),
        timeoutMillis,
        result -> {
          switch (result.outcome()) {
            case OK -> writeStoredJobs(result, worker);
            case NOT_FOUND -> {
              if (!options.isCancelled().getAsBoolean()) {
                worker.start(opener);
              }
            }
            case ALREADY_EXISTS ->
                api.getReplyQueue()
                    .scheduleOnIoThread(
                        LOOKUP_INTERVAL_MILLIS, () -> lookUpResult(worker, opener, startNanos));
            case UNAVAILABLE, UNKNOWN -> {
              // Another node may reach the leader that this one does not.
              client.retireConnection();
              client.onFailure(FAILED_LOOKUP);
            }
            default -> client.onFailure(result);
          }
        });
  }

  @Override
  public void writeJobs(List<LeasedJob> jobs, WorkerCall worker) {
    PollResult ownResult = PollResult.newBuilder().addAllJobs(jobs).build();
    submitCommand(
        StorePollResult.newBuilder().setResult(ownResult),
        options.timeoutMillis(),
        result -> {
          if (result.isOk() && !result.response().getPollResult().equals(ownResult)) {
            // A concurrent call with the same key has stored its result first.
            worker.returnJobsAndRun(jobs, () -> writeStoredJobs(result, worker));
            return;
          }
          if (result.outcome() == Outcome.UNAVAILABLE || result.outcome() == Outcome.OVERLOADED) {
            worker.returnJobsAndFail(jobs, result);
            return;
          }
          worker.settleJobs(jobs);
          if (!result.isOk()) {
            client.onFailure(result);
          } else if (worker.hasExpiredLease()) {
            // Omitting only the expired jobs would make a repeat's answer differ from this one.
            client.onFailure(EXPIRED_LEASE);
          } else {
            writeStoredJobs(result, worker);
          }
        });
  }

  /**
   * A long poll returns its jobs if a concurrent call stores its result first. A short poll has its
   * claim instead: it waits for an empty backlog, which its own unsettled leases would prevent.
   */
  @Override
  public boolean defersSettlement() {
    return !isShort;
  }

  private void writeStoredJobs(CallResult result, WorkerCall worker) {
    worker.markResultStored();
    client.writeJobs(result.response().getPollResult().getJobsList(), worker);
  }

  private void submitCommand(
      StorePollResult.Builder command, long timeoutMillis, Consumer<CallResult> callback) {
    int slot = Slots.getSlotOfCorrelationKey(Objects.requireNonNull(options.idempotencyKey()));
    Request request =
        Request.newBuilder().setSlot(slot).setStorePollResult(command.setJobType(jobType)).build();
    api.submitCommand(request, options.withTimeoutMillis(timeoutMillis), callback);
  }

  @Override
  public void onFailure(CallResult failure) {
    client.onFailure(failure);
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
