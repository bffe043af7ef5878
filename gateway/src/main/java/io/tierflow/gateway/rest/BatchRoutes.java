package io.tierflow.gateway.rest;

import static io.tierflow.gateway.validation.RepairRequests.MAX_INSTRUCTION_COUNT;
import static java.util.Objects.requireNonNull;

import io.tierflow.gateway.api.BatchCalls;
import io.tierflow.gateway.api.ClientApi;
import io.tierflow.gateway.http.HttpCall;
import io.tierflow.gateway.http.HttpReply;
import io.tierflow.gateway.http.HttpRoute;
import io.tierflow.gateway.validation.BatchRequests;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.gateway.validation.RepairRequests;
import io.tierflow.protocol.schema.BatchDefinition;
import io.tierflow.protocol.schema.BatchItem;
import io.tierflow.protocol.schema.BatchMode;
import io.tierflow.protocol.schema.BatchQuery;
import io.tierflow.protocol.schema.BatchView;
import io.tierflow.protocol.schema.ElementMove;
import io.tierflow.protocol.schema.FilterCondition;
import io.tierflow.protocol.schema.InstanceFilter;
import io.tierflow.protocol.schema.Modification;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/** The REST endpoints of batch operations. They read the partitions, and not the index. */
public record BatchRoutes(ClientApi api) {
  private static final String KEY = "batchOperationKey";

  private static final Map<String, Comparator<BatchView>> ORDER_BY_FIELD =
      Map.of(
          KEY,
          Comparator.comparingLong(BatchView::getBatchKey),
          "operationType",
          Comparator.comparing(batch -> batch.getType().name()),
          "state",
          Comparator.comparing(batch -> batch.getState().name()),
          "startDate",
          Comparator.comparingLong(BatchView::getStartTimeMillis),
          "endDate",
          Comparator.comparingLong(BatchView::getEndTimeMillis));

  List<HttpRoute> createRoutes() {
    RestQueries queries = new RestQueries(api);
    return List.of(
        createStartRoute("/cancellation", (_, body) -> parseDefinition(body).setCancel(true)),
        createStartRoute(
            "/incident-resolution",
            (_, body) -> parseDefinition(body).setResolveWithRetries(takeRetries(body))),
        createStartRoute("/{}/incident-resolution", this::parseInstanceResolution),
        createStartRoute(
            "/migration",
            (_, body) ->
                parseDefinition(body)
                    .setMigrate(RepairParsers.parsePlan(body.takeObject("migrationPlan")))),
        createStartRoute(
            "/modification", (_, body) -> parseDefinition(body).setModify(parseModification(body))),
        createModeRoute("/suspension", BatchMode.SUSPEND),
        createModeRoute("/resumption", BatchMode.RUN),
        createModeRoute("/cancellation", BatchMode.CANCEL),
        createModeRoute("/deletion", BatchMode.DELETE),
        queries.createRoute(
            "GET", "/batch-operations/{}", call -> getBatch(RestCalls.getPathKey(call))),
        queries.createRoute(
            "POST", "/batch-operations/search", call -> searchBatches(call.getBody())),
        queries.createRoute(
            "POST", "/batch-operation-items/search", call -> searchItems(call.getBody())));
  }

  public static JsonQuery getBatch(long batchKey) {
    return new JsonQuery(
        BatchCalls.createQuery(requireBatchKey(batchKey)),
        response -> BatchViews.describeBatch(response.getBatchAnswer().getBatches(0)));
  }

  public static JsonQuery searchBatches(byte[] document) {
    JsonBody body = new JsonBody(document);
    JsonBody filter = body.takeFilter();
    Predicate<String> keyTest = filter.takeTextTest(KEY);
    Predicate<String> typeTest = filter.takeTextTest("operationType");
    Predicate<String> stateTest = filter.takeTextTest("state");
    Comparator<BatchView> order = (_, _) -> 0;
    for (JsonBody sort : body.takeItems("sort", ORDER_BY_FIELD.size())) {
      String field = sort.takeString("field");
      Checks.requireCondition(ORDER_BY_FIELD.containsKey(field), "sort.field cannot be " + field);
      Comparator<BatchView> next = requireNonNull(ORDER_BY_FIELD.get(field));
      order = order.thenComparing(RestParsers.parseIsDescending(sort) ? next.reversed() : next);
    }
    OffsetPage page = OffsetPage.parsePage(body.takeObject("page"));
    body.rejectUnreadFields();
    Comparator<BatchView> finalOrder = order;
    return new JsonQuery(
        BatchCalls.createQuery(0),
        response ->
            page.describePage(
                response.getBatchAnswer().getBatchesList().stream()
                    .filter(batch ->
                        keyTest.test(Long.toString(batch.getBatchKey()))
                            && typeTest.test(batch.getType().name())
                            && stateTest.test(batch.getState().name()))
                    .sorted(finalOrder)
                    .toList(),
                BatchViews::describeBatch));
  }

