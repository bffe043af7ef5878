package io.tierflow.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Running the rule removals takes too long for each build, but their patches must stay current. */
class RuleRemovalPatchTest {
  static List<Path> listPatches() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("rule-removals"))) {
      return files.filter(file -> file.toString().endsWith(".patch")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listPatches")
  void appliesToTheSources(Path patchFile) throws Exception {
    Process process =
        new ProcessBuilder("patch", "--dry-run", "--force", "--strip=1", "--directory=..")
            .redirectInput(patchFile.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s: %s", patchFile, output).isZero();
  }
}
