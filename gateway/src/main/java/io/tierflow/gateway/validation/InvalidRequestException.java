package io.tierflow.gateway.validation;

/** A request is malformed or exceeds a limit. The message is for the client. */
public final class InvalidRequestException extends RuntimeException {
  public InvalidRequestException(String message) {
    super(message, null, false, false);
  }
}
