package io.tierflow.storage.log;

import io.tierflow.runtime.FileStore;
import io.tierflow.runtime.FreshnessToken;
import java.nio.ByteBuffer;

/**
 * Names the last process that has opened the log. It needs no checksum: a torn or damaged id
 * matches no {@link FreshnessToken}.
 */
final class ProcessIdFile {
  static final String FILE_NAME = "process-id";

  private ProcessIdFile() {}

  static void beginProcess(FileStore files, FreshnessToken token, long recoveredPosition) {
    try (FileStore.File file = files.openFile(FILE_NAME)) {
      ByteBuffer stored = ByteBuffer.allocate(Long.BYTES);
      token.beginProcess(
          file.tryRead(0, stored) ? stored.getLong(0) : 0,
          recoveredPosition,
          processId -> {
            file.write(0, ByteBuffer.allocate(Long.BYTES).putLong(0, processId));
            file.sync();
          });
    }
  }
}
