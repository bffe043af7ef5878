package io.tierflow.export;

import io.tierflow.history.stream.EventSink;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.event.ReadResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records in a {@link StateFile} what a destination has received that cannot be read back. */
public final class TrackedSink implements EventSink {
  private final EventSink destination;
  private final StateFile state;

  private TrackedSink(EventSink destination, StateFile state) {
    this.destination = destination;
    this.state = state;
  }

  public static EventSink.Factory createFactory(EventSink.Factory destinations, Path stateFile) {
    StateFile state = new StateFile(stateFile);
    return () -> new TrackedSink(destinations.openSink(), state);
  }

  /** Names a state file, or throws IOException if a later call may succeed. */
  @FunctionalInterface
  public interface FileSelector {
    Path selectFile() throws IOException;
  }

  /** Calls {@code selector} for each sink until it has succeeded. */
  public static EventSink.Factory createFactory(
      EventSink.Factory destinations, FileSelector selector) {
    return new EventSink.Factory() {
      private EventSink.@Nullable Factory tracked;

      @Override
      public EventSink openSink() throws IOException {
        if (tracked == null) {
          tracked = createFactory(destinations, selector.selectFile());
        }
        return tracked.openSink();
      }
    };
  }

  @Override
  public @Nullable Cursor getCursor() {
    return destination.getCursor();
  }

  @Override
  public void describeContent(ReadRequest.Builder request) {
    request.mergeFrom(state.describeContent());
  }

  /**
   * Wherever the process is killed, the file has every event that the destination may have, and no
   * gap or cursor that it may lack. So a gap is written alone.
   */
  @Override
  public void writeResponses(List<ReadResponse> responses)
      throws IOException, InterruptedException {
    List<ReadResponse> run = new ArrayList<>();
    for (ReadResponse response : responses) {
      if (response.hasGap()) {
        writeRun(run);
        destination.writeResponses(
            List.of(ReadResponse.newBuilder().setGap(response.getGap()).build()));
        state.recordGap(response.getGap());
      }
      run.add(response.toBuilder().clearGap().build());
    }
    writeRun(run);
  }

  /** Writes and clears {@code run}, which has no gap. */
  private void writeRun(List<ReadResponse> run) throws IOException, InterruptedException {
    state.recordEvents(
        run.stream().flatMap(response -> response.getEventsList().stream()).toList());
    destination.writeResponses(run);
    run.stream()
        .filter(ReadResponse::hasResolved)
        .forEach(response -> state.recordCursor(response.getResolved().getCursor()));
    run.clear();
  }

  @Override
  public void close() throws IOException {
    destination.close();
  }
}
