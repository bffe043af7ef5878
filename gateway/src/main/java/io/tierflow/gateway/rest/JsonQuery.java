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
 * @param view renders a successful response
 */
public record JsonQuery(Submitter submitter, Function<Response, JsonNode> view) {
  /** Calls {@code callback} once, on the caller's I/O thread. */
  interface Submitter {
    void submitQuery(ClientApi api, CallOptions options, Consumer<CallResult> callback);
  }

  JsonQuery(Request request, Function<Response, JsonNode> view) {
    this(request, UnaryOperator.identity(), view);
  }

  /** {@code check} may replace a result by a failure. */
  JsonQuery(Request request, UnaryOperator<CallResult> check, Function<Response, JsonNode> view) {
    this(
        (api, options, callback) ->
            submitRequest(api, request, options, result -> callback.accept(check.apply(result))),
        view);
  }

  public void submitQuery(ClientApi api, CallOptions options, Consumer<CallResult> callback) {
    submitter.submitQuery(api, options, callback);
  }

  /** Ignores the idempotency key of {@code options}, because a query has no effect. */
  private static void submitRequest(
      ClientApi api, Request request, CallOptions options, Consumer<CallResult> callback) {
    if (request.hasListIncidents() || request.hasListUserTasks()) {
      api.listRecords(request, options, callback);
    } else {
      api.submitCommand(
          request, new CallOptions(options.timeoutMillis(), null, options.isCancelled()), callback);
    }
  }
}
