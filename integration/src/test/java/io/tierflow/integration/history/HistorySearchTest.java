package io.tierflow.integration.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.camunda.client.api.response.ActivatedJob;
import io.camunda.client.api.search.enums.ElementInstanceState;
import io.camunda.client.api.search.enums.IncidentState;
import io.camunda.client.api.search.enums.JobState;
import io.camunda.client.api.search.enums.ProcessInstanceState;
import io.camunda.client.api.search.enums.UserTaskState;
import io.camunda.client.api.search.response.ProcessDefinition;
import io.camunda.client.api.search.response.ProcessInstance;
import io.camunda.client.api.search.response.Variable;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.tierflow.integration.support.ChildProcess;
import io.tierflow.integration.support.ClusterTest;
import io.tierflow.integration.support.TestCluster;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A support team's questions, through the stock clients and the command line. */
class HistorySearchTest extends ClusterTest {
  @Test
  void findsAnInstanceByItsKeyAsSoonAsItHasEnded() {
    deployOneTask();
    for (int round = 0; round < 3; round++) {
      long completedKey = createInstance("{}");
      completeJob(activateJob("work"), "{}");
      assertThat(getState(completedKey)).isEqualTo(ProcessInstanceState.COMPLETED);

      long cancelledKey = createInstance("{}");
      assertThat(getState(cancelledKey)).isEqualTo(ProcessInstanceState.ACTIVE);
      client.newCancelInstanceCommand(cancelledKey).execute();
      assertThat(getState(cancelledKey)).isEqualTo(ProcessInstanceState.TERMINATED);
      assertThat(runCommand("instance", "get", "" + cancelledKey)).contains("TERMINATED");
    }
    assertThat(sendRest("GET", "/process-instances/" + (1L << 50), "").statusCode()).isEqualTo(404);
  }

  @Test
  void listsAndCountsTheInstancesThatWaitAtAnElement() {
    long definitionKey = deployShipment();
    List<Long> keys =
        IntStream.range(0, 5).mapToObj(index -> createInstance("{'id':'s" + index + "'}")).toList();
    List<ActivatedJob> jobs = activateJobs("customs", 5);
    jobs.subList(0, 2).forEach(job -> completeJob(job, "{}"));
    List<Long> waitingKeys =
        jobs.stream().skip(2).map(ActivatedJob::getProcessInstanceKey).toList();

    waitUntil(() ->
        assertThat(
                client
                    .newProcessInstanceSearchRequest()
                    .filter(filter ->
                        filter
                            .processDefinitionId(processId)
                            .elementId("customs")
                            .elementInstanceState(ElementInstanceState.ACTIVE))
                    .execute()
                    .items())
            .map(ProcessInstance::getProcessInstanceKey)
            .containsExactlyInAnyOrderElementsOf(waitingKeys));
    waitUntil(() ->
        assertThat(client.newProcessDefinitionElementStatisticsRequest(definitionKey).execute())
            .map(count -> tuple(count.getElementId(), count.getActive()))
            .containsExactly(tuple("customs", 3L), tuple("delivered", 2L)));
    assertThat(
            client
                .newProcessDefinitionInstanceStatisticsRequest()
                .page(page -> page.limit(1000))
                .execute()
                .items())
        .map(count ->
            tuple(count.getProcessDefinitionId(), count.getActiveInstancesWithoutIncidentCount()))
        .contains(tuple(processId, 5L));
    assertThat(
            client
                .newProcessDefinitionInstanceVersionStatisticsRequest(processId)
                .execute()
                .items())
        .map(count ->
            tuple(count.getProcessDefinitionKey(), count.getActiveInstancesWithoutIncidentCount()))
        .containsExactly(tuple(definitionKey, 5L));
    assertThat(runCommand("instance", "list", "--process", processId, "--element", "customs"))
        .hasLineCount(3)
        .contains("" + waitingKeys.getFirst());
    JsonNode byKey =
        parseJson(
            runCommand(
                "instance", "list", "--process", processId, "--correlation-key=s4", "--json"));
    assertThat(byKey.at("/items").findValuesAsText("processInstanceKey"))
        .containsExactly("" + keys.getLast());
    assertThat(byKey.at("/index/completeUntil").isTextual()).isTrue();
  }

