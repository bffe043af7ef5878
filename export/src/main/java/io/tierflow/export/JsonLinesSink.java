package io.tierflow.export;

import io.tierflow.history.stream.EventSink;
import io.tierflow.history.stream.PermanentFailureException;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.ReadResponse;
import java.io.ByteArrayOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.Flushable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes one line per event or gap. A line counts as delivered once the stream has flushed it, and
 * in a regular file once it is synced, which a new cursor causes before it is acknowledged.
 */
public final class JsonLinesSink implements EventSink {
  private final OutputStream output;
  private final Flushable storage;
  private Cursor syncedCursor = Cursor.getDefaultInstance();

  /** The caller closes {@code output}, which must report failures, unlike System.out. */
  public JsonLinesSink(OutputStream output) {
    this(output, () -> {});
  }

  /** A flush of {@code storage} makes the flushed lines durable. */
  JsonLinesSink(OutputStream output, Flushable storage) {
    this.output = output;
    this.storage = storage;
  }

  /** Writes to standard output, whether that is a file or not. */
  public static JsonLinesSink openStandardOutput() throws IOException {
    Path path = findOutputFile();
    FileOutputStream output = new FileOutputStream(FileDescriptor.out);
    return path != null
        ? new JsonLinesSink(output, FileDescriptor.out::sync).endPartialLine(path)
        : new JsonLinesSink(output);
  }

  /** Returns null unless standard output is a regular file. The path is a symbolic link. */
  public static @Nullable Path findOutputFile() {
    Path path = Path.of("/dev/stdout");
    return Files.isRegularFile(path) ? path : null;
  }

  /**
   * Ends the partial line that an earlier export has left, so that the next event has its own.
   *
   * @param path what the output appends to. Only a regular file keeps earlier lines
   */
  JsonLinesSink endPartialLine(Path path) throws IOException {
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
    Cursor cursor = syncedCursor;
    boolean hasGap = false;
    for (ReadResponse response : responses) {
      cursor = response.hasResolved() ? response.getResolved().getCursor() : cursor;
      if (response.hasGap()) {
        hasGap = true;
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
      if (hasGap || !cursor.equals(syncedCursor)) {
        storage.flush();
        syncedCursor = cursor;
      }
    } catch (IOException e) {
      // A closed pipe never reopens, and a retry would continue a partly written line.
      throw new PermanentFailureException(
          "The output failed: " + e.getMessage() + ". Start the export again to resume it", e);
    }
  }

  @Override
  public void close() {}
}
