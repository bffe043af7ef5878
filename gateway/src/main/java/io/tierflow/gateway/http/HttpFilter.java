package io.tierflow.gateway.http;

import org.jspecify.annotations.Nullable;

/** Sees each request before its body is read. Runs on an I/O thread, so it must not block. */
@FunctionalInterface
public interface HttpFilter {
  /** Returns the refusal, or null to let the request pass. */
  @Nullable HttpReply checkRequest(HttpCall call);

  /** Returns whether the call has a valid token. The body of any other call is discarded. */
  default boolean isAuthenticated(HttpCall call) {
    return true;
  }
}
