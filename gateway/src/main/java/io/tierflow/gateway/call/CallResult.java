package io.tierflow.gateway.call;

import io.tierflow.protocol.schema.Response;

/**
 * The end of a call.
 *
 * @param response the partition's answer; if the gateway ended the call, only its error message
 */
public record CallResult(Outcome outcome, Response response) {
  public static CallResult createFailure(Outcome outcome, String message) {
    return new CallResult(outcome, Response.newBuilder().setErrorMessage(message).build());
  }

  public boolean isOk() {
    return outcome == Outcome.OK;
  }
}
