package io.tierflow.history.search;

import static io.tierflow.history.search.HistoryModel.INSTANCE_KEY;
import static io.tierflow.history.search.HistoryModel.MAPPER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.camunda.client.CamundaClient;
import io.camunda.client.api.search.enums.ElementInstanceState;
import io.camunda.client.api.search.enums.ElementInstanceType;
import io.camunda.client.api.search.enums.IncidentErrorType;
import io.camunda.client.api.search.enums.JobState;
import io.camunda.client.api.search.enums.ProcessInstanceState;
import io.camunda.client.api.search.enums.UserTaskState;
import io.camunda.client.api.search.response.ElementInstance;
import io.camunda.client.api.search.response.Incident;
import io.camunda.client.api.search.response.Job;
import io.camunda.client.api.search.response.ProcessInstance;
import io.camunda.client.api.search.response.SearchResponse;
import io.camunda.client.api.search.response.UserTask;
import io.camunda.client.api.search.response.Variable;
import io.camunda.client.protocol.rest.ElementInstanceResult;
import io.camunda.client.protocol.rest.IncidentResult;
import io.camunda.client.protocol.rest.JobSearchResult;
import io.camunda.client.protocol.rest.ProcessInstanceResult;
import io.camunda.client.protocol.rest.UserTaskResult;
import io.camunda.client.protocol.rest.VariableSearchResult;
import io.tierflow.history.testing.RandomEngine;
import io.tierflow.protocol.event.Level;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Expected results are those of the model for a request in which ' stands for ". */
class StockClientTest {
  private static ModelSearches model;
  private static Searches searches;
  private static SearchServer server;
  private static CamundaClient client;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws Exception {
    IndexFixture index = IndexFixture.createIndex(directory.resolve("index"), Level.VARIABLES);
    model = new ModelSearches(index.model());
    searches = index.searches();
    server = new SearchServer(searches);
    client =
        CamundaClient.newClientBuilder()
            .restAddress(server.getAddress())
            .applyEnvironmentVariableOverrides(false)
            .build();
  }

  @AfterAll
  static void stopServer() {
    client.close();
    server.close();
  }

  @Test
  void searchesWithTheDefaults() throws IOException {
    assertItems(
        client.newProcessInstanceSearchRequest().execute(),
        ProcessInstance::getProcessInstanceKey,
        Entity.PROCESS_INSTANCE,
        "{}");
    assertItems(
        client.newElementInstanceSearchRequest().execute(),
        ElementInstance::getElementInstanceKey,
        Entity.ELEMENT_INSTANCE,
        "{}");
    assertItems(
        client.newVariableSearchRequest().execute(),
        Variable::getVariableKey,
        Entity.VARIABLE,
        "{}");
    assertItems(
        client.newIncidentSearchRequest().execute(),
        Incident::getIncidentKey,
        Entity.INCIDENT,
        "{}");
    assertItems(client.newJobSearchRequest().execute(), Job::getJobKey, Entity.JOB, "{}");
    assertItems(
        client.newUserTaskSearchRequest().execute(),
        UserTask::getUserTaskKey,
        Entity.USER_TASK,
        "{}");
  }

  @Test
  void filtersAndSortsInstances() throws IOException {
    OffsetDateTime start =
        Instant.ofEpochMilli(RandomEngine.START_MILLIS + 20_000).atOffset(ZoneOffset.ofHours(2));
    var response =
        client
            .newProcessInstanceSearchRequest()
            .filter(filter ->
                filter
                    .processDefinitionId(id -> id.like("*p*"))
                    .startDate(date -> date.gte(start))
                    .orFilters(
                        List.of(
                            other -> other.state(ProcessInstanceState.TERMINATED),
                            other -> other.variables(Map.of("weight", 123)),
                            other ->
                                other
                                    .elementId("customs")
                                    .elementInstanceState(ElementInstanceState.ACTIVE))))
            .sort(sort -> sort.endDate().desc().processDefinitionName().asc())
            .execute();
    assertItems(
        response,
        ProcessInstance::getProcessInstanceKey,
        Entity.PROCESS_INSTANCE,
        """
        {'filter': {'startDate': {'$gte': '2027-01-15T08:00:20.000Z'}, '$or': [{'state': 'TERMINATED'},
           {'variables': [{'name': 'weight', 'value': '123'}]}, {'elementId': 'customs', 'elementInstanceState': 'ACTIVE'}]},
         'sort': [{'field': 'endDate', 'order': 'DESC'}, {'field': 'processDefinitionName'}]}
        """);
  }

  @Test
  void filtersAndSortsTheOtherEntities() throws IOException {
    assertItems(
        client
            .newElementInstanceSearchRequest()
            .filter(filter -> filter.type(ElementInstanceType.USER_TASK).hasIncident(false))
            .sort(sort -> sort.startDate().desc())
            .execute(),
        ElementInstance::getElementInstanceKey,
        Entity.ELEMENT_INSTANCE,
        "{'filter': {'type': 'USER_TASK', 'hasIncident': false}, 'sort': [{'field': 'startDate', 'order': 'DESC'}]}");
    assertItems(
        client
            .newVariableSearchRequest()
            .filter(filter -> filter.name(name -> name.in("weight", "route")))
            .sort(sort -> sort.value().asc())
            .execute(),
        Variable::getVariableKey,
        Entity.VARIABLE,
        "{'filter': {'name': {'$in': ['weight', 'route']}}, 'sort': [{'field': 'value'}]}");
    assertItems(
        client
            .newIncidentSearchRequest()
            .filter(filter -> filter.errorType(IncidentErrorType.JOB_NO_RETRIES))
            .sort(sort -> sort.creationTime().asc())
            .execute(),
        Incident::getIncidentKey,
        Entity.INCIDENT,
        "{'filter': {'errorType': 'JOB_NO_RETRIES'}, 'sort': [{'field': 'creationTime'}]}");
    assertItems(
        client
            .newJobSearchRequest()
            .filter(filter ->
                filter
                    .state(state -> state.neq(JobState.CREATED))
                    .retries(retries -> retries.gt(1)))
            .execute(),
        Job::getJobKey,
        Entity.JOB,
        "{'filter': {'state': {'$neq': 'CREATED'}, 'retries': {'$gt': 1}}}");
    assertItems(
        client
            .newUserTaskSearchRequest()
            .filter(filter -> filter.state(UserTaskState.COMPLETED).candidateGroup("a*b"))
            .sort(sort -> sort.dueDate().asc())
            .execute(),
        UserTask::getUserTaskKey,
        Entity.USER_TASK,
        "{'filter': {'state': 'COMPLETED', 'candidateGroup': 'a*b'}, 'sort': [{'field': 'dueDate'}]}");
  }

