package io.tierflow.gateway.routing;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.Restores;
import io.tierflow.protocol.schema.Metadata;
import org.jspecify.annotations.Nullable;

/** The results of calls that no partition has answered. */
public final class RoutingFailures {
  // Messages of outcomes that are safe to retry avoid the word "partition", which makes the Node.js
  // SDK give up.
  public static final CallResult OVERLOADED =
      CallResult.createFailure(
          Outcome.OVERLOADED,
          "The cluster is overloaded. The request was not applied; retry later");
  public static final CallResult TOO_MANY_LARGE_CALLS =
      CallResult.createFailure(
          Outcome.OVERLOADED,
          "The node queues at most %d MiB of requests over %d KiB. This one was not applied; retry later"
              .formatted(
                  LargeCallQueue.MAX_WAITING_BYTES >> 20, LargeCallQueue.MIN_CALL_BYTES >> 10));
  static final CallResult DISK_FULL =
      CallResult.createFailure(
          Outcome.OVERLOADED, "A node's disk is nearly full. The request was not applied");

  /** The refusal precedes the lookup of a stored result. */
  static final CallResult DISK_FULL_WITH_KEY =
      CallResult.createFailure(
          Outcome.OVERLOADED,
          "A node's disk is nearly full. This call had no effect, but an earlier one with its"
              + " idempotency-key may have. Retry with the same key");

  static final CallResult UNAVAILABLE =
      CallResult.createFailure(
          Outcome.UNAVAILABLE,
          "No leader answered before the timeout. The request was not applied");
  private static final String UNCONFIRMED =
      "The outcome is unknown: no leader confirmed the request in time, and it may have been applied. ";
  static final CallResult UNKNOWN =
      CallResult.createFailure(
          Outcome.UNKNOWN,
          UNCONFIRMED + "A retry is safe only if both calls have the same idempotency-key");
  public static final CallResult NOT_JOINED =
      CallResult.createFailure(Outcome.UNAVAILABLE, "This node has not joined a cluster");

  static final CallResult RESTORING =
      CallResult.createFailure(
          Outcome.UNAVAILABLE,
          "The cluster is being restored, and serves after 'tierflow restore finish'");

  static final CallResult STANDBY =
      CallResult.createFailure(
          Outcome.UNAVAILABLE,
          "The cluster is a standby, and serves after 'tierflow standby promote'");
  static final CallResult FENCED =
      CallResult.createFailure(
          Outcome.UNAVAILABLE,
          "The cluster's standby is promoted. The request was not applied; send it to the standby");
  public static final CallResult NO_LEASE =
      CallResult.createFailure(
          Outcome.UNAVAILABLE,
          "This node has no lease from the log archive's store, so a standby may have taken over");
  static final CallResult UNREACHABLE =
      CallResult.createFailure(
          Outcome.UNAVAILABLE,
          "This node cannot reach the replicas for this request. It was not applied; try another node");

  private RoutingFailures() {}

  /** Returns the result of every call while the cluster serves none, or else null. */
  public static @Nullable CallResult findClusterRefusal(Metadata metadata) {
    if (Restores.isPausing(metadata.getRestore())) {
      return metadata.getRestore().hasStandby() ? STANDBY : RESTORING;
    }
    return metadata.getBackups().getSuccessorClusterId() == 0 ? null : FENCED;
  }

  /** Returns the result of a call that has timed out and may have been applied. */
  static CallResult createUnknownOutcome(Call call) {
    String hold = call.awaitedInstanceKey == 0 ? "" : ". " + describeHold(call.awaitedInstanceKey);
    return call.isSafeToRepeat()
        ? CallResult.createRepeatableTimeout(UNCONFIRMED + "It is safe to repeat" + hold)
        : CallResult.createFailure(Outcome.UNKNOWN, UNKNOWN.response().getErrorMessage() + hold);
  }

  /** Returns {@link #UNAVAILABLE} if {@code awaitedInstanceKey} is 0, or else reports that key. */
  static CallResult createUnavailable(long awaitedInstanceKey) {
    return awaitedInstanceKey == 0
        ? UNAVAILABLE
        : CallResult.createFailure(
            Outcome.UNAVAILABLE,
            "The request timed out and was not applied. " + describeHold(awaitedInstanceKey));
  }

  private static String describeHold(long instanceKey) {
    return "The request waited for an unfinished step of process instance " + instanceKey;
  }
}
