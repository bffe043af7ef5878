package io.tierflow.integration.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tierflow.integration.support.ChildProcess;
import io.tierflow.integration.support.ClusterTest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The example's README names Java 17. */
class ExampleJdkTest {
  private static final Path EXAMPLE = ClusterTest.HOME.resolve("examples/shipment");
  private static final Path JDK_DIRECTORY = Path.of("/usr/lib/jvm");

  @TempDir Path directory;

  @Test
  void theSourcesCompileForJava17() {
    for (String name : List.of("ShipmentWorker.java", "EventIngester.java")) {
      String[] arguments = {
        "--release",
        "17",
        "-proc:none",
        "-nowarn",
        "-cp",
        System.getProperty("java.class.path"),
        "-d",
        directory.toString(),
        EXAMPLE.resolve(name).toString()
      };
      assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
    }
  }

  @Test
  void mavenStartsOnJava17() throws IOException {
    assumeTrue(Files.isDirectory(JDK_DIRECTORY));
    Optional<Path> jdk;
    try (Stream<Path> paths = Files.list(JDK_DIRECTORY)) {
      jdk =
          paths
              .filter(path ->
                  path.toString().contains("-17-") && Files.exists(path.resolve("bin/java")))
              .findFirst();
    }
    assumeTrue(jdk.isPresent());
    // If MAVEN_OPTS is exported, the Maven that runs this test has added its own options to it.
    List<String> command =
        List.of("env", "-u", "MAVEN_OPTS", "-C", EXAMPLE.toString(), "mvn", "--version");

    try (ChildProcess maven =
        ChildProcess.start(directory, Map.of("JAVA_HOME", jdk.get().toString()), command)) {
      assertThat(maven.awaitSuccess()).contains("Java version: 17");
    }
  }
}
