package io.tierflow.integration.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Files;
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

/** Finishes the {@link ElementFixtures} that each release left in tables and in its log. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("process")
class ElementFixtureTest {
  private static final Instant WRITE_TIME = Instant.parse("2025-01-01T00:00:00Z");

  @TempDir Path directory;

  /** {@code fixture.version} is the name of the release in {@code fixture.release}. */
  @Test
  @Order(1)
  @EnabledIfSystemProperty(named = "fixture.release", matches = ".+")
  void writesTheArchiveWithTheRelease() throws Exception {
    Path dataDirectory = directory.resolve("data");
    FixtureNode.writeTablesAndLog(
        dataDirectory,
        WRITE_TIME,
        (node, location) -> Fixture.writeAll(node, location, ElementFixtures.ALL));
    getArchive(System.getProperty("fixture.version")).writeArchive(dataDirectory);
  }

  @ParameterizedTest
  @CsvSource({
    "0.1.0, 1, false, 4",
    "0.1.0, 1, true, 5",
    "0.2.0, 2, false, 4",
    "0.3.0, 3, false, 4",
    "0.4.0, 4, false, 4",
    "0.4.0, 4, true, 5",
    "0.5.0, 5, false, 5"
  })
  @Order(2)
  void endsEachArchivedInstanceWithItsVariables(
      String release, int formatVersion, boolean isFinalized, int finalVersion) throws Exception {
    Path dataDirectory = directory.resolve("data");
    getArchive(release).extractArchive(dataDirectory);
    assertThat(readDirectoryVersion(dataDirectory)).isEqualTo(formatVersion);

    try (FixtureNode node = new FixtureNode(dataDirectory, WRITE_TIME.plusSeconds(1_200))) {
      node.waitUntilServing();
      if (isFinalized) {
        node.runCommand("upgrade", "finalize");
      }
      for (String location : FixtureNode.LOCATIONS) {
        Fixture.finishAll(node, location, ElementFixtures.ALL);
      }
    }
    assertThat(readDirectoryVersion(dataDirectory)).isEqualTo(finalVersion);
  }

  private static FixtureArchive getArchive(String release) {
    return new FixtureArchive("elements-" + release + ".zip");
  }

  private static int readDirectoryVersion(Path dataDirectory) throws Exception {
    return ByteBuffer.wrap(Files.readAllBytes(dataDirectory.resolve("disk/identity"))).getInt();
  }
}
