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
   * Asks the engine if {@code parser} accepts the search, and otherwise the index. A sorted list
   * that is too long for the engine goes to the index too.
   */
  static JsonQuery searchEngineOrIndex(
      Function<byte[], JsonQuery> parser, Entity entity, byte[] body) {
    JsonQuery consistent;
    try {
      consistent = parser.apply(body);
    } catch (InvalidRequestException e) {
      consistent =
          new JsonQuery(
              (api, _, callback) ->
                  callback.accept(
                      CallResult.createFailure(
                          Outcome.INVALID_ARGUMENT,
                          e.getMessage()
                              + (api.hasIndex()
                                  ? ""
                                  : ". The index is off, so only the engine's searches work"))),
              IndexQueries::getAnswer);
    }
    return body.length > Limits.MAX_SEARCH_BYTES
        ? consistent
        : addFallback(consistent, Outcome.INVALID_ARGUMENT, searchIndex(entity, body).submitter());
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