  @Test
  void pagesInBothDirectionsAndGetsAnItem() {
    var all = client.newProcessInstanceSearchRequest().execute().items();
    var middle =
        client
            .newProcessInstanceSearchRequest()
            .page(page -> page.from(2).limit(2))
            .execute()
            .page();
    var next =
        client
            .newProcessInstanceSearchRequest()
            .page(page -> page.after(middle.endCursor()).limit(1))
            .execute();
    var previous =
        client
            .newProcessInstanceSearchRequest()
            .page(page -> page.before(middle.startCursor()).limit(1))
            .execute();
    assertThat(next.singleItem()).usingRecursiveComparison().isEqualTo(all.get(4));
    assertThat(previous.singleItem()).usingRecursiveComparison().isEqualTo(all.get(1));
    assertThat(client.newProcessInstanceGetRequest(all.get(1).getProcessInstanceKey()).execute())
        .usingRecursiveComparison()
        .isEqualTo(all.get(1));
  }

  @Test
  void countsByElement() throws IOException {
    JsonNode byDefinition =
        MAPPER.valueToTree(
            client
                .newProcessDefinitionElementStatisticsRequest(1)
                .filter(filter -> filter.state(ProcessInstanceState.ACTIVE))
                .execute());
    assertThat(byDefinition)
        .isNotEmpty()
        .isEqualTo(
            model.countByElement("processDefinitionKey", "1", parseJson("{'state': 'ACTIVE'}")));
    JsonNode key =
        model.searchItems(Entity.PROCESS_INSTANCE, parseJson("{}")).getFirst().get(INSTANCE_KEY);
    JsonNode byInstance =
        MAPPER.valueToTree(
            client.newProcessInstanceElementStatisticsRequest(key.asLong()).execute());
    assertThat(byInstance)
        .isNotEmpty()
        .isEqualTo(model.countByElement(INSTANCE_KEY, key.asText(), parseJson("{}")));
  }

  /** Generated clients that validate responses fail without a property, even a null one. */
  @Test
  void returnsEveryPropertyOfTheClientsModels() {
    Map.of(
            Entity.PROCESS_INSTANCE, new ProcessInstanceResult(),
            Entity.ELEMENT_INSTANCE, new ElementInstanceResult(),
            Entity.VARIABLE, new VariableSearchResult(),
            Entity.INCIDENT, new IncidentResult(),
            Entity.JOB, new JobSearchResult(),
            Entity.USER_TASK, new UserTaskResult())
        .forEach((entity, result) ->
            assertThat(listNames(searches.searchItems(entity, new byte[0]).at("/items/0")))
                .containsAll(listNames(MAPPER.valueToTree(result))));
  }

  @Test
  @Timeout(300)
  void servesTheNodeSdk() throws Exception {
    Path example = Path.of("../examples/shipment").toAbsolutePath();
    assumeTrue(Files.exists(example.resolve("node_modules")), "Run npm ci in examples/shipment");
    Process process =
        new ProcessBuilder(
                "node",
                "src/test/resources/searches.js",
                example.toString(),
                server.getAddress().toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    List<String> lines = new ArrayList<>();
    for (var search :
        List.of(
            Map.entry(Entity.PROCESS_INSTANCE, "{'state': 'ACTIVE'}"),
            Map.entry(Entity.ELEMENT_INSTANCE, "{'state': 'ACTIVE'}"),
            Map.entry(Entity.INCIDENT, "{'state': 'ACTIVE'}"),
            Map.entry(Entity.USER_TASK, "{'state': 'CREATED'}"),
            Map.entry(Entity.VARIABLE, "{'name': 'weight'}"))) {
      int count =
          model
              .searchItems(search.getKey(), parseJson("{'filter': " + search.getValue() + "}"))
              .size();
      lines.add(search.getKey() + " " + count + " " + count + "\n");
    }
    assertThat(output).contains(String.join("", lines).repeat(2));
  }

  private static <T> void assertItems(
      SearchResponse<T> response, Function<T, Long> getKey, Entity entity, String request)
      throws IOException {
    List<Long> keys =
        model.searchItems(entity, parseJson(request)).stream()
            .map(item -> item.get(ModelSearches.KEY_NAMES.get(entity)).asLong())
            .toList();
    assertThat(response.page().totalItems()).isPositive().isEqualTo(keys.size());
    assertThat(response.items()).map(getKey).isEqualTo(keys.subList(0, Math.min(100, keys.size())));
  }

  private static List<String> listNames(JsonNode object) {
    return object.propertyStream().map(Map.Entry::getKey).toList();
  }

  private static JsonNode parseJson(String text) throws IOException {
    return MAPPER.readTree(text.replace('\'', '"'));
  }
}
