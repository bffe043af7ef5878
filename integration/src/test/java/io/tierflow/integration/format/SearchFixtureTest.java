package io.tierflow.integration.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches for records that earlier releases stored without tags, root keys or main keys. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("process")
class SearchFixtureTest {
  private static final Instant WRITE_TIME = Instant.parse("2025-01-01T00:00:00Z");
  private static final String ROOT_KEY = "rootProcessInstanceKey";

  @TempDir Path directory;

  @Test
  @Order(1)
  @EnabledIfSystemProperty(named = "fixture.release", matches = ".+")
  void writesTheArchiveWithTheRelease() throws Exception {
    Path dataDirectory = directory.resolve("data");
    try (FixtureNode node = FixtureNode.startRelease(dataDirectory, WRITE_TIME)) {
      node.waitUntilServing();
      deployCaller(new FixtureCase(node, "child"), "missing");
      deployCaller(new FixtureCase(node, "parent"), "child");
      node.createInstance("{\"processDefinitionId\":\"parent\",\"tags\":[\"urgent\"]}", "parent");
      createOrder(new FixtureCase(node, "order"));
      node.stopGracefully();
    }
    getArchive(System.getProperty("fixture.version")).writeArchive(dataDirectory);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0"})
  @Order(2)
  void listsTasksAndIncidentsWithTheAttributesOfTheirRoot(String release) throws Exception {
    try (FixtureNode node = startNode(release)) {
      node.waitUntilServing();
      long rootKey = findInstanceKey(node, "parent");
      String expectedRoot = Long.toString(rootKey);

      JsonNode tasks = node.searchItems("user-tasks", "{}");
      assertThat(tasks.findValuesAsText(ROOT_KEY)).containsExactly(expectedRoot, expectedRoot);
      JsonNode incidents = node.searchItems("incidents", "{}");
      assertThat(incidents.findValuesAsText(ROOT_KEY)).containsExactly(expectedRoot);
      long childKey = incidents.path(0).path("processInstanceKey").asLong();
      assertThat(childKey).isNotEqualTo(rootKey);
      assertThat(node.getInstance(childKey).path("incidents")).isEqualTo(incidents);
      for (JsonNode task : tasks) {
        long instanceKey = task.path("processInstanceKey").asLong();
        assertThat(task.path("tags")).map(JsonNode::asText).containsExactly("urgent");
        assertThat(task.path("priority").asInt()).isEqualTo(50);
        String filter = "{\"processInstanceKey\":\"%d\"}".formatted(instanceKey);
        assertThat(node.searchItems("user-tasks", filter)).containsExactly(task);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.3.0"})
  @Order(2)
  void indexFindsWhatRanBeforeTheUpgrade(String release) throws Exception {
    try (FixtureNode node = startNode(release)) {
      node.waitUntilServing();

      TestCluster.waitUntil("the index is loaded", node::isIndexLoaded);

      JsonNode instances = node.searchItems("process-instances", "{\"state\":\"ACTIVE\"}");
      assertThat(instances.findValuesAsText("processDefinitionId"))
          .containsExactlyInAnyOrder("parent", "child", "order");
      assertThat(instances.findValuesAsText("isHistoryCut")).containsOnly("true");
      assertThat(node.searchItems("process-instances", "{\"hasIncident\":true}"))
          .map(instance -> instance.path("processDefinitionId").asText())
          .containsExactly("child");
      assertThat(node.searchItems("user-tasks", "{\"priority\":50}")).hasSize(2);
    }
  }

  @Test
  @Order(2)
  @ExpectedFailure(message = "instances with the main key")
  void findsAnIdempotentCreationByTheMainKeyOfALaterVersion() throws Exception {
    try (FixtureNode node = startNode("0.2.0")) {
      node.waitUntilServing();
      String expectedKey = Long.toString(findInstanceKey(node, "order"));

      JsonNode instances =
          node.searchItems("process-instances", "{\"correlationKey\":\"order-1\"}");
      assertThat(instances.findValuesAsText("processInstanceKey"))
          .as("instances with the main key")
          .containsExactly(expectedKey);
    }
  }

  private FixtureNode startNode(String release) throws Exception {
    Path dataDirectory = directory.resolve("data");
    getArchive(release).extractArchive(dataDirectory);
    return new FixtureNode(dataDirectory, WRITE_TIME.plusSeconds(600));
  }

  private static FixtureArchive getArchive(String release) {
    return new FixtureArchive("searches-" + release + ".zip");
  }

  private static long findInstanceKey(FixtureNode node, String processId) {
    return new FixtureCase(node, processId)
        .activateJobs("work", 1)
        .getFirst()
        .getProcessInstanceKey();
  }

  private static void deployCaller(FixtureCase test, String calledProcessId) {
    var fork = test.createProcess().startEvent().parallelGateway("fork");
    fork.userTask("approve").zeebeUserTask();
    fork.serviceTask("work", test.setJobType("work"));
    test.deployModel(fork.callActivity("call").zeebeProcessId(calledProcessId).done());
  }

  /** Only version 2 has a main key, and the instance overwrites that key's variable. */
  private static void createOrder(FixtureCase test) throws Exception {
    test.deployModel(test.createProcess().startEvent().done());
    test.deployModel(
        test.createProcess()
            .startEvent()
            .serviceTask("work", test.setJobType("work"))
            .receiveTask("paid")
            .message(test.setMessage("paid", "orderId"))
            .done());
    String creation = "{\"processDefinitionId\":\"order\",\"variables\":{\"orderId\":\"order-1\"}}";
    long instanceKey = test.node().createInstance(creation, "creation");
    test.getClient()
        .newSetVariablesCommand(instanceKey)
        .variables(Map.of("orderId", "order-2"))
        .execute();
  }
}
