package io.tierflow.storage.log;

import io.tierflow.raft.spi.LogStorage;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.FileStore;
import io.tierflow.runtime.FreshnessToken;
import io.tierflow.storage.disk.VerificationTask;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One log for all groups and event loops of a node. It has no thread or clock of its own, so the
 * simulator runs it unchanged. An I/O failure is thrown on the executor that met it, and must stop
 * the node.
 */
public final class WriteAheadLog implements LogStorage, AutoCloseable {
  public static final String PROCESS_ID_FILE_NAME = ProcessIdFile.FILE_NAME;
  private static final int COMPRESSION_LEVEL = 5;

  private final long diskId;
  private final FreshnessToken token;
  private final LogIndex index;
  private final SegmentPool pool;
  private final BatchWriter batchWriter;
  private final CommitQueue commitQueue;
  private final LogVerifier verifier;
  private final LogRetention retention;
  private final LogCompactor compactor;
  private final Executor writer;
  private final Executor readPool;
  private final GroupOwners owners = new GroupOwners();
  private final List<Integer> recoveredGroupIds;

  private WriteAheadLog(RecoveredLog recovered, LogExecutors executors, FreshnessToken token) {
    SegmentFiles files = recovered.files;
    diskId = files.diskId();
    writer = executors.writer();
    readPool = executors.readPool();
    index = recovered.index;
    this.token = token;
    Segment tail = index.getLastSegment();
    ProcessIdFile.beginProcess(files.files(), token, diskId, tail.toPosition(tail.endOffset));
    recoveredGroupIds =
        index.getGroups().entrySet().stream()
            .filter(group -> group.getValue().state.hardState != null)
            .map(Map.Entry::getKey)
            .toList();
    pool =
        new SegmentPool(
            files,
            executors.backgroundPool(),
            index.getLastSegment().getSequence() + 1,
            recovered.unusedSegment);
    batchWriter = new BatchWriter(index, pool, files, token);
    retention = new LogRetention(files.settings(), index);
    compactor = new LogCompactor(index, batchWriter, pool, executors, retention, owners);
    commitQueue = new CommitQueue(executors.writer(), index, batchWriter, compactor, retention);
    verifier =
        new LogVerifier(
            index,
            files.files(),
            sequence -> executors.writer().execute(() -> compactor.discardSegments(sequence)));
    batchWriter.writeEmptyBatch();
  }

  /**
   * Takes over {@code recovered}, and writes to it. Blocks. No executor may run a task on the
   * submitting thread's stack.
   *
   * @param writer runs tasks one at a time, in submission order
   * @param readPool reads entries for the groups
   * @param backgroundPool prepares segments and reads entries for compaction
   * @param token is compared with the recovered log, and then follows its synced position
   */
  public static WriteAheadLog open(
      RecoveredLog recovered,
      Executor writer,
      Executor readPool,
      Executor backgroundPool,
      FreshnessToken token) {
    return new WriteAheadLog(recovered, new LogExecutors(writer, readPool, backgroundPool), token);
  }

  /** Returns the last value of {@link #setHasSoleReplica} on the log in {@code files}. */
  public static boolean hasSoleReplica(FileStore files) {
    return SyncMark.exists(files);
  }

  /** Thread-safe. While it is set, a recovery can tell damage at the end from a torn write. */
  public void setHasSoleReplica(boolean hasSoleReplica) {
    writer.execute(() -> batchWriter.setSyncMarkEnabled(hasSoleReplica));
  }

  /** Thread-safe. Call once the directory has this version, which the previous release refuses. */
  public void raiseVersion(int featureLevel) {
    if (featureLevel >= COMPRESSION_LEVEL) {
      // Linking the native functions would delay the first commits of a restarted node.
      EntryCompressor compressor = new EntryCompressor();
      writer.execute(() -> batchWriter.setCompressor(compressor));
    }
  }

  /** Thread-safe. Applies the retention after the free space has fallen without any write. */
  public void releaseDiskSpace() {
    writer.execute(compactor::requestFlushesAndCompaction);
  }

  /**
   * {@code availableBytes} returns the disk space that nothing else needs. It runs on the writer.
   */
  public void limitToDiskSpace(LongSupplier availableBytes) {
    retention.availableBytes = availableBytes;
  }

  /** For metrics: {@code listener} gets the nanoseconds of each write and fsync, on the writer. */
  public void setSyncListener(LongConsumer listener) {
    batchWriter.syncListener = listener;
  }

  /** Returns one task for each segment, which verifies its checksums and repairs damage. */
  public List<VerificationTask> listVerificationTasks() {
    return verifier.listTasks();
  }

  /** Describes the damage that is not yet repaired, or returns null. Does not block. */
  public @Nullable String getDamage() {
    return verifier.getDamage();
  }

  /** Returns the number of segments that this process has found to be damaged. */
  public long getDamageCount() {
    return verifier.getDamageCount();
  }

  /** Returns whether {@code files} has a segment. After the first {@link #open} it always has. */
  public static boolean exists(FileStore files) {
    return !SegmentFiles.listSequences(files).isEmpty();
  }

  @Override
  public long getDiskId() {
    return diskId;
  }

  @Override
  public FreshnessToken getToken() {
    return token;
  }

  @Override
  public List<Integer> getRecoveredGroupIds() {
    return recoveredGroupIds;
  }

  @Override
  public long getProgressCount() {
    return batchWriter.syncCount.get();
  }

  @Override
  public Session openSession(EventLoop loop) {
    return new LogSession(loop, index, commitQueue, owners, verifier, readPool);
  }

  /** Call after the executors have terminated. Writes nothing. */
  @Override
  public void close() {
    index.getSegments().forEach(segment -> segment.file.close());
    batchWriter.closeFile();
    pool.closeFiles();
  }
}
