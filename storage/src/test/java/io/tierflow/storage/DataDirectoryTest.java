package io.tierflow.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.HardState;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.RaftAppliedState;
import io.tierflow.raft.spi.LogStorage;
import io.tierflow.raft.store.StoreRecords;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedProcess;
import io.tierflow.storage.disk.DamagedDiskException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  private static final ByteString KEY = ByteString.copyFromUtf8("key");

  @TempDir Path root;
  private Scheduler scheduler;
  private SimulatedProcess process;
  private long diskId;
  private SoleReplicas soleReplicas = SoleReplicas.NONE;

  @BeforeEach
  void writeData() {
    try (DataDirectory data = openDirectory(4)) {
      diskId = data.getLogStorage().getDiskId();
      LogStorage.Session session = data.getLogStorage().openSession(process.createEventLoop());
      for (int groupId : List.of(1, 2)) {
        session.openLog(groupId, () -> {}).saveHardState(HardState.newBuilder().setTerm(3).build());
        session.syncLogs(() -> {});
        scheduler.runFor(Duration.ofSeconds(1));
      }
      data.getStateStorage()
          .openStore(1)
          .write(
              List.of(
                  MutationBatch.newBuilder()
                      .addMutations(Mutation.newBuilder().setKey(KEY).setValue(KEY))
                      .build()));
      data.getMetadataFiles().openFile("cluster").close();
    }
  }

  @Test
  void restartKeepsDiskIdAndData() {
    try (DataDirectory data = openDirectory(4)) {
      assertThat(data.getLogStorage().getDiskId()).isEqualTo(diskId).isNotZero();
      assertThat(data.hasQuarantinedDisk()).isFalse();
      assertThat(data.getLogStorage().getRecoveredGroupIds()).containsExactly(1, 2);
      assertThat(data.getStateStorage().openStore(1).get(KEY)).isEqualTo(KEY);
      assertThat(data.getMetadataFiles().listFiles()).containsExactly("cluster");
      assertThat(data.getUsableBytes()).isBetween(1L, data.getTotalBytes());
    }
  }

  @Test
  void repeatsAnInterruptedFirstStartWithoutQuarantine() throws IOException {
    Path disk = root.resolve("disk");
    Files.move(disk, root.resolve("removed"));
    Files.createDirectory(disk);
    openDirectory(4).close();
    // The state just before the last step of the initialisation.
    Files.move(disk.resolve("identity"), disk.resolve("identity.tmp"));

    openDirectory(4).close();

    assertThat(root.resolve("quarantine")).doesNotExist();
    assertThat(disk.resolve("identity")).isNotEmptyFile();
  }

  @Test
  void quarantinesStoredDataBesideAStagedIdentity() throws IOException {
    Files.move(root.resolve("disk/identity"), root.resolve("disk/identity.tmp"));

    verifyQuarantine();
  }

  @Test
  void refusesLockedDirectoryAndOtherNodeId() {
    try (DataDirectory _ = openDirectory(4)) {
      assertThatThrownBy(() -> openDirectory(4))
          .isInstanceOf(DataDirectoryException.class)
          .hasMessageContaining(root + " is locked");
    }
    assertThatThrownBy(() -> openDirectory(5))
        .isInstanceOf(DataDirectoryException.class)
        .hasMessageContaining("belongs to node 4");
    restartKeepsDiskIdAndData();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "identity",
        "log",
        "state",
        "metadata",
        "0000000001.log",
        "CURRENT",
        "MANIFEST-.*"
      })
  void quarantinesDiskWithMissingPart(String namePattern) throws IOException {
    Files.move(findFile(namePattern), root.resolve("removed"));
    verifyQuarantine();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"identity:6", "0000000001.log:4120", "CURRENT:3", "CURRENT:12", "MANIFEST-.*:10"})
  void quarantinesDiskWithFlippedBit(String location) throws IOException {
    Path file = findFile(location.split(":")[0]);
    byte[] bytes = Files.readAllBytes(file);
    bytes[Integer.parseInt(location.split(":")[1])] ^= 1;
    Files.write(file, bytes);
    verifyQuarantine();
    assertThat(root.resolve("quarantine/disk-1").resolve(root.resolve("disk").relativize(file)))
        .hasBinaryContent(bytes);
  }

  @Test
  void missingTableDamagesOnlyItsStore() throws IOException {
    Files.delete(findFile(".*\\.sst"));
    try (DataDirectory data = openDirectory(4)) {
      assertThat(data.getLogStorage().getDiskId()).isEqualTo(diskId);
      assertThatThrownBy(() -> data.getStateStorage().openStore(1).get(KEY))
          .isInstanceOf(DamagedDiskException.class);
      assertThat(data.listDamages()).singleElement().asString().contains("group 1", ".sst");
    }
  }

  /** Each read of a directory fails, like one of a bad sector. */
  @Test
  void quarantinesDiskWithUnreadableFile() throws IOException {
    Files.createDirectory(root.resolve("disk/metadata/unreadable"));
    verifyQuarantine();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "identity",
        "log",
        "state",
        "metadata",
        "CURRENT",
        "MANIFEST-.*",
        ".*\\.sst",
        "identity:6",
        "0000000001.log:4120",
        "MANIFEST-.*:10"
      })
  void refusesADamagedSoleReplicaAndChangesNothing(String location) throws IOException {
    soleReplicas = SoleReplicas.ofGroups(List.of(1));
    String[] parts = location.split(":", -1);
    Path file = findFile(parts[0]);
    if (parts.length == 1) {
      Files.move(file, root.resolve("removed"));
    } else {
      byte[] bytes = Files.readAllBytes(file);
      bytes[Integer.parseInt(parts[1])] ^= 1;
      Files.write(file, bytes);
    }
    Map<Path, ByteString> contents = readDisk();
    assertThatThrownBy(() -> openDirectory(4))
        .isInstanceOf(DataDirectoryException.class)
        .hasMessageContainingAll("is damaged", "only replica of groups [1]", "Restore");
    assertThat(readDisk()).isEqualTo(contents);
    assertThat(root.resolve("quarantine")).doesNotExist();
  }

  @Test
  void intactSoleReplicaOpensAndAnInterruptedInitialisationIsRepeated() throws IOException {
    soleReplicas = SoleReplicas.ofGroups(List.of(1));
    restartKeepsDiskIdAndData();
    Files.move(root.resolve("disk"), root.resolve("removed"));
    Files.createDirectories(root.resolve("disk/state"));
    verifyQuarantine();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusesASoleReplicaWhoseLastBatchesAreZeroed(int batchCount) throws IOException {
    markSoleReplica(true);
    Path segment = findFile("0000000001.log");
    byte[] bytes = Files.readAllBytes(segment);
    int end = bytes.length;
    while (bytes[end - 1] == 0) {
      end--;
    }
    Arrays.fill(bytes, (Math.ceilDiv(end, 4096) - batchCount) * 4096, end, (byte) 0);
    Files.write(segment, bytes);

    verifyRefusal("0000000001.log");
  }

  @Test
  void refusesASoleReplicaThatOnlyTheLostMetadataNamed() throws IOException {
    markSoleReplica(true);
    Files.move(findFile("metadata"), root.resolve("removed"));

    verifyRefusal("metadata");
  }

  @Test
  void quarantinesADiskWhoseGroupsHaveGainedReplicas() throws IOException {
    markSoleReplica(true);
    markSoleReplica(false);
    Files.move(findFile("metadata"), root.resolve("removed"));

    verifyQuarantine();
  }

  @Test
  void refusesASoleReplicaWhoseManifestSeemsTornBeforeTheLogBegins() throws IOException {
    soleReplicas = SoleReplicas.ofGroups(List.of(1));
    long recordOffset;
    try (DataDirectory data = openDirectory(4)) {
      KeyValueStore store = data.getStateStorage().openStore(1);
      recordOffset = Files.size(findFile("MANIFEST-.*"));
      RaftAppliedState applied = RaftAppliedState.newBuilder().setIndex(9).setTerm(3).build();
      store.write(List.of(StoreRecords.createStateBatch(applied)));
      store.flush();
      LogStorage.Session session = data.getLogStorage().openSession(process.createEventLoop());
      session.openLog(1, () -> {}).resetLog(9, 3);
      session.syncLogs(() -> {});
      scheduler.runFor(Duration.ofSeconds(1));
    }
    byte[] bytes = Files.readAllBytes(findFile("MANIFEST-.*"));
    // The upper byte of the record's length.
    bytes[(int) recordOffset + 5] ^= 0x10;
    Files.write(findFile("MANIFEST-.*"), bytes);

    verifyRefusal("MANIFEST-");
  }

  private void markSoleReplica(boolean isSole) {
    try (DataDirectory data = openDirectory(4)) {
      data.getLogStorage().setHasSoleReplica(isSole);
      scheduler.runFor(Duration.ofSeconds(1));
    }
  }

  private void verifyRefusal(String damagedPart) throws IOException {
    Map<Path, ByteString> contents = readDisk();
    assertThatThrownBy(() -> openDirectory(4).close())
        .isInstanceOf(DataDirectoryException.class)
        .hasMessageContainingAll("only replica", damagedPart);
    assertThat(readDisk()).isEqualTo(contents);
  }

  private Map<Path, ByteString> readDisk() throws IOException {
    Map<Path, ByteString> contents = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(root.resolve("disk"))) {
      for (Path path : paths.toList()) {
        contents.put(
            path,
            Files.isDirectory(path)
                ? ByteString.EMPTY
                : ByteString.copyFrom(Files.readAllBytes(path)));
      }
    }
    return contents;
  }

  private void verifyQuarantine() {
    try (DataDirectory data = openDirectory(4)) {
      assertThat(data.getLogStorage().getDiskId()).isNotEqualTo(diskId);
      assertThat(data.hasQuarantinedDisk()).isTrue();
      assertThat(data.getLogStorage().getRecoveredGroupIds()).isEmpty();
      assertThat(data.getStateStorage().openStore(1).get(KEY)).isNull();
      assertThat(data.getMetadataFiles().listFiles()).isEmpty();
    }
    assertThat(root.resolve("quarantine/disk-1")).isNotEmptyDirectory();
  }

  private Path findFile(String namePattern) throws IOException {
    try (Stream<Path> files = Files.walk(root.resolve("disk"))) {
      return files
          .filter(file -> file.getFileName().toString().matches(namePattern))
          .findFirst()
          .orElseThrow();
    }
  }

  private DataDirectory openDirectory(int nodeId) {
    scheduler = new Scheduler(1);
    process = new SimulatedProcess(scheduler, nodeId);
    return DataDirectory.open(
        root,
        nodeId,
        StorageSettings.DEFAULT,
        _ -> soleReplicas,
        process.createSerialExecutor(),
        process.createConcurrentExecutor(),
        process.createConcurrentExecutor());
  }
}
