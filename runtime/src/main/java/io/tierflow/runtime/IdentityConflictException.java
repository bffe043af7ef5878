package io.tierflow.runtime;

/**
 * This process must not act as the node that it was started as. Thrown on an event loop, it ends
 * the process. The message is for the operator, so there is no stack trace.
 */
public final class IdentityConflictException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public IdentityConflictException(String message) {
    super(message, null, false, false);
  }
}
