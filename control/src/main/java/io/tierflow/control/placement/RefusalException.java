package io.tierflow.control.placement;

import static java.util.Objects.requireNonNull;

/** An operator's request is impossible or conflicts with another. Thrown before any change. */
public final class RefusalException extends Exception {
  public RefusalException(String reason) {
    super(reason);
  }

  public String getReason() {
    return requireNonNull(getMessage());
  }
}
