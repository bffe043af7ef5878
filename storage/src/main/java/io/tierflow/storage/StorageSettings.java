package io.tierflow.storage;

import io.tierflow.storage.log.LogSettings;
import io.tierflow.storage.state.StateSettings;

/** The settings of a data directory. */
public record StorageSettings(LogSettings log, StateSettings state) {
  public static final StorageSettings DEFAULT =
      new StorageSettings(LogSettings.DEFAULT, StateSettings.DEFAULT);
}
