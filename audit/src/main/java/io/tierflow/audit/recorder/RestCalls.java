package io.tierflow.audit.recorder;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.audit.history.Deduplication;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.HistoryFiles;
import io.tierflow.audit.history.Outcome;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Sends the attempts of an operation through REST. */
record RestCalls(Session session, HttpQueries queries) {
  /** The sender stores what {@code keyParser} finds in a successful response as the key. */
  Operation.Sender createSender(
      String path,
      Function<Event.Builder, Map<String, ?>> bodyFactory,
      ToLongFunction<JsonNode> keyParser) {
    return createRequestSender(
        path,
        (request, attempt) ->
            request
                .header("content-type", "application/json")
                .POST(
                    HttpRequest.BodyPublishers.ofString(
                        HistoryFiles.JSON.valueToTree(bodyFactory.apply(attempt)).toString())),
        (body, attempt) -> attempt.setKey(keyParser.applyAsLong(body)));
  }

  /** The same for a GET request. */
  Operation.Sender createReader(String path, ToLongFunction<JsonNode> keyParser) {
    return createReader(path, (body, attempt) -> attempt.setKey(keyParser.applyAsLong(body)));
  }

  /** {@code parser} adds a successful response to the attempt. */
  Operation.Sender createReader(String path, BiConsumer<JsonNode, Event.Builder> parser) {
    return createRequestSender(path, (request, _) -> request.GET(), parser);
  }

  private Operation.Sender createRequestSender(
      String path,
      BiConsumer<HttpRequest.Builder, Event.Builder> methodSetter,
      BiConsumer<JsonNode, Event.Builder> parser) {
    return (stub, attempt) -> {
      long timeoutMillis =
          Objects.requireNonNull(stub.getCallOptions().getDeadline())
              .timeRemaining(TimeUnit.MILLISECONDS);
      HttpRequest.Builder request =
          queries
              .createRequest(attempt.getGatewayIndex(), "/v2" + path)
              .timeout(Duration.ofMillis(Math.max(1, timeoutMillis)));
      methodSetter.accept(request, attempt);
      if (attempt.getDeduplication() == Deduplication.IDEMPOTENCY_KEY) {
        request.header("idempotency-key", session.getIdempotencyKey(attempt));
      }
      attempt.setOutcome(Outcome.UNKNOWN);
      queries
          .sendRequest(request.build())
          .ifPresent(response -> {
            attempt.setOutcome(classifyResponse(response.statusCode(), response.body()));
            if (attempt.getOutcome() == Outcome.OK) {
              parser.accept(Variables.parseJson(response.body()), attempt);
            } else {
              attempt.setDetail(Variables.parseJson(response.body()).path("detail").asText());
            }
          });
    };
  }

  /** Applies the table of statuses in docs/api.md. */
  static Outcome classifyResponse(int statusCode, String body) {
    return switch (statusCode) {
      case 200, 204 -> Outcome.OK;
      case 404 -> Outcome.NOT_FOUND;
      case 409 -> body.contains("ALREADY_EXISTS") ? Outcome.ALREADY_EXISTS : Outcome.REJECTED;
      case 503 -> Outcome.REFUSED;
      case 504 -> Outcome.UNKNOWN;
      default -> Outcome.REJECTED;
    };
  }
}
