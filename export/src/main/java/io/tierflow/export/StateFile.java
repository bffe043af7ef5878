package io.tierflow.export;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tierflow.history.stream.PermanentFailureException;
import io.tierflow.protocol.EventPages;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Gap;
import io.tierflow.protocol.event.ReadRequest;
import java.io.BufferedInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An export's last cursor and the last event id of each slot, as a log of delimited ReadRequests.
 * It never chooses where a stream starts, so an outdated or missing file loses no event. Each
 * change is synced, because the destination can keep its events through a power loss.
 */
final class StateFile {
  private static final Logger LOG = LoggerFactory.getLogger(StateFile.class);
  private static final int MAX_APPENDED_BYTES = 8 << 20;

  private final Path file;
  private final Map<Integer, String> eventIdBySlot = new HashMap<>();
  private Cursor cursor = Cursor.getDefaultInstance();
  private long maxCheckpoint;
  private long appendedBytes;

  StateFile(Path file) {
    this.file = file.toAbsolutePath();
    try {
      if (Files.exists(file)) {
        loadChanges();
      }
      Files.createDirectories(this.file.getParent());
    } catch (IOException e) {
      throw wrapFailure(e);
    }
    rewriteFile();
  }

  ReadRequest describeContent() {
    return createChange(eventIdBySlot.values());
  }

  private ReadRequest createChange(Collection<String> eventIds) {
    return ReadRequest.newBuilder()
        .setLastCursor(cursor)
        .setMaxWrittenCheckpoint(maxCheckpoint)
        .addAllLastEventIds(eventIds)
        .build();
  }

  void recordEvents(List<Event> events) {
    Map<Integer, String> changedIdBySlot = new HashMap<>();
    for (Event event : events) {
      if (advanceSlot(event.getId())) {
        changedIdBySlot.put(EventPages.parseSlot(event.getId()), event.getId());
      }
    }
    if (!changedIdBySlot.isEmpty()) {
      appendChange(changedIdBySlot.values());
    }
  }

  void recordCursor(Cursor newCursor) {
    if (!newCursor.equals(cursor)) {
      setCursor(newCursor);
      appendChange(List.of());
    }
  }

  void recordGap(Gap gap) {
    if (gap.getCause() == Gap.Cause.RESTORED) {
      eventIdBySlot.clear();
    }
    setCursor(gap.getCursor());
    rewriteFile();
  }

  private void setCursor(Cursor newCursor) {
    // Without a file, a known consumer gets events before any cursor.
    if (cursor.getClusterId() != 0 && newCursor.getClusterId() != cursor.getClusterId()) {
      eventIdBySlot.clear();
    }
    cursor = newCursor;
    maxCheckpoint = Math.max(maxCheckpoint, newCursor.getCheckpoint());
  }

  /** Returns false for a repeated event. */
  private boolean advanceSlot(String eventId) {
    int slot = EventPages.parseSlot(eventId);
    boolean isNew = eventId.compareTo(eventIdBySlot.getOrDefault(slot, "")) > 0;
    if (isNew) {
      eventIdBySlot.put(slot, eventId);
    }
    return isNew;
  }

  /** Returns an empty cursor if {@code file} has none. */
  static Cursor readCursor(Path file) throws IOException {
    List<ReadRequest> changes = readChanges(file);
    return changes.isEmpty() ? Cursor.getDefaultInstance() : changes.getLast().getLastCursor();
  }

  private void loadChanges() throws IOException {
    for (ReadRequest change : readChanges(file)) {
      setCursor(change.getLastCursor());
      maxCheckpoint = Math.max(maxCheckpoint, change.getMaxWrittenCheckpoint());
      change.getLastEventIdsList().forEach(this::advanceSlot);
    }
  }

  private static List<ReadRequest> readChanges(Path file) throws IOException {
    List<ReadRequest> changes = new ArrayList<>();
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      // The zeros that a power loss can leave at the end parse as changes without a cursor.
      for (ReadRequest change;
          (change = ReadRequest.parseDelimitedFrom(input)) != null && change.hasLastCursor(); ) {
        changes.add(change);
      }
    } catch (InvalidProtocolBufferException e) {
      LOG.debug("The last change in {} is incomplete, so its events were not exported", file, e);
    }
    return changes;
  }

  private void appendChange(Collection<String> eventIds) {
    ReadRequest change = createChange(eventIds);
    appendedBytes += change.getSerializedSize();
    if (appendedBytes > MAX_APPENDED_BYTES) {
      rewriteFile();
      return;
    }
    try {
      writeChange(file, change, true);
    } catch (IOException e) {
      throw wrapFailure(e);
    }
  }

  private void rewriteFile() {
    Path temporaryFile = Path.of(file + ".tmp");
    try {
      writeChange(temporaryFile, describeContent(), false);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      try (FileChannel directory = FileChannel.open(file.resolveSibling(""))) {
        directory.force(true);
      }
    } catch (IOException e) {
      throw wrapFailure(e);
    }
    appendedBytes = 0;
  }

  private static void writeChange(Path path, ReadRequest change, boolean appends)
      throws IOException {
    try (FileOutputStream output = new FileOutputStream(path.toFile(), appends)) {
      change.writeDelimitedTo(output);
      output.getFD().sync();
    }
  }

  private PermanentFailureException wrapFailure(IOException failure) {
    return new PermanentFailureException(
        "The state file %s cannot be used: %s. Choose another with --state-file"
            .formatted(file, failure),
        failure);
  }
}
