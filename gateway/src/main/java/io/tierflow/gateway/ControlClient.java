package io.tierflow.gateway;

import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import java.util.function.Consumer;

/** The gateway's access to the control tier. */
@FunctionalInterface
public interface ControlClient {
  /** Thread-safe. Calls {@code callback} once, on any thread. */
  void submit(ControlRequest request, long timeoutMillis, Consumer<ControlResponse> callback);
}
