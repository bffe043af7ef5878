package io.tierflow.storage.disk;

/** Data that was durable is missing or corrupt. The node must not use this disk id again. */
public final class DamagedDiskException extends RuntimeException {
  public DamagedDiskException(String message) {
    super(message);
  }

  public DamagedDiskException(String message, Throwable cause) {
    super(message, cause);
  }
}
