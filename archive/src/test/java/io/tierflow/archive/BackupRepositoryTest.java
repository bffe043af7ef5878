package io.tierflow.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.schema.LogPosition;
import io.tierflow.archive.schema.StoredFile;
import io.tierflow.archive.store.DirectoryStore;
import io.tierflow.protocol.UnknownFormatException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupRepositoryTest {
  private final byte[] table = new byte[StoredFiles.MAX_CHUNK_BYTES + 5];
  private final BackupManifest.Builder manifest =
      BackupManifest.newBuilder().setClusterId(0xAB).setCheckpoint(9).setFeatureLevel(4);

  @TempDir Path directory;
  private BackupRepository repository;

  @BeforeEach
  void uploadFiles() throws IOException {
    new Random(1).nextBytes(table);
    repository = new BackupRepository(new DirectoryStore(directory));
    manifest
        .addGroupsBuilder()
        .setGroupId(0)
        .addBaseFiles(uploadFile("MANIFEST-1", new byte[] {1}));
    manifest
        .addGroupsBuilder()
        .setGroupId(3)
        .addBaseFiles(uploadFile("7.sst", table))
        .setBasePosition(createPosition(10, 2))
        .addSegmentsBuilder()
        .setPrevious(createPosition(10, 2))
        .setLast(createPosition(15, 3))
        .setFile(uploadFile("log-11", new byte[] {2}));
  }

  @Test
  void aBackupExistsOnlyOnceItIsCommitted() throws IOException {
    assertThat(repository.listBackupIds()).isEmpty();

    String laterId = repository.commitBackup(manifest.clone().setCheckpoint(10).build());
    String backupId = repository.commitBackup(manifest.build());

    assertThat(repository.listBackupIds()).containsExactly(backupId, laterId);
    assertThat(repository.verifyBackup(backupId)).isEmpty();
    assertThat(repository.readManifest(backupId)).isEqualTo(manifest.build());
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    repository.getFiles().downloadFile(manifest.getGroups(1).getBaseFiles(0), output);
    assertThat(Arrays.mismatch(output.toByteArray(), table)).isNegative();
  }

  @Test
  void aCommitCanBeRepeatedButNotChanged() throws IOException {
    String backupId = repository.commitBackup(manifest.build());

    assertThat(repository.commitBackup(manifest.build())).isEqualTo(backupId);
    assertInvalid(
        () -> repository.commitBackup(manifest.setCheckpointTimeMillis(1).build()),
        "already describes another backup");
  }

  @Test
  void uploadsOnlyTheChunksThatAreMissingOrTruncated() throws IOException {
    StoredFile file = manifest.getGroups(1).getBaseFiles(0);
    Files.setLastModifiedTime(findChunk(file, 0), FileTime.fromMillis(0));
    Files.write(findChunk(file, 1), new byte[2]);
    assertInvalid(
        () -> repository.commitBackup(manifest.build()),
        findChunk(file, 1) + " is missing or truncated");

    uploadFile("8.sst", table);

    assertThat(Files.getLastModifiedTime(findChunk(file, 0)).toMillis()).isZero();
    assertThat(repository.verifyBackup(repository.commitBackup(manifest.build()))).isEmpty();
  }

  @Test
  void namesEachDamagedAndMissingObject() throws IOException {
    String backupId = repository.commitBackup(manifest.build());
    Path damagedChunk = findChunk(manifest.getGroups(1).getBaseFiles(0), 1);
    Path missingChunk = findChunk(manifest.getGroups(1).getSegments(0).getFile(), 0);
    Files.write(damagedChunk, new byte[5]);
    Files.delete(missingChunk);

    assertThat(repository.verifyBackup(backupId))
        .containsExactly(
            damagedChunk + " is damaged. It is a part of '7.sst'",
            missingChunk + " is missing. It is a part of 'log-11'");
  }

  @Test
  void refusesAManifestWithAnyByteChangedOrCutOff() throws IOException {
    String backupId = repository.commitBackup(manifest.build());
    Path file = directory.resolve("backups").resolve(backupId);
    byte[] intact = Files.readAllBytes(file);
    for (int offset = 0; offset < intact.length; offset++) {
      byte[] changed = intact.clone();
      changed[offset] ^= 1;
      for (byte[] content : List.of(changed, Arrays.copyOf(intact, offset))) {
        Files.write(file, content);
        assertInvalid(() -> repository.readManifest(backupId), file.toString());
      }
    }
  }

  @Test
  void refusesTheManifestOfAnotherBackupOrOfALaterRelease() throws IOException {
    String backupId = repository.commitBackup(manifest.build());
    Path file = directory.resolve("backups").resolve(backupId);

    Files.write(file, ManifestFormat.encodeManifest(manifest.clone().setClusterId(1).build()));
    assertInvalid(
        () -> repository.readManifest(backupId),
        "is the manifest of backup 0000000000000001-000000000009");

    Files.write(file, ManifestFormat.encodeManifest(manifest.setFeatureLevel(99).build()));
    assertThatThrownBy(() -> repository.readManifest(backupId))
        .isInstanceOf(UnknownFormatException.class)
        .hasMessageContaining("feature level 99");
  }

  @Test
  void commitsNoBackupThatCannotBeRestored() throws IOException {
    BackupManifest.Builder forked = manifest.clone();
    forked.getGroupsBuilder(1).setBasePosition(createPosition(10, 1));
    BackupManifest.Builder escaping = manifest.clone();
    escaping.getGroupsBuilder(1).getBaseFilesBuilder(0).setName("../7.sst");

    assertInvalid(
        () -> repository.commitBackup(forked.build()), "gap in the log of group 3 after index 10");
    assertInvalid(() -> repository.commitBackup(escaping.build()), "invalid file of group 3");
    assertInvalid(
        () -> repository.commitBackup(manifest.clone().removeGroups(0).build()),
        "lacks the control group");
    assertInvalid(
        () -> repository.commitBackup(manifest.addGroups(manifest.getGroups(1)).build()),
        "group 3 out of order");
    assertThat(repository.listBackupIds()).isEmpty();
  }

  private StoredFile uploadFile(String name, byte[] content) throws IOException {
    return repository.getFiles().uploadFile(name, new ByteArrayInputStream(content));
  }

  private Path findChunk(StoredFile file, int index) {
    String digest = HexFormat.of().formatHex(file.getChunks(index).getSha256().toByteArray());
    return directory.resolve("chunks").resolve(digest.substring(0, 2)).resolve(digest);
  }

  private static LogPosition createPosition(long index, long term) {
    return LogPosition.newBuilder().setIndex(index).setTerm(term).build();
  }

  private static void assertInvalid(ThrowingCallable call, String expectedMessage) {
    assertThatThrownBy(call)
        .isInstanceOf(InvalidBackupException.class)
        .hasMessageContaining(expectedMessage);
  }
}
