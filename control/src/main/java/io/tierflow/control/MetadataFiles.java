package io.tierflow.control;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.control.placement.Genesis;
import io.tierflow.protocol.DeploymentReader;
import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.UnknownFormatException;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.ProcessHistory;
import io.tierflow.runtime.FileStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the metadata on disk: one file for each deployment, and one for the rest. An
 * intact file is replaced atomically. A file holds a CRC32C of what follows it, the format version,
 * and a protobuf message. All methods block.
 */
final class MetadataFiles {
  /**
   * @param snapshot without deployments; null if it is absent or damaged
   * @param deployments the summaries of the snapshot's deployments, up to the first damaged one
   * @param initialized whether the node has ever stored metadata
   */
  record Contents(@Nullable Metadata snapshot, List<Deployment> deployments, boolean initialized) {}

  static final String SNAPSHOT_FILE = "metadata";

  /**
   * Holds the first version until a later one is stored. It may be the cluster's only copy, so it
   * counts as absent if it is damaged, and the creator derives the same version again.
   */
  static final String GENESIS_FILE = "genesis";

  private static final Logger LOG = LoggerFactory.getLogger(MetadataFiles.class);
  private static final String TEMPORARY_FILE = "metadata.tmp";
  private static final String TEMPORARY_DEPLOYMENT_FILE = "deployment.tmp";
  private static final String PROCESS_FILE = "processes";
  private static final String TEMPORARY_PROCESS_FILE = "processes.tmp";
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final FileStore files;
  private final AtomicLong writtenFileCount = new AtomicLong();

  MetadataFiles(FileStore files) {
    this.files = files;
  }

  Contents loadContents() {
    if (!files.listFiles().contains(SNAPSHOT_FILE)) {
      Metadata genesis =
          files.listFiles().contains(GENESIS_FILE)
              ? readFile(GENESIS_FILE, Metadata.parser())
              : null;
      return new Contents(
          genesis, List.of(), genesis != null || files.listFiles().contains(getDeploymentFile(1)));
    }
    Metadata snapshot = readFile(SNAPSHOT_FILE, Metadata.parser());
    List<Deployment> deployments = new ArrayList<>();
    while (snapshot != null && deployments.size() < snapshot.getDeploymentCount()) {
      Deployment deployment = readDeployment(deployments.size() + 1L);
      if (deployment == null) {
        break;
      }
      deployments.add(Deployments.createSummary(deployment));
    }
    return new Contents(snapshot, deployments, true);
  }

  /** Returns null if the file is damaged. */
  @Nullable Deployment readDeployment(long sequence) {
    return readFile(getDeploymentFile(sequence), Deployment.parser());
  }

  /**
   * Also applies reclamations, to the files that {@code reader} returns. No snapshot counts them
   * before that, so a crash repeats it.
   */
  void saveDeployments(List<Deployment> deployments, DeploymentReader reader) {
    for (Deployment deployment : deployments) {
      writeFile(getDeploymentFile(deployment.getSequence()), deployment);
      for (Deployment rewritten :
          Deployments.readWithoutRemovedContents(reader, deployment.getReclamation())) {
        writeFile(TEMPORARY_DEPLOYMENT_FILE, rewritten);
        files.renameFile(TEMPORARY_DEPLOYMENT_FILE, getDeploymentFile(rewritten.getSequence()));
      }
    }
    files.syncDirectory();
  }

  /** Requires that the deployments which {@code snapshot} counts are saved. */
  void saveSnapshot(Metadata snapshot) {
    writeFile(TEMPORARY_FILE, snapshot);
    boolean isGenesis =
        snapshot.getIndex() == Genesis.INDEX && !files.listFiles().contains(SNAPSHOT_FILE);
    files.renameFile(TEMPORARY_FILE, isGenesis ? GENESIS_FILE : SNAPSHOT_FILE);
    files.syncDirectory();
    if (!isGenesis && files.listFiles().contains(GENESIS_FILE)) {
      files.deleteFile(GENESIS_FILE);
    }
  }

  /** Returns null if the file is damaged. */
  @Nullable ProcessHistory loadHistory() {
    return files.listFiles().contains(PROCESS_FILE)
        ? readFile(PROCESS_FILE, ProcessHistory.parser())
        : ProcessHistory.getDefaultInstance();
  }

  void saveHistory(ProcessHistory history) {
    writeFile(TEMPORARY_PROCESS_FILE, history);
    files.renameFile(TEMPORARY_PROCESS_FILE, PROCESS_FILE);
    files.syncDirectory();
  }

  /** Does not block. */
  long getWrittenFileCount() {
    return writtenFileCount.get();
  }

  static String getDeploymentFile(long sequence) {
    return "deployment-" + sequence;
  }

  private void writeFile(String name, Message message) {
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + message.getSerializedSize());
    buffer.putInt(0).putInt(FORMAT_VERSION).put(message.toByteArray());
    buffer.putInt(0, computeChecksum(buffer)).flip();
    try (FileStore.File file = files.openFile(name)) {
      file.truncate(0);
      file.write(0, buffer);
      file.sync();
    }
    writtenFileCount.incrementAndGet();
  }

  private <T extends Message> @Nullable T readFile(String name, Parser<T> parser) {
    ByteBuffer buffer;
    boolean isReadable;
    try (FileStore.File file = files.openFile(name)) {
      buffer = ByteBuffer.allocate((int) Math.min(file.getSize(), Limits.MAX_ENVELOPE_BYTES));
      isReadable = file.tryRead(0, buffer);
    }
    if (!isReadable
        || buffer.capacity() < HEADER_BYTES
        || buffer.getInt(0) != computeChecksum(buffer)) {
      LOG.warn("The metadata file '{}' is damaged; fetching it from the cluster", name);
      return null;
    }
    int version = buffer.getInt(Integer.BYTES);
    if (version != FORMAT_VERSION) {
      throw new UnknownFormatException(
          "the metadata file '%s' of version %d".formatted(name, version));
    }
    return ControlStore.parseRecord(
        parser, UnsafeByteOperations.unsafeWrap(buffer.position(HEADER_BYTES)));
  }

  private static int computeChecksum(ByteBuffer buffer) {
    CRC32C crc = new CRC32C();
    crc.update(buffer.slice(Integer.BYTES, buffer.capacity() - Integer.BYTES));
    return (int) crc.getValue();
  }
}
