package io.tierflow.gateway;

import java.util.function.Consumer;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
/** The gateway's access to the control tier. */
@FunctionalInterface
public interface ControlClient {
  /** Thread-safe. Calls {@code callback} once, on any thread. */
  void submit(ControlRequest request, long timeoutMillis, Consumer<ControlResponse> callback);
}
