package io.tierflow.gateway.rest;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.gateway.api.CallOptions;
import io.tierflow.gateway.api.ClientApi;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * A validated query, independent of its transport.
 *
 * @param check may replace a result by a failure
 * @param view renders a successful response
 */
public record JsonQuery(
    Request request, UnaryOperator<CallResult> check, Function<Response, JsonNode> view) {
  JsonQuery(Request request, Function<Response, JsonNode> view) {
    this(request, UnaryOperator.identity(), view);
  }

  /** Ignores the idempotency key of {@code options}, because a query has no effect. */
  public void submitQuery(ClientApi api, CallOptions options, Consumer<CallResult> callback) {
    Consumer<CallResult> checking = result -> callback.accept(check.apply(result));
    if (request.hasListIncidents() || request.hasListUserTasks()) {
      api.listRecords(request, options, checking);
    } else {
      api.submitCommand(
          request, new CallOptions(options.timeoutMillis(), null, options.isCancelled()), checking);
    }
  }
}
