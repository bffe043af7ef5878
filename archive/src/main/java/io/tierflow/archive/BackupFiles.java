package io.tierflow.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.schema.PartitionBackup;
import io.tierflow.archive.schema.StoredObject;
import io.tierflow.archive.store.ObjectStore;
import io.tierflow.protocol.Deployments;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The files of one backup. It exists once its manifest does, which is written last and never
 * changes. Its marker exists while it may have objects that no manifest lists. All methods block.
 */
public final class BackupFiles {
  static final String MANIFEST_DIRECTORY = "manifests";
  static final String MARKER_DIRECTORY = "unfinished";

  /** See journal/backup.md. */
  private static final int COMPRESSION_LEVEL = 1;

  private static final int CONCURRENT_READ_COUNT = 8;

  private final ObjectStore store;
  private final BackupId id;
  private final String dataDirectory;
  private final String manifestName;
  private final String markerName;

  BackupFiles(ObjectStore store, BackupId id) {
    this.store = store;
    this.id = id;
    dataDirectory = "data/" + id;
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

  /** {@code content} concerns only the slots or sequences in [{@code start}, {@code end}). */
  public StoredObject writeObject(String name, Message content, int start, int end)
      throws IOException {
    byte[] bytes = Zstd.compress(content.toByteArray(), COMPRESSION_LEVEL);
    store.putObject(getDataName(name), bytes);
    return StoredObject.newBuilder()
        .setName(name)
        .setSha256(computeDigest(bytes))
        .setSizeBytes(bytes.length)
        .setContentBytes(content.getSerializedSize())
        .setStart(start)
        .setEnd(end)
        .build();
  }

  public <T> T readObject(StoredObject object, Parser<T> parser) throws IOException {
    byte[] content = Zstd.decompress(readVerifiedBytes(object), object.getContentBytes());
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(content).newCodedInput();
    input.enableAliasing(true);
    return parser.parseFrom(input);
  }

  public void verifyObject(StoredObject object) throws IOException {
    readVerifiedBytes(object);
  }

  /** Reads all of {@code objects}. The result has, for each in order, its problem if any. */
  public Stream<Optional<String>> findProblems(List<StoredObject> objects) {
    return objects.stream()
        .gather(Gatherers.mapConcurrent(CONCURRENT_READ_COUNT, this::findProblem));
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

  private Optional<String> findProblem(StoredObject object) {
    try {
      verifyObject(object);
      return Optional.empty();
    } catch (IOException failure) {
      return Optional.of(ArchiveClient.describeFailure(failure));
    }
  }

  private byte[] readVerifiedBytes(StoredObject object) throws IOException {
    String name = getDataName(object.getName());
    byte[] bytes = readBytes(name, object.getSizeBytes() + 1);
    if (!computeDigest(bytes).equals(object.getSha256())) {
      throw new InvalidBackupException(
          store.getLocation(name), "is damaged, or belongs to another backup");
    }
    return bytes;
  }

  private <T> T readMessage(String name, Parser<T> parser) throws IOException {
    return ManifestFormat.decodeMessage(
        store.getLocation(name), readBytes(name, ManifestFormat.MAX_BYTES), parser);
  }

  private byte[] readBytes(String name, int maxBytes) throws IOException {
    byte[] bytes = store.readObject(name, maxBytes);
    if (bytes == null) {
      throw new InvalidBackupException(store.getLocation(name), "is missing");
    }
    return bytes;
  }

  private String getPartName(int partitionId, long checkpoint) {
    return getDataName("partition-" + partitionId + "/cut-" + checkpoint);
  }

  private String getDataName(String name) {
    return dataDirectory + "/" + name;
  }

  private static ByteString computeDigest(byte[] bytes) {
    return Deployments.computeDigest(UnsafeByteOperations.unsafeWrap(bytes));
  }
}
