package io.tierflow.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Restore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DefaultStateFilesTest {
  @TempDir Path directory;

  @Test
  void restoredClusterContinuesTheFileOfItsSourceAtAnyAddress() throws IOException {
    writeCursor(selectFile("a:1", createCluster(1)), 1, 10);
    writeCursor(selectFile("a:1", createCluster(5)), 5, 50);

    Path restored = selectFile("b:1", createRestoredCluster(2, 1));

    assertThat(StateFile.readCursor(restored).getCheckpoint()).isEqualTo(10);
    writeCursor(restored, 2, 20);
    assertThat(StateFile.readCursor(selectFile("c:1", createCluster(1))).getCheckpoint())
        .as("the source's own file")
        .isEqualTo(10);
  }

  @Test
  void findsTheFileOfThePreviousRelease() throws IOException {
    String name = UUID.nameUUIDFromBytes("audit  [a:1]".getBytes(UTF_8)).toString();
    writeCursor(directory.resolve(name), 1, 10);

    assertThat(StateFile.readCursor(selectFile("b:1", createRestoredCluster(2, 1))).getCheckpoint())
        .isEqualTo(10);
    assertThat(StateFile.readCursor(selectFile("a:1", createCluster(1))).getCheckpoint())
        .isEqualTo(10);
  }

  @Test
  void waitsForAnEmptyClusterOnlyIfTheConsumerHasReadAnother() throws IOException {
    writeCursor(selectFile("a:1", createCluster(1).clearDeploymentCount()), 1, 10);

    assertThatThrownBy(() -> selectFile("a:1", createCluster(2).clearDeploymentCount()))
        .isInstanceOf(IOException.class);
    assertThat(selectFile("a:1", createCluster(2))).doesNotExist();
  }

  private Path selectFile(String address, Metadata.Builder metadata) throws IOException {
    return new DefaultStateFiles(directory, "audit", "", List.of(address))
        .selectFile(metadata.build());
  }

  private static void writeCursor(Path file, long clusterId, long checkpoint) {
    new StateFile(file)
        .recordCursor(
            Cursor.newBuilder().setClusterId(clusterId).setCheckpoint(checkpoint).build());
  }

  private static Metadata.Builder createCluster(long clusterId) {
    return Metadata.newBuilder().setClusterId(clusterId).setDeploymentCount(1);
  }

  private static Metadata.Builder createRestoredCluster(long clusterId, long sourceId) {
    Metadata.Builder metadata = createCluster(clusterId);
    metadata.getRestoreBuilder().setPhase(Restore.Phase.FINISHED);
    metadata.getHistoryBuilder().getRestoredCutBuilder().setClusterId(sourceId);
    return metadata;
  }
}
