package io.tierflow.node.history;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.ServerServiceDefinition;
import io.micrometer.core.instrument.MeterRegistry;
import io.tierflow.gateway.event.SearchCalls;
import io.tierflow.history.index.IndexHost;
import io.tierflow.history.index.RetentionLimits;
import io.tierflow.history.search.Searches;
import io.tierflow.history.store.Database;
import io.tierflow.history.store.SqliteDatabase;
import io.tierflow.node.core.NodeCore;
import io.tierflow.protocol.Histories;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.Restores;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.History;
import io.tierflow.protocol.schema.HistoryOperation;
import io.tierflow.protocol.schema.HistorySettings;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.SearchAnswer;
import io.tierflow.protocol.schema.SearchQuery;
import io.tierflow.runtime.DiskSpace;
import io.tierflow.runtime.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's streams of events, and the embedded index while the control group assigns it to this
 * node. On any other node it starts no thread and loads no database.
 */
public final class NodeHistory {
  private static final Logger LOG = LoggerFactory.getLogger(NodeHistory.class);
  private static final int SEARCH_THREAD_COUNT = 2;
  private static final int MAX_QUEUED_SEARCHES = 64;

  /** Below the timeout of a REST call. */
  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(8);

  /** The index leaves the rest of the disk to the state, whatever its limit. */
  private static final int MAX_DISK_SHARE_DIVISOR = 4;

  private static final String PAUSE_CAUSE =
      "It pauses, because its disk has less than half of min-free-disk free";

  private static final String EXPORT_ADVICE =
      "Check the search-database, and that its 'tierflow export' runs";

  private static final long CHUNK_TIMEOUT_MILLIS = 20_000;

  /**
   * What a writer is started with. {@link IndexSpace} decides when it pauses.
   *
   * @param sourceNodeId if present, a former index node whose file is copied first
   */
  private record Assignment(
      Path file, RetentionLimits limits, boolean isPaused, OptionalInt sourceNodeId) {}

  private record ObservedIndex(IndexSearches searches, IndexProgress progress) {
    /** Blocks. */
    void probeIndex() {
      String refusal = searches.findRefusal();
      progress.recordRefusal(System.nanoTime(), refusal);
    }

    String describeStall() {
      return progress.describeStall(System.nanoTime());
    }
  }

  private final int nodeId;
  private final EventLoop loop;
  private final Path directory;
  private final long diskBytes;
  private final DiskSpace diskSpace;
  private final IndexSpace space;
  private final LocalEventSource source;
  private final EventsService service;
  private final SearchCalls searchCalls;
  private final CheckpointReader checkpoints;

