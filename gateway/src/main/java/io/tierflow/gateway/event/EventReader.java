package io.tierflow.gateway.event;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.protocol.EventPages;
import io.tierflow.protocol.Histories;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.Lineage;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.Gap;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.event.Resolved;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.EventAnswer;
import io.tierflow.protocol.schema.EventConsumerRecord;
import io.tierflow.protocol.schema.EventProgress;
import io.tierflow.protocol.schema.EventQuery;
import io.tierflow.protocol.schema.History;
import io.tierflow.protocol.schema.HistoryOperation;
import io.tierflow.protocol.schema.HistoryOperation.OpenGap;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.PagePosition;
import io.tierflow.protocol.schema.SlotAssignment;
import io.tierflow.protocol.schema.StoredPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One stream of the service Events. It merges the pages of all partitions, follows failovers and
 * slot moves, and sends no query while its consumer is behind. Confined to its node's main loop.
 */
public final class EventReader {
  /** Of the queries to a partition with events, which sets their size, and of the cursors. */
  private static final long INTERVAL_MILLIS = 200;

  private static final long CONTROL_TIMEOUT_MILLIS = 15_000;
  private static final int MAX_QUEUED_BYTES = 2 << 20;
  private static final int MIN_ANSWER_BYTES = 64 << 10;
  private static final long REFRESH_TIMEOUT_MILLIS = 10_000;

  /** A partition's time goes back by more than this only when the clocks are corrected. */
  private static final long MAX_TIME_SKEW_MILLIS = 2_000;

  /** Runs on the loop. */
  public interface Listener {
    /** Follows {@link #requestBatch}, once per call. */
    void onBatch(EventBatch batch);

    /** The reader is closed. Unless {@code isPermanent}, another one may succeed. */
    void onFailure(String cause, boolean isPermanent);
  }

  private record Refresh(int slot, long minQueryId, long deadlineMillis, Runnable callback) {}

  private final EventReaders readers;
  private final long readerId;
  private final String consumer;
  private final Listener listener;
  private final Map<Integer, PartitionCursor> cursorByPartition = new TreeMap<>();
  private final List<Refresh> refreshes = new ArrayList<>();
  private List<SlotAssignment> slotMap = List.of();

  /** Null from the request for a gap until the stream continues after it. */
  private @Nullable SlotProgress progress;

  /** It waits until its checkpoint has closed, as that of every cursor must have. */
  private @Nullable Gap openedGap;

  /** Over all slots. */
  private EventProgress minimum = EventProgress.getDefaultInstance();

  /** Those of {@link ReadRequest#getLastEventIdsList}, until a gap has discarded them. */
  private List<PagePosition> consumedPages = List.of();

  private long startCheckpoint;

  /**
   * If positive, the history was turned on at this checkpoint. The stream sends nothing later until
   * it has sent all up to it, and then a gap.
   */
  private long restartCheckpoint;

  /** The greatest checkpoint of a page that was sent since the last gap. */
  private long maxSentCheckpoint;

  /** The pages after the queued gap repeat some of this stream, so they need another one. */
  private boolean endsAfterGap;

  private @Nullable Gap queuedGap;
  private List<StoredPage> queuedPages = new ArrayList<>();
  private List<Runnable> queuedCallbacks = new ArrayList<>();
  private long queuedBytes;
  private Resolved resolved = Resolved.getDefaultInstance();
  private Resolved sentResolved = resolved;
  private long nextQueryId;
  private boolean hasProgressed;
  private boolean isBatchRequested;
  private boolean isClosed;

  EventReader(EventReaders readers, long readerId, String consumer, Listener listener) {
    this.readers = readers;
    this.readerId = readerId;
    this.consumer = consumer;
    this.listener = listener;
  }

