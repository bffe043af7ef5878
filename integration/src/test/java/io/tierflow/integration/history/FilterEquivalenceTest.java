package io.tierflow.integration.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.integration.support.ClusterTest;
import io.tierflow.integration.support.TestCluster;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * For random instances, filters and pages, the engine's searches, a batch's dry run and the index
 * select the same items. IndexContract compares SQLite and PostgreSQL with one model. Other seeds:
 * -Dfilters.seed=N.
 */
class FilterEquivalenceTest extends ClusterTest {
  private static final String MODEL =
      """
      <definitions xmlns='http://www.omg.org/spec/BPMN/20100524/MODEL' id='definitions'
          xmlns:zeebe='http://camunda.org/schema/zeebe/1.0' targetNamespace='test'>
      <signal id='signal' name='%1$s-signal'/>
      <process id='%1$s' isExecutable='true'>
        <extensionElements><zeebe:properties>
          <zeebe:property name='tierflow:mainCorrelationKey' value='=id'/>
        </zeebe:properties>%2$s</extensionElements>
        <startEvent id='start'/>
        <startEvent id='signalled'><signalEventDefinition signalRef='signal'/></startEvent>
        <serviceTask id='listened'><extensionElements>
          <zeebe:taskDefinition type='%1$s-work'/>
          <zeebe:executionListeners>
            <zeebe:executionListener eventType='start' type='%1$s-work'/>
          </zeebe:executionListeners>
          <zeebe:ioMapping><zeebe:input source='=size + 1' target='local'/></zeebe:ioMapping>
        </extensionElements></serviceTask>
        <serviceTask id='loop'>
          <extensionElements><zeebe:taskDefinition type='%1$s-work'/></extensionElements>
          <multiInstanceLoopCharacteristics><extensionElements>
            <zeebe:loopCharacteristics inputCollection='=items' inputElement='size'
                outputCollection='results' outputElement='=size'/>
          </extensionElements></multiInstanceLoopCharacteristics>
        </serviceTask>
        <userTask id='review'><extensionElements><zeebe:userTask/></extensionElements></userTask>
        <exclusiveGateway id='merge'/>
        <parallelGateway id='fork'/>
        <sequenceFlow id='f0' sourceRef='merge' targetRef='fork'/>
        <sequenceFlow id='f1' sourceRef='start' targetRef='merge'/>
        <sequenceFlow id='f2' sourceRef='signalled' targetRef='merge'/>
        <sequenceFlow id='f3' sourceRef='fork' targetRef='listened'/>
        <sequenceFlow id='f4' sourceRef='fork' targetRef='loop'/>
        <sequenceFlow id='f5' sourceRef='listened' targetRef='review'/>
        <sequenceFlow id='f6' sourceRef='loop' targetRef='review'/>
      </process>
      </definitions>
      """;

  private static final int INSTANCE_COUNT = 24;
  private static final int CONCURRENT_BATCH_COUNT = 20;
  private static final Map<String, List<String>> OPERANDS_BY_FIELD =
      new TreeMap<>(
          Map.of(
              "businessId", List.of("b0", "b1"),
              "correlationKey", List.of("k0", "k1", "k2"),
              "processDefinitionVersionTag", List.of("v2", "v3"),
              "elementId", List.of("listened", "loop", "review"),
              "errorMessage", List.of("error 0", "error 1")));

  private final Random random = new Random(Long.getLong("filters.seed", 1));

