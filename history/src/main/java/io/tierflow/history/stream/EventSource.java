package io.tierflow.history.stream;

import io.tierflow.protocol.event.AcknowledgeRequest;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.event.ReadResponse;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The service tierflow.v1.Events. An IOException means that a new stream may succeed. */
public interface EventSource {
  EventStream openStream(ReadRequest request) throws IOException;

  /** Must not block or throw. A lost acknowledgement costs only a longer redelivery. */
  void sendAcknowledgement(AcknowledgeRequest request);

  /** One call of Read. It buffers a bounded number of responses. */
  interface EventStream extends AutoCloseable {
    /** Returns null after {@code timeout}. After the end of the stream, every call throws. */
    @Nullable ReadResponse pollResponse(Duration timeout) throws IOException, InterruptedException;

    /** Returns whether a caller waits until the sink has the responses that were polled. */
    default boolean isWriteAwaited() {
      return false;
    }

    /** The sink has every response that was polled. */
    default void onResponsesWritten() {}

    @Override
    void close();
  }
}
