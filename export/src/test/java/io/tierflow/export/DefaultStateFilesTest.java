package io.tierflow.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.history.stream.PermanentFailureException;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Restore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DefaultStateFilesTest {
  private final Map<Long, List<Cursor>> cutsByCluster = new HashMap<>();

  @TempDir Path directory;

  @Test
  void restoredClusterContinuesTheFileOfItsSourceAtAnyAddress() throws IOException {
    Path source = selectFile("a:1", createCluster(1));
    writeCursor(source, 1, 10);
    writeCursor(selectFile("a:1", createCluster(5)), 5, 50);

    Path restored = selectFile("b:1", createRestoredCluster(2, 1));

    assertThat(StateFile.readCursor(restored).getCheckpoint()).isEqualTo(10);
    writeCursor(source, 1, 15);
    writeCursor(restored, 2, 20);
    assertThat(StateFile.readCursor(selectFile("c:1", createCluster(1))).getCheckpoint())
        .as("the source's own file")
        .isEqualTo(15);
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

  @ParameterizedTest
  @CsvSource({"a:1, , ", "c:1, , ", "b:1, events, drill", "c:1, events, drill"})
  void ignoresTheNewerFileOfADrill(
      String address, @Nullable Path output, @Nullable Path drillOutput) throws IOException {
    Path production = selectFile("a:1", output, createCluster(1));
    writeCursor(production, 1, 85);
    Path drill = selectFile("b:1", drillOutput, createRestoredCluster(2, 1, 10));
    writeCursor(production, 1, 90);
    writeCursor(drill, 2, 200);

    assertThat(
            StateFile.readCursor(selectFile(address, output, createRestoredCluster(3, 1, 80)))
                .getClusterId())
        .isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"b:1", "c:1"})
  void exportToAFileIgnoresADrillDuringWhichItWasStopped(String address) throws IOException {
    Path output = Path.of("events");
    writeCursor(selectFile("a:1", output, createCluster(1)), 1, 90);
    writeCursor(selectFile("b:1", Path.of("drill"), createRestoredCluster(2, 1, 10)), 2, 200);

    Path file = selectFile(address, output, createRestoredCluster(3, 1, 80));

    assertThat(StateFile.readCursor(file).getClusterId()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"a:1, ", "b:1, events"})
  void returnToTheSourceContinuesTheFileOfTheAbandonedCluster(
      String restoredAddress, @Nullable Path output) throws IOException {
    writeCursor(selectFile("a:1", output, createCluster(1)), 1, 90);
    writeCursor(selectFile(restoredAddress, output, createRestoredCluster(2, 1, 10)), 2, 200);

    Path file = selectFile("a:1", output, createCluster(1));

    assertThat(StateFile.readCursor(file).getClusterId()).isEqualTo(2);
    writeCursor(file, 1, 300);
    assertThat(
            StateFile.readCursor(selectFile(restoredAddress, Path.of("next"), createCluster(1)))
                .getCheckpoint())
        .as("the restored cluster's file is now the older one")
        .isEqualTo(300);
    assertThat(directory.toFile().list()).hasSize(2);
  }

  /** The same runs can be a return, or a drill during which the export was stopped. */
  @ParameterizedTest
  @CsvSource({"a:1, , , ", "c:1, , , ", "a:1, first, second, third"})
  void refusesAReturnThatCannotBeToldFromTheEndOfADrill(
      String address, @Nullable Path first, @Nullable Path second, @Nullable Path third)
      throws IOException {
    Path source = selectFile("a:1", first, createCluster(1));
    writeCursor(source, 1, 90);
    Path restored = selectFile("b:1", second, createRestoredCluster(2, 1, 10));
    writeCursor(restored, 2, 200);

    for (Metadata.Builder cluster : List.of(createCluster(1), createRestoredCluster(3, 1, 80))) {
      assertThatThrownBy(() -> selectFile(address, third, cluster))
          .isInstanceOf(PermanentFailureException.class)
          .hasMessageContainingAll("--state-file " + source, "--state-file " + restored);
    }
    assertThat(directory.toFile().list()).hasSize(2);
  }

  @Test
  void pipeIgnoresADrillThatRanBesideItWithTheSameAddress() throws IOException {
    Path production = selectFile("a:1", createCluster(1));
    writeCursor(production, 1, 85);
    Path drill = selectFile("a:1", createRestoredCluster(2, 1, 10));
    writeCursor(production, 1, 90);
    writeCursor(drill, 2, 200);

    assertThat(StateFile.readCursor(selectFile("a:1", createCluster(1))).getClusterId())
        .isEqualTo(1);
  }

  /**
   * These are also the runs of a return to the source. After a drill, the gap of a return would
   * discard or skip events that the stream does not repeat.
   */
  @ParameterizedTest
  @CsvSource({
    "90, 11, false, , , ",
    "5, 0, false, , , ",
    "90, 0, true, , , ",
    "90, 11, false, first, second, third",
    "90, 11, false, first, , third"
  })
  void refusesAReturnAtTheSameAddressThatWouldLoseEventsAfterADrill(
      long checkpoint,
      long deletedCheckpoint,
      boolean isRestored,
      @Nullable Path first,
      @Nullable Path second,
      @Nullable Path third)
      throws IOException {
    Path source = selectFile("a:1", first, createCluster(1));
    writeCursor(source, 1, checkpoint);
    Path drill = selectFile("a:1", second, createRestoredCluster(2, 1, 10));
    writeCursor(drill, 2, 200);
    Metadata.Builder cluster = isRestored ? createRestoredCluster(3, 1, 80) : createCluster(1);
    cluster.getHistoryBuilder().setDeletedCheckpoint(deletedCheckpoint);

    assertThatThrownBy(() -> selectFile("a:1", third, cluster))
        .isInstanceOf(PermanentFailureException.class)
        .hasMessageContainingAll("--state-file " + source, "--state-file " + drill);

    writeCursor(source, 1, 300);
    assertThat(StateFile.readCursor(selectFile("a:1", third, cluster)).getCheckpoint())
        .as("after one run with the source's file")
        .isEqualTo(300);
  }

  private Path selectFile(String address, Metadata.Builder metadata) throws IOException {
    return selectFile(address, null, metadata);
  }

  private Path selectFile(String address, @Nullable Path output, Metadata.Builder metadata)
      throws IOException {
    return new DefaultStateFiles(directory, "audit", "", output, List.of(address))
        .selectFile(metadata.build());
  }

  private void writeCursor(Path file, long clusterId, long checkpoint) throws IOException {
    new StateFile(file)
        .recordCursor(
            Cursor.newBuilder()
                .setClusterId(clusterId)
                .setCheckpoint(checkpoint)
                .addAllAncestors(cutsByCluster.getOrDefault(clusterId, List.of()))
                .build());
    Files.setLastModifiedTime(file, FileTime.fromMillis(1_000 * checkpoint));
  }

  private static Metadata.Builder createCluster(long clusterId) {
    return Metadata.newBuilder().setClusterId(clusterId).setCheckpoint(1_000).setDeploymentCount(1);
  }

  private Metadata.Builder createRestoredCluster(long clusterId, long sourceId) {
    return createRestoredCluster(clusterId, sourceId, 0);
  }

  private Metadata.Builder createRestoredCluster(
      long clusterId, long sourceId, long cutCheckpoint) {
    Metadata.Builder metadata = createCluster(clusterId);
    metadata.getRestoreBuilder().setPhase(Restore.Phase.FINISHED).setCheckpoint(cutCheckpoint);
    metadata
        .getHistoryBuilder()
        .getRestoredCutBuilder()
        .setClusterId(sourceId)
        .setCheckpoint(cutCheckpoint);
    cutsByCluster.put(clusterId, List.of(metadata.getHistory().getRestoredCut()));
    return metadata;
  }
}
