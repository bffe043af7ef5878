package io.tierflow.gateway.http;

/**
 * A method and path with its handler.
 *
 * @param pathPattern a path in which the segment <code>{}</code> matches any one segment, and a
 *     last segment {@code *} matches the rest. Both become the call's path parameters.
 */
public record HttpRoute(String method, String pathPattern, Handler handler) {
  /** Runs on an I/O thread, so it must not block. */
  @FunctionalInterface
  public interface Handler {
    /** Must lead to one call of {@link HttpCall#respond}. */
    void handleCall(HttpCall call);
  }
}