  /** One thread, so that a writer has closed its file before the next one opens it. */
  private final ExecutorService writers =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("index-writer").daemon().factory());

  private final ExecutorService searchPool =
      new ThreadPoolExecutor(
          SEARCH_THREAD_COUNT,
          SEARCH_THREAD_COUNT,
          0,
          SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_SEARCHES),
          Thread.ofPlatform().name("index-search-", 0).daemon().factory());

  private final CurrentWriter currentWriter = new CurrentWriter();
  private final AtomicBoolean isProbing = new AtomicBoolean();
  private @Nullable Assignment assignment;

  /** The file that this node has as a former index node, until the present one has copied it. */
  private @Nullable Path formerFile;

  /** The files that this node had at its start or has written since, until they are copied. */
  private final Set<Path> ownFiles = new HashSet<>();

  private Future<?> writing = CompletableFuture.completedFuture(null);
  private volatile Supplier<String> stallSource = () -> "";
  private final IndexFreshness freshness =
      new IndexFreshness(System::nanoTime, System::currentTimeMillis);
  private volatile @Nullable ObservedIndex embeddedIndex;
  private volatile @Nullable ObservedIndex externalIndex;

  /** Only the index's node reports on the database of an export, which every node searches. */
  private volatile boolean observesExternalIndex;

  /** Call it before {@code core} starts. */
  public NodeHistory(
      EventLoop loop, NodeCore core, Path dataDirectory, long diskBytes, DiskSpace diskSpace)
      throws IOException {
    this.nodeId = core.getNodeId();
    this.loop = loop;
    this.directory = dataDirectory.resolve("history");
    this.diskBytes = diskBytes;
    this.diskSpace = diskSpace;
    this.space = new IndexSpace(diskSpace);
    this.source = new LocalEventSource(loop, core);
    this.service = new EventsService(source);
    this.checkpoints = new CheckpointReader(loop, source::submitRequest, freshness::getCheckpoint);
    SqliteDatabase.setLibraryDirectory(dataDirectory);
    if (Files.isDirectory(directory)) {
      try (Stream<Path> files = Files.list(directory)) {
        files.forEach(ownFiles::add);
      }
    }
    core.addMetadataListener(this::onMetadata);
    core.setIndexStallSource(this::describeStall);
    searchCalls = core.getGateway().getSearchCalls();
    searchCalls.setIndex(this::submitQuery);
  }

  /** Call it before the node starts. Another process writes {@code database}. */
  public void searchOnDatabase(Database database) {
    IndexSearches external = createSearches(database, new IndexSearches.Writer() {});
    externalIndex =
        new ObservedIndex(external, new IndexProgress(System.nanoTime(), EXPORT_ADVICE));
    searchCalls.setExternalIndex(external::submitQuery);
  }

  private IndexSearches createSearches(Database database, IndexSearches.Writer writer) {
    return new IndexSearches(
        new Searches(database, SEARCH_TIMEOUT),
        freshness,
        checkpoints::readCheckpoint,
        writer,
        searchPool,
        SEARCH_TIMEOUT);
  }

  private String describeStall() {
    ObservedIndex external = externalIndex;
    String stall = external != null && observesExternalIndex ? external.describeStall() : "";
    return stall.isEmpty() ? stallSource.get() : stall;
  }

  /** Runs once per checkpoint, on a search thread, because a database can hang. */
  private void probeIndexes() {
    ObservedIndex embedded = embeddedIndex;
    ObservedIndex external = externalIndex;
    try {
      if (embedded != null) {
        embedded.probeIndex();
      }
      if (external != null && observesExternalIndex) {
        external.probeIndex();
      }
    } catch (RuntimeException | LinkageError e) {
      LOG.error("The state of the history index cannot be read", e);
    } finally {
      isProbing.set(false);
    }
  }

  private void scheduleProbe() {
    if ((embeddedIndex != null || observesExternalIndex) && isProbing.compareAndSet(false, true)) {
      try {
        searchPool.execute(this::probeIndexes);
      } catch (RejectedExecutionException e) {
        isProbing.set(false);
      }
    }
  }

  public ServerServiceDefinition createService() {
    return service.createDefinition();
  }

  /** Returns what updates the index's meters in {@code registry}. It blocks. */
  public Runnable createMeterUpdate(MeterRegistry registry) {
    return new IndexMetrics(registry, this::findSearches)::updateMeters;
  }

  private @Nullable Searches findSearches() {
    ObservedIndex current = embeddedIndex;
    return current == null ? null : current.searches().searches();
  }

  /** Blocks for at most a few seconds. The loop must still be running. */
  public void stop() {
    service.stopStreams();
    searchPool.shutdownNow();
    synchronized (this) {
      writers.shutdownNow();
    }
    // An unfinished transaction is as harmless as after a kill.
    var _ = Uninterruptibles.awaitTerminationUninterruptibly(writers, Duration.ofSeconds(5));
  }

  private synchronized void onMetadata(Metadata metadata) {
    if (writers.isShutdown()) {
      return;
    }
    boolean hasNewCheckpoint = metadata.getCheckpoint() != freshness.getCheckpoint();
    freshness.onMetadata(metadata);
    HistorySettings settings = metadata.getHistory().getSettings();
    observesExternalIndex =
        externalIndex != null
            && settings.getIndexNodeId() == nodeId
            && settings.getLevel() != Level.LEVEL_UNSPECIFIED
            && !Restores.isPausing(metadata.getRestore());
    if (hasNewCheckpoint) {
      scheduleProbe();
    }
    updateFormerFile(metadata);
    if (hasNewCheckpoint) {
      reportUnlistedFile(metadata);
    }
    Assignment next = findAssignment(metadata);
    source.setDiskNearlyFull(
        metadata.getMembersList().stream().anyMatch(Member::getDiskNearlyFull));
    if (next != null && space.mustReleaseEvents(metadata.getHistory())) {
      source.deleteConsumer(Limits.INDEX_CONSUMER_NAME);
    }
    if (Objects.equals(next, assignment)) {
      return;
    }
    assignment = next;
    writing.cancel(true);
    stallSource = () -> "";
    if (next != null) {
      ownFiles.add(next.file());
      writers.execute(SqliteDatabase::loadLibrary);
    }
    if (next == null || next.sourceNodeId().isPresent()) {
      embeddedIndex = null;
      if (next != null && next.isPaused()) {
        stallSource = () -> "The index refuses searches. " + PAUSE_CAUSE;
      } else if (next != null) {
        startCopy(next.sourceNodeId().getAsInt(), metadata);
      }
      return;
    }
    IndexProgress progress = new IndexProgress(System.nanoTime(), PAUSE_CAUSE);
    IndexWriter writer = new IndexWriter(source, next.file(), next.limits(), progress, new Host());
    ObservedIndex index =
        new ObservedIndex(createSearches(new SqliteDatabase(next.file()), currentWriter), progress);
    embeddedIndex = index;
    stallSource = index::describeStall;
    currentWriter.writer = writer;
    if (!next.isPaused()) {
      writing = writers.submit(writer);
    }
  }

  private void startCopy(int sourceNodeId, Metadata metadata) {
    IndexCopy copy =
        new IndexCopy(
            new FormerNode(sourceNodeId), sourceNodeId, getFile(metadata), metadata, diskSpace);
    writing = writers.submit(copy);
    stallSource = copy::describeStall;
  }

  /** A node that was removed from the cluster has left the list without a copy. */
  private void updateFormerFile(Metadata metadata) {
    Path previous = formerFile;
    History history = metadata.getHistory();
    formerFile = history.getFormerIndexNodeIdsList().contains(nodeId) ? getFile(metadata) : null;
    if (previous != null
        && formerFile == null
        && history.getSettings().getIndexNodeId() != nodeId
        && metadata.getMembersList().stream().anyMatch(member -> member.getNodeId() == nodeId)) {
      ownFiles.remove(previous);
      writers.execute(() -> deleteCopiedFile(previous));
    }
  }

  /** Below feature level 5, the index left a node without a record, and so without its history. */
  private void reportUnlistedFile(Metadata metadata) {
    if (ownFiles.contains(getFile(metadata)) && Histories.isUnlistedIndexNode(metadata, nodeId)) {
      source.submitOperation(
          HistoryOperation.newBuilder().setAddFormerIndexNodeId(nodeId), _ -> {});
    }
  }

  private static void deleteCopiedFile(Path file) {
    try {
      new SqliteDatabase(file).deleteFiles();
    } catch (IOException e) {
      LOG.warn("The history index {} has been copied, but cannot be deleted", file, e);
    }
  }

  private Path getFile(Metadata metadata) {
    return directory.resolve("index-%016x.sqlite".formatted(metadata.getClusterId()));
  }

  private @Nullable Assignment findAssignment(Metadata metadata) {
    HistorySettings settings = metadata.getHistory().getSettings();
    OptionalInt sourceNodeId =
        metadata.getMembersList().stream()
            .filter(member -> member.getState() != Member.State.DOWN)
            .mapToInt(Member::getNodeId)
            .filter(metadata.getHistory().getFormerIndexNodeIdsList()::contains)
            .findFirst();
    // A standby's partitions answer no reader until its promotion.
    boolean hasWriter =
        Histories.isIndexEnabled(settings) && !Restores.isPausing(metadata.getRestore());
    if (settings.getIndexNodeId() != nodeId || (!hasWriter && sourceNodeId.isEmpty())) {
      return null;
    }
    return new Assignment(
        getFile(metadata),
        new RetentionLimits(
            Duration.ofMillis(settings.getIndexRetentionMillis()),
            Math.min(settings.getIndexMaxBytes(), diskBytes / MAX_DISK_SHARE_DIVISOR)),
        space.checkPause(),
        sourceNodeId);
  }

  private void submitQuery(SearchQuery query, Consumer<SearchAnswer> callback) {
    ObservedIndex current = embeddedIndex;
    if (query.getKind() == SearchQuery.Kind.READ_FILE) {
      readFormerFile(query.getKey(), callback);
    } else if (current == null) {
      callback.accept(SearchCalls.NO_LOCAL_INDEX);
    } else {
      current.searches().submitQuery(query, callback);
    }
  }

  /** The read follows the end of the last writer, whose thread it takes. */
  private synchronized void readFormerFile(long offset, Consumer<SearchAnswer> callback) {
    Path file = formerFile;
    if (file == null || writers.isShutdown()) {
      callback.accept(SearchCalls.NO_LOCAL_INDEX);
    } else {
      writers.execute(() -> callback.accept(IndexCopy.readChunk(file, offset)));
    }
  }

  /** A waiting call outlasts a change of the settings, which replaces the writer. */
  private static final class CurrentWriter implements IndexSearches.Writer {
    volatile IndexSearches.Writer writer = new IndexSearches.Writer() {};

    @Override
    public void refreshSlot(int slot, Runnable callback) {
      writer.refreshSlot(slot, callback);
    }

    @Override
    public void reportDamage(long startNanos, Exception failure) {
      writer.reportDamage(startNanos, failure);
    }
  }

  private final class Host implements IndexHost {
    @Override
    public boolean isCurrent(Cursor cursor, long completeMillis) {
      return freshness.isCurrent(cursor, completeMillis);
    }

    @Override
    public boolean hasFreeSpace(long sizeBytes) {
      return space.hasFreeSpace(sizeBytes);
    }
  }

  private final class FormerNode implements IndexCopy.Source {
    private final int sourceNodeId;

    FormerNode(int sourceNodeId) {
      this.sourceNodeId = sourceNodeId;
    }

    @Override
    public void readChunk(long offset, Consumer<SearchAnswer> callback) {
      SearchQuery query =
          SearchQuery.newBuilder().setKind(SearchQuery.Kind.READ_FILE).setKey(offset).build();
      loop.execute(
          () -> searchCalls.sendQuery(sourceNodeId, query, CHUNK_TIMEOUT_MILLIS, callback));
    }

    @Override
    public void finishCopy(Consumer<ControlResponse> callback) {
      HistoryOperation.Builder operation = HistoryOperation.newBuilder();
      operation.getFinishIndexCopyBuilder().setSourceNodeId(sourceNodeId).setTargetNodeId(nodeId);
      source.submitOperation(operation, callback);
    }
  }
}
