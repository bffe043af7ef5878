package io.tierflow.export;

import io.tierflow.history.stream.EventSink;
import io.tierflow.history.stream.PermanentFailureException;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.ReadResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes one line per event or gap. A line counts as delivered once the stream has flushed it. */
public final class JsonLinesSink implements EventSink {
  private final OutputStream output;

  /** The caller closes {@code output}, which must report failures, unlike System.out. */
  public JsonLinesSink(OutputStream output) {
    this.output = output;
  }

  /**
   * Ends the partial line that an earlier export has left, so that the next event has its own.
   *
   * @param path what the output appends to. Only a regular file keeps earlier lines
   */
  public JsonLinesSink endPartialLine(Path path) throws IOException {
    if (Files.isRegularFile(path) && Files.isReadable(path) && Files.size(path) > 0) {
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
        file.seek(file.length() - 1);
        if (file.read() != '\n') {
          output.write('\n');
        }
      }
    }
    return this;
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
      for (byte[] event : EventJson.encodeEvents(response.getEventsList())) {
        lines.write(event);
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
