package io.tierflow.gateway.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.base.Strings;
import io.tierflow.gateway.deployment.DefinitionQueries;
import io.tierflow.gateway.deployment.DefinitionQueries.ProcessVersion;
import io.tierflow.gateway.http.HttpCall;
import io.tierflow.gateway.http.HttpReply;
import io.tierflow.gateway.http.HttpRoute;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.protocol.DeployedDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/** The REST endpoints that read process definitions. They see every acknowledged deployment. */
record DefinitionRoutes(DefinitionQueries definitions) {
  private static final String KEY = "processDefinitionKey";
  private static final String ID = "processDefinitionId";

  private static final Map<String, Comparator<ProcessVersion>> ORDER_BY_FIELD =
      Map.of(
          KEY,
          Comparator.comparingLong(process -> process.definition().getKey()),
          ID,
          Comparator.comparing(process -> process.definition().getId()),
          "version",
          Comparator.comparingInt(process -> process.definition().getVersion()),
          "resourceName",
          Comparator.comparing(process -> process.definition().getResource().getName()),
          "name",
          Comparator.comparing(process -> process.attributes().name()),
          "versionTag",
          Comparator.comparing(process -> process.attributes().versionTag()),
          "tenantId",
          (_, _) -> 0);

  List<HttpRoute> createRoutes() {
    return List.of(
        RestCalls.createRoute("POST", "/process-definitions/search", this::searchDefinitions),
        RestCalls.createRoute("GET", "/process-definitions/{}", this::getDefinition),
        RestCalls.createRoute("GET", "/process-definitions/{}/xml", this::getXml));
  }

  private void getDefinition(HttpCall call) {
    long key = RestCalls.getPathKey(call);
    definitions.listProcesses(
        definition -> definition.getKey() == key,
        found -> found.isEmpty() ? new byte[0] : encodeJson(describeProcess(found.getFirst())),
        RestCalls.getOptions(call),
        json -> {
          if (json.length == 0) {
            call.respondWithProblem(404, "NOT_FOUND", "No process definition has the key " + key);
          } else {
            sendJson(call, json);
          }
        },
        failure -> RestCalls.sendFailure(call, failure));
  }

  private void getXml(HttpCall call) {
    definitions.getXml(
        RestCalls.getPathKey(call),
        RestCalls.getOptions(call),
        xml ->
            call.respond(
                new HttpReply(
                    200,
                    "text/xml; charset=utf-8",
                    xml.toByteArray(),
                    Map.of("content-security-policy", "sandbox; default-src 'none'"))),
        failure -> RestCalls.sendFailure(call, failure));
  }

  private void searchDefinitions(HttpCall call) {
    JsonBody body = new JsonBody(call.getBody());
    JsonBody filter = body.takeFilter();
    Predicate<DeployedDefinition> summaryFilter =
        takeCondition(filter, KEY, (DeployedDefinition found) -> Long.toString(found.getKey()))
            .and(takeCondition(filter, ID, DeployedDefinition::getId))
            .and(takeCondition(filter, "version", found -> Integer.toString(found.getVersion())))
            .and(takeCondition(filter, "resourceName", found -> found.getResource().getName()))
            .and(takeCondition(filter, "tenantId", _ -> Checks.DEFAULT_TENANT));
    boolean needsLatest = filter.takeBoolean("isLatestVersion");
    boolean hasFormCondition = filter.hasField("hasStartForm");
    boolean needsForm = filter.takeBoolean("hasStartForm");
    Predicate<ProcessVersion> modelFilter =
        takeCondition(filter, "name", (ProcessVersion found) -> found.attributes().name())
            .and(takeCondition(filter, "versionTag", found -> found.attributes().versionTag()))
            .and(found -> found.isLatest() || !needsLatest)
            .and(found -> !hasFormCondition || found.attributes().hasStartForm() == needsForm);
    Comparator<ProcessVersion> order = takeOrder(body);
    OffsetPage page = OffsetPage.parsePage(body.takeObject("page"));
    body.rejectUnreadFields();
    definitions.listProcesses(
        summaryFilter,
        found ->
            encodeJson(
                page.describePage(
                    found.stream().filter(modelFilter).sorted(order).toList(),
                    DefinitionRoutes::describeProcess)),
        RestCalls.getOptions(call),
        json -> sendJson(call, json),
        failure -> RestCalls.sendFailure(call, failure));
  }

  private static <T> Predicate<T> takeCondition(
      JsonBody filter, String name, Function<T, String> field) {
    Predicate<String> test = filter.takeTextTest(name);
    return item -> test.test(field.apply(item));
  }

  private static Comparator<ProcessVersion> takeOrder(JsonBody body) {
    List<Comparator<ProcessVersion>> orders = new ArrayList<>();
    for (JsonBody sort : body.takeItems("sort", ORDER_BY_FIELD.size())) {
      String field = sort.takeString("field");
      Comparator<ProcessVersion> order = ORDER_BY_FIELD.getOrDefault(field, (_, _) -> 0);
      Checks.requireCondition(ORDER_BY_FIELD.containsKey(field), "sort.field cannot be " + field);
      orders.add(RestParsers.parseIsDescending(sort) ? order.reversed() : order);
    }
    orders.add(Comparator.comparingLong(process -> process.definition().getKey()));
    return orders.stream().reduce(Comparator::thenComparing).orElseThrow();
  }

  private static JsonNode describeProcess(ProcessVersion process) {
    return JsonNodeFactory.instance
        .objectNode()
        .put(KEY, Long.toString(process.definition().getKey()))
        .put(ID, process.definition().getId())
        .put("version", process.definition().getVersion())
        .put("resourceName", process.definition().getResource().getName())
        .put("name", Strings.emptyToNull(process.attributes().name()))
        .put("versionTag", Strings.emptyToNull(process.attributes().versionTag()))
        .put("hasStartForm", process.attributes().hasStartForm())
        .put("tenantId", Checks.DEFAULT_TENANT);
  }

  private static byte[] encodeJson(JsonNode view) {
    return view.toString().getBytes(UTF_8);
  }

  private static void sendJson(HttpCall call, byte[] json) {
    call.respond(new HttpReply(200, "application/json", json, Map.of()));
  }
}