  @BeforeEach
  void createRandomInstances() {
    String address = "--address=" + getGrpcAddress(gatewayId);
    assertThat(
            TestCluster.runCommand(
                    "history", "set", address, "--process=" + processId, "--level=variables")
                .exitCode())
        .isZero();
    for (int index = 0; index < INSTANCE_COUNT; index++) {
      if (index % (INSTANCE_COUNT / 2) == 0) {
        String tag = index == 0 ? "" : "<zeebe:versionTag value='v2'/>";
        deployResource(MODEL.formatted(processId, tag).getBytes(UTF_8));
      }
      String variables =
          "{'id':'k%d','size':%d,'items':%s}"
              .formatted(
                  random.nextInt(3), random.nextInt(3), pickItem(List.of("null", "[1]", "[1,2]")));
      String businessId = pickItem(List.of("", ",'businessId':'b0'", ",'businessId':'b1'"));
      if (random.nextInt(4) == 0) {
        sendAndExpectOk(
            "/signals/broadcast",
            "{'signalName':'%s','variables':%s}".formatted(qualifyName("signal"), variables));
      } else {
        sendAndExpectOk(
            "/process-instances",
            "{'processDefinitionId':'%s','variables':%s%s}"
                .formatted(processId, variables, businessId));
      }
    }
    waitUntil(() -> assertThat(listInstanceKeys()).hasSize(INSTANCE_COUNT));
    for (String key : listInstanceKeys()) {
      for (int round = 0; round < 2; round++) {
        getInstance(Long.parseLong(key)).path("activeElements").forEach(this::changeJob);
      }
    }
    Instant endTime = Instant.now();
    waitUntil(() ->
        assertThat(
                Instant.parse(
                    search("process-instances", createFilter(), "")
                        .at("/index/completeUntil")
                        .asText()))
            .isAfter(endTime));
  }

  /** A job that has already failed refuses both commands. */
  private void changeJob(JsonNode element) {
    int choice = random.nextInt(5);
    if (element.path("jobKey").isTextual() && choice < 4) {
      String path = "/jobs/" + element.get("jobKey").asText();
      HttpResponse<String> response =
          choice < 2
              ? sendRest(
                  "POST", path + "/failure", "{'retries':0,'errorMessage':'error " + choice + "'}")
              : sendRest("POST", path + "/completion", "{}");
      assertThat(response.statusCode()).as(response.body()).isIn(204, 409);
    }
  }

  private List<String> listInstanceKeys() {
    return listValues(search("process-instances", createFilter(), ""), "processInstanceKey");
  }

  @Test
  void engineBatchAndIndexSelectTheSameItems() {
    List<String> allKeys = listInstanceKeys();
    int selectiveCount = 0;
    for (int round = 0; round < 4; round++) {
      Map<String, ObjectNode> filterByBatchKey = new LinkedHashMap<>();
      while (filterByBatchKey.size() < CONCURRENT_BATCH_COUNT) {
        ObjectNode filter = addConditions(createFilter());
        // With keys, a batch reads only their slots.
        allKeys.forEach(filter.putObject("processInstanceKey").putArray("$in")::add);
        if (random.nextInt(4) == 0) {
          filter
              .putArray("$or")
              .add(addConditions(filter.objectNode()))
              .add(addConditions(filter.objectNode()));
        }
        HttpResponse<String> response =
            sendRest(
                "POST",
                "/process-instances/cancellation",
                "{'dryRun':true,'filter':" + filter + "}");
        if (response.statusCode() == 400) {
          assertThat(response.body()).contains("does not require a value");
        } else {
          filterByBatchKey.put(
              parseJson(response.body()).required("batchOperationKey").asText(), filter);
        }
      }
      for (var batch : filterByBatchKey.entrySet()) {
        List<String> listedKeys =
            listValues(search("process-instances", batch.getValue(), ""), "processInstanceKey");
        assertThat(takeBatchItems(batch.getKey()))
            .as("%s", batch.getValue())
            .containsExactlyInAnyOrderElementsOf(listedKeys);
        selectiveCount += listedKeys.size() % INSTANCE_COUNT > 0 ? 1 : 0;
      }
    }
    assertThat(selectiveCount).isGreaterThan(CONCURRENT_BATCH_COUNT);

    for (String key : allKeys) {
      comparePages("incidents", "incidentKey", "ACTIVE", key, "");
      comparePages("user-tasks", "userTaskKey", "CREATED", key, "");
      comparePages(
          "user-tasks",
          "userTaskKey",
          "CREATED",
          key,
          ",'sort':[{'field':'creationDate','order':'%s'}]"
              .formatted(pickItem(List.of("ASC", "DESC"))));
    }
  }

