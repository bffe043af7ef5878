package io.tierflow.integration.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.integration.support.ChildProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("process")
class PackagingTest {
  private static final Path HOME =
      Path.of(System.getProperty("tierflow.home")).toAbsolutePath().normalize();
  private static final Pattern INCLUDE = Pattern.compile("<include>(.*?)</include>");
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([\\w./-]+)(#[^)]*)?\\)");

  @TempDir Path directory;

  @Test
  void tarballContainsEveryFileThatTheManualLinksTo() throws IOException {
    List<PathMatcher> includes =
        INCLUDE
            .matcher(Files.readString(HOME.resolve("packaging/tarball.xml")))
            .results()
            .map(match ->
                HOME.getFileSystem()
                    .getPathMatcher("glob:" + match.group(1).replace("/**", "{,/**}")))
            .toList();
    List<Path> pages;
    try (Stream<Path> docs = Files.list(HOME.resolve("docs"))) {
      pages =
          Stream.concat(
                  docs.filter(file -> file.toString().endsWith(".md")),
                  Stream.of("README.md", "CHANGELOG.md", "examples/README.md").map(HOME::resolve))
              .toList();
    }

    for (Path page : pages) {
      Stream<Path> targets =
          RELATIVE_LINK
              .matcher(Files.readString(page))
              .results()
              .map(match -> page.resolveSibling(match.group(1)).normalize());
      assertThat(Stream.concat(Stream.of(page), targets).map(HOME::relativize))
          .as("%s and its links", page)
          .allMatch(file -> includes.stream().anyMatch(include -> include.matches(file)));
    }
  }

  /** MaxRAM stands for the limit of a cgroup. */
  @ParameterizedTest
  @CsvSource({"-Xmx256m, 256M", "-XX:MaxRAM=2g, 512M", "-XX:MaxRAM=64g, 1G"})
  void nodeHeapFollowsTheMemoryUnlessItIsSet(String option, String expectedSize)
      throws IOException {
    List<String> command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin/java").toString(),
            "@" + HOME.resolve("config/node-jvm.options"),
            option,
            "-Xlog:gc+init",
            "-version");
    try (ChildProcess java = ChildProcess.start(directory, Map.of(), command)) {
      assertThat(java.awaitSuccess())
          .contains("Heap Initial Capacity: " + expectedSize, "Heap Max Capacity: " + expectedSize);
    }
  }
}
