package io.tierflow.archive;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.archive.schema.DeploymentBatch;
import io.tierflow.archive.schema.StoredObject;
import io.tierflow.archive.store.ObjectStore;
import io.tierflow.protocol.DeploymentReader;
import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.Deployment;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The compressed objects in one directory, of a backup or of an archive. All methods block. */
public abstract sealed class DataFiles permits ArchiveFiles, BackupFiles {
  /** See journal/backup.md. */
  private static final int COMPRESSION_LEVEL = 1;

  static final int CONCURRENT_READ_COUNT = 8;

  final ObjectStore store;
  final String dataDirectory;

  DataFiles(ObjectStore store, String dataDirectory) {
    this.store = store;
    this.dataDirectory = dataDirectory;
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

  /** Stores the deployments from {@code first} on, up to {@code last} or the size of one entry. */
  public StoredObject writeDeployments(String name, DeploymentReader reader, int first, int last)
      throws IOException {
    DeploymentBatch.Builder batch = DeploymentBatch.newBuilder();
    long sizeBytes = 0;
    for (int sequence = first; sequence <= last && sizeBytes < Limits.BATCH_BYTES; sequence++) {
      Deployment deployment = reader.readDeployment(sequence);
      if (deployment == null) {
        throw new IOException("The control leader cannot read deployment " + sequence);
      }
      batch.addDeployments(deployment);
      sizeBytes += deployment.getSerializedSize();
    }
    return writeObject(name, batch.build(), first, first + batch.getDeploymentsCount());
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

  Optional<String> findProblem(StoredObject object) {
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

  /**
   * Returns the full name of one of {@code objects} that the listing of {@code directory} lacks.
   */
  Optional<String> findMissingObject(String directory, List<StoredObject> objects)
      throws IOException {
    Set<String> names = objects.isEmpty() ? Set.of() : Set.copyOf(store.listObjects(directory));
    return objects.stream()
        .map(object -> getDataName(object.getName()))
        .filter(name -> !names.contains(name))
        .findFirst();
  }

  void writeMessage(String name, Message message) throws IOException {
    store.putObject(name, ManifestFormat.encodeMessage(store.getLocation(name), message));
  }

  <T> T readMessage(String name, Parser<T> parser) throws IOException {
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

  <T> @Nullable T findMessage(String name, Parser<T> parser) throws IOException {
    byte[] bytes = store.readObject(name, ManifestFormat.MAX_BYTES);
    return bytes == null
        ? null
        : ManifestFormat.decodeMessage(store.getLocation(name), bytes, parser);
  }

  String getDataName(String name) {
    return dataDirectory + "/" + name;
  }

  static ByteString computeDigest(byte[] bytes) {
    return Deployments.computeDigest(UnsafeByteOperations.unsafeWrap(bytes));
  }
}
