package io.tierflow.storage;

import io.tierflow.storage.log.LogSettings;
import io.tierflow.storage.state.StateSettings;

/**
 * The settings of a data directory.
 *
 * @param verifyBytesPerSecond the rate at which checksums are verified in the background
 */
public record StorageSettings(LogSettings log, StateSettings state, long verifyBytesPerSecond) {
  public static final StorageSettings DEFAULT =
      new StorageSettings(LogSettings.DEFAULT, StateSettings.DEFAULT, 8 << 20);
}
