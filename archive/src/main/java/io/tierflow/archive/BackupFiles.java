package io.tierflow.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.schema.PartitionBackup;
import io.tierflow.archive.store.ObjectStore;
import java.io.IOException;
import java.util.Set;
import java.util.TreeSet;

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
    String name = getPartName(part.getPartitionId(), part.getCheckpoint());
    store.putObject(name, ManifestFormat.encodeMessage(store.getLocation(name), part));
  }

  public PartitionBackup readPart(int partitionId, long checkpoint) throws IOException {
    return readMessage(getPartName(partitionId, checkpoint), PartitionBackup.parser());
  }

  /** Does nothing if the backup has a manifest, which an earlier control leader has written. */
  public void commitManifest(BackupManifest manifest) throws IOException {
    String location = store.getLocation(manifestName);
    ManifestFormat.checkManifest(location, manifest);
    store.createObject(manifestName, ManifestFormat.encodeMessage(location, manifest));
  }

  public boolean hasManifest() throws IOException {
    return store.findSizeBytes(manifestName).isPresent();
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
    writeMarker();
    store.deleteObject(manifestName);
  }

  /** Requires that the backup has ended. Deletes what its manifest, if any, does not list. */
  public void deleteUnlistedObjects() throws IOException {
    if (hasManifest()) {
      Set<String> names = new TreeSet<>(store.listObjects(dataDirectory));
      Manifests.listObjects(readManifest())
          .forEach(object -> names.remove(getDataName(object.getName())));
      for (String name : names) {
        store.deleteObject(name);
      }
    } else {
      store.deleteDirectory(dataDirectory);
    }
    store.deleteObject(markerName);
  }

  private String getPartName(int partitionId, long checkpoint) {
    return getDataName("partition-" + partitionId + "/cut-" + checkpoint);
  }
}
