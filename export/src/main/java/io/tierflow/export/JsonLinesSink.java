package io.tierflow.export;

import io.tierflow.history.stream.EventSink;
import io.tierflow.history.stream.PermanentFailureException;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.ReadResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes one line per event or gap. A line counts as delivered once the stream has flushed it. */
public final class JsonLinesSink implements EventSink {
  private final OutputStream output;

  /** The caller closes {@code output}, which must report failures, unlike System.out. */
  public JsonLinesSink(OutputStream output) {
    this.output = output;
  }

  @Override
  public @Nullable Cursor getCursor() {
    return null;
  }

  @Override
  public void writeResponses(List<ReadResponse> responses) throws IOException {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    for (ReadResponse response : responses) {
      if (response.hasGap()) {
        lines.write(EventJson.encodeGap(response.getGap()));
        lines.write('\n');
      }
      for (Event event : response.getEventsList()) {
        lines.write(EventJson.encodeEvent(event));
        lines.write('\n');
      }
    }
    try {
      lines.writeTo(output);
      output.flush();
    } catch (IOException e) {
      // A closed pipe never reopens, and a retry would continue a partly written line.
      throw new PermanentFailureException(
          "The output failed: " + e.getMessage() + ". Start the export again to resume it", e);
    }
  }

  @Override
  public void close() {}
}
