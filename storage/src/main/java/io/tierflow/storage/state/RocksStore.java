package io.tierflow.storage.state;

import static java.util.Objects.requireNonNull;

import io.tierflow.runtime.ReadResult;
import io.tierflow.runtime.StoreDamage;
import io.tierflow.runtime.StoreExport;
import io.tierflow.storage.state.compaction.Compaction;
import io.tierflow.storage.state.compaction.TableFile;
import io.tierflow.storage.state.compaction.TableLayout;
import io.tierflow.storage.state.table.DirectTables;
import io.tierflow.storage.state.transfer.ColumnFamilyHandles;
import io.tierflow.storage.state.transfer.TableExport;
import io.tierflow.storage.state.transfer.TransferDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ExportImportFilesMetaData;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * The table files of one column family. Every native call holds the read lock, so none can use a
 * freed handle.
 */
final class RocksStore implements RocksReader {
  /** Only one thread flushes. */
  private static final String FLUSH_FILE = "flush.tmp";

  private enum State {
    OPEN,
    /** Reads find nothing and writes are ignored. */
    DELETED,
    /** The data still exists, so operations fail: an empty result would be a wrong answer. */
    CLOSED
  }

  private interface NativeCall<T> {
    T call() throws RocksDBException;
  }

  final int initialRunCount;

  private final RocksDatabase database;
  private final ColumnFamilyHandle handle;
  private final Object ingestionLock = new Object();
  private final TableInspector inspector;
  private final DamageMarker damage;

  /** Changes under this object's monitor. If open, it has every ingestion that has returned. */
  private final DirectTables directTables;

  private final AtomicLong rangeDeletedBytes = new AtomicLong();
  private final AtomicLong largeDeletedBytes = new AtomicLong();
  private final ReadOptions cachingOptions = new ReadOptions();
  private final ReadOptions nonCachingOptions = new ReadOptions().setFillCache(false);
  private final Set<RocksSnapshot> snapshots = ConcurrentHashMap.newKeySet();

  /** Changes under {@link #ingestionLock}. */
  private final Set<TableExport> exports = ConcurrentHashMap.newKeySet();

  /** The write lock is taken only after the state has left OPEN. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private volatile State state = State.OPEN;
  private volatile TableLayout layout;

  private record Savings(TableLayout layout, long savedBytes) {}

  private volatile Savings savings = new Savings(new TableLayout(List.of()), 0);

  /** The tables are outdated. A read must then follow the damage report on its way to a loop. */
  private volatile boolean hasDroppedBuffer;

  RocksStore(RocksDatabase database, StoreName name, ColumnFamilyHandle handle) {
    this.database = database;
    this.handle = handle;
    inspector = new TableInspector(database.db(), handle);
    damage = new DamageMarker(database.directory(), name);
    layout = inspector.readLayout();
    initialRunCount = layout.runs().size();
    directTables = new DirectTables(database.directory(), database.options().metadataBudget);
    if (layout.runs().isEmpty()) {
      directTables.openTables(layout);
    }
  }

  /**
   * Adds the contents of {@code buffer} atomically and durably. RocksDB reads older tables for
   * that. If they are damaged, this counts as a failed read, and drops this buffer and all later
   * ones.
   */
  void ingestBuffer(WriteBuffer buffer, DeletedKeySample deletions) {
    if (hasDroppedBuffer) {
      return;
    }
    long deletedBytes = estimateBytes(buffer.deletedRanges.sampleRanges());
    long largeBytes = deletions.estimateLargeRecordBytes(this);
    synchronized (ingestionLock) {
      hasDroppedBuffer =
          !callIfIntact(
              () -> {
                Path file = database.directory().resolve(FLUSH_FILE);
                buffer.writeTable(file, database.compressesBlocks().get(), this::isDeletionNeeded);
                database.flushedBytes().addAndGet(file.toFile().length());
                exports.forEach(export -> export.addIncrement(file));
                List<String> files = List.of(file.toString());
                database.db().ingestExternalFile(handle, files, database.options().ingestion);
                return true;
              },
              false,
              true);
    }
    rangeDeletedBytes.addAndGet(deletedBytes);
    largeDeletedBytes.addAndGet(largeBytes);
    refreshLayout();
  }

