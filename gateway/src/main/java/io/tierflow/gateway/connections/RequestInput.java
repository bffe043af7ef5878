package io.tierflow.gateway.connections;

/**
 * Lets a gRPC call stop its request frames before gRPC buffers them. gRPC itself can do that only
 * by cancelling the call, which also discards its responses. Confined to the call's I/O thread.
 */
public final class RequestInput {
  /** Bound while gRPC creates a call with a stream of requests. */
  public static final ScopedValue<RequestInput> CURRENT = ScopedValue.newInstance();

  private boolean isDiscarding;

  public boolean isDiscarding() {
    return isDiscarding;
  }

  public void discardFrames() {
    isDiscarding = true;
  }
}
