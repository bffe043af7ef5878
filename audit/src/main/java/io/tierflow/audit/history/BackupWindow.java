package io.tierflow.audit.history;

/**
 * A backup or a point of the log archive, with the recorder's times before it began and after it
 * ended.
 */
public record BackupWindow(String id, long startMicros, long endMicros) {
  /** The tokens of a restored cluster's recording begin here, and the original ones are lower. */
  public static final int FIRST_RESTORED_TOKEN = 2_000_000_000;
}
