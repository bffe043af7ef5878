package io.tierflow.node.history;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.ServerServiceDefinition;
import io.micrometer.core.instrument.MeterRegistry;
import io.tierflow.gateway.event.SearchCalls;
import io.tierflow.history.index.RetentionLimits;
import io.tierflow.history.search.Searches;
import io.tierflow.history.store.Database;
import io.tierflow.history.store.SqliteDatabase;
import io.tierflow.node.core.NodeCore;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.Restores;
import io.tierflow.protocol.schema.HistorySettings;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.SearchAnswer;
import io.tierflow.protocol.schema.SearchQuery;
import io.tierflow.runtime.DiskSpace;
import io.tierflow.runtime.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's streams of events, and the embedded index while the control group assigns it to this
 * node. On any other node it starts no thread and loads no database.
 */
public final class NodeHistory {
  private static final int SEARCH_THREAD_COUNT = 2;
  private static final int MAX_QUEUED_SEARCHES = 64;

  /** Below the timeout of a REST call. */
  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(8);

  /** The index leaves the rest of the disk to the state, whatever its limit. */
  private static final int MAX_DISK_SHARE_DIVISOR = 4;

  /** What a writer is started with. {@link IndexSpace} decides when it pauses. */
  private record Assignment(Path file, RetentionLimits limits, boolean isPaused) {}

  private final int nodeId;
  private final Path directory;
  private final long diskBytes;
  private final IndexSpace space;
  private final LocalEventSource source;
  private final EventsService service;
  private final SearchCalls searchCalls;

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

  private @Nullable Assignment assignment;
  private Future<?> writing = CompletableFuture.completedFuture(null);
  private volatile @Nullable IndexSearches searches;
  private volatile Supplier<String> stallSource = () -> "";

  /** Call it before {@code core} starts. */
  public NodeHistory(
      EventLoop loop, NodeCore core, Path dataDirectory, long diskBytes, DiskSpace diskSpace)
      throws IOException {
    this.nodeId = core.getNodeId();
    this.directory = dataDirectory.resolve("history");
    this.diskBytes = diskBytes;
    this.space = new IndexSpace(diskSpace);
    this.source = new LocalEventSource(loop, core);
    this.service = new EventsService(source);
    SqliteDatabase.setLibraryDirectory(dataDirectory);
    core.addMetadataListener(this::onMetadata);
    core.setIndexStallSource(() -> stallSource.get());
    searchCalls = core.getGateway().getSearchCalls();
    searchCalls.setIndex(this::submitQuery);
  }

  /** Call it before the node starts. Another process writes {@code database}. */
  public void searchOnDatabase(Database database) {
    IndexSearches external =
        new IndexSearches(
            new Searches(database, SEARCH_TIMEOUT), (_, callback) -> callback.run(), searchPool);
    searchCalls.setExternalIndex(external::submitQuery);
  }

  public ServerServiceDefinition createService() {
    return service.createDefinition();
  }

  /** Returns what updates the index's meters in {@code registry}. It blocks. */
  public Runnable createMeterUpdate(MeterRegistry registry) {
    return new IndexMetrics(registry, this::findSearches)::updateMeters;
  }

  private @Nullable Searches findSearches() {
    IndexSearches current = searches;
    return current == null ? null : current.searches();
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
    Assignment next = findAssignment(metadata);
    source.setDiskNearlyFull(
        metadata.getMembersList().stream().anyMatch(Member::getDiskNearlyFull));
    if (next != null && space.mustReleaseEvents(metadata.getHistory())) {
      source.deleteConsumer(Limits.INDEX_CONSUMER_NAME);
    }
    if (writers.isShutdown() || Objects.equals(next, assignment)) {
      return;
    }
    assignment = next;
    writing.cancel(true);
    stallSource = () -> "";
    if (next == null) {
      searches = null;
      return;
    }
    IndexWriter writer = new IndexWriter(source, next.file(), next.limits());
    searches =
        new IndexSearches(
            new Searches(new SqliteDatabase(next.file()), SEARCH_TIMEOUT),
            writer::refreshSlot,
            searchPool);
    if (!next.isPaused()) {
      writing = writers.submit(writer);
      stallSource = writer::describeStall;
    }
  }

  private @Nullable Assignment findAssignment(Metadata metadata) {
    HistorySettings settings = metadata.getHistory().getSettings();
    // A standby's partitions answer no reader until its promotion.
    if (!SearchCalls.isIndexEnabled(settings)
        || settings.getIndexNodeId() != nodeId
        || Restores.isPausing(metadata.getRestore())) {
      return null;
    }
    return new Assignment(
        directory.resolve("index-%016x.sqlite".formatted(metadata.getClusterId())),
        new RetentionLimits(
            Duration.ofMillis(settings.getIndexRetentionMillis()),
            Math.min(settings.getIndexMaxBytes(), diskBytes / MAX_DISK_SHARE_DIVISOR)),
        space.checkPause());
  }

  private void submitQuery(SearchQuery query, Consumer<SearchAnswer> callback) {
    IndexSearches current = searches;
    if (current == null) {
      callback.accept(SearchCalls.NO_LOCAL_INDEX);
    } else {
      current.submitQuery(query, callback);
    }
  }
}
