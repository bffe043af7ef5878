package io.tierflow.integration.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.integration.support.TestCluster;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Finishes the {@link FeatureFixtures} of each release from 0.4.0 on, and reads their history. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("process")
class FeatureFixtureTest {
  private static final Instant WRITE_TIME = Instant.parse("2025-01-01T00:00:00Z");

  @TempDir Path directory;

  @Test
  @Order(1)
  @EnabledIfSystemProperty(named = "fixture.release", matches = ".+")
  void writesTheArchiveWithTheRelease() throws Exception {
    Path dataDirectory = directory.resolve("data");
    FixtureNode.writeTablesAndLog(dataDirectory, WRITE_TIME, FeatureFixtureTest::writeState);
    new FixtureArchive(getArchiveName(System.getProperty("fixture.version")), "disk", "history")
        .writeArchive(dataDirectory);
  }

  /** Without the directory "history", the index is loaded from the stored events. */
  @ParameterizedTest
  @CsvSource({"0.4.0, true", "0.4.0, false", "0.5.0, true", "0.5.0, false"})
  @Order(2)
  void endsEachArchivedInstanceAndKeepsTheHistory(String release, boolean hasIndex)
      throws Exception {
    Path dataDirectory = directory.resolve("data");
    String name = getArchiveName(release);
    (hasIndex ? new FixtureArchive(name, "disk", "history") : new FixtureArchive(name))
        .extractArchive(dataDirectory);

    try (FixtureNode node = new FixtureNode(dataDirectory, WRITE_TIME.plusSeconds(1_200))) {
      node.waitUntilServing();
      for (String location : FixtureNode.LOCATIONS) {
        Fixture.finishAll(node, location, FeatureFixtures.ALL);
        FixtureCase history = new FixtureCase(node, location + "-history");
        history.completeJob("work", "{'price':2}");
        history.finishInstances("{'number':2,'price':2}");
        checkHistory(history, 1);
        checkHistory(history, 2);
      }
    }
  }

  private static String getArchiveName(String release) {
    return "features-" + release + ".zip";
  }

  /** Instance 1 of the history's process has ended, and instance 2 runs. */
  private static void writeState(FixtureNode node, String location) throws Exception {
    node.runCommand("history", "set", "--level=variables");
    Fixture.writeAll(node, location, FeatureFixtures.ALL);
    FixtureCase test = new FixtureCase(node, location + "-history");
    var model =
        test.createProcess().startEvent("start").serviceTask("work", test.setJobType("work"));
    test.deployModel(test.addResultJob(model).done());
    test.storeKey("instance-1", test.createInstance("{'number':1}"));
    test.completeJob("work", "{'price':1}");
    test.finishInstances("{'number':1,'price':1}");
    test.storeKey("instance-2", test.createInstance("{'number':2}"));
    checkHistory(test, 1);
  }

  private static void checkHistory(FixtureCase test, int number) throws Exception {
    FixtureNode node = test.node();
    String condition =
        "\"processInstanceKey\":\"%d\"".formatted(test.loadKey("instance-" + number));
    String completed = "{%s,\"state\":\"COMPLETED\"}".formatted(condition);
    TestCluster.waitUntil(
        "the index has the end of instance " + number,
        () -> node.isIndexLoaded() && !node.searchItems("process-instances", completed).isEmpty());
    assertThat(node.searchItems("element-instances", completed).findValuesAsText("elementId"))
        .contains("start", "work", "result");
    JsonNode variables = node.searchItems("variables", "{%s}".formatted(condition));
    assertThat(variables)
        .map(variable -> variable.path("name").asText() + "=" + variable.path("value").asText())
        .containsExactlyInAnyOrder("number=" + number, "price=" + number);
  }
}
