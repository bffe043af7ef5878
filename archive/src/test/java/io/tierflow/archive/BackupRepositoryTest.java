package io.tierflow.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tierflow.archive.schema.ArchiveRecord;
import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.schema.PartitionBackup;
import io.tierflow.archive.store.DirectoryStore;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.SlotRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupRepositoryTest {
  private static final long CLUSTER_ID = -7;
  private static final SlotRange ALL_SLOTS = Slots.createRange(0, Slots.COUNT);

  @TempDir Path directory;
  private BackupRepository repository;

  @BeforeEach
  void openRepository() {
    repository = new BackupRepository(new DirectoryStore(directory));
  }

  @Test
  void namesEachFileThatIsDamagedMissingOrForeign() throws IOException {
    BackupFiles files = writeBackup(new BackupId("20270101-000000", CLUSTER_ID, 1), CLUSTER_ID);
    BackupFiles other = writeBackup(new BackupId("20270101-000001", CLUSTER_ID, 2), CLUSTER_ID);
    for (String pattern : List.of("data/%s/base", "manifests/%s")) {
      Path file = directory.resolve(pattern.formatted(files.getId()));
      byte[] content = Files.readAllBytes(file);
      List<byte[]> variants = new ArrayList<>();
      variants.add(Files.readAllBytes(directory.resolve(pattern.formatted(other.getId()))));
      variants.add(Arrays.copyOf(content, content.length + 1));
      for (int index = 0; index < content.length; index++) {
        variants.add(Arrays.copyOf(content, index));
        variants.add(content.clone());
        variants.getLast()[index] ^= 1;
      }
      for (byte[] variant : variants) {
        Files.write(file, variant);
        assertThat(findProblems(files)).singleElement().asString().startsWith(file + " is ");
      }
      Files.delete(file);
      assertThat(findProblems(files)).containsExactly(file + " is missing");
      Files.write(file, content);
      assertThat(findProblems(files)).isEmpty();
    }
  }

  @Test
  void refusesTheManifestOfALaterRelease() throws IOException {
    BackupFiles files = writeBackup(new BackupId("20270101-000000", CLUSTER_ID, 1), CLUSTER_ID);
    Path file = directory.resolve("manifests/" + files.getId());
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file)).putInt(8, 2);
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.array(), 8, bytes.capacity() - 8);
    Files.write(file, bytes.putInt(4, (int) checksum.getValue()).array());

    assertThat(findProblems(files))
        .containsExactly(file + " has format version 2, which needs a later release");
  }

  @Test
  void commitsNoManifestThatLacksASlot() {
    BackupFiles files = repository.getBackup(new BackupId("20270101-000000", CLUSTER_ID, 1));
    BackupManifest manifest =
        BackupManifest.newBuilder().addPartitions(createPartition(Slots.createRange(0, 9))).build();

    assertThatThrownBy(() -> files.commitManifest(manifest)).hasMessageEndingWith("lacks slot 9");
  }

  @Test
  void selectsTheNewestBackupOfRelatedClustersOnly() throws IOException {
    assertThatThrownBy(() -> repository.selectPoint("", 0)).hasMessageContaining("has no manifest");
    // The clock was ahead at the first one.
    writeBackup(new BackupId("20270105-000000", CLUSTER_ID, 9), CLUSTER_ID);
    BackupId newest = new BackupId("20270101-000000", CLUSTER_ID, 10);
    writeBackup(newest, CLUSTER_ID);
    repository.getBackup(new BackupId("20270109-000000", CLUSTER_ID, 11)).writeMarker();
    assertThat(repository.selectPoint("", 0).base().getId()).isEqualTo(newest.toString());

    BackupId restored = new BackupId("20270110-000000", 1, 3);
    writeBackup(restored, CLUSTER_ID);
    assertThat(repository.selectPoint("", 0).base().getId()).isEqualTo(restored.toString());

    writeBackup(new BackupId("20270102-000000", 2, 3), 2);
    assertThatThrownBy(() -> repository.selectPoint("", 0))
        .hasMessageContaining("unrelated clusters");
    assertThat(repository.selectPoint(newest.toString(), 0).base().getId())
        .isEqualTo(newest.toString());
    assertThatThrownBy(() -> repository.selectPoint("../a", 0))
        .hasMessageContaining("is not the id");
  }

  @Test
  void retentionDeletesOnlyEarlierBackupsOfTheSameCluster() throws IOException {
    List<BackupId> ids = new ArrayList<>();
    for (long checkpoint : List.of(8L, 9L, 10L, 11L, 12L)) {
      ids.add(
          writeBackup(new BackupId("20270101-000000", CLUSTER_ID, checkpoint), CLUSTER_ID).getId());
    }
    BackupId foreign = writeBackup(new BackupId("20260101-000000", 1, 1), 1).getId();
    BackupFiles foreignRunning = repository.getBackup(new BackupId("20260101-000000", 1, 2));
    BackupFiles failed = repository.getBackup(new BackupId("20270101-000000", CLUSTER_ID, 7));
    for (BackupFiles files : List.of(foreignRunning, failed)) {
      files.writeMarker();
      files.writeObject("base", MutationBatch.getDefaultInstance(), 0, 1);
    }
    Files.createFile(directory.resolve("data/" + failed.getId() + "/interrupted.tmp"));

    repository.expireBackups(ids.get(3), 2);
    repository.deleteLeftovers(ids.get(3));

    List<BackupId> keptIds = List.of(foreign, ids.get(2), ids.get(3), ids.get(4));
    assertThat(repository.listBackups()).containsExactlyInAnyOrderElementsOf(keptIds);
    assertThat(repository.listIncompleteBackups()).containsExactly(foreignRunning.getId());
    assertThat(directory.resolve("data").toFile().list()).hasSize(keptIds.size() + 1);
    assertThat(keptIds).flatMap(id -> findProblems(repository.getBackup(id))).isEmpty();
  }

  @Test
  void pointEndsAtItsTimeOrBeforeAGap() throws IOException {
    writeBase(20, 3);
    writeRecords(1, 1, 7);
    writeRecords(8, 8, 12);

    assertThat(LongStream.of(20, 29, 30, 59, 70, 110, 0).mapToObj(this::selectLastSequence))
        .containsExactly(0L, 0L, 3L, 5L, 7L, 7L, 7L);
    assertThatThrownBy(() -> repository.selectPoint("", 19))
        .hasMessageContaining("has no point up to");
  }

  /** The replay would leave some records as they were before the backup. */
  @Test
  void pointHasNoRecordsThatEndBeforeItsBackup() throws IOException {
    BackupManifest base = writeBase(45, 3);
    writeRecords(1, 1, 4);

    assertThat(repository.getArchive(CLUSTER_ID).findLastRecord(base, Long.MAX_VALUE)).isNull();
    writeRecords(1, 5, 5);
    assertThat(selectLastSequence(0)).isEqualTo(5);
  }

  @Test
  void secondRecordOfAChainFollowsNoBackup() throws IOException {
    writeBase(15, 2);
    writeRecords(1, 1, 4);

    assertThat(selectLastSequence(0)).isZero();
  }

  @Test
  void invalidRecordRefusesOnlyAPointThatMayNeedIt() throws IOException {
    writeBase(20, 3);
    writeRecords(1, 1, 11);
    Path file = directory.resolve("archives/fffffffffffffff9/records/000000000007");
    Files.copy(file.resolveSibling("000000000006"), file, StandardCopyOption.REPLACE_EXISTING);

    assertThat(selectLastSequence(55)).isEqualTo(5);
    assertThatThrownBy(() -> repository.selectPoint("", 0))
        .hasMessageStartingWith(file + " belongs to another");
  }

  @Test
  void missingFirstRecordIsNotTakenForAnExpiredOne() throws IOException {
    writeBase(20, 3);
    writeRecords(1, 4, 9);
    assertThatThrownBy(() -> repository.selectPoint("", 0))
        .hasMessageContaining("000000000003 is missing");

    writeManifest(createCut(65).setArchiveSequence(7));
    assertThatThrownBy(() -> repository.selectPoint("", 50))
        .hasMessageContaining("000000000003 is missing");

    for (long sequence = 4; sequence < 7; sequence++) {
      repository.getArchive(CLUSTER_ID).deleteRecord(sequence);
    }
    assertThat(repository.selectPoint("", 50).getCut().getCutMillis()).isEqualTo(20);
    // The next expiry has begun.
    repository.getArchive(CLUSTER_ID).deleteRecord(7);
    assertThat(repository.selectPoint("", 50).getCut().getCutMillis()).isEqualTo(20);
  }

  @Test
  void archiveOfAnOlderBackupLeadsPastANewerOneWithoutRecords() throws IOException {
    writeBase(20, 3);
    writeRecords(1, 1, 9);
    writeManifest(createCut(55));

    assertThat(LongStream.of(54, 55, 60, 0).mapToObj(this::selectLastSequence))
        .containsExactly(5L, 0L, 6L, 9L);
  }

  /** Below feature level 5, the restored cluster's backup lists no ancestor. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAForkUnlessAPromotionHasDecidedIt(boolean listsAncestors) throws IOException {
    writeManifest(createCut(20).setArchiveSequence(3));
    writeRecords(1, 1, 5);
    BackupManifest.Builder restored = createCut(2_000).setClusterId(1);
    if (listsAncestors) {
      restored.addAncestorsBuilder().setClusterId(CLUSTER_ID).setCheckpoint(50).setCutMillis(50);
    }
    String restoredId = writeManifest(restored).toString();
    assertThat(repository.selectPoint("", 0).base().getId()).isEqualTo(restoredId);

    writeRecords(1, 6, 6);
    repository
        .getArchive(CLUSTER_ID)
        .createRecord(
            ArchiveRecord.newBuilder()
                .setSequence(7)
                .setStartSequence(1)
                .setCut(createCut(3_000))
                .build());
    assertThatThrownBy(() -> repository.selectPoint("", 0))
        .hasMessageContainingAll("have forked", restoredId);
    assertThat(selectLastSequence(1_999)).isEqualTo(6);

    repository.getArchive(CLUSTER_ID).createFence(1);
    assertThat(repository.selectPoint("", 0).base().getId()).isEqualTo(restoredId);
  }

  @Test
  void damagedManifestRefusesOnlyAPointThatMayLackItsWork() throws IOException {
    BackupId ancestorId = writeManifest(createCut(20));
    BackupManifest.Builder restored = createCut(2_000).setClusterId(1);
    restored.addAncestorsBuilder().setClusterId(CLUSTER_ID).setCheckpoint(20);
    BackupId restoredId = writeManifest(restored);

    Files.writeString(directory.resolve("manifests/" + ancestorId), "damaged");
    assertThat(repository.selectPoint("", 0).base().getId()).isEqualTo(restoredId.toString());

    Files.writeString(directory.resolve("manifests/" + writeManifest(createCut(30))), "damaged");
    assertThatThrownBy(() -> repository.selectPoint("", 0))
        .hasMessageContaining("is not the manifest");
  }

  @Test
  void backupWithoutItsFilesReplacesNoOtherAndIsNotConfirmed() throws IOException {
    List<BackupFiles> backups = new ArrayList<>();
    for (long checkpoint = 1; checkpoint <= 4; checkpoint++) {
      backups.add(writeBackup(new BackupId("20270101-000000", CLUSTER_ID, checkpoint), CLUSTER_ID));
    }
    Files.delete(directory.resolve("data/" + backups.get(2).getId() + "/base"));

    repository.expireBackups(backups.get(3).getId(), 2);

    assertThatThrownBy(backups.get(2)::confirmManifest).hasMessageEndingWith("base is missing");
    assertThat(repository.listBackups())
        .containsExactly(backups.get(1).getId(), backups.get(3).getId());
  }

  @Test
  void deletionNeedsNoWrite() throws IOException {
    BackupFiles files = writeBackup(new BackupId("20270101-000000", CLUSTER_ID, 1), CLUSTER_ID);
    // No marker can be written below a file.
    Files.delete(directory.resolve("unfinished/" + files.getId()));
    Files.delete(directory.resolve("unfinished"));
    Files.createFile(directory.resolve("unfinished"));

    files.deleteManifest();

    assertThat(repository.listBackups()).isEmpty();
    assertThat(directory.resolve("data")).isEmptyDirectory();
  }

  /** Its id has the cluster, the time and the checkpoint of {@code cut}. */
  private BackupId writeManifest(BackupManifest.Builder cut) throws IOException {
    BackupId id = BackupId.create(cut.getCutMillis(), cut.getClusterId(), cut.getCheckpoint());
    repository
        .getBackup(id)
        .commitManifest(cut.setId(id.toString()).addPartitions(createPartition(ALL_SLOTS)).build());
    return id;
  }

  private long selectLastSequence(long maxCutMillis) {
    try {
      ArchiveRecord last = repository.selectPoint("", maxCutMillis).last();
      return last == null ? 0 : last.getSequence();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private BackupManifest writeBase(long cutMillis, long archiveSequence) throws IOException {
    BackupFiles files = repository.getBackup(new BackupId("20270101-000000", CLUSTER_ID, 1));
    files.commitManifest(
        createCut(cutMillis)
            .setId(files.getId().toString())
            .setArchiveSequence(archiveSequence)
            .addPartitions(createPartition(ALL_SLOTS))
            .build());
    return files.readManifest();
  }

  /** The time of each is ten times its sequence. */
  private void writeRecords(long startSequence, long first, long last) throws IOException {
    for (long sequence = first; sequence <= last; sequence++) {
      repository
          .getArchive(CLUSTER_ID)
          .createRecord(
              ArchiveRecord.newBuilder()
                  .setSequence(sequence)
                  .setStartSequence(startSequence)
                  .setCut(createCut(10 * sequence))
                  .build());
    }
  }

  private static BackupManifest.Builder createCut(long cutMillis) {
    return BackupManifest.newBuilder()
        .setClusterId(CLUSTER_ID)
        .setOriginClusterId(CLUSTER_ID)
        .setCheckpoint(cutMillis)
        .setCutMillis(cutMillis);
  }

  private BackupFiles writeBackup(BackupId id, long originClusterId) throws IOException {
    BackupFiles files = repository.getBackup(id);
    files.writeMarker();
    MutationBatch.Builder batch = MutationBatch.newBuilder();
    batch
        .addMutationsBuilder()
        .setKey(StorageKeys.getPrefix(0))
        .setValue(ByteString.copyFromUtf8(id.toString()));
    files.commitManifest(
        BackupManifest.newBuilder()
            .setId(id.toString())
            .setOriginClusterId(originClusterId)
            .addPartitions(
                createPartition(ALL_SLOTS).addBase(files.writeObject("base", batch.build(), 0, 1)))
            .build());
    return files;
  }

  private static PartitionBackup.Builder createPartition(SlotRange slots) {
    PartitionBackup.Builder partition = PartitionBackup.newBuilder().setPartitionId(1);
    partition
        .getDirectoryBuilder()
        .addEntriesBuilder()
        .getAssignmentBuilder()
        .setPartitionId(1)
        .setSlots(slots);
    return partition;
  }

  private static List<String> findProblems(BackupFiles files) {
    try {
      return files
          .findProblems(Manifests.listObjects(files.readManifest()))
          .flatMap(Optional::stream)
          .toList();
    } catch (IOException problem) {
      return List.of(problem.getMessage());
    }
  }
}
