package io.tierflow.gateway.rest;

import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.JobResultCorrections;
import io.tierflow.gateway.api.ClientApi;
import io.tierflow.gateway.call.Requests;
import io.tierflow.gateway.http.HttpCall;
import io.tierflow.gateway.http.HttpReply;
import io.tierflow.gateway.http.HttpRoute;
import io.tierflow.gateway.validation.Changesets;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.protocol.schema.GetInstance;
import io.tierflow.protocol.schema.GetUserTask;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.SearchQuery.Entity;
import io.tierflow.protocol.schema.UpdateUserTask;
import io.tierflow.protocol.schema.VariableQuery;
import java.util.List;
import java.util.function.Function;

/** The REST endpoints that read or change one open user task. */
record UserTaskRoutes(ClientApi api) {
  List<HttpRoute> createRoutes() {
    return List.of(
        createQueryRoute(
            "GET",
            "",
            call ->
                IndexQueries.includeEndedItem(
                    createTaskQuery(call), Entity.USER_TASK, getTaskKey(call))),
        createQueryRoute("POST", "/variables/search", UserTaskRoutes::createVariableQuery),
        createQueryRoute(
            "POST", "/effective-variables/search", UserTaskRoutes::createVariableQuery),
        createUpdateRoute("POST", "/assignment", UserTaskRoutes::parseAssignment),
        createUpdateRoute(
            "DELETE", "/assignee", _ -> UpdateUserTask.newBuilder().setUnassign(true)),
        createUpdateRoute("PATCH", "", UserTaskRoutes::parseChangeset));
  }

  private HttpRoute createQueryRoute(
      String method, String suffix, Function<HttpCall, JsonQuery> parser) {
    return new RestQueries(api).createRoute(method, "/user-tasks/{}" + suffix, parser);
  }

  private HttpRoute createUpdateRoute(
      String method, String suffix, Function<JsonBody, UpdateUserTask.Builder> parser) {
    return RestCalls.createRoute(
        method,
        "/user-tasks/{}" + suffix,
        call -> {
          UpdateUserTask.Builder update =
              RestCalls.parseBody(call, parser).setUserTaskKey(getTaskKey(call));
          api.submitCommand(
              Requests.addressToSlot(Request.newBuilder().setUpdateUserTask(update)),
              RestCalls.getOptions(call),
              result -> RestCalls.sendResult(call, result, _ -> HttpReply.NO_CONTENT));
        });
  }

  static JsonQuery createTaskQuery(HttpCall call) {
    GetUserTask.Builder query = GetUserTask.newBuilder().setUserTaskKey(getTaskKey(call));
    return new JsonQuery(
        Requests.addressToSlot(Request.newBuilder().setGetUserTask(query)),
        response -> RestViews.describeUserTask(response.getUserTask()));
  }

  private static JsonQuery createVariableQuery(HttpCall call) {
    GetInstance.Builder query =
        GetInstance.newBuilder()
            .setInstanceKey(getTaskKey(call))
            .setTaskVariables(RestCalls.parseBody(call, UserTaskRoutes::parseVariableQuery));
    return new JsonQuery(
        Requests.addressToSlot(Request.newBuilder().setGetInstance(query)),
        response -> RestViews.describeTaskVariables(response.getInstance()));
  }

  private static VariableQuery parseVariableQuery(JsonBody body) {
    JsonBody page = body.takeObject("page");
    int offset = page.takeInt("from");
    Checks.requireCondition(offset >= 0, "page.from must not be negative");
    JsonBody sort = body.takeSingleItem("sort");
    return VariableQuery.newBuilder()
        .addAllNames(Checks.checkFetchVariables(body.takeFilter().takeAlternatives("name")))
        .setIsDescending(sort != null && RestParsers.parseIsDescending(sort, "name"))
        .setOffset(offset)
        .setLimit(RestQueries.takePageSize(page))
        .build();
  }

  private static UpdateUserTask.Builder parseAssignment(JsonBody body) {
    UpdateUserTask.Builder update =
        UpdateUserTask.newBuilder().setAction(RestParsers.takeAction(body));
    update
        .getAssignBuilder()
        .setAssignee(Checks.requireName("assignee", body.takeString("assignee")))
        .setAllowsOverride(!body.hasField("allowOverride") || body.takeBoolean("allowOverride"));
    return update;
  }

  private static UpdateUserTask.Builder parseChangeset(JsonBody body) {
    JobResultCorrections fields =
        RestParsers.takeTaskProperties(body.takeObject("changeset")).build();
    String action = RestParsers.takeAction(body);
    Checks.requireCondition(
        !fields.getAllFields().isEmpty() || !action.isEmpty(),
        "Without an action, changeset must have candidateGroups, candidateUsers, dueDate, followUpDate or priority");
    return UpdateUserTask.newBuilder()
        .setAction(action)
        .setChangeset(Changesets.createChangeset("changeset", fields));
  }

  private static long getTaskKey(HttpCall call) {
    long key = RestCalls.getPathKey(call);
    Checks.requireCondition(key > 0, "The key in the path must be positive");
    return key;
  }
}
