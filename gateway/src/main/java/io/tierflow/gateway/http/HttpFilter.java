package io.tierflow.gateway.http;

import org.jspecify.annotations.Nullable;

/** Sees each request before its route does. Runs on an I/O thread, so it must not block. */
@FunctionalInterface
public interface HttpFilter {
  /** Returns the refusal, or null to let the request pass. */
  @Nullable HttpReply checkRequest(HttpCall call);
}
