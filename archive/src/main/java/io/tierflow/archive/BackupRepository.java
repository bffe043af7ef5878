package io.tierflow.archive;

import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.schema.StoredFile;
import io.tierflow.archive.store.ObjectStore;
import io.tierflow.protocol.UnknownFormatException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The backups in one store. A backup exists once its manifest does, which is written last and never
 * changes.
 */
public final class BackupRepository {
  private static final String DIRECTORY = "backups";

  private final ObjectStore store;
  private final StoredFiles files;

  public BackupRepository(ObjectStore store) {
    this.store = store;
    files = new StoredFiles(store);
  }

  public StoredFiles getFiles() {
    return files;
  }

  /**
   * Returns the id of the backup, whose files must be stored. It may be repeated with an equal
   * manifest.
   */
  public String commitBackup(BackupManifest manifest) throws IOException {
    String backupId = createId(manifest);
    String location = store.getLocation(getObjectName(backupId));
    byte[] bytes = ManifestFormat.encodeManifest(manifest);
    if (bytes.length > ManifestFormat.MAX_BYTES) {
      throw new InvalidBackupException(
          location,
          "would have %d bytes; the limit is %d".formatted(bytes.length, ManifestFormat.MAX_BYTES));
    }
    // What a restore would refuse must not count as a backup.
    for (StoredFile file : listFiles(ManifestFormat.decodeManifest(location, bytes))) {
      files.requirePresent(file);
    }
    if (!store.createObject(getObjectName(backupId), bytes)) {
      throw new InvalidBackupException(location, "already describes another backup");
    }
    return backupId;
  }

  /** Sorted by cluster, and then by checkpoint. */
  public List<String> listBackupIds() throws IOException {
    return store.listObjects(DIRECTORY).stream()
        .map(name -> name.substring(DIRECTORY.length() + 1))
        .toList();
  }

  /**
   * @throws UnknownFormatException if a later release is needed
   */
  public BackupManifest readManifest(String backupId) throws IOException {
    String location = store.getLocation(getObjectName(backupId));
    byte[] bytes = store.readObject(getObjectName(backupId), ManifestFormat.MAX_BYTES);
    if (bytes == null) {
      throw new InvalidBackupException(location, "does not exist");
    }
    BackupManifest manifest = ManifestFormat.decodeManifest(location, bytes);
    if (!createId(manifest).equals(backupId)) {
      throw new InvalidBackupException(location, "is the manifest of backup " + createId(manifest));
    }
    return manifest;
  }

  /** Reads the whole backup, and returns the first problem of each invalid file. */
  public List<String> verifyBackup(String backupId) throws IOException {
    List<String> problems = new ArrayList<>();
    for (StoredFile file : listFiles(readManifest(backupId))) {
      try {
        files.downloadFile(file, OutputStream.nullOutputStream());
      } catch (InvalidBackupException problem) {
        problems.add(String.valueOf(problem.getMessage()));
      }
    }
    return problems;
  }

  private static List<StoredFile> listFiles(BackupManifest manifest) {
    return manifest.getGroupsList().stream()
        .flatMap(group -> ManifestFormat.listFiles(group).stream())
        .toList();
  }

  private static String createId(BackupManifest manifest) {
    return String.format(
        Locale.ROOT, "%016x-%012d", manifest.getClusterId(), manifest.getCheckpoint());
  }

  private static String getObjectName(String backupId) {
    return DIRECTORY + "/" + backupId;
  }
}
