package io.tierflow.integration.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.integration.support.ChildProcess;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * A node must open the archived data directory of an earlier commit. Every node runs with its clock
 * set relative to {@link #WRITE_TIME}, so the result does not depend on the date.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("process")
class DataDirectoryFixtureTest {
  private static final Path HOME = Path.of(System.getProperty("tierflow.home"));
  private static final FixtureArchive ARCHIVE = new FixtureArchive("data-directory.zip");
  private static final Path MANIFEST = ARCHIVE.file().resolveSibling("data-directory.properties");
  private static final Instant WRITE_TIME = Instant.parse("2025-01-01T00:00:00Z");

  @TempDir Path directory;

  private final Properties manifest = new Properties();
  private final FixtureScenario inTables = new FixtureScenario("tables", manifest);
  private final FixtureScenario inLog = new FixtureScenario("log", manifest);

  @Test
  @Order(1)
  @EnabledIfSystemProperty(named = "fixture.write", matches = "true")
  void writesTheArchive() throws Exception {
    Path dataDirectory = directory.resolve("data");
    Path disk = dataDirectory.resolve("disk");
    try (FixtureNode node = new FixtureNode(dataDirectory, WRITE_TIME)) {
      node.waitUntilServing();
      inTables.writeState(node);
      node.stopGracefully();
    }
    assertThat(FixtureArchive.listFiles(disk)).anyMatch(file -> file.toString().endsWith(".sst"));
    // Closing kills the node, so these writes are in the log only.
    try (FixtureNode node = new FixtureNode(dataDirectory, WRITE_TIME.plusSeconds(300))) {
      node.waitUntilServing();
      inLog.writeState(node);
    }

    writeManifest(disk);
    ARCHIVE.writeArchive(dataDirectory);
  }

  @Test
  @Order(2)
  void runsTheArchivedInstancesToTheirEnd() throws Exception {
    try (Reader reader = Files.newBufferedReader(MANIFEST)) {
      manifest.load(reader);
    }
    Path dataDirectory = directory.resolve("data");
    ARCHIVE.extractArchive(dataDirectory);

    try (FixtureNode node = new FixtureNode(dataDirectory, WRITE_TIME.plusSeconds(600))) {
      node.waitUntilServing();
      for (FixtureScenario scenario : List.of(inTables, inLog)) {
        scenario.checkState(node);
        scenario.completeWaits(node);
      }
    }
    try (FixtureNode node =
        new FixtureNode(dataDirectory, WRITE_TIME.plus(FixtureScenario.EXPIRY_DELAY))) {
      node.waitUntilServing();
      inTables.finishInstance(node);
      inLog.finishInstance(node);
    }
  }

  private void writeManifest(Path disk) throws IOException {
    String[] command = {
      "git", "-C", HOME.toString(), "describe", "--always", "--dirty", "--exclude=*", "--abbrev=40"
    };
    try (ChildProcess git = ChildProcess.start(directory, Map.of(), List.of(command))) {
      manifest.setProperty("commit", git.awaitSuccess().strip());
    }
    manifest.setProperty("version.identity", readVersion(disk.resolve("identity"), 0));
    for (String part : List.of("log", "metadata")) {
      Path firstFile = FixtureArchive.listFiles(disk.resolve(part)).getFirst();
      manifest.setProperty("version." + part, readVersion(firstFile, Integer.BYTES));
    }
    Files.createDirectories(MANIFEST.getParent());
    try (Writer writer = Files.newBufferedWriter(MANIFEST)) {
      manifest.store(
          writer, "Describes " + ARCHIVE.file().getFileName() + "; see docs/storage-format.md");
    }
  }

  private static String readVersion(Path file, int offset) throws IOException {
    return Integer.toString(ByteBuffer.wrap(Files.readAllBytes(file)).getInt(offset));
  }
}
