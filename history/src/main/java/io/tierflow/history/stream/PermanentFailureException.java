package io.tierflow.history.stream;

import org.jspecify.annotations.Nullable;

/** A failure of a source or sink that no retry can end. The message names the remedy. */
public final class PermanentFailureException extends RuntimeException {
  public PermanentFailureException(String message) {
    this(message, null);
  }

  public PermanentFailureException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