  void start(ReadRequest request) {
    Metadata metadata = readers.metadata.get();
    if (!metadata.hasHistory()) {
      failStream("This node has not heard from the control group yet", false);
      return;
    }
    Cursor after = request.hasAfter() ? request.getAfter() : findAcknowledgedCursor(metadata);
    Cursor lastCursor = request.hasAfter() ? after : request.getLastCursor();
    boolean isRelated = Lineage.isRelatedCursor(metadata, lastCursor);
    if (!isRelated && lastCursor.getClusterId() != 0 && Lineage.canGainAncestors(metadata)) {
      failStream(Lineage.AWAITED_RESTORE_REASON, false);
      return;
    }
    long writtenCheckpoint =
        lastCursor.getClusterId() == metadata.getClusterId()
            ? lastCursor.getCheckpoint()
            : Math.max(lastCursor.getCheckpoint(), request.getMaxWrittenCheckpoint());
    if (isRelated && writtenCheckpoint >= after.getCheckpoint()) {
      consumedPages =
          request.getLastEventIdsList().stream()
              .flatMap(eventId -> EventPages.parseEventId(eventId).stream())
              .toList();
      after = Lineage.containsCursor(metadata, lastCursor) ? after : lastCursor;
    }
    if (after.getClusterId() == 0) {
      openGap(OpenGap.newBuilder().setCause(Gap.Cause.NEW_CONSUMER));
    } else if (Lineage.containsCursor(metadata, after)) {
      startAfter(after.getCheckpoint());
    } else {
      openGap(OpenGap.newBuilder().setCause(Gap.Cause.RESTORED).setCursor(after));
    }
    onTick();
  }

  /** The listener gets the next batch as soon as there is one. */
  public void requestBatch() {
    isBatchRequested = true;
    if (!queuedPages.isEmpty() || !queuedCallbacks.isEmpty()) {
      sendBatch();
    }
  }

  /**
   * Puts {@code callback} in the batch that has the last event which {@code slot} has committed by
   * now. If the slot's partition is unavailable, it is dropped.
   */
  public void refreshSlot(int slot, Runnable callback) {
    refreshes.add(
        new Refresh(slot, nextQueryId, getNowMillis() + REFRESH_TIMEOUT_MILLIS, callback));
    cursorByPartition.forEach((partitionId, cursor) -> {
      if (cursor.ownedSlots.get(slot)) {
        sendQuery(partitionId, cursor);
      }
    });
  }

  public void close() {
    isClosed = true;
    progress = null;
    readers.removeReader(readerId);
  }

  void onAnswer(EventAnswer answer) {
    PartitionCursor cursor = cursorByPartition.get(answer.getPartitionId());
    if (progress == null || cursor == null || !cursor.isAnswerPending(answer)) {
      return;
    }
    if (cursor.hasExpired(answer)) {
      openGap(createGapAtCursor(Gap.Cause.EXPIRED));
      return;
    }
    detectRestart();
    boolean hasMore = cursor.applyAnswer(answer, progress, this::queuePage);
    if (progress.hasUndonePage()) {
      // A later event would replace the id that reveals the restore, before the gap is written.
      queuedPages.clear();
      resolved = sentResolved;
      openGap(createGapAtCursor(Gap.Cause.RESTORED).setHasUndoneEvent(true));
      return;
    }
    hasProgressed = true;
    refreshes.removeIf(refresh ->
        answer.hasLiveProgress()
            && restartCheckpoint == 0
            && answer.getQueryId() >= refresh.minQueryId()
            && cursor.isLive(refresh.slot())
            && queuedCallbacks.add(refresh.callback()));
    if (isBatchRequested) {
      requestBatch();
    }
    if (hasMore
        || (restartCheckpoint == 0
            && refreshes.stream().anyMatch(refresh -> cursor.isLive(refresh.slot())))) {
      sendQuery(answer.getPartitionId(), cursor);
    }
  }

  private Cursor findAcknowledgedCursor(Metadata metadata) {
    return metadata.getHistory().getConsumersList().stream()
        .filter(record -> record.getName().equals(consumer))
        .filter(EventConsumerRecord::hasAcknowledgedCheckpoint)
        .map(record -> createCursor(record.getAcknowledgedCheckpoint()))
        .findFirst()
        .orElse(Cursor.getDefaultInstance());
  }

  private Cursor createCursor(long checkpoint) {
    return Lineage.createCursor(readers.metadata.get(), checkpoint);
  }

  private void startAfter(long checkpoint) {
    startCheckpoint = checkpoint;
    restartCheckpoint = 0;
    progress = new SlotProgress(checkpoint, consumedPages);
  }

  private OpenGap.Builder createGapAtCursor(Gap.Cause cause) {
    return createGap(cause, Math.max(startCheckpoint, sentResolved.getCursor().getCheckpoint()));
  }

  private OpenGap.Builder createGap(Gap.Cause cause, long checkpoint) {
    return OpenGap.newBuilder().setCause(cause).setCursor(createCursor(checkpoint));
  }

