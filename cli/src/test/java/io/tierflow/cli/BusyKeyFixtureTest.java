package io.tierflow.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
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
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.IntStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Pins the records of format version 2: a {@link FixtureScenario} and a key whose messages fill the
 * channel, indexed pages and runs, once in tables and once in the log. Most values are compressed
 * with a trained dictionary.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BusyKeyFixtureTest {
  private static final FixtureArchive ARCHIVE = new FixtureArchive("busy-key-0.2.0.zip");
  private static final Path KEYS = ARCHIVE.file().resolveSibling("busy-key-0.2.0.properties");
  private static final Instant WRITE_TIME = Instant.parse("2025-01-01T00:00:00Z");
  private static final List<String> LOCATIONS = List.of("tables", "log");
  private static final int MESSAGE_COUNT = 600;
  private static final String TRAINED_VALUE_PREFIX = "\u00fe\0\0\1";

  @TempDir Path directory;

  private final Properties keys = new Properties();

  @Test
  @Order(1)
  @EnabledIfSystemProperty(named = "fixture.release", matches = ".+")
  void writesTheArchiveWithTheRelease() throws Exception {
    Path dataDirectory = directory.resolve("data");
    String classPath = FixtureNode.getReleaseClassPath();
    try (FixtureNode node = new FixtureNode(dataDirectory, WRITE_TIME, classPath)) {
      writeState(node, "tables");
      node.stopGracefully();
    }
    try (FixtureNode node =
        new FixtureNode(dataDirectory, WRITE_TIME.plusSeconds(300), classPath)) {
      writeState(node, "log");
    }
    assertThat(FixtureArchive.listFiles(dataDirectory.resolve("disk/state")))
        .as("a table with a value that a trained dictionary compressed")
        .anySatisfy(
            file -> assertThat(Files.readString(file, ISO_8859_1)).contains(TRAINED_VALUE_PREFIX));
    try (Writer writer = Files.newBufferedWriter(KEYS)) {
      keys.store(writer, "The keys in " + ARCHIVE.file().getFileName());
    }
    ARCHIVE.writeArchive(dataDirectory);
  }

  @Test
  @Order(2)
  void deliversEachArchivedMessageOnceAndEndsEachInstance() throws Exception {
    try (Reader reader = Files.newBufferedReader(KEYS)) {
      keys.load(reader);
    }
    Path dataDirectory = directory.resolve("data");
    ARCHIVE.extractArchive(dataDirectory);

    try (FixtureNode node = new FixtureNode(dataDirectory, WRITE_TIME.plusSeconds(600))) {
      node.waitUntilServing();
      for (String location : LOCATIONS) {
        FixtureScenario scenario = new FixtureScenario(location, keys);
        scenario.checkState(node);
        scenario.completeWaits(node);
        checkMessages(new FixtureCase(node, location + "-busy"));
      }
    }
    try (FixtureNode node =
        new FixtureNode(dataDirectory, WRITE_TIME.plus(FixtureScenario.EXPIRY_DELAY))) {
      node.waitUntilServing();
      for (String location : LOCATIONS) {
        new FixtureScenario(location, keys).finishInstance(node);
      }
    }
  }

  private void writeState(FixtureNode node, String location) throws Exception {
    node.waitUntilServing();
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
