package io.tierflow.history.search;

import org.jspecify.annotations.Nullable;

/** A search that has no answer. The message is for the client. */
public final class SearchException extends RuntimeException {
  /** Each has one HTTP status. */
  public enum Reason {
    /** The request is malformed, or the index cannot apply it. */
    INVALID_REQUEST,
    NOT_FOUND,
    TIMEOUT,
    /** Like UNAVAILABLE, but the next events can end it. */
    PENDING,
    UNAVAILABLE
  }

  private final Reason reason;

  public SearchException(Reason reason, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }

  static SearchException createRefusal(String message) {
    return new SearchException(Reason.INVALID_REQUEST, message, null);
  }

  static void requireCondition(boolean condition, String message) {
    if (!condition) {
      throw createRefusal(message);
    }
  }
}
