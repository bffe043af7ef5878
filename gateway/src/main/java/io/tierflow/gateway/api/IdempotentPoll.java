package io.tierflow.gateway.api;

import io.tierflow.gateway.core.CallResult;
import io.tierflow.gateway.core.Outcome;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.PollResult;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.StorePollResult;
import java.util.List;
import java.util.Objects;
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

  private final ClientApi api;
  private final String jobType;
  private final CallOptions options;
  private final JobListener client;

  IdempotentPoll(ClientApi api, String jobType, CallOptions options, JobListener client) {
    this.api = api;
    this.jobType = jobType;
    this.options = options;
    this.client = client;
  }

  /** Answers with the stored result, or starts {@code worker} if there is none. */
  WorkerCall startPoll(WorkerCall worker, WorkerCall.Opener opener) {
    submitCommand(
        StorePollResult.newBuilder(),
        result -> {
          if (result.isOk()) {
            writeStoredJobs(result, worker);
          } else if (result.outcome() != Outcome.NOT_FOUND) {
            client.onFailure(result);
          } else if (!options.isCancelled().getAsBoolean()) {
            worker.start(opener);
          }
        });
    return worker;
  }

  @Override
  public void writeJobs(List<LeasedJob> jobs, WorkerCall worker) {
    PollResult ownResult = PollResult.newBuilder().addAllJobs(jobs).build();
    submitCommand(
        StorePollResult.newBuilder().setResult(ownResult),
        result -> {
          if (result.isOk()) {
            if (!result.response().getPollResult().equals(ownResult)) {
              // A concurrent call with the same key has stored its result first.
              worker.returnJobs(jobs);
            } else if (worker.hasExpiredLease()) {
              // Omitting only the expired jobs would make a repeat's answer differ from this one.
              client.onFailure(EXPIRED_LEASE);
              return;
            }
            writeStoredJobs(result, worker);
          } else if (result.outcome() == Outcome.UNAVAILABLE
              || result.outcome() == Outcome.OVERLOADED) {
            worker.returnJobsAndFail(jobs, result);
          } else {
            client.onFailure(result);
          }
        });
  }

  private void writeStoredJobs(CallResult result, WorkerCall worker) {
    worker.markResultStored();
    client.writeJobs(result.response().getPollResult().getJobsList(), worker);
  }

  private void submitCommand(StorePollResult.Builder command, Consumer<CallResult> callback) {
    int slot = Slots.getSlotOfCorrelationKey(Objects.requireNonNull(options.idempotencyKey()));
    Request request =
        Request.newBuilder().setSlot(slot).setStorePollResult(command.setJobType(jobType)).build();
    api.submitCommand(request, options, callback);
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
