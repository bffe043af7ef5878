package io.tierflow.gateway.http;

import org.jspecify.annotations.Nullable;

/** Sees each request before its body is read. Runs on an I/O thread, so it must not block. */
@FunctionalInterface
public interface HttpFilter {
  /** Returns the refusal, or null to let the request pass. See {@link HttpCall#markAnonymous}. */
  @Nullable HttpReply checkRequest(HttpCall call);
}
