package io.tierflow.gateway.core;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.call.Requests;
import io.tierflow.gateway.call.ResultCallback;
import io.tierflow.gateway.routing.CoreContext;
import io.tierflow.gateway.routing.RequestRouter;
import io.tierflow.protocol.schema.AwaitResult;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.Request;

/**
 * The calls whose outcome follows their command's response: a creation with result, and a change of
 * a user task with listeners. The wait is a second request, which is safe to repeat at any leader.
 */
final class ResultWaits {
  /** The router exempts waits from its limits, and bounds only those of creations. */
  private static final int MAX_TASK_WAIT_COUNT = 10_000;

  private static final String LISTENERS_PENDING =
      "The change was accepted, but the user task's listeners have not ended in time. They still"
          + " apply or deny it. Check the task's state, incidents and workers";

  private final CoreContext context;
  private final RequestRouter router;
  private int taskWaitCount;

  ResultWaits(CoreContext context, RequestRouter router) {
    this.context = context;
    this.router = router;
  }

  void createWithResult(Request request, long timeoutMillis, ResultCallback callback) {
    long deadlineMillis = getMonotonicMillis() + timeoutMillis;
    Request.Builder creation = request.toBuilder();
    creation.getCreateInstanceBuilder().setStoreResult(true);
    router.submitCall(
        creation.build(),
        timeoutMillis,
        callback.deriveCallback(result -> {
          if (result.isOk() && !result.response().getInstance().getCompleted()) {
            long instanceKey = result.response().getInstance().getInstanceKey();
            startWait(
                AwaitResult.newBuilder().setInstanceKey(instanceKey),
                deadlineMillis,
                callback.deriveCallback(
                    outcome -> callback.accept(translateAwaitFailure(instanceKey, outcome))));
          } else {
            callback.accept(checkResultIsComplete(result));
          }
        }));
  }

  /** Submits a request whose target may be a user task with listeners. */
  void changeTask(Request request, long timeoutMillis, ResultCallback callback) {
    long deadlineMillis =
        getMonotonicMillis() + Math.min(timeoutMillis, GatewayCore.MAX_WAIT_MILLIS);
    long taskKey = Requests.getTargetKey(request);
    // Clients repeat a call after a timeout by themselves, which could overwrite a later change.
    CallResult timeout =
        CallResult.createFailure(
            Requests.isSafeToRepeat(request, timeoutMillis)
                ? Outcome.RESULT_TIMEOUT
                : Outcome.UNKNOWN,
            LISTENERS_PENDING);
    router.submitCall(
        request,
        timeoutMillis,
        callback.deriveCallback(
            result -> continueChange(taskKey, result, timeout, deadlineMillis, callback)));
  }

  private void continueChange(
      long taskKey,
      CallResult result,
      CallResult timeout,
      long deadlineMillis,
      ResultCallback callback) {
    if (!result.response().getIsPending()) {
      callback.accept(result);
    } else if (taskWaitCount >= MAX_TASK_WAIT_COUNT) {
      callback.accept(timeout);
    } else {
      taskWaitCount++;
      long pendingKey = result.response().getKey();
      startWait(
          AwaitResult.newBuilder().setInstanceKey(taskKey).setPendingKey(pendingKey),
          deadlineMillis,
          callback.deriveCallback(next -> {
            taskWaitCount--;
            // A failure of the wait has no key, and must not look like a refusal of the change.
            boolean isOfChange = next.response().getKey() == pendingKey;
            continueChange(taskKey, isOfChange ? next : timeout, timeout, deadlineMillis, callback);
          }));
    }
  }

  private void startWait(AwaitResult.Builder wait, long deadlineMillis, ResultCallback callback) {
    router.startCall(
        Requests.addressToSlot(Request.newBuilder().setAwaitResult(wait)),
        deadlineMillis - getMonotonicMillis(),
        callback);
  }

  private long getMonotonicMillis() {
    return NANOSECONDS.toMillis(context.getNanos());
  }

  private static CallResult checkResultIsComplete(CallResult result) {
    InstanceView instance = result.response().getInstance();
    return instance.getResultOmissionCause().isEmpty()
        ? result
        : CallResult.createFailure(
            Outcome.RESULT_TOO_LARGE,
            "Process instance %d completed, but %s. Select fewer with fetchVariables"
                .formatted(instance.getInstanceKey(), instance.getResultOmissionCause()));
  }

  /** The instance was created, so the call must not look unapplied or safe to retry. */
  private static CallResult translateAwaitFailure(long instanceKey, CallResult result) {
    String cause =
        switch (result.outcome()) {
          case UNAVAILABLE, OVERLOADED -> "has not ended in time";
          case INTERNAL -> "reading its result failed";
          // Only the stored outcome of a cancelled instance has a key.
          case NOT_FOUND ->
              result.response().getKey() == 0
                  ? "its result expired before this node could read it"
                  : null;
          default -> null;
        };
    return cause == null
        ? checkResultIsComplete(result)
        : CallResult.createFailure(
            Outcome.RESULT_TIMEOUT,
            "Process instance " + instanceKey + " was created, but " + cause);
  }
}
