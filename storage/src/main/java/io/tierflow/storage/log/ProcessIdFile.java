package io.tierflow.storage.log;

import io.tierflow.runtime.FileStore;
import io.tierflow.runtime.FreshnessToken;
import io.tierflow.runtime.FreshnessToken.Stamp;
import java.nio.ByteBuffer;

/**
 * Names the last process that has opened the log. It needs no checksum: a torn or damaged stamp
 * matches no {@link FreshnessToken}.
 */
final class ProcessIdFile {
  static final String FILE_NAME = "process-id";
  private static final int FILE_BYTES = 2 * Long.BYTES;

  private ProcessIdFile() {}

  static void beginProcess(
      FileStore files, FreshnessToken token, long diskId, long recoveredPosition) {
    try (FileStore.File file = files.openFile(FILE_NAME)) {
      ByteBuffer stored = ByteBuffer.allocate(FILE_BYTES);
      token.beginProcess(
          diskId,
          file.tryRead(0, stored)
              ? new Stamp(stored.getLong(0), stored.getLong(Long.BYTES))
              : new Stamp(0, 0),
          recoveredPosition,
          stamp -> {
            file.write(
                0,
                ByteBuffer.allocate(FILE_BYTES)
                    .putLong(stamp.tokenId())
                    .putLong(stamp.processId())
                    .flip());
            file.sync();
          });
    }
  }
}
