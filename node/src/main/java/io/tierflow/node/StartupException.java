package io.tierflow.node;

/** The node cannot start. The message names the cause and is meant for users. */
public final class StartupException extends RuntimeException {
  StartupException(String message, Throwable cause) {
    super(message, cause);
  }
}
