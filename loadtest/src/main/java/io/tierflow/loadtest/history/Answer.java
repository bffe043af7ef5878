package io.tierflow.loadtest.history;

import io.grpc.Status;

/**
 * The final answer to a call.
 *
 * @param followsUnknownOutcome whether an earlier attempt of this call may have been applied
 */
public record Answer(Status status, boolean followsUnknownOutcome) {
  public boolean hasCode(Status.Code code) {
    return status.getCode() == code;
  }

  /** Whether the cluster stated that it did not apply the command. */
  public boolean isRefused() {
    return hasCode(Status.Code.RESOURCE_EXHAUSTED) || hasCode(Status.Code.UNAVAILABLE);
  }

  /** Whether a message with an id is known to be published. */
  public boolean isPublished() {
    return status.isOk() || (followsUnknownOutcome && hasCode(Status.Code.ALREADY_EXISTS));
  }

  @Override
  public String toString() {
    return status.getCode() + " (" + status.getDescription() + ")";
  }
}