  /**
   * A slot move clears its range in the target, which is normally empty. That deletion would join
   * the files of all later records in the range, and a compaction can only take them together.
   */
  private boolean isDeletionNeeded(byte[] start, byte[] end) {
    return !DeletedRanges.coversWholeSlots(start)
        || callIfIntact(() -> inspector.hasLiveRecords(start, end), true, false);
  }

  /** {@code flush} ingests the write buffers above these tables. */
  StoreExport createExport(Runnable flush) throws IOException {
    TableExport export =
        new TableExport(
            TransferDirectory.allocateName(database.directory()), new ExportSource(flush));
    try {
      if (callIfIntact(() -> startExport(export), false, true)) {
        return export;
      }
      throw new IOException("The store of group " + getGroupId() + " is deleted or damaged");
    } catch (IOException | UncheckedIOException e) {
      export.close();
      throw new IOException(e.getMessage(), e);
    }
  }

  private boolean startExport(TableExport export) throws RocksDBException {
    ExportImportFilesMetaData tables;
    synchronized (ingestionLock) {
      tables = export.linkTables(database.db(), handle);
      exports.add(export);
    }
    try (tables) {
      export.createDatabase(database.options().columnFamily, tables);
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean hasExport() {
    return !exports.isEmpty();
  }

  /** Returns false if the store was deleted or has turned out to be damaged. */
  boolean compactFiles(Compaction compaction) {
    return compactFiles(compaction, Long.MAX_VALUE);
  }

  /** Fails with an {@link UncheckedIOException} once it has written {@code maxOutputBytes}. */
  boolean compactFiles(Compaction compaction, long maxOutputBytes) {
    return callIfIntact(
        () -> {
          boolean compressesBlocks =
              database.compressesBlocks().get()
                  || (getDamage() == null && inspector.needsBlockCompression(compaction.inputs()));
          if (compaction.conditional()
              && inspector.exceedsLiveBytes(compaction.requiredBytes(), compressesBlocks)) {
            return true;
          }
          new CompactionJob(database, handle, compaction, maxOutputBytes, () -> state != State.OPEN)
              .runCompaction(compressesBlocks, this::findOldestSnapshotSequence);
          return true;
        },
        false,
        false);
  }

  private long findOldestSnapshotSequence() {
    return snapshots.stream().mapToLong(RocksSnapshot::getSequence).min().orElse(Long.MAX_VALUE);
  }

  /** Reads all blocks of {@code file} past the block cache, and reports any damage. */
  void verifyFile(TableFile file) {
    Path path = database.directory().resolve(file.name());
    try (SstFileReader reader = new SstFileReader(database.options().verification)) {
      reader.open(path.toString());
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      String description = RocksFailures.findDamage(e, List.of(path));
      // A compaction may have deleted the file meanwhile.
      refreshLayout();
      if (description != null && state == State.OPEN && layout.getFiles().contains(file)) {
        damage.reportDamage(new StoreDamage(description, false), database.damageCount());
      }
    }
  }

  @Nullable String getDamage() {
    return damage.getDescription();
  }

  int getGroupId() {
    return damage.getGroupId();
  }

  void setDamageListener(Consumer<StoreDamage> listener) {
    damage.setListener(listener);
  }

  TableLayout getLayout() {
    return layout;
  }

  synchronized void refreshLayout() {
    TableLayout current = callIfOpen(inspector::readLayout, new TableLayout(List.of()));
    // First, because a compaction may delete any file of a published layout.
    if (directTables.isOpen()) {
      directTables.openTables(current);
    }
    layout = current;
  }

  /** Blocks. Lets {@link #findDirectly} answer if the tables' format and metadata permit it. */
  synchronized void openDirectTables() {
    if (state == State.OPEN
        && !directTables.isOpen()
        && getDamage() == null
        && database.options().metadataBudget.admitsStore(getMetadataBytes(true))) {
      directTables.openTables(layout);
    }
  }

  boolean hasDirectTables() {
    return directTables.isOpen();
  }

  /** Returns null if only {@link #runRead} can answer, or without {@code mayBlock}, the disk. */
  @Nullable ReadResult findDirectly(byte[] key, boolean mayBlock) {
    return state == State.OPEN && !hasDroppedBuffer ? directTables.findKey(key, mayBlock) : null;
  }

  LoopReadCounts getLoopReadCounts() {
    return database.loopReads();
  }

  /** Returns what range deletions have covered since the last full compaction of this process. */
  long getRangeDeletedBytes() {
    return rangeDeletedBytes.get();
  }

  /** Like {@link #getRangeDeletedBytes}, for the large records that were deleted one by one. */
  long getLargeDeletedBytes() {
    return largeDeletedBytes.get();
  }

  void clearDeletedBytes() {
    rangeDeletedBytes.set(0);
    largeDeletedBytes.set(0);
  }

  long estimateBytes(List<DeletedRanges.Sample> ranges) {
    return callIfOpen(
        () ->
            ranges.stream()
                .mapToLong(range ->
                    range.weight()
                        * inspector.estimateRangeBytes(
                            range.start().toByteArray(), range.end().toByteArray()))
                .sum(),
        0L);
  }

  boolean hasLiveRecords(TableFile file) {
    return callIfIntact(() -> inspector.hasLiveRecords(file), true, false);
  }

  /** Returns the size of the indexes, and with {@code includesFilters} that of the filters too. */
  long getMetadataBytes(boolean includesFilters) {
    return getDamage() != null
        ? 0
        : callIfIntact(() -> inspector.sumMetadataBytes(includesFilters), 0L, false);
  }

  /** Reads the tables' properties once per layout. */
  long estimateSavedBytes() {
    TableLayout current = layout;
    if (!savings.layout().equals(current) && getDamage() == null) {
      long savedBytes =
          callIfIntact(() -> inspector.estimateSavedBytes(current.getFiles()), 0L, false);
      savings = new Savings(current, Math.max(0, savedBytes));
    }
    return savings.savedBytes();
  }

  void touchMetadata(boolean includesFilters) {
    for (TableFile file : layout.getFiles()) {
      if (getDamage() == null) {
        callIfIntact(
            () -> {
              inspector.touchMetadata(file, includesFilters);
              return true;
            },
            false,
            false);
      }
    }
  }

  /** Call on the thread that ingests, so that a merge sees each snapshot older than its inputs. */
  RocksSnapshot createSnapshot() {
    RocksSnapshot snapshot = new RocksSnapshot();
    callIfOpen(snapshot::acquireView, false);
    return snapshot;
  }

  /** Makes the store appear empty, without blocking. */
  void markDeleted() {
    state = State.DELETED;
  }

  boolean isDeleted() {
    return state == State.DELETED;
  }

  IllegalStateException createClosedException() {
    return new IllegalStateException("The state store in " + database.directory() + " is closed");
  }

  @Override
  public <T> T runRead(Read<T> read, T emptyResult) {
    boolean isAdmitted =
        ThreadLocalRandom.current().nextInt(TableMetadataCache.ADMISSION_INTERVAL) == 0
            && database.options().metadataCache.admitsReads();
    return runRead(read, isAdmitted ? cachingOptions : nonCachingOptions, emptyResult);
  }

  private <T> T runRead(Read<T> read, ReadOptions options, T emptyResult) {
    return callIfIntact(() -> read.apply(database.db(), handle, options), emptyResult, true);
  }

  /** Durably drops the column family, which ends its compactions, and waits for other calls. */
  void dropColumnFamily() {
    synchronized (ingestionLock) {
      state = State.DELETED;
    }
    try {
      database.columnFamilies().dropColumnFamily(handle);
      stopCalls(State.DELETED);
    } finally {
      ColumnFamilyHandles.closeHandle(database.db(), handle);
    }
    damage.deleteFile();
  }

  /** Waits for the calls in progress, and keeps the data. */
  void closeColumnFamily() {
    stopCalls(State.CLOSED);
    ColumnFamilyHandles.closeHandle(database.db(), handle);
  }

  private void stopCalls(State finalState) {
    state = finalState;
    lock.writeLock().lock();
    try {
      snapshots.forEach(RocksSnapshot::releaseView);
      cachingOptions.close();
      nonCachingOptions.close();
    } finally {
      lock.writeLock().unlock();
    }
    synchronized (this) {
      directTables.closeTables();
    }
  }

  /** Like {@link #callIfOpen}, but reports damage and then returns {@code emptyResult}. */
  private <T> T callIfIntact(NativeCall<T> call, T emptyResult, boolean isResultUsed) {
    return callIfOpen(
        () -> {
          try {
            return call.call();
          } catch (RocksDBException e) {
            refreshLayout();
            List<Path> files =
                layout.getFiles().stream()
                    .map(file -> database.directory().resolve(file.name()))
                    .toList();
            String description = RocksFailures.findDamage(e, files);
            if (description == null || state != State.OPEN) {
              throw e;
            }
            damage.reportDamage(new StoreDamage(description, isResultUsed), database.damageCount());
            return emptyResult;
          }
        },
        emptyResult);
  }

  private <T> T callIfOpen(NativeCall<T> call, T resultIfDeleted) {
    if (lock.readLock().tryLock()) {
      try {
        if (state == State.OPEN) {
          return call.call();
        }
      } catch (RocksDBException e) {
        // A call fails if the column family is dropped while it runs.
        if (state != State.DELETED) {
          throw RocksFailures.createIoException(e);
        }
      } catch (IllegalArgumentException e) {
        // The Java binding throws this for the status "column family dropped".
        if (state != State.DELETED) {
          throw e;
        }
      } finally {
        lock.readLock().unlock();
      }
    }
    if (state == State.CLOSED) {
      throw createClosedException();
    }
    return resultIfDeleted;
  }

  private final class ExportSource implements TableExport.Source {
    private final Runnable flush;

    ExportSource(Runnable flush) {
      this.flush = flush;
    }

    @Override
    public void flushStore() {
      flush.run();
    }

    @Override
    public void removeExport(TableExport export) {
      synchronized (ingestionLock) {
        exports.remove(export);
      }
    }

    @Override
    public void onVerificationFailed(Path table, RocksDBException failure) {
      String description = RocksFailures.findDamage(failure, List.of(table));
      if (description != null && state == State.OPEN) {
        damage.reportDamage(new StoreDamage(description, true), database.damageCount());
      }
    }
  }

  final class RocksSnapshot implements RocksReader, AutoCloseable {
    /** One for the owner and one for each read in progress. Once 0, it stays 0. */
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    private final AtomicBoolean closed = new AtomicBoolean();
    private volatile @Nullable View view;

    private record View(org.rocksdb.Snapshot snapshot, ReadOptions options, long sequence) {}

    boolean acquireView() {
      org.rocksdb.Snapshot snapshot = database.db().getSnapshot();
      ReadOptions options = new ReadOptions().setSnapshot(snapshot).setFillCache(false);
      view = new View(snapshot, options, snapshot.getSequenceNumber());
      return snapshots.add(this);
    }

    long getSequence() {
      return requireNonNull(view).sequence();
    }

    /** Requires the store's read or write lock. */
    void releaseView() {
      View released = view;
      if (snapshots.remove(this) && released != null) {
        released.options().close();
        database.db().releaseSnapshot(released.snapshot());
      }
    }

    @Override
    public <T> T runRead(Read<T> read, T emptyResult) {
      View current = view;
      if (current == null
          || referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
        return emptyResult;
      }
      try {
        return RocksStore.this.runRead(read, current.options(), emptyResult);
      } finally {
        releaseReference();
      }
    }

    @Override
    public void close() {
      if (closed.compareAndSet(false, true)) {
        releaseReference();
      }
    }

    private void releaseReference() {
      // If the lock is unavailable, stopCalls holds it and releases the view.
      if (referenceCount.decrementAndGet() == 0 && lock.readLock().tryLock()) {
        try {
          releaseView();
        } finally {
          lock.readLock().unlock();
        }
      }
    }
  }
}
