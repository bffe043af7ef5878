package io.tierflow.storage;

import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.UnknownFormatException;
import io.tierflow.runtime.FileStore;
import io.tierflow.storage.disk.DamagedDiskException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;

/**
 * The owner and the id of a disk. It is written last when a disk is initialised, so a disk that has
 * an identity must also have a log and a state store.
 *
 * <p>The file's first 20 bytes have the same layout in every version, so that any build can
 * distinguish a newer directory from a damaged one. The version is the highest feature level at
 * which the node has run, so the previous release opens the directory until an upgrade is
 * finalized.
 */
public record DiskIdentity(int nodeId, long diskId) {
  private static final String FILE_NAME = "identity";
  private static final String TEMPORARY_FILE_NAME = "identity.tmp";
  private static final int OLDEST_FORMAT_VERSION = 1;

  private static final int CONTENT_BYTES = 16;

  public static DiskIdentity generate(int nodeId, RandomGenerator random) {
    return new DiskIdentity(nodeId, random.nextLong(1, Long.MAX_VALUE));
  }

  /**
   * @throws DamagedDiskException if the identity is missing or corrupt
   * @throws UnknownFormatException if it has an unknown format version
   */
  public static DiskIdentity read(FileStore files) {
    ByteBuffer buffer = readContents(files).position(Integer.BYTES);
    return new DiskIdentity(buffer.getInt(), buffer.getLong());
  }

  /**
   * Raises the directory's version to {@code featureLevel}, so that builds without that level
   * refuse it. All older files stay readable, so only the identity is replaced, atomically.
   */
  public void raiseVersion(FileStore files, int featureLevel) {
    if (readVersion(files) < featureLevel) {
      writeFile(files, TEMPORARY_FILE_NAME, featureLevel);
      commitFile(files);
    }
  }

  static int readVersion(FileStore files) {
    return readContents(files).getInt(0);
  }

  /** Begins the initialisation of a disk, which {@link #commitFile} ends. */
  void stageFile(FileStore files) {
    writeFile(files, TEMPORARY_FILE_NAME, FeatureLevels.SUPPORTED.getMin());
    files.syncDirectory();
  }

  static void commitFile(FileStore files) {
    files.renameFile(TEMPORARY_FILE_NAME, FILE_NAME);
    files.syncDirectory();
  }

  static boolean isOnlyStaged(FileStore files) {
    List<String> names = files.listFiles();
    return names.contains(TEMPORARY_FILE_NAME) && !names.contains(FILE_NAME);
  }

  private static ByteBuffer readContents(FileStore files) {
    if (!files.listFiles().contains(FILE_NAME)) {
      throw new DamagedDiskException("The identity file is missing");
    }
    ByteBuffer buffer = ByteBuffer.allocate(CONTENT_BYTES + Integer.BYTES);
    try (FileStore.File file = files.openFile(FILE_NAME)) {
      file.read(0, buffer);
      // A process killed inside write leaves an identity that is visible but not yet durable.
      file.sync();
    }
    files.syncDirectory();
    if (buffer.hasRemaining() || buffer.getInt(CONTENT_BYTES) != computeChecksum(buffer)) {
      throw new DamagedDiskException("The identity file is corrupt");
    }
    int version = buffer.getInt(0);
    if (version < OLDEST_FORMAT_VERSION || version > FeatureLevels.SUPPORTED.getMax()) {
      throw new UnknownFormatException("a data directory of version " + version);
    }
    return buffer;
  }

  /** Returns when the identity is durable. */
  public void write(FileStore files) {
    writeFile(files, FILE_NAME, FeatureLevels.SUPPORTED.getMin());
    files.syncDirectory();
  }

  private void writeFile(FileStore files, String name, int version) {
    ByteBuffer buffer = ByteBuffer.allocate(CONTENT_BYTES + Integer.BYTES);
    buffer.putInt(version).putInt(nodeId).putLong(diskId).putInt(computeChecksum(buffer));
    try (FileStore.File file = files.openFile(name)) {
      file.write(0, buffer.flip());
      file.sync();
    }
  }

  private static int computeChecksum(ByteBuffer buffer) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(0, CONTENT_BYTES));
    return (int) checksum.getValue();
  }
}
