package io.tierflow.gateway.rest;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.gateway.api.CallOptions;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.http.HttpCall;
import io.tierflow.gateway.http.HttpReply;
import io.tierflow.gateway.http.HttpRoute;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.gateway.validation.InvalidRequestException;
import io.tierflow.protocol.schema.Response;
import java.util.function.Consumer;
import java.util.function.Function;

/** What all REST endpoints share: options, statuses and the refusal of invalid requests. */
final class RestCalls {
  /** HTTP carries no deadline. This is just below the Java client's timeout of 10 seconds. */
  private static final long TIMEOUT_MILLIS = 9_500;

  private RestCalls() {}

  /** {@code handler} may throw InvalidRequestException. */
  static HttpRoute createRoute(String method, String path, HttpRoute.Handler handler) {
    return new HttpRoute(
        method,
        "/v2" + path,
        call -> {
          try {
            handler.handleCall(call);
          } catch (InvalidRequestException e) {
            sendFailure(
                call,
                CallResult.createFailure(Outcome.INVALID_ARGUMENT, String.valueOf(e.getMessage())));
          }
        });
  }

  static CallOptions getOptions(HttpCall call) {
    return new CallOptions(
        TIMEOUT_MILLIS, call.getHeader(CallOptions.IDEMPOTENCY_KEY), () -> !call.isConnected());
  }

  static <T> T parseBody(HttpCall call, Function<JsonBody, T> parser) {
    JsonBody body = new JsonBody(call.getBody());
    T parsed = parser.apply(body);
    body.rejectUnreadFields();
    return parsed;
  }

  static long getPathKey(HttpCall call) {
    return Checks.parseLong("The key in the path", call.getPathParameter(0));
  }

  static Consumer<CallResult> createResponder(
      HttpCall call, Function<Response, JsonNode> translation) {
    return result ->
        sendResult(call, result, response -> HttpReply.createJson(translation.apply(response)));
  }

  static void sendResult(
      HttpCall call, CallResult result, Function<Response, HttpReply> translation) {
    if (result.isOk()) {
      call.respond(translation.apply(result.response()));
    } else {
      sendFailure(call, result);
    }
  }

  static void sendFailure(HttpCall call, CallResult failure) {
    String detail = failure.response().getErrorMessage();
    switch (failure.outcome()) {
      case INVALID_ARGUMENT -> call.respondWithProblem(400, "INVALID_ARGUMENT", detail);
      case NOT_FOUND -> call.respondWithProblem(404, "NOT_FOUND", detail);
      case ALREADY_EXISTS -> call.respondWithProblem(409, "ALREADY_EXISTS", detail);
      case FAILED_PRECONDITION -> call.respondWithProblem(409, "INVALID_STATE", detail);
      case OVERLOADED -> call.respondWithProblem(503, "RESOURCE_EXHAUSTED", detail);
      case UNAVAILABLE -> call.respondWithProblem(503, "UNAVAILABLE", detail);
      case UNKNOWN, RESULT_TIMEOUT -> call.respondWithProblem(504, "DEADLINE_EXCEEDED", detail);
      case RESULT_TOO_LARGE -> call.respondWithProblem(507, "RESULT_TOO_LARGE", detail);
      case INTERNAL, OK -> call.respondWithProblem(500, "INTERNAL", detail);
    }
  }
}