  @Test
  void metricsCountInstancesByProcessAndJobsByType() {
    deployOneTask();
    createInstance("{}");
    client.newFailCommand(activateJob("work")).retries(0).execute();
    createInstance("{}");

    waitUntil(() ->
        assertThat(
                IntStream.range(0, 3)
                    .mapToObj(HistorySearchTest::scrapeMetrics)
                    .flatMap(String::lines))
            .containsOnlyOnce(
                "tierflow_instances_active{process=\"" + processId + "\"} 2.0",
                "tierflow_instances_with_incident{process=\"" + processId + "\"} 1.0",
                "tierflow_job_type_backlog{type=\"" + qualifyName("work") + "\"} 1.0"));
  }

  @Test
  void refusesASearchThatNeedsAHigherLevel() {
    deployOneTask();
    long key = createInstance("{}");
    waitUntil(() -> assertThat(searchItems("process-instances", key).body()).contains("ACTIVE"));

    HttpResponse<String> refusal = searchItems("element-instances", key);

    assertThat(refusal.statusCode()).isEqualTo(400);
    assertThat(refusal.body()).contains("history level `elements`");
  }

  @Test
  void showsWhatHappenedToAnEndedInstance() {
    setLevel("variables");
    deployShipment();
    long key = createInstance("{'id':'s1','note':'<b>fragile</b>'}");
    sendRest(
        "PUT", "/element-instances/" + key + "/variables", "{'variables':{'city':'K\\u00f6ln'}}");
    ActivatedJob job = activateJob("customs");
    client.newFailCommand(job).retries(0).errorMessage("no papers").execute();
    long incidentKey = getInstance(key).at("/incidents/0/incidentKey").asLong();
    client.newUpdateRetriesCommand(job).retries(1).execute();
    client.newResolveIncidentCommand(incidentKey).execute();
    completeJob(activateJob("customs"), "{}");
    publishMessage("delivered", "s1", "{}");
    assertThat(getState(key)).isEqualTo(ProcessInstanceState.COMPLETED);

    assertThat(
            client
                .newElementInstanceSearchRequest()
                .filter(
                    filter -> filter.processInstanceKey(key).state(ElementInstanceState.COMPLETED))
                .execute()
                .items())
        .map(element -> element.getElementId() + " " + element.getType())
        .containsExactlyInAnyOrder(
            "start START_EVENT",
            "customs SERVICE_TASK",
            "delivered INTERMEDIATE_CATCH_EVENT",
            "end END_EVENT");
    for (String spelling : List.of("\"Köln\"", "\"K\\u00F6ln\"")) {
      assertThat(
              client
                  .newVariableSearchRequest()
                  .filter(filter -> filter.processInstanceKey(key).value(spelling))
                  .execute()
                  .items())
          .map(Variable::getName)
          .containsExactly("city");
    }
    assertThat(client.newIncidentGetRequest(incidentKey).execute().getState())
        .isEqualTo(IncidentState.RESOLVED);
    assertThat(
            client
                .newIncidentsByProcessInstanceSearchRequest(key)
                .execute()
                .singleItem()
                .getIncidentKey())
        .isEqualTo(incidentKey);
    assertThat(
            client
                .newJobSearchRequest()
                .filter(filter -> filter.processInstanceKey(key))
                .execute()
                .singleItem()
                .getState())
        .isEqualTo(JobState.COMPLETED);
    assertThat(
            client
                .newVariableSearchRequest()
                .filter(filter -> filter.processInstanceKey(key).name("note"))
                .execute()
                .items())
        .map(Variable::getValue)
        .containsExactly("\"<b>fragile</b>\"");
    assertThat(runCommand("instance", "history", "" + key))
        .containsSubsequence(
            "COMPLETED", "customs", "no papers", "INCIDENT_RESOLUTION", "delivered");
  }

  @Test
  void findsJobsByTheWorkerOfTheirLastLease() {
    setLevel("elements");
    deployOneTask();
    createInstance("{}");
    createInstance("{}");
    client.newFailCommand(activateJobAs("ada")).retries(1).execute();
    ActivatedJob first = activateJobAs("bob");
    ActivatedJob second = activateJobAs("eve");
    client.newFailCommand(first).retries(0).execute();
    completeJob(second, "{}");

    waitUntil(() ->
        assertThat(
                client
                    .newJobSearchRequest()
                    .filter(filter ->
                        filter
                            .processDefinitionId(processId)
                            .worker(name -> name.in(List.of("ada", "bob", "eve"))))
                    .execute()
                    .items())
            .map(job -> tuple(job.getJobKey(), job.getWorker()))
            .containsExactlyInAnyOrder(
                tuple(first.getKey(), "bob"), tuple(second.getKey(), "eve")));
  }

