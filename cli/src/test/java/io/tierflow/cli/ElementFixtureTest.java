package io.tierflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Finishes the {@link ElementFixtures} that release 0.1.0 left in tables and in its log. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ElementFixtureTest {
  private static final FixtureArchive ARCHIVE = new FixtureArchive("elements-0.1.0.zip");
  private static final Instant WRITE_TIME = Instant.parse("2025-01-01T00:00:00Z");

  @TempDir Path directory;

  /** {@code fixture.release} is the directory of the unpacked release. */
  @Test
  @Order(1)
  @EnabledIfSystemProperty(named = "fixture.release", matches = ".+")
  void writesTheArchiveWithTheRelease() throws Exception {
    Path dataDirectory = directory.resolve("data");
    String classPath =
        Path.of(System.getProperty("fixture.release"), "lib", "*")
            + File.pathSeparator
            + Path.of(System.getProperty("tierflow.home"), "cli/target/test-classes");
    try (FixtureNode node = new FixtureNode(dataDirectory, WRITE_TIME, classPath)) {
      writeState(node, "tables");
      node.stopGracefully();
    }
    try (FixtureNode node =
        new FixtureNode(dataDirectory, WRITE_TIME.plusSeconds(300), classPath)) {
      writeState(node, "log");
    }
    ARCHIVE.writeArchive(dataDirectory);
  }

  @Test
  @Order(2)
  void endsEachArchivedInstanceWithItsVariables() throws Exception {
    Path dataDirectory = directory.resolve("data");
    ARCHIVE.extractArchive(dataDirectory);
    assertThat(readDirectoryVersion(dataDirectory)).isEqualTo(1);

    try (FixtureNode node = new FixtureNode(dataDirectory, WRITE_TIME.plusSeconds(1_200))) {
      node.waitUntilServing();
      for (String location : List.of("tables", "log")) {
        for (ElementFixtures fixture : ElementFixtures.values()) {
          fixture.finishInstances(createCase(node, location, fixture));
        }
      }
    }
    assertThat(readDirectoryVersion(dataDirectory)).isEqualTo(2);
  }

  private static void writeState(FixtureNode node, String location) throws Exception {
    node.waitUntilServing();
    for (ElementFixtures fixture : ElementFixtures.values()) {
      fixture.writeState(createCase(node, location, fixture));
    }
  }

  private static FixtureCase createCase(
      FixtureNode node, String location, ElementFixtures fixture) {
    return new FixtureCase(node, location + "-" + fixture.name().toLowerCase(Locale.ROOT));
  }

  private static int readDirectoryVersion(Path dataDirectory) throws Exception {
    return ByteBuffer.wrap(Files.readAllBytes(dataDirectory.resolve("disk/identity"))).getInt();
  }
}
