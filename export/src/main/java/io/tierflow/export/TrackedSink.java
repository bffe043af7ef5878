package io.tierflow.export;

import io.tierflow.history.stream.EventSink;
import io.tierflow.protocol.EventPages;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.event.ReadResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Records in a {@link StateFile} what a destination has received that cannot be read back. */
public final class TrackedSink implements EventSink {
  private final EventSink destination;
  private final StateFile state;

  /**
   * By slot, the last event that this process has written since a gap. Each new stream repeats all
   * that follow the cursor, which cannot advance while a partition has no leader.
   */
  private final Map<Integer, String> writtenIdBySlot;

  private TrackedSink(
      EventSink destination, StateFile state, Map<Integer, String> writtenIdBySlot) {
    this.writtenIdBySlot = writtenIdBySlot;
    this.destination = destination;
    this.state = state;
  }

  public static EventSink.Factory createFactory(EventSink.Factory destinations, Path stateFile) {
    StateFile state = new StateFile(stateFile);
    Map<Integer, String> writtenIdBySlot = new HashMap<>();
    return () -> new TrackedSink(destinations.openSink(), state, writtenIdBySlot);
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
        writtenIdBySlot.clear();
      }
      List<Event> events = response.getEventsList().stream().filter(this::isUnwritten).toList();
      run.add(response.toBuilder().clearGap().clearEvents().addAllEvents(events).build());
    }
    writeRun(run);
  }

  private boolean isUnwritten(Event event) {
    String writtenId = writtenIdBySlot.get(EventPages.parseSlot(event.getId()));
    return writtenId == null || event.getId().compareTo(writtenId) > 0;
  }

  /** Writes and clears {@code run}, which has no gap. */
  private void writeRun(List<ReadResponse> run) throws IOException, InterruptedException {
    List<Event> events =
        run.stream().flatMap(response -> response.getEventsList().stream()).toList();
    state.recordEvents(events);
    destination.writeResponses(run);
    events.forEach(
        event -> writtenIdBySlot.put(EventPages.parseSlot(event.getId()), event.getId()));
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
