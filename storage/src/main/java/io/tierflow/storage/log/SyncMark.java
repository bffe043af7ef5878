package io.tierflow.storage.log;

import io.tierflow.runtime.FileStore;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Records, outside the segments, the position up to which the log is synced. Without it, damage to
 * the last batches looks like a torn write. Other replicas make up for that, so only a node with a
 * group's only replica pays this second fsync, and the file exists only there. Confined to the
 * writer.
 */
final class SyncMark {
  private static final String FILE_NAME = "synced-position";
  private static final int FILE_BYTES = Integer.BYTES + Long.BYTES;

  private final FileStore files;
  private FileStore.@Nullable File file;

  SyncMark(FileStore files) {
    this.files = files;
    file = exists(files) ? files.openFile(FILE_NAME) : null;
  }

  static boolean exists(FileStore files) {
    return files.listFiles().contains(FILE_NAME);
  }

  /** Returns 0 if there is no mark, or if its last write was torn. */
  static long readPosition(FileStore files) {
    if (!exists(files)) {
      return 0;
    }
    ByteBuffer buffer = ByteBuffer.allocate(FILE_BYTES);
    try (FileStore.File stored = files.openFile(FILE_NAME)) {
      stored.read(0, buffer);
    }
    boolean isValid = buffer.getInt(0) == LogFormat.computeChecksum(buffer.clear(), Integer.BYTES);
    return isValid ? buffer.getLong(Integer.BYTES) : 0;
  }

  void setEnabled(boolean isEnabled, long syncedPosition) {
    if (isEnabled == (file != null)) {
      return;
    }
    if (isEnabled) {
      file = files.openFile(FILE_NAME);
      writePosition(syncedPosition);
    } else {
      closeFile();
      files.deleteFile(FILE_NAME);
    }
    files.syncDirectory();
  }

  /** Call after the fsync that covers {@code syncedPosition}, and before its acknowledgement. */
  void writePosition(long syncedPosition) {
    if (file != null) {
      ByteBuffer buffer = ByteBuffer.allocate(FILE_BYTES).putLong(Integer.BYTES, syncedPosition);
      file.write(0, buffer.putInt(0, LogFormat.computeChecksum(buffer, Integer.BYTES)).clear());
      file.sync();
    }
  }

  void closeFile() {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
