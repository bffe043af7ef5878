package io.tierflow.integration.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.integration.support.ChildProcess;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Fails in seconds if a change of the product needs one of {@link NextLevelBuild}. */
class NextLevelBuildTest {
  @Test
  void compilesAndReportsItsRelease(@TempDir Path directory) throws IOException {
    try (ChildProcess command = new NextLevelBuild(directory).startCommand("--version")) {
      assertThat(command.awaitSuccess()).contains(NextLevelBuild.RELEASE);
    }
  }
}
