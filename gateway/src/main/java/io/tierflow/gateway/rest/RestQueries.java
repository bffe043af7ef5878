package io.tierflow.gateway.rest;

import io.tierflow.gateway.api.ClientApi;
import io.tierflow.gateway.call.Requests;
import io.tierflow.gateway.http.HttpCall;
import io.tierflow.gateway.http.HttpReply;
import io.tierflow.gateway.http.HttpRoute;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.gateway.validation.Commands;
import io.tierflow.protocol.schema.ListRecords;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.SearchQuery.Entity;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/**
 * The REST endpoints that read. They see committed, current state, unless they pass a query to
 * {@link IndexQueries}.
 */
public final class RestQueries {
  private static final int DEFAULT_LIMIT = 100;
  static final int MAX_LIMIT = 1000;

  static final String INVALID_LIMIT = "page.limit must be from 1 to " + MAX_LIMIT;
  static final String INVALID_CURSOR = "page.after must be the endCursor of an earlier page";

  /**
   * The records that a search lists, with the one state that it can select. Ended ones are deleted.
   */
  private enum RecordKind {
    INCIDENT("ACTIVE"),
    USER_TASK("CREATED");

    final String state;

    RecordKind(String state) {
      this.state = state;
    }

    Request createRequest(ListRecords.Builder list) {
      Request.Builder request = Request.newBuilder();
      return Requests.addressToSlot(
          this == INCIDENT ? request.setListIncidents(list) : request.setListUserTasks(list));
    }
  }

  private final ClientApi api;

  RestQueries(ClientApi api) {
    this.api = api;
  }

  List<HttpRoute> createRoutes() {
    return List.of(
        RestCalls.createRoute("GET", "/topology", this::getTopology),
        RestCalls.createRoute("GET", "/status", this::getStatus),
        createRoute(
            "GET", "/process-instances/{}", call -> getInstance(RestCalls.getPathKey(call))),
        createRoute("POST", "/process-instances/search", call -> searchInstances(call.getBody())),
        createRoute("POST", "/messages/search", call -> MessageSearch.parseSearch(call.getBody())),
        createRoute("POST", "/incidents/search", call -> searchIncidents(call.getBody())),
        createRoute("POST", "/user-tasks/search", call -> searchUserTasks(call.getBody())));
  }

  HttpRoute createRoute(String method, String path, Function<HttpCall, JsonQuery> parser) {
    return RestCalls.createRoute(
        method,
        path,
        call -> {
          JsonQuery query = parser.apply(call);
          query.submitQuery(
              api, RestCalls.getOptions(call), RestCalls.createResponder(call, query.view()));
        });
  }

  private void getTopology(HttpCall call) {
    api.getTopology(
        topology -> call.respond(HttpReply.createJson(RestViews.describeTopology(topology))),
        failure -> RestCalls.sendFailure(call, failure));
  }

  /** Clients expect no body with either status. */
  private void getStatus(HttpCall call) {
    api.checkServing(isServing ->
        call.respond(
            isServing ? HttpReply.NO_CONTENT : new HttpReply(503, "", new byte[0], Map.of())));
  }

  public static JsonQuery getInstance(long instanceKey) {
    return IndexQueries.includeEndedItem(
        new JsonQuery(
            Commands.getInstance(instanceKey),
            response -> RestViews.describeInstance(response.getInstance())),
        Entity.PROCESS_INSTANCE,
        instanceKey);
  }

  public static JsonQuery searchInstances(byte[] document) {
    return IndexQueries.searchEngineOrIndex(
        RestQueries::findInstances, Entity.PROCESS_INSTANCE, document);
  }

  private static Function<JsonBody, JsonQuery> findInstances(JsonBody body) {
    String correlationKey =
        Objects.requireNonNullElse(body.takeFilter().takeCondition("correlationKey"), "");
    // It validates the key, and thereby the choice of the engine.
    Request _ = Commands.findInstances(correlationKey, DEFAULT_LIMIT);
    return page -> {
      Checks.requireCondition(
          page.takeLong("from") == 0 && !page.hasField("after"),
          "A search by correlationKey alone has only one page. Add a sort to search the index");
      return new JsonQuery(
          Commands.findInstances(correlationKey, takePageSize(page)),
          response -> {
            Page keys = response.getPage();
            return RestViews.describePage(
                keys, keys.getInstanceKeysCount(), keys.getHasMoreInstances());
          });
    };
  }

  public static JsonQuery searchIncidents(byte[] document) {
    return IndexQueries.searchEngineOrIndex(
        body -> searchRecords(body, RecordKind.INCIDENT, document), Entity.INCIDENT, document);
  }

  private static JsonQuery searchUserTasks(byte[] document) {
    return IndexQueries.searchEngineOrIndex(
        body -> searchRecords(body, RecordKind.USER_TASK, document), Entity.USER_TASK, document);
  }

  private static Function<JsonBody, JsonQuery> searchRecords(
      JsonBody body, RecordKind kind, byte[] document) {
    JsonBody filter = body.takeFilter();
    String instanceKeyText = filter.takeCondition("processInstanceKey");
    String state = filter.takeCondition("state");
    Checks.requireCondition(
        state == null || state.equals(kind.state), "filter.state can only be " + kind.state);
    ListRecords.Builder list = ListRecords.newBuilder().setSkipsTransitions(state != null);
    if (instanceKeyText != null) {
      long instanceKey = Checks.parseLong("filter.processInstanceKey", instanceKeyText);
      Checks.requireCondition(instanceKey > 0, "filter.processInstanceKey must be positive");
      // An instance's records are in its slot and have higher keys.
      list.setInstanceKey(instanceKey).setStartKey(instanceKey);
    }
    JsonBody sort = kind == RecordKind.USER_TASK ? body.takeSingleItem("sort") : null;
    if (sort == null) {
      return page -> new OpenRecordSearch(kind::createRequest, list.build(), page).createQuery();
    }
    boolean isDescending = RestParsers.parseIsDescending(sort, "creationDate");
    return page ->
        new SortedUserTasks(isDescending, page)
            .createQuery(kind.createRequest(list.setLimit(MAX_LIMIT)), document);
  }

  static int takeLimit(JsonBody page) {
    Checks.requireCondition(
        page.takeLong("from") == 0, "page.from can only be 0. Use page.after for further pages");
    return takePageSize(page);
  }

  static int takePageSize(JsonBody page) {
    int limit = page.hasField("limit") ? page.takeInt("limit") : DEFAULT_LIMIT;
    Checks.requireCondition(limit >= 1 && limit <= MAX_LIMIT, INVALID_LIMIT);
    return limit;
  }
}
