package io.tierflow.gateway.call;

import io.tierflow.protocol.schema.Response;

/**
 * The end of a call.
 *
 * @param response the partition's answer; if the gateway ended the call, only its error message
 * @param isSafeToRepeat the call timed out with an unknown outcome, and a repeat has no second
 *     effect
 */
public record CallResult(Outcome outcome, Response response, boolean isSafeToRepeat) {
  public CallResult(Outcome outcome, Response response) {
    this(outcome, response, false);
  }

  public static CallResult createRepeatableTimeout(String message) {
    return new CallResult(
        Outcome.UNKNOWN, createFailure(Outcome.UNKNOWN, message).response(), true);
  }

  public static CallResult createFailure(Outcome outcome, String message) {
    return new CallResult(outcome, Response.newBuilder().setErrorMessage(message).build());
  }

  public boolean isOk() {
    return outcome == Outcome.OK;
  }
}
