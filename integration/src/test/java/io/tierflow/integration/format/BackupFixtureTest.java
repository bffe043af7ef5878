package io.tierflow.integration.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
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
 * Restores the backup and the log archive that each release wrote of the {@link ElementFixtures}
 * and the {@link FeatureFixtures}, and finishes them. The backup also has records of release 0.3.0.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("process")
class BackupFixtureTest {
  private static final Instant WRITE_TIME = Instant.parse("2025-01-01T00:10:00Z");

  @TempDir Path directory;

  @Test
  @Order(1)
  @EnabledIfSystemProperty(named = "fixture.release", matches = ".+")
  void writesTheArchiveWithTheRelease() throws Exception {
    Path dataDirectory = directory.resolve("data");
    new FixtureArchive("elements-0.3.0.zip").extractArchive(dataDirectory);
    try (FixtureNode node = FixtureNode.startRelease(dataDirectory, WRITE_TIME)) {
      node.waitUntilServing();
      node.runCommand("history", "set", "--level=variables");
      Fixture.writeAll(node, "backup", FeatureFixtures.ALL);
      node.runCommand(
          "backup",
          "schedule",
          "--to=" + directory.resolve("backups"),
          "--every=1h",
          "--archive",
          "--archive-interval=5s",
          "--wait");
      Fixture.writeAll(node, "archive", ElementFixtures.ALL);
      Fixture.writeAll(node, "archive", FeatureFixtures.ALL);
      // The retirement waits until the archive has all that precedes it.
      node.runCommand("resize", "--partitions=1", "--wait");
    }
    getArchive(System.getProperty("fixture.version")).writeArchive(directory);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.4.0", "0.5.0"})
  @Order(2)
  void endsEachRestoredInstanceWithItsVariables(String release) throws Exception {
    getArchive(release).extractArchive(directory);

    try (FixtureNode node =
        new FixtureNode(directory.resolve("data"), WRITE_TIME.plusSeconds(600))) {
      node.runCommand("cluster", "init");
      node.runCommand("restore", "--from=" + directory.resolve("backups"), "--wait");
      node.runCommand("restore", "finish");
      for (String location : List.of("tables", "log", "archive")) {
        Fixture.finishAll(node, location, ElementFixtures.ALL);
      }
      for (String location : List.of("backup", "archive")) {
        Fixture.finishAll(node, location, FeatureFixtures.ALL);
      }
      assertThat(node.runCommand("history", "status")).contains("variables");
    }
  }

  private static FixtureArchive getArchive(String release) {
    return new FixtureArchive("backup-" + release + ".zip", "backups");
  }
}
