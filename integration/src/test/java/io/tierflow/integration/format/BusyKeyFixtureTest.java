package io.tierflow.integration.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.camunda.client.api.command.ClientStatusException;
import io.grpc.Status;
import java.io.Reader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Properties;
import java.util.stream.IntStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Pins each release's records of a {@link FixtureScenario} and of a key whose messages fill the
 * channel, indexed pages and runs, once in tables and once in the log. In the archive of 0.2.0,
 * most values are compressed with a trained dictionary.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("process")
class BusyKeyFixtureTest {
  private static final Instant WRITE_TIME = Instant.parse("2025-01-01T00:00:00Z");
  private static final int MESSAGE_COUNT = 600;

  @TempDir Path directory;

  private final Properties keys = new Properties();

  @Test
  @Order(1)
  @EnabledIfSystemProperty(named = "fixture.release", matches = ".+")
  void writesTheArchiveWithTheRelease() throws Exception {
    Path dataDirectory = directory.resolve("data");
    FixtureNode.writeTablesAndLog(dataDirectory, WRITE_TIME, this::writeState);
    String release = System.getProperty("fixture.version");
    try (Writer writer = Files.newBufferedWriter(getKeysFile(release))) {
      keys.store(writer, "The keys in " + getArchive(release).file().getFileName());
    }
    getArchive(release).writeArchive(dataDirectory);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.2.0", "0.3.0", "0.4.0", "0.5.0"})
  @Order(2)
  void deliversEachArchivedMessageOnceAndEndsEachInstance(String release) throws Exception {
    try (Reader reader = Files.newBufferedReader(getKeysFile(release))) {
      keys.load(reader);
    }
    Path dataDirectory = directory.resolve("data");
    getArchive(release).extractArchive(dataDirectory);

    try (FixtureNode node = new FixtureNode(dataDirectory, WRITE_TIME.plusSeconds(600))) {
      node.waitUntilServing();
      for (String location : FixtureNode.LOCATIONS) {
        FixtureScenario scenario = new FixtureScenario(location, keys);
        scenario.checkState(node);
        scenario.completeWaits(node);
        checkMessages(new FixtureCase(node, location + "-busy"));
      }
    }
    try (FixtureNode node =
        new FixtureNode(dataDirectory, WRITE_TIME.plus(FixtureScenario.EXPIRY_DELAY))) {
      node.waitUntilServing();
      for (String location : FixtureNode.LOCATIONS) {
        FixtureScenario scenario = new FixtureScenario(location, keys);
        if (!release.equals("0.2.0")) {
          scenario.endRemainingLease(node);
        }
        scenario.finishInstance(node);
      }
    }
  }

  private static FixtureArchive getArchive(String release) {
    return new FixtureArchive("busy-key-" + release + ".zip");
  }

  private static Path getKeysFile(String release) {
    return getArchive(release).file().resolveSibling("busy-key-" + release + ".properties");
  }

  private void writeState(FixtureNode node, String location) throws Exception {
    FixtureCase test = new FixtureCase(node, location + "-busy");
    var model =
        test.createProcess()
            .startEvent()
            .receiveTask("collect")
            .message(test.setMessage("scan", "key"))
            .multiInstance(loop ->
                loop.sequential()
                    .zeebeInputCollectionExpression(
                        "for i in 1..%d return i".formatted(MESSAGE_COUNT))
                    .zeebeOutputCollection("indexes")
                    .zeebeOutputElementExpression("index"));
    test.deployModel(test.addResultJob(model).done());
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      publishMessage(test, index);
    }
    new FixtureScenario(location, keys).writeState(node);
  }

  private static void checkMessages(FixtureCase test) {
    for (int index = 0; index < MESSAGE_COUNT; index += 7) {
      int repeatedIndex = index;
      assertThatThrownBy(() -> publishMessage(test, repeatedIndex))
          .isInstanceOfSatisfying(
              ClientStatusException.class,
              failure -> assertThat(failure.getStatusCode()).isEqualTo(Status.Code.ALREADY_EXISTS));
    }
    test.createInstance("{'key':'busy'}");
    assertThat(test.completeJob("result", "{}").getVariablesAsMap())
        .containsEntry("indexes", IntStream.range(0, MESSAGE_COUNT).boxed().toList());
  }

  /** Every hundredth message is too large for the compression of small values. */
  private static void publishMessage(FixtureCase test, int index) {
    String note =
        "Scanned at depot %d. ".formatted(index % 13).repeat(index % 100 == 50 ? 200 : 15);
    test.getClient()
        .newPublishMessageCommand()
        .messageName(test.qualifyName("scan"))
        .correlationKey("busy")
        .messageId("scan-" + index)
        .timeToLive(Duration.ofDays(30))
        .variables(Map.of("index", index, "note", note))
        .execute();
  }
}
