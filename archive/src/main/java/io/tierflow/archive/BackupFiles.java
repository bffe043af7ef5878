package io.tierflow.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.schema.PartitionBackup;
import io.tierflow.archive.store.ObjectStore;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The files of one backup. It exists once its manifest does, which is written last and never
 * changes. Its marker exists while it may have objects that no manifest lists. All methods block.
 */
public final class BackupFiles extends DataFiles {
  static final String MANIFEST_DIRECTORY = "manifests";
  static final String MARKER_DIRECTORY = "unfinished";

  private final BackupId id;
  private final String manifestName;
  private final String markerName;

  BackupFiles(ObjectStore store, BackupId id) {
    super(store, "data/" + id);
    this.id = id;
    manifestName = MANIFEST_DIRECTORY + "/" + id;
    markerName = MARKER_DIRECTORY + "/" + id;
  }

  public BackupId getId() {
    return id;
  }

  /** Precedes all other writes, and may be repeated. */
  public void writeMarker() throws IOException {
    store.createRoot();
    store.putObject(markerName, id.toString().getBytes(UTF_8));
  }

  public void requireMarker() throws IOException {
    if (store.findSizeBytes(markerName).isEmpty()) {
      throw new InvalidBackupException(
          store.getLocation(markerName), "is missing. All nodes must share the location");
    }
  }

  public void writePart(PartitionBackup part) throws IOException {
    writeMessage(getPartName(part.getPartitionId(), part.getCheckpoint()), part);
  }

  public PartitionBackup readPart(int partitionId, long checkpoint) throws IOException {
    return readMessage(getPartName(partitionId, checkpoint), PartitionBackup.parser());
  }

  /** Does nothing if the backup has a manifest, which an earlier control leader has written. */
  public void commitManifest(BackupManifest manifest) throws IOException {
    String location = store.getLocation(manifestName);
    ManifestFormat.checkManifest(location, manifest);
    requireObjects(manifest);
    store.createObject(manifestName, ManifestFormat.encodeMessage(location, manifest));
  }

  /**
   * Follows {@link #commitManifest}, and returns the stored manifest. If a deletion of the
   * unfinished backup has overtaken that write, it deletes the manifest again and throws.
   */
  public BackupManifest confirmManifest() throws IOException {
    BackupManifest manifest = readManifest();
    try {
      requireObjects(manifest);
    } catch (InvalidBackupException problem) {
      deleteManifest();
      throw problem;
    }
    return manifest;
  }

  /** Whether the manifest is valid, and the store lists all its objects. It reads none of them. */
  boolean isComplete() throws IOException {
    try {
      requireObjects(readManifest());
      return true;
    } catch (InvalidBackupException problem) {
      return false;
    }
  }

  private void requireObjects(BackupManifest manifest) throws IOException {
    Optional<String> name = findMissingObject(dataDirectory, Manifests.listObjects(manifest));
    if (name.isPresent()) {
      throw new InvalidBackupException(store.getLocation(name.get()), "is missing");
    }
  }

  public boolean hasManifest() throws IOException {
    return store.findSizeBytes(manifestName).isPresent();
  }

  /** Returns null if the manifest is missing or invalid. */
  public @Nullable BackupManifest findValidManifest() throws IOException {
    try {
      return readManifest();
    } catch (InvalidBackupException problem) {
      return null;
    }
  }

  public BackupManifest readManifest() throws IOException {
    BackupManifest manifest = readMessage(manifestName, BackupManifest.parser());
    String location = store.getLocation(manifestName);
    if (!manifest.getId().equals(id.toString())) {
      throw new InvalidBackupException(location, "is the manifest of backup " + manifest.getId());
    }
    ManifestFormat.checkManifest(location, manifest);
    return manifest;
  }

  /** Ends the existence of the backup. {@link #deleteUnlistedObjects} then frees its space. */
  public void deleteManifest() throws IOException {
    if (!hasManifest()) {
      return;
    }
    try {
      writeMarker();
    } catch (IOException failure) {
      // A full store takes no marker, so the manifest must stay while the backup has objects.
      store.deleteDirectory(dataDirectory);
    }
    store.deleteObject(manifestName);
  }

  /** Requires that the backup has ended. Deletes what its manifest, if any, does not list. */
  public void deleteUnlistedObjects() throws IOException {
    if (hasManifest()) {
      BackupManifest manifest = findValidManifest();
      if (manifest == null) {
        // A copy of the manifest may repair the backup, and other cleanups must not wait for that.
        return;
      }
      Set<String> names = new TreeSet<>(store.listObjects(dataDirectory));
      Manifests.listObjects(manifest)
          .forEach(object -> names.remove(getDataName(object.getName())));
      for (String name : names) {
        store.deleteObject(name);
      }
    } else {
      store.deleteDirectory(dataDirectory);
      // A slow write may have created it meanwhile. A later one ends in confirmManifest.
      store.deleteObject(manifestName);
    }
    store.deleteObject(markerName);
  }

  private String getPartName(int partitionId, long checkpoint) {
    return getDataName("partition-" + partitionId + "/cut-" + checkpoint);
  }
}
