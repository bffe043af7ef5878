package io.tierflow.node.history;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.tierflow.gateway.event.SearchCalls;
import io.tierflow.history.index.IndexMerge;
import io.tierflow.history.index.IndexMerge.Position;
import io.tierflow.history.store.SqliteDatabase;
import io.tierflow.protocol.Lineage;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.SearchAnswer;
import io.tierflow.runtime.DiskSpace;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives this node's index the history of a former index node's file. It runs instead of the writer,
 * until it succeeds or its thread is interrupted. See journal/index-move.md.
 */
final class IndexCopy implements Runnable {
  /** The former node, and the control group. The callbacks may run on any thread. */
  interface Source {
    void readChunk(long offset, Consumer<SearchAnswer> callback);

    /** After its success, the former node deletes its file. */
    void finishCopy(Consumer<ControlResponse> callback);
  }

  private static final Logger LOG = LoggerFactory.getLogger(IndexCopy.class);

  /** A chunk shares its connection with the Raft groups, and its sync delays theirs. */
  private static final int CHUNK_BYTES = 1 << 20;

  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final Source source;
  private final int sourceNodeId;
  private final Path file;
  private final Path copyFile;
  private final SqliteDatabase local;
  private final SqliteDatabase copy;
  private final Metadata metadata;
  private final DiskSpace diskSpace;
  private final IndexProgress progress = new IndexProgress(System.nanoTime(), "");

  IndexCopy(Source source, int sourceNodeId, Path file, Metadata metadata, DiskSpace diskSpace) {
    this.diskSpace = diskSpace;
    this.source = source;
    this.sourceNodeId = sourceNodeId;
    this.file = file;
    this.copyFile = Path.of(file + ".copy");
    this.local = new SqliteDatabase(file);
    this.copy = new SqliteDatabase(copyFile);
    this.metadata = metadata;
  }

  /** Answers {@link Source#readChunk} on the former node. Blocks, and requires no writer. */
  static SearchAnswer readChunk(Path file, long offset) {
    try {
      if (!Files.exists(file)) {
        return SearchAnswer.getDefaultInstance();
      }
      if (offset == 0
          && !callUnlessDamaged(new SqliteDatabase(file), SqliteDatabase::truncateLog)) {
        return SearchAnswer.getDefaultInstance();
      }
      try (FileChannel channel = FileChannel.open(file);
          InputStream input = Channels.newInputStream(channel.position(offset))) {
        return SearchAnswer.newBuilder()
            .setBody(ByteString.copyFrom(input.readNBytes(CHUNK_BYTES)))
            .setFileSizeBytes(channel.size())
            .setFileModificationNanos(Files.getLastModifiedTime(file).to(NANOSECONDS))
            .build();
      }
    } catch (IOException | InterruptedException | RuntimeException | LinkageError e) {
      return SearchCalls.createFailure(
          SearchAnswer.Status.UNAVAILABLE, "The file %s cannot be read: %s".formatted(file, e));
    }
  }

  String describeStall() {
    return progress.describeStall(System.nanoTime());
  }

  @Override
  public void run() {
    LOG.info("The history index is copied from node {}", sourceNodeId);
    progress.recordRefusal(System.nanoTime(), "It is copied from node " + sourceNodeId);
    try {
      retryUntilSuccess(this::copyFile);
      LOG.info("The history index has the history from node {}", sourceNodeId);
      retryUntilSuccess(this::finishCopy);
    } catch (InterruptedException e) {
      LOG.debug("The copy of the history index has stopped");
    }
  }

