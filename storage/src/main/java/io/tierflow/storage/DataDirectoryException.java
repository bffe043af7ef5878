package io.tierflow.storage;

/** The data directory is intact but this node may not use it. The message is for the operator. */
public final class DataDirectoryException extends RuntimeException {
  public DataDirectoryException(String message) {
    super(message);
  }
}
