package io.tierflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OriginMarkerTest {
  /** Above the granularity of a file system's times. */
  private static final long COPY_DELAY_MILLIS = 30;

  @TempDir Path root;

  @Test
  void restartedOrRenamedDirectoryIsNoCopy() throws IOException {
    Path original = Files.createDirectory(root.resolve("original"));
    assertThat(OriginMarker.inspectDirectory(original).isCopy()).isFalse();
    assertThat(OriginMarker.inspectDirectory(original).isCopy()).isFalse();
    assertThat(
            OriginMarker.inspectDirectory(Files.move(original, root.resolve("renamed"))).isCopy())
        .isFalse();
  }

  @Test
  void copyIsRecognisedUntilItIsAccepted() throws IOException, InterruptedException {
    Path original = Files.createDirectory(root.resolve("original"));
    Path copy = Files.createDirectory(root.resolve("copy"));
    OriginMarker.inspectDirectory(original);
    Thread.sleep(COPY_DELAY_MILLIS);
    try (Stream<Path> files = Files.list(original)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }

    assertThat(OriginMarker.inspectDirectory(copy).isCopy()).isTrue();
    OriginMarker.inspectDirectory(copy).acceptCopy().run();
    assertThat(OriginMarker.inspectDirectory(copy).isCopy()).isFalse();
  }

  @Test
  void quarantineShowsAFormerMember() throws IOException {
    Path quarantine = Files.createDirectory(root.resolve("quarantine"));
    assertThat(OriginMarker.inspectDirectory(root).hasQuarantinedDisk()).isFalse();
    Files.createDirectory(quarantine.resolve("disk-1"));
    assertThat(OriginMarker.inspectDirectory(root).hasQuarantinedDisk()).isTrue();
  }
}
