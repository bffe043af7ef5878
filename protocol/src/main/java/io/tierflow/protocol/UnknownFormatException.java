package io.tierflow.protocol;

/**
 * Intact data has a version, type or feature level that this build does not know. It is not damage:
 * a handler must leave the data unchanged, because a newer build can read it.
 */
public final class UnknownFormatException extends IllegalStateException {
  /** {@code description} names the data and the unknown value, such as "a record of version 9". */
  public UnknownFormatException(String description) {
    super("This build cannot read " + description + ". Run the release that wrote it");
  }
}
