package io.tierflow.history.stream;

import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.event.ReadResponse;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A connection to a destination of events. After an exception it is closed, and never reused. */
public interface EventSink extends AutoCloseable {
  /**
   * Returns the cursor that the destination holds, which is empty before the first write. Returns
   * null if the destination stores none, so that the cluster's copy applies.
   */
  @Nullable Cursor getCursor();

  /** Adds to {@code request} what the destination has, which lets the cluster detect a restore. */
  default void describeContent(ReadRequest.Builder request) {}

  /**
   * Returns once the destination has all of {@code responses}. After a failure it may have any
   * prefix of each instance's events, which will be written again.
   */
  void writeResponses(List<ReadResponse> responses) throws IOException, InterruptedException;

  /**
   * Takes a part of a backlog. The destination may lack {@code responses} until the next {@link
   * #writeResponses} returns.
   */
  default void stageResponses(List<ReadResponse> responses)
      throws IOException, InterruptedException {
    writeResponses(responses);
  }

  /** Returns whether a backlog may stay staged for longer, because nobody waits for its events. */
  default boolean allowsLongStaging() {
    return false;
  }

  /** Returns false if the destination skips events that it will read again. */
  default boolean allowsAcknowledgement() {
    return true;
  }

  @Override
  void close() throws IOException;

  /** Connects to the destination, at first and after each failure. */
  @FunctionalInterface
  interface Factory {
    EventSink openSink() throws IOException;

    /** A sink or a stream has failed, and both are closed. */
    default void onFailure(IOException failure) {}
  }
}