  /** The first one stays, because the stream has dropped the pages that follow it. */
  private void detectRestart() {
    long checkpoint = readers.metadata.get().getHistory().getRestartCheckpoint();
    if (restartCheckpoint == 0 && startCheckpoint < checkpoint) {
      restartCheckpoint = checkpoint;
    }
  }

  private void openRestartGapIfReached() {
    History history = readers.metadata.get().getHistory();
    if (restartCheckpoint <= history.getDeletedCheckpoint()) {
      openGap(createGapAtCursor(Gap.Cause.EXPIRED));
    } else if (restartCheckpoint <= Math.min(minimum.getCheckpoint(), getClosedCheckpoint())
        && queuedPages.isEmpty()) {
      openGap(createGap(Gap.Cause.EXPIRED, restartCheckpoint));
    }
  }

  private void openGap(OpenGap.Builder operation) {
    progress = null;
    readers.control.submitRequest(
        ControlRequest.newBuilder()
            .setHistory(HistoryOperation.newBuilder().setOpenGap(operation.setConsumer(consumer)))
            .build(),
        CONTROL_TIMEOUT_MILLIS,
        response -> {
          if (response.getStatus() != ControlResponse.Status.OK) {
            failStream(
                response.getErrorMessage(), response.getStatus() == ControlResponse.Status.REFUSED);
          } else if (!response.hasGap()) {
            failStream("This node had not reached the cursor yet", false);
          } else if (!isClosed) {
            openedGap = response.getGap();
            continueAfterGap();
          }
        });
  }

  private void continueAfterGap() {
    if (openedGap == null || openedGap.getCursor().getCheckpoint() > getClosedCheckpoint()) {
      return;
    }
    Gap.Builder gap =
        openedGap.toBuilder().setCursor(createCursor(openedGap.getCursor().getCheckpoint()));
    openedGap = null;
    if (queuedGap != null && queuedGap.getCause() == Gap.Cause.RESTORED) {
      // The consumer must still learn what the restore has undone.
      gap.setCause(Gap.Cause.RESTORED).setRestoredCheckpoint(queuedGap.getRestoredCheckpoint());
    }
    queuedGap = gap.build();
    resolved = sentResolved;
    minimum = EventProgress.getDefaultInstance();
    queuedPages.clear();
    queuedBytes = 0;
    if (gap.getCause() != Gap.Cause.NEW_CONSUMER) {
      consumedPages = List.of();
    }
    if (gap.getCause() == Gap.Cause.EXPIRED
        && maxSentCheckpoint > gap.getCursor().getCheckpoint()) {
      endsAfterGap = true;
      return;
    }
    maxSentCheckpoint = 0;
    startAfter(gap.getCursor().getCheckpoint());
    cursorByPartition.clear();
    slotMap = List.of();
    sendQueries();
  }

  private void failStream(String cause, boolean isPermanent) {
    if (!isClosed) {
      close();
      listener.onFailure(cause, isPermanent);
    }
  }

  private void queuePage(StoredPage page) {
    if (restartCheckpoint == 0 || page.getPosition().getCheckpoint() <= restartCheckpoint) {
      queuedPages.add(page);
      queuedBytes += page.getSerializedSize();
    }
  }

  private void onTick() {
    if (isClosed) {
      return;
    }
    readers.context.loop().schedule(MILLISECONDS.toNanos(INTERVAL_MILLIS), this::onTick);
    refreshes.removeIf(refresh -> refresh.deadlineMillis() <= getNowMillis());
    continueAfterGap();
    updateMinimum();
    detectRestart();
    if (progress != null && restartCheckpoint > 0) {
      openRestartGapIfReached();
    }
    advanceResolved();
    if (isBatchRequested) {
      sendBatch();
    }
    sendQueries();
  }

  private void updateMinimum() {
    if (progress != null && hasProgressed) {
      hasProgressed = false;
      minimum = progress.computeMinimum();
    }
  }

