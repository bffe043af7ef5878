package io.tierflow.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierflow.runtime.FileStore;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Preserves a node's {@link Incarnations} across its restarts. Without it, a process that outlives
 * the restarts of its peers could take its address back from its successor, and vote without
 * admission. No message passes to or from a new process before this file names it.
 */
public final class KnownProcessFile {
  private static final Logger LOG = LoggerFactory.getLogger(KnownProcessFile.class);
  private static final String FILE_NAME = "known-processes";
  private static final String TEMPORARY_FILE_NAME = FILE_NAME + ".tmp";
  private static final String HEADER = "version 1";

  /** Followed by the CRC-32C of all further lines, in decimal. */
  private static final String CHECKSUM_HEADER = "version 2 ";

  private static final int CHECKSUM_FEATURE_LEVEL = 5;
  private static final int MAX_FILE_BYTES = 1 << 20;

  private final FileStore files;
  private final Executor executor;
  private final AtomicReference<Incarnations.@Nullable Snapshot> unsavedSnapshot =
      new AtomicReference<>();
  private volatile boolean writesChecksum;

  /** Writes run on {@code executor}, because they block. */
  public KnownProcessFile(FileStore files, Executor executor) {
    this.files = files;
    this.executor = executor;
  }

  /** Restores what {@code network} knew, and saves its changes. Call it before its start. */
  public void attachNetwork(NettyNetwork network) {
    try {
      if (files.listFiles().contains(FILE_NAME)) {
        String text = readText();
        network.incarnations.restoreSnapshot(parseSnapshot(text));
        writesChecksum = text.startsWith(CHECKSUM_HEADER);
      }
    } catch (RuntimeException e) {
      // An unreadable or malformed file must not prevent the start.
      LOG.warn("Ignoring the file '{}': {}", FILE_NAME, e.getMessage());
    }
    network.incarnations.setChangeListener(snapshot -> {
      if (unsavedSnapshot.getAndSet(snapshot) == null) {
        executor.execute(() -> saveSnapshot(network));
      }
    });
  }

  /** Call it once the data directory has the version {@code featureLevel}. */
  public void raiseVersion(NettyNetwork network, int featureLevel) {
    if (featureLevel >= CHECKSUM_FEATURE_LEVEL && !writesChecksum) {
      writesChecksum = true;
      network.getLoop().execute(network.incarnations::reportChange);
    }
  }

  private synchronized void saveSnapshot(NettyNetwork network) {
    Incarnations.Snapshot snapshot = unsavedSnapshot.getAndSet(null);
    if (snapshot == null) {
      return;
    }
    try {
      try (FileStore.File file = files.openFile(TEMPORARY_FILE_NAME)) {
        file.truncate(0);
        file.write(0, UTF_8.encode(formatSnapshot(snapshot)));
        file.sync();
      }
      files.renameFile(TEMPORARY_FILE_NAME, FILE_NAME);
      files.syncDirectory();
      network.getLoop().execute(() -> network.incarnations.onSaved(snapshot));
    } catch (UncheckedIOException e) {
      // The next connection of a new process repeats the write.
      LOG.warn("Cannot write the file '{}': {}", FILE_NAME, e.getMessage());
    }
  }

  private String readText() {
    try (FileStore.File file = files.openFile(FILE_NAME)) {
      ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(file.getSize(), MAX_FILE_BYTES));
      file.read(0, buffer);
      return new String(buffer.array(), UTF_8);
    }
  }

  private String formatSnapshot(Incarnations.Snapshot snapshot) {
    List<String> lines = new ArrayList<>();
    snapshot.superseded().forEach(incarnation -> lines.add("superseded " + incarnation));
    snapshot
        .processesByNodeId()
        .forEach((nodeId, process) ->
            lines.add("node " + nodeId + " " + process.address() + " " + process.incarnation()));
    lines.addFirst(writesChecksum ? createChecksumHeader(lines) : HEADER);
    return String.join("\n", lines) + "\n";
  }

  private static String createChecksumHeader(List<String> lines) {
    CRC32C checksum = new CRC32C();
    checksum.update(String.join("\n", lines).getBytes(UTF_8));
    return CHECKSUM_HEADER + checksum.getValue();
  }

  private static Incarnations.Snapshot parseSnapshot(String text) {
    List<String> lines = text.lines().toList();
    if (lines.isEmpty()
        || !List.of(HEADER, createChecksumHeader(lines.subList(1, lines.size())))
            .contains(lines.getFirst())) {
      throw new IllegalArgumentException(
          "its first line has an unknown version or a wrong checksum");
    }
    List<Long> superseded = new ArrayList<>();
    Map<Integer, Incarnations.VerifiedProcess> processes = new LinkedHashMap<>();
    for (int index = 1; index < lines.size(); index++) {
      String[] fields = lines.get(index).split(" ", -1);
      if (fields.length == 2 && fields[0].equals("superseded")) {
        superseded.add(Long.parseLong(fields[1]));
      } else if (fields.length == 4
          && fields[0].equals("node")
          && !processes.containsKey(Integer.parseInt(fields[1]))) {
        processes.put(
            Integer.parseInt(fields[1]),
            new Incarnations.VerifiedProcess(
                PeerAddress.parseAddress(fields[2]), Long.parseLong(fields[3])));
      } else {
        throw new IllegalArgumentException("line " + (index + 1) + " is malformed");
      }
    }
    return new Incarnations.Snapshot(processes, superseded);
  }
}
