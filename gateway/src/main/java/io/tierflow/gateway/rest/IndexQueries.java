package io.tierflow.gateway.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.protobuf.ByteString;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.http.HttpRoute;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.gateway.validation.InvalidRequestException;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.SearchQuery;
import io.tierflow.protocol.schema.SearchQuery.Entity;
import io.tierflow.protocol.schema.SearchQuery.Kind;
import java.util.List;
import java.util.function.Function;

/** The queries that the history index answers. They are eventually consistent. */
public final class IndexQueries {
  private IndexQueries() {}

  static List<HttpRoute> createRoutes(RestQueries queries) {
    return List.of(
        createSearchRoute(queries, "/element-instances", Entity.ELEMENT_INSTANCE),
        createSearchRoute(queries, "/variables", Entity.VARIABLE),
        createSearchRoute(queries, "/jobs", Entity.JOB),
        createSearchRoute(queries, "/operations", Entity.OPERATION),
        createItemRoute(queries, "/element-instances", Entity.ELEMENT_INSTANCE),
        createItemRoute(queries, "/variables", Entity.VARIABLE),
        createItemRoute(queries, "/incidents", Entity.INCIDENT),
        queries.createRoute(
            "POST",
            "/process-instances/{}/incidents/search",
            call ->
                createQuery(
                    startQuery(Kind.SEARCH_CALL_TREE, call.getBody())
                        .setEntity(Entity.INCIDENT)
                        .setKey(RestCalls.getPathKey(call)))),
        queries.createRoute(
            "POST",
            "/process-definitions/statistics/process-instances",
            call -> createQuery(startQuery(Kind.COUNT_BY_PROCESS, call.getBody()))),
        queries.createRoute(
            "POST",
            "/process-definitions/statistics/process-instances-by-version",
            call -> createQuery(startQuery(Kind.COUNT_BY_VERSION, call.getBody()))),
        queries.createRoute(
            "POST",
            "/process-definitions/{}/statistics/element-instances",
            call ->
                createQuery(
                    startQuery(Kind.COUNT_DEFINITION_ELEMENTS, call.getBody())
                        .setKey(RestCalls.getPathKey(call)))),
        queries.createRoute(
            "GET",
            "/process-instances/{}/statistics/element-instances",
            call ->
                createQuery(
                    SearchQuery.newBuilder()
                        .setKind(Kind.COUNT_INSTANCE_ELEMENTS)
                        .setKey(RestCalls.getPathKey(call)))));
  }

  private static HttpRoute createSearchRoute(RestQueries queries, String path, Entity entity) {
    return queries.createRoute(
        "POST", path + "/search", call -> searchIndex(entity, call.getBody()));
  }

  private static HttpRoute createItemRoute(RestQueries queries, String path, Entity entity) {
    return queries.createRoute(
        "GET",
        path + "/{}",
        call ->
            createQuery(
                SearchQuery.newBuilder()
                    .setKind(Kind.GET_ITEM)
                    .setEntity(entity)
                    .setKey(RestCalls.getPathKey(call))));
  }

  public static JsonQuery searchIndex(Entity entity, byte[] body) {
    return createQuery(startQuery(Kind.SEARCH_ITEMS, body).setEntity(entity));
  }

  /**
   * The filter and the sort choose the source, because the engine has other items and another order
   * than the index. A page that the engine cannot read is therefore refused.
   *
   * @param parser throws InvalidRequestException unless the engine can apply the filter and the
   *     sort. It returns the parser of the page
   */
  static JsonQuery searchEngineOrIndex(
      Function<JsonBody, Function<JsonBody, JsonQuery>> parser, Entity entity, byte[] document) {
    JsonBody page;
    Function<JsonBody, JsonQuery> pageParser;
    try {
      JsonBody body = new JsonBody(document);
      page = body.detachObject("page");
      // Such a search has no pages, and only counts.
      Checks.requireCondition(!page.hasValue("limit", "0"), RestQueries.INVALID_LIMIT);
      // The engine omits nothing.
      boolean _ = body.takeBoolean("allowPartialResults");
      pageParser = parser.apply(body);
      body.rejectUnreadFields();
    } catch (InvalidRequestException e) {
      return replaceRefusal(createRefusal(e), entity, document);
    }
    JsonQuery query = pageParser.apply(page);
    page.rejectUnreadFields();
    return query;
  }

  private static JsonQuery createRefusal(InvalidRequestException cause) {
    return new JsonQuery(
        (api, _, callback) ->
            callback.accept(
                CallResult.createFailure(
                    Outcome.INVALID_ARGUMENT,
                    cause.getMessage()
                        + (api.hasIndex()
                            ? ""
                            : ". The index is off, so only the engine's searches work"))),
        IndexQueries::getAnswer);
  }

  /** Sends {@code document} to the index if {@code first} fails with INVALID_ARGUMENT. */
  static JsonQuery replaceRefusal(JsonQuery first, Entity entity, byte[] document) {
    return document.length > Limits.MAX_SEARCH_BYTES
        ? first
        : addFallback(first, Outcome.INVALID_ARGUMENT, searchIndex(entity, document).submitter());
  }

  /**
   * Looks in the index for what the engine no longer has. The result is never an item that has not
   * ended, and is NOT_FOUND only if the index knows that, or is off.
   */
  static JsonQuery includeEndedItem(JsonQuery open, Entity entity, long key) {
    SearchQuery query =
        SearchQuery.newBuilder().setKind(Kind.GET_ENDED_ITEM).setEntity(entity).setKey(key).build();
    return addFallback(
        open,
        Outcome.NOT_FOUND,
        (api, options, callback) ->
            api.searchIndex(
                query,
                options,
                result ->
                    callback.accept(
                        result.isOk()
                            ? result
                            : CallResult.createFailure(
                                result.outcome() == Outcome.NOT_FOUND
                                    ? Outcome.NOT_FOUND
                                    : Outcome.UNAVAILABLE,
                                "Nothing that is running has the key %d. %s"
                                    .formatted(key, result.response().getErrorMessage())))));
  }

  private static JsonQuery addFallback(
      JsonQuery first, Outcome failure, JsonQuery.Submitter fallback) {
    return new JsonQuery(
        (api, options, callback) ->
            first.submitQuery(
                api,
                options,
                result -> {
                  if (result.outcome() == failure && api.hasIndex()) {
                    fallback.submitQuery(api, options, callback);
                  } else {
                    callback.accept(result);
                  }
                }),
        response -> response.hasIndexAnswer() ? getAnswer(response) : first.view().apply(response));
  }

  private static SearchQuery.Builder startQuery(Kind kind, byte[] body) {
    Checks.requireCondition(
        body.length <= Limits.MAX_SEARCH_BYTES,
        "The body of a search exceeds " + Limits.MAX_SEARCH_BYTES + " bytes");
    return SearchQuery.newBuilder().setKind(kind).setBody(ByteString.copyFrom(body));
  }

  private static JsonQuery createQuery(SearchQuery.Builder query) {
    return new JsonQuery(
        (api, options, callback) -> api.searchIndex(query.build(), options, callback),
        IndexQueries::getAnswer);
  }

  private static JsonNode getAnswer(Response response) {
    return JsonNodeFactory.instance.rawValueNode(
        new RawValue(response.getIndexAnswer().toStringUtf8()));
  }
}
