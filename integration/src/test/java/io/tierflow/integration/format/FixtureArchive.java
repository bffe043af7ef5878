package io.tierflow.integration.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A committed copy of sub-directories that an earlier build wrote. */
public record FixtureArchive(Path file, List<String> directoryNames) {
  private static final long MAX_ARCHIVE_BYTES = 600_000;

  public FixtureArchive(String name) {
    this(name, "disk");
  }

  FixtureArchive(String name, String... directoryNames) {
    this(
        Path.of(System.getProperty("tierflow.home"), "integration/src/test/fixtures", name),
        List.of(directoryNames));
  }

  void writeArchive(Path dataDirectory) throws IOException {
    Files.deleteIfExists(file);
    try (FileSystem archive = FileSystems.newFileSystem(file, Map.of("create", true))) {
      for (String name : directoryNames) {
        copyFiles(dataDirectory.resolve(name), archive.getPath("/", name));
      }
    }
    assertThat(Files.size(file)).isLessThan(MAX_ARCHIVE_BYTES);
  }

  public void extractArchive(Path dataDirectory) throws IOException {
    assertThat(file).exists();
    try (FileSystem archive = FileSystems.newFileSystem(file)) {
      for (String name : directoryNames) {
        copyFiles(archive.getPath("/", name), dataDirectory.resolve(name));
      }
    }
  }

  static List<Path> listFiles(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  /** Omits RocksDB's diagnostic logs, which describe the machine. */
  private static void copyFiles(Path sourceRoot, Path targetRoot) throws IOException {
    for (Path source : listFiles(sourceRoot)) {
      if (!source.getFileName().toString().startsWith("LOG")) {
        Path target = targetRoot.resolve(sourceRoot.relativize(source).toString());
        Files.createDirectories(target.getParent());
        Files.copy(source, target);
      }
    }
  }
}
