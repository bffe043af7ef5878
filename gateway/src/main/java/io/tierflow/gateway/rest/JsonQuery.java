package io.tierflow.gateway.rest;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.gateway.api.CallOptions;
import io.tierflow.gateway.api.ClientApi;
import io.tierflow.gateway.core.CallResult;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A validated query, independent of its transport.
 *
 * @param spansPartitions whether the listing continues beyond the partition of the request's slot
 * @param view renders a successful response
 */
public record JsonQuery(
    Request request, boolean spansPartitions, Function<Response, JsonNode> view) {
  /** Ignores the idempotency key of {@code options}, because a query has no effect. */
  public void submitQuery(ClientApi api, CallOptions options, Consumer<CallResult> callback) {
    if (spansPartitions) {
      api.listRecords(request, options, callback);
    } else {
      api.submitCommand(
          request, new CallOptions(options.timeoutMillis(), null, options.isCancelled()), callback);
    }
  }
}
