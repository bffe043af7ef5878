package io.tierflow.storage;

import io.tierflow.storage.log.LogSettings;
import io.tierflow.storage.state.StateSettings;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a data directory.
 *
 * @param verifyBytesPerSecond the rate at which checksums are verified in the background
 * @param tokenDirectory holds the freshness token. Without one, no token outlives the process
 */
public record StorageSettings(
    LogSettings log,
    StateSettings state,
    long verifyBytesPerSecond,
    @Nullable Path tokenDirectory) {
  public static final StorageSettings DEFAULT =
      new StorageSettings(LogSettings.DEFAULT, StateSettings.DEFAULT, 8 << 20, null);

  public static Path getDefaultTokenDirectory() {
    return Path.of("/dev/shm/tierflow-" + TokenFile.getUserId());
  }
}