  private void retryUntilSuccess(Step step) throws InterruptedException {
    String lastCause = "";
    while (true) {
      try {
        step.runStep();
        return;
      } catch (IOException | SQLException | RuntimeException | LinkageError e) {
        String cause = "Its copy from node %d has failed: %s".formatted(sourceNodeId, e);
        progress.recordCause(cause);
        if (!cause.equals(lastCause)) {
          LOG.info("The history index retries. {}", cause);
        }
        lastCause = cause;
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private void copyFile() throws IOException, SQLException, InterruptedException {
    Files.createDirectories(file.getParent());
    copy.deleteFiles();
    SearchAnswer first = requestChunk(0);
    try (DiskSpace.Reservation reservation = reserveSpace(first.getFileSizeBytes())) {
      downloadFile(first, reservation);
      combineFiles();
    } finally {
      copy.deleteFiles();
    }
  }

  /** A merge can add either file's rows to the other. */
  private DiskSpace.Reservation reserveSpace(long copyBytes) throws IOException {
    long sizeBytes =
        copyBytes
            + (copyBytes > 0 && Files.exists(file) ? Math.max(copyBytes, Files.size(file)) : 0);
    DiskSpace.Reservation reservation =
        diskSpace.tryReserve(DiskSpace.Purpose.INDEX_COPY, sizeBytes);
    if (reservation == null) {
      throw new IOException(
          "It needs %,d free bytes beyond min-free-disk. Free some space, or choose another node with 'tierflow history set --index-node'"
              .formatted(sizeBytes));
    }
    return reservation;
  }

  private void downloadFile(SearchAnswer first, DiskSpace.Reservation reservation)
      throws IOException, InterruptedException {
    try (FileChannel output = FileChannel.open(copyFile, CREATE_NEW, WRITE)) {
      while (output.position() < first.getFileSizeBytes()) {
        SearchAnswer chunk = output.position() == 0 ? first : requestChunk(output.position());
        if (chunk.getFileSizeBytes() != first.getFileSizeBytes()
            || chunk.getFileModificationNanos() != first.getFileModificationNanos()) {
          throw new IOException("The file has changed during its copy");
        }
        chunk.getBody().writeTo(Channels.newOutputStream(output));
        output.force(false);
        var _ = reservation.consumeBytes(chunk.getBody().size());
      }
    }
  }

  private SearchAnswer requestChunk(long offset) throws IOException, InterruptedException {
    SearchAnswer answer = waitForCallback(callback -> source.readChunk(offset, callback));
    if (answer.getStatus() != SearchAnswer.Status.OK) {
      throw new IOException(answer.getBody().toStringUtf8());
    }
    return answer;
  }

  /** The file with less to catch up on continues, and gets the ended history of the other. */
  private void combineFiles() throws IOException, SQLException, InterruptedException {
    Position copied = findPosition(copy);
    Position own = findPosition(local);
    if (copied == null) {
      return;
    }
    boolean continuesLocal = own != null && comparePositions(own, copied) >= 0;
    if (own != null
        && !(continuesLocal ? mergeHistory(copy, copied, local) : mergeHistory(local, own, copy))) {
      // The damaged file is gone, so the other one continues.
      combineFiles();
    } else if (continuesLocal) {
      local.truncateLog();
    } else {
      local.replaceWith(copy);
    }
  }

  private int comparePositions(Position left, Position right) {
    return Comparator.<Position, Boolean>comparing(
            position -> getLastValidCheckpoint(position) == Long.MAX_VALUE)
        .thenComparing(Position::isLoaded)
        .thenComparingLong(position -> position.cursor().getCheckpoint())
        .compare(left, right);
  }

  /** Returns false if either file was damaged, and has been moved aside. */
  private boolean mergeHistory(SqliteDatabase from, Position position, SqliteDatabase to)
      throws IOException, InterruptedException {
    try {
      IndexMerge.mergeHistory(from, to, getLastValidCheckpoint(position));
      return true;
    } catch (SQLException e) {
      moveAsideIfDamaged(e instanceof IndexMerge.SourceException ? from : to, e);
      return false;
    }
  }

  /** A restore from copies of all disks can have undone the end of a file's history. */
  private long getLastValidCheckpoint(Position position) {
    return Lineage.containsCursor(metadata, position.cursor())
        ? Long.MAX_VALUE
        : Lineage.findSharedCheckpoint(metadata, position.cursor()).orElse(Long.MAX_VALUE);
  }

  /** Returns null if {@code database} has no index. */
  private static @Nullable Position findPosition(SqliteDatabase database)
      throws IOException, InterruptedException {
    AtomicReference<Position> position = new AtomicReference<>();
    return callUnlessDamaged(database, _ -> position.set(IndexMerge.readPosition(database)))
            && requireNonNull(position.get()).cursor().getClusterId() != 0
        ? position.get()
        : null;
  }

  /** Returns false if the call has found damage, and has then moved {@code database} aside. */
  private static boolean callUnlessDamaged(SqliteDatabase database, DatabaseCall call)
      throws IOException, InterruptedException {
    try {
      call.callDatabase(database);
      return true;
    } catch (SQLException e) {
      moveAsideIfDamaged(database, e);
      return false;
    }
  }

  /** Throws IOException if {@code cause} is no damage. */
  private static void moveAsideIfDamaged(SqliteDatabase database, SQLException cause)
      throws IOException {
    IOException failure = new IOException(cause.getMessage(), cause);
    if (!SqliteDatabase.isDamage(failure)) {
      throw failure;
    }
    LOG.error("The history index lacks what a damaged file had: {}", database.moveAside(), cause);
  }

  private void finishCopy() throws IOException, InterruptedException {
    ControlResponse response = waitForCallback(source::finishCopy);
    if (response.getStatus() != ControlResponse.Status.OK) {
      throw new IOException(response.getErrorMessage());
    }
  }

  private static <T> T waitForCallback(Consumer<Consumer<T>> call) throws InterruptedException {
    BlockingQueue<T> results = new LinkedBlockingQueue<>();
    call.accept(results::add);
    return results.take();
  }

  @FunctionalInterface
  private interface Step {
    void runStep() throws IOException, SQLException, InterruptedException;
  }

  @FunctionalInterface
  private interface DatabaseCall {
    void callDatabase(SqliteDatabase database) throws SQLException, InterruptedException;
  }
}
