package io.tierflow.audit.history;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.zip.GZIPOutputStream;

/** Appends to a new history. Thread-safe. */
public final class HistoryWriter {
  private final HistoryFiles files;
  private final List<OutputStream> shards = new ArrayList<>();
  private final Writer statusWriter;
  private final LongAdder eventCount = new LongAdder();

  public HistoryWriter(HistoryFiles files) throws IOException {
    this.files = files;
    Files.createDirectories(files.directory());
    if (Files.exists(files.getStatusFile())) {
      throw new IOException(files.directory() + " already has a history; choose another directory");
    }
    statusWriter = Files.newBufferedWriter(files.getStatusFile());
    for (int index = 0; index < HistoryFiles.SHARD_COUNT; index++) {
      shards.add(
          new BufferedOutputStream(
              new GZIPOutputStream(Files.newOutputStream(files.getShardFile(index)), 8192)));
    }
  }

  public void appendEvent(Event event) {
    OutputStream shard = shards.get(event.getCaseId() % HistoryFiles.SHARD_COUNT);
    synchronized (shard) {
      try {
        event.writeDelimitedTo(shard);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    eventCount.increment();
  }

  public synchronized void appendStatus(StatusSample sample) {
    try {
      statusWriter.write(HistoryFiles.JSON.writeValueAsString(sample) + "\n");
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public long getEventCount() {
    return eventCount.sum();
  }

  /** Closes the files and marks the history as complete. */
  public void finishHistory(Manifest manifest) throws IOException {
    for (OutputStream shard : shards) {
      shard.close();
    }
    statusWriter.close();
    HistoryFiles.JSON.writeValue(files.getManifestFile().toFile(), manifest);
  }
}