  /** Both changes usually reach the index in one batch. */
  @Test
  void cancellationResolvesAnIncidentThatWasJustRaised() {
    deployOneTask();
    long key = createInstance("{}");
    client.newFailCommand(activateJob("work")).retries(0).execute();
    client.newCancelInstanceCommand(key).execute();

    assertThat(client.newProcessInstanceGetRequest(key).execute())
        .returns(ProcessInstanceState.TERMINATED, ProcessInstance::getState)
        .returns(false, ProcessInstance::getHasIncident);
    assertThat(
            client
                .newIncidentsByProcessInstanceSearchRequest(key)
                .execute()
                .singleItem()
                .getState())
        .isEqualTo(IncidentState.RESOLVED);
  }

  @Test
  void findsUserTasksByTheirAssignmentAndAfterTheirEnd() {
    deployModel(
        startModel().userTask("review").zeebeUserTask().zeebeCandidateGroups(processId).done());
    long key = createInstance("{}");
    long taskKey = getInstance(key).at("/activeElements/0/elementInstanceKey").asLong();
    client.newAssignUserTaskCommand(taskKey).assignee(qualifyName("ada")).execute();

    waitUntil(() ->
        assertThat(
                client
                    .newUserTaskSearchRequest()
                    .filter(filter -> filter.assignee(qualifyName("ada")).candidateGroup(processId))
                    .execute()
                    .items())
            .hasSize(1));
    client.newCompleteUserTaskCommand(taskKey).execute();

    assertThat(client.newUserTaskGetRequest(taskKey).execute().getState())
        .isEqualTo(UserTaskState.COMPLETED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ISO-8859-1", "UTF-16", "windows-1252", "utf8", "Cp1252"})
  void returnsAModelOfAnyEncodingInUtf8(String encoding) {
    String name = "Gebühr \"ß\" ".repeat(50);
    String xml =
        Bpmn.convertToString(Bpmn.createExecutableProcess(processId).name(name).startEvent().done())
            .replace("UTF-8", encoding);
    long key =
        deployResource(xml.getBytes(Charset.forName(encoding)))
            .getProcesses()
            .getFirst()
            .getProcessDefinitionKey();

    String returned = client.newProcessDefinitionGetXmlRequest(key).execute();

    assertThat(returned).contains("UTF-8", name.replace("\"", "&quot;")).doesNotContain(encoding);
  }

  @Test
  void searchesProcessDefinitionsAndReturnsTheirXml() {
    List<String> documents =
        Stream.of("Zoll", "Gebühr €", "Abgabe")
            .map(name ->
                Bpmn.convertToString(
                    Bpmn.createExecutableProcess(processId).name(name).startEvent().done()))
            .toList();
    List<Long> keys =
        documents.stream()
            .map(xml -> deployResource(xml.getBytes(UTF_8)).getProcesses().getFirst())
            .map(process -> process.getProcessDefinitionKey())
            .toList();

    var firstPage =
        client
            .newProcessDefinitionSearchRequest()
            .filter(filter -> filter.processDefinitionId(processId))
            .sort(sort -> sort.tenantId().asc().name().asc())
            .page(page -> page.limit(2))
            .execute();
    assertThat(firstPage.items()).map(ProcessDefinition::getVersion).containsExactly(3, 2);
    assertThat(firstPage.page().totalItems()).isEqualTo(3);
    assertThat(
            client
                .newProcessDefinitionSearchRequest()
                .filter(filter -> filter.processDefinitionId(processId))
                .sort(sort -> sort.name().asc())
                .page(page -> page.after(firstPage.page().endCursor()))
                .execute()
                .items())
        .map(ProcessDefinition::getName)
        .containsExactly("Zoll");
    assertThat(
            client
                .newProcessDefinitionSearchRequest()
                .filter(filter -> filter.processDefinitionId(processId).isLatestVersion(true))
                .execute()
                .singleItem()
                .getProcessDefinitionKey())
        .isEqualTo(keys.getLast());
    assertThat(
            client
                .newProcessDefinitionSearchRequest()
                .filter(filter ->
                    filter
                        .processDefinitionId(id -> id.like(processId + "*").neq("other"))
                        .name(name -> name.like("*b?hr*")))
                .execute()
                .items())
        .map(ProcessDefinition::getName)
        .containsExactly("Gebühr €");
    assertThat(client.newProcessDefinitionGetRequest(keys.get(1)).execute().getName())
        .isEqualTo("Gebühr €");
    assertThat(client.newProcessDefinitionGetXmlRequest(keys.get(1)).execute())
        .isEqualTo(documents.get(1));
    client.newDeleteResourceCommand(keys.get(1)).execute();
    assertThat(sendRest("GET", "/process-definitions/" + keys.get(1), "").statusCode())
        .isEqualTo(404);
  }

  /** The script fails if a call does. The index's own tests compare its totals with a model. */
  @Test
  void servesTheSearchesOfTheNodeSdk(@TempDir Path directory) throws Exception {
    Path example = HOME.resolve("examples/shipment");
    assumeTrue(Files.exists(example.resolve("node_modules")), "Run npm ci in examples/shipment");
    setLevel("variables");
    deployShipment();
    List<Long> keys =
        List.of(createInstance("{'id':'s1','weight':1}"), createInstance("{'id':'s2','weight':2}"));
    keys.forEach(key ->
        waitUntil(() -> assertThat(searchItems("variables", key).body()).contains("weight")));
    // Other tests' instances have lower levels, which would refuse these two searches.
    String conditionsByName =
        """
        {"ELEMENT_INSTANCE": {"processDefinitionId": "%s"},
         "VARIABLE": {"processInstanceKey": {"$in": ["%d", "%d"]}}}
        """
            .formatted(processId, keys.getFirst(), keys.getLast());

    try (ChildProcess script =
        ChildProcess.start(
            directory,
            Map.of(),
            List.of(
                "node",
                HOME.resolve("history/src/test/resources/searches.js").toString(),
                example.toString(),
                getRestAddress(0).toString(),
                conditionsByName))) {
      assertThat(script.awaitSuccess().lines().filter(line -> line.matches("(ELEMENT|VARIABLE).*")))
          .containsExactly(
              "ELEMENT_INSTANCE 2 2", "VARIABLE 2 2", "ELEMENT_INSTANCE 2 2", "VARIABLE 2 2");
    }
  }

  private ActivatedJob activateJobAs(String worker) {
    List<ActivatedJob> jobs = new ArrayList<>();
    waitUntil(() ->
        assertThat(jobs.addAll(prepareActivation("work", 1).workerName(worker).execute().getJobs()))
            .isTrue());
    return jobs.getFirst();
  }

  private long deployShipment() {
    return deployModel(
            Bpmn.createExecutableProcess(processId)
                .startEvent("start")
                .serviceTask("customs", setJobType("customs"))
                .intermediateCatchEvent("delivered")
                .message(setMessage("delivered", "id"))
                .endEvent("end")
                .done())
        .getProcesses()
        .getFirst()
        .getProcessDefinitionKey();
  }

  /** A later deployment is acknowledged only once every partition has this metadata. */
  private void setLevel(String level) {
    assertThat(runCommand("history", "set", "--process", processId, "--level", level))
        .contains("Level of " + processId + ": " + level);
  }

  private ProcessInstanceState getState(long key) {
    return client.newProcessInstanceGetRequest(key).execute().getState();
  }

  private HttpResponse<String> searchItems(String resource, long instanceKey) {
    return sendRest(
        "POST",
        "/" + resource + "/search",
        "{'filter':{'processInstanceKey':'" + instanceKey + "'}}");
  }

  private static String scrapeMetrics(int nodeId) {
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpRequest request =
          HttpRequest.newBuilder(getRestAddress(nodeId).resolve("/metrics")).build();
      return http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join().body();
    }
  }

  private static String runCommand(String... arguments) {
    TestCluster.CommandResult result =
        TestCluster.runCommand(
            Stream.concat(Stream.of(arguments), Stream.of("--address", cluster.getAddressList()))
                .toArray(String[]::new));
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    return result.output();
  }
}