  private void sendBatch() {
    if (minimum.getTimeMillis() == 0 || queuedBytes >= MAX_QUEUED_BYTES) {
      // A tick can span many windows of a backlog.
      updateMinimum();
      advanceResolved();
    }
    Resolved previous = sentResolved;
    boolean isResolvedNew = !resolved.equals(previous);
    sentResolved = resolved;
    if (queuedGap == null && queuedPages.isEmpty() && queuedCallbacks.isEmpty() && !isResolvedNew) {
      return;
    }
    EventBatch batch =
        new EventBatch(
            queuedGap, queuedPages, isResolvedNew ? resolved : null, previous, queuedCallbacks);
    for (StoredPage page : queuedPages) {
      maxSentCheckpoint = Math.max(maxSentCheckpoint, page.getPosition().getCheckpoint());
    }
    boolean wasFull = queuedBytes >= MAX_QUEUED_BYTES;
    queuedGap = null;
    queuedPages = new ArrayList<>();
    queuedCallbacks = new ArrayList<>();
    queuedBytes = 0;
    isBatchRequested = false;
    listener.onBatch(batch);
    if (endsAfterGap) {
      failStream("The events after the gap begin with some that this stream has sent", false);
    } else if (wasFull) {
      sendQueries();
    }
  }

  /** During a backlog, and before the gap of a restart, only the cursor advances. */
  private void advanceResolved() {
    if (progress == null) {
      return;
    }
    detectRestart();
    long checkpoint = Math.min(minimum.getCheckpoint(), getClosedCheckpoint());
    if (restartCheckpoint == 0 && minimum.getTimeMillis() > 0) {
      long timeMillis = minimum.getTimeMillis();
      boolean isCorrected = timeMillis < resolved.getTimeMillis() - MAX_TIME_SKEW_MILLIS;
      resolved =
          Resolved.newBuilder()
              .setCursor(createCursor(checkpoint))
              .setTimeMillis(
                  isCorrected ? timeMillis : Math.max(resolved.getTimeMillis(), timeMillis))
              .setSnapshotCheckpoint(
                  Math.max(resolved.getSnapshotCheckpoint(), minimum.getSnapshotCheckpoint()))
              .build();
      return;
    }
    checkpoint = restartCheckpoint > 0 ? Math.min(checkpoint, restartCheckpoint - 1) : checkpoint;
    if (checkpoint > Math.max(startCheckpoint, resolved.getCursor().getCheckpoint())) {
      resolved = resolved.toBuilder().setCursor(createCursor(checkpoint)).build();
    }
  }

  private void sendQueries() {
    List<SlotAssignment> recorded = readers.metadata.get().getSlotMapList();
    if (!recorded.equals(slotMap)) {
      slotMap = recorded;
      cursorByPartition.values().forEach(cursor -> cursor.ownedSlots.clear());
      for (SlotAssignment owner : recorded) {
        cursorByPartition
            .computeIfAbsent(owner.getPartitionId(), _ -> new PartitionCursor())
            .ownedSlots
            .set(owner.getSlots().getStart(), owner.getSlots().getEnd());
      }
      cursorByPartition.values().removeIf(cursor -> cursor.ownedSlots.isEmpty());
    }
    cursorByPartition.forEach(this::sendQuery);
  }

  private void sendQuery(int partitionId, PartitionCursor cursor) {
    LeaderHint leader = readers.leaders.apply(partitionId);
    boolean mayWait =
        refreshes.stream().noneMatch(refresh -> cursor.ownedSlots.get(refresh.slot()));
    if (progress == null
        || leader == null
        || queuedBytes >= MAX_QUEUED_BYTES
        || !cursor.needsQuery(leader, getNowMillis(), mayWait)) {
      return;
    }
    EventQuery.Builder query =
        EventQuery.newBuilder()
            .setPartitionId(partitionId)
            .setReaderId(readerId)
            .setQueryId(nextQueryId++)
            .setMaxBytes(
                Math.clamp(
                    MAX_QUEUED_BYTES / cursorByPartition.size(),
                    MIN_ANSWER_BYTES,
                    Limits.BATCH_BYTES / 2))
            .setMayWait(mayWait);
    readers
        .context
        .network()
        .send(
            leader.getNodeId(),
            Envelope.newBuilder()
                .setEventQuery(
                    cursor.beginQuery(
                        query,
                        leader,
                        getNowMillis(),
                        progress,
                        Histories.hasRetainingLevel(readers.metadata.get())))
                .build());
  }

  /** A partition can learn of a checkpoint before this node does. */
  private long getClosedCheckpoint() {
    return Lineage.getClosedCheckpoint(readers.metadata.get());
  }

  private long getNowMillis() {
    return NANOSECONDS.toMillis(readers.context.loop().getMonotonicNanos());
  }
}