  public static JsonQuery searchItems(byte[] document) {
    JsonBody body = new JsonBody(document);
    JsonBody filter = body.takeFilter();
    JsonBody page = body.takeObject("page");
    String keyText = filter.takeCondition(KEY);
    Checks.requireCondition(keyText != null, "filter.batchOperationKey is required");
    BatchQuery.Items.Builder items =
        BatchQuery.Items.newBuilder()
            .setBatchKey(
                requireBatchKey(Checks.parseLong("filter." + KEY, requireNonNull(keyText))))
            .setLimit(RestQueries.takeLimit(page))
            .setAfter(BatchViews.parseCursor(page.takeString("after")));
    String state = filter.takeCondition("state");
    if (state != null) {
      Checks.requireCondition(
          state.matches("COMPLETED|FAILED"), "filter.state can only be COMPLETED or FAILED");
      items.setState(BatchItem.State.valueOf(state));
    }
    body.rejectUnreadFields();
    BatchQuery.Items query = items.build();
    return new JsonQuery(
        (api, options, callback) -> BatchCalls.startCall(api, options, callback).listItems(query),
        response -> BatchViews.describeItems(query, response.getBatchAnswer()));
  }

  private static long requireBatchKey(long key) {
    Checks.requireCondition(key > 0, "The key of a batch operation must be positive");
    return key;
  }

  private HttpRoute createStartRoute(
      String suffix, BiFunction<HttpCall, JsonBody, BatchDefinition.Builder> parser) {
    return RestCalls.createRoute(
        "POST",
        "/process-instances" + suffix,
        call ->
            BatchCalls.startCall(
                    api,
                    RestCalls.getOptions(call),
                    RestCalls.createResponder(
                        call,
                        response ->
                            BatchViews.describeCreation(response.getBatchAnswer().getBatches(0))))
                .createBatch(RestCalls.parseBody(call, body -> parser.apply(call, body)).build()));
  }

  private HttpRoute createModeRoute(String suffix, BatchMode mode) {
    return RestCalls.createRoute(
        "POST",
        "/batch-operations/{}" + suffix,
        call ->
            api.submitCommand(
                BatchRequests.setMode(RestCalls.getPathKey(call), mode),
                RestCalls.getOptions(call),
                result -> RestCalls.sendResult(call, result, _ -> HttpReply.NO_CONTENT)));
  }

  private static BatchDefinition.Builder parseDefinition(JsonBody body) {
    return BatchDefinition.newBuilder()
        .setFilter(BatchFilters.takeFilter(body))
        .setIsDryRun(body.takeBoolean("dryRun"));
  }

  private BatchDefinition.Builder parseInstanceResolution(HttpCall call, JsonBody body) {
    return BatchDefinition.newBuilder()
        .setResolveWithRetries(takeRetries(body))
        .setIncludesCalledInstances(true)
        .setFilter(
            InstanceFilter.newBuilder()
                .addConditions(
                    BatchFilters.createEquality(
                        FilterCondition.Field.INSTANCE_KEY, RestCalls.getPathKey(call))));
  }

  private static int takeRetries(JsonBody body) {
    return body.hasField("retries") ? body.takeInt("retries") : 1;
  }

  private static Modification.Builder parseModification(JsonBody body) {
    Modification.Builder modification = RepairParsers.parseInstructionsWithoutMoves(body);
    for (JsonBody move : body.takeItems("moveInstructions", MAX_INSTRUCTION_COUNT)) {
      modification
          .addMovesBuilder()
          .setSource(RepairRequests.createSelector(0, move.takeString("sourceElementId")))
          .setTarget(RepairParsers.parseActivation(move, "targetElementId"))
          .setAncestorRule(ElementMove.AncestorRule.INFERRED);
    }
    return modification;
  }
}