  /** The process id sends a search to the index. */
  private void comparePages(String kind, String keyName, String state, String key, String sort) {
    ObjectNode engineFilter = JsonNodeFactory.instance.objectNode().put("processInstanceKey", key);
    ObjectNode indexFilter = createFilter().put("processInstanceKey", key).put("state", state);
    String page = ",'page':{'limit':1,'from':%d}".formatted(random.nextInt(2));
    for (int pageIndex = 0; pageIndex < 2; pageIndex++) {
      JsonNode fromEngine = search(kind, engineFilter, sort + page);
      JsonNode fromIndex = search(kind, indexFilter, sort + page);
      assertThat(fromEngine.has("index")).isFalse();
      assertThat(listValues(fromEngine, keyName)).isEqualTo(listValues(fromIndex, keyName));
      assertThat(fromEngine.at("/page/totalItems")).isEqualTo(fromIndex.at("/page/totalItems"));
      if (sort.isEmpty() || fromEngine.get("items").isEmpty()) {
        return;
      }
      assertThat(fromEngine.at("/page/startCursor")).isEqualTo(fromIndex.at("/page/startCursor"));
      page =
          ",'page':{'limit':1,'%s':%s}"
              .formatted(pickItem(List.of("after", "before")), fromIndex.at("/page/endCursor"));
    }
  }

  private List<String> takeBatchItems(String batchKey) {
    String path = "/batch-operations/" + batchKey;
    waitUntil(() ->
        assertThat(parseJson(sendRest("GET", path, "").body()).path("state").asText())
            .isEqualTo("COMPLETED"));
    ObjectNode filter = JsonNodeFactory.instance.objectNode().put("batchOperationKey", batchKey);
    List<String> keys =
        listValues(search("batch-operation-items", filter, ""), "processInstanceKey");
    sendRest("POST", path + "/deletion", "{}");
    return keys;
  }

  private ObjectNode createFilter() {
    return JsonNodeFactory.instance.objectNode().put("processDefinitionId", processId);
  }

  /** A batch implies that an element is active. */
  private ObjectNode addConditions(ObjectNode filter) {
    for (int count = 1 + random.nextInt(2); count > 0; count--) {
      switch (random.nextInt(8)) {
        case 0 -> filter.put("hasIncident", random.nextBoolean());
        case 1 ->
            filter
                .put("hasElementInstanceIncident", random.nextBoolean())
                .put("elementId", pickItem(OPERANDS_BY_FIELD.get("elementId")));
        case 2, 3 ->
            filter
                .putArray("variables")
                .addObject()
                .put("name", pickItem(List.of("size", "local", "results", "loopCounter")))
                .set("value", createCondition(List.of("1", "2", "[1]")));
        default -> {
          String name = pickItem(List.copyOf(OPERANDS_BY_FIELD.keySet()));
          filter.set(name, createCondition(OPERANDS_BY_FIELD.get(name)));
        }
      }
    }
    return filter.has("elementId") ? filter.put("elementInstanceState", "ACTIVE") : filter;
  }

  private ObjectNode createCondition(List<String> operands) {
    ObjectNode condition = JsonNodeFactory.instance.objectNode();
    for (int count = 1 + random.nextInt(3) / 2; count > 0; count--) {
      String operator = pickItem(List.of("$eq", "$neq", "$in", "$notIn", "$exists", "$like"));
      switch (operator) {
        case "$in", "$notIn" ->
            condition.putArray(operator).add(pickItem(operands)).add(pickItem(operands));
        case "$exists" -> condition.put(operator, random.nextBoolean());
        case "$like" -> condition.put(operator, "*" + pickItem(operands).substring(1));
        default -> condition.put(operator, pickItem(operands));
      }
    }
    return condition;
  }

  private JsonNode search(String kind, ObjectNode filter, String otherFields) {
    return sendAndExpectOk("/" + kind + "/search", "{'filter':" + filter + otherFields + "}");
  }

  private JsonNode sendAndExpectOk(String path, String body) {
    HttpResponse<String> response = sendRest("POST", path, body);
    assertThat(response.statusCode()).as("%s: %s", body, response.body()).isEqualTo(200);
    return parseJson(response.body());
  }

  private static List<String> listValues(JsonNode page, String name) {
    return page.required("items").findValuesAsText(name);
  }

  private <T> T pickItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
