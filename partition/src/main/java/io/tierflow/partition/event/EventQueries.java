package io.tierflow.partition.event;

import com.google.protobuf.ByteString;
import io.tierflow.partition.command.PartitionState;
import io.tierflow.partition.commit.EventBuffer;
import io.tierflow.protocol.EventPages;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.EventAnswer;
import io.tierflow.protocol.schema.EventProgress;
import io.tierflow.protocol.schema.EventQuery;
import io.tierflow.protocol.schema.PagePosition;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Answers readers from the store and from the {@link EventBuffer}. A scan sees every page that
 * precedes the query's sequence, so the live pages continue a scanned slot without a hole.
 */
final class EventQueries {
  /** A new checkpoint usually ends the wait first, so an idle partition needs no further round. */
  private static final long MAX_WAIT_MILLIS = Limits.MAX_EVENT_WAIT_MILLIS;

  /** The buffer no longer retains pages for a reader that is silent for this long. */
  private static final long READER_TIMEOUT_MILLIS = 2 * MAX_WAIT_MILLIS;

  private static final long LAST_CHECKPOINT = Long.MAX_VALUE - 1;

  /** A reader's newest query. */
  private static final class Read {
    final int nodeId;
    final EventQuery query;
    final long arrivalMillis;
    final EventProgress arrivalProgress;
    long sequence;
    boolean isWaiting;

    Read(int nodeId, EventQuery query, long arrivalMillis, EventProgress arrivalProgress) {
      this.nodeId = nodeId;
      this.query = query;
      this.arrivalMillis = arrivalMillis;
      this.arrivalProgress = arrivalProgress;
    }
  }

  private final PartitionState state;
  private final EventBuffer buffer;
  private final Map<Long, Read> readByReaderId = new LinkedHashMap<>();

  EventQueries(PartitionState state) {
    this.state = state;
    this.buffer = state.eventBuffer;
  }

  void onQuery(int fromNodeId, EventQuery query) {
    Read previous = readByReaderId.get(query.getReaderId());
    if (previous != null && previous.query.getQueryId() >= query.getQueryId()) {
      return;
    }
    Read read = new Read(fromNodeId, query, state.environment.getMonotonicMillis(), getProgress());
    read.sequence = isContinuous(query) ? query.getNextSequence() : buffer.getEndSequence();
    readByReaderId.put(query.getReaderId(), read);
    trimBuffer();
    if (query.getScanPositionsCount() > 0) {
      startScan(read);
    } else if (query.getMayWait() && !hasNews(read)) {
      read.isWaiting = true;
    } else {
      sendAnswer(read, EventAnswer.newBuilder());
    }
  }

  void onTick() {
    if (readByReaderId.isEmpty()) {
      return;
    }
    long nowMillis = state.environment.getMonotonicMillis();
    for (Read read : readByReaderId.values()) {
      if (read.isWaiting && (hasNews(read) || nowMillis - read.arrivalMillis >= MAX_WAIT_MILLIS)) {
        sendAnswer(read, EventAnswer.newBuilder());
      }
    }
    if (readByReaderId
        .values()
        .removeIf(read -> nowMillis - read.arrivalMillis >= READER_TIMEOUT_MILLIS)) {
      trimBuffer();
    }
  }

  private boolean isContinuous(EventQuery query) {
    return query.getTerm() == state.leader.getTerm()
        && query.getNextSequence() >= buffer.getFirstSequence();
  }

  private boolean hasNews(Read read) {
    return !isContinuous(read.query)
        || read.sequence < buffer.getEndSequence()
        || read.arrivalProgress.getCheckpoint() != getResolvedCheckpoint()
        || read.arrivalProgress.getSnapshotCheckpoint()
            != state.counters.eventLog.getSnapshotCheckpoint();
  }

  private void trimBuffer() {
    buffer.retainFrom(
        readByReaderId.values().stream()
            .mapToLong(read -> read.sequence)
            .min()
            .orElse(Long.MAX_VALUE));
  }

  /** The answer follows the commit of the header, after which no slot gets an earlier page. */
  private long getResolvedCheckpoint() {
    return Math.max(0, state.counters.causalContext.getCheckpoint() - 1);
  }

  private EventProgress getProgress() {
    return EventProgress.newBuilder()
        .setCheckpoint(getResolvedCheckpoint())
        .setTimeMillis(state.counters.timeMillis)
        .setSnapshotCheckpoint(state.counters.eventLog.getSnapshotCheckpoint())
        .build();
  }

  /** The store may hold staged or released copies of the slots that are not served. */
  private void startScan(Read read) {
    List<PagePosition> positions =
        read.query.getScanPositionsList().stream()
            .filter(position -> state.directory.isServing(position.getSlot()))
            .toList();
    // A checkpoint that has not closed can still get pages.
    long requestedEnd = read.query.getScanEndCheckpoint();
    long endCheckpoint =
        requestedEnd > 0 && requestedEnd <= read.arrivalProgress.getCheckpoint()
            ? requestedEnd
            : LAST_CHECKPOINT;
    long moveCount = buffer.getMoveCount();
    state.pipeline.runAfterApply(() ->
        state.environment.searchScans.submitScan(
            () -> !state.ended && read.equals(readByReaderId.get(read.query.getReaderId())),
            () -> scanSlots(positions, endCheckpoint, read.query.getMaxBytes()),
            answer -> {
              boolean isValid =
                  buffer.getMoveCount() == moveCount && read.sequence >= buffer.getFirstSequence();
              sendAnswer(
                  read,
                  isValid
                      ? answer.setScanProgress(read.arrivalProgress)
                      : EventAnswer.newBuilder());
            }));
  }

  private static KeyRange getRangeAfter(PagePosition position, long endCheckpoint) {
    int slot = position.getSlot();
    ByteString start =
        EventPages.createKey(slot, position.getCheckpoint(), position.getCounter() + 1);
    return new KeyRange(
        start,
        position.getCheckpoint() > endCheckpoint
            ? start
            : EventPages.createKey(slot, endCheckpoint + 1, 0));
  }

  /** Blocks. */
  private EventAnswer.Builder scanSlots(
      List<PagePosition> positions, long endCheckpoint, int maxBytes) {
    List<KeyRange> ranges =
        positions.stream().map(position -> getRangeAfter(position, endCheckpoint)).toList();
    List<List<KeyValue>> records = state.reader.scanUpToBytes(ranges, Integer.MAX_VALUE, maxBytes);
    EventAnswer.Builder answer = EventAnswer.newBuilder();
    List<KeyRange> remainders = new ArrayList<>();
    long sizeBytes = 0;
    for (int index = 0; index < records.size(); index++) {
      for (KeyValue page : records.get(index)) {
        answer.addScannedPages(EventPages.createPage(page.key(), page.value()));
      }
      sizeBytes += KeyValue.sumSizeBytes(records.get(index));
      if (sizeBytes < maxBytes) {
        remainders.add(
            new KeyRange(
                ranges.get(index).end(),
                EventPages.createKey(positions.get(index).getSlot(), LAST_CHECKPOINT + 1, 0)));
      }
    }
    List<List<KeyValue>> nextPages =
        endCheckpoint == LAST_CHECKPOINT
            ? Collections.nCopies(remainders.size(), List.of())
            : state.reader.scan(remainders, 1, Integer.MAX_VALUE);
    for (int index = 0; index < remainders.size(); index++) {
      if (nextPages.get(index).isEmpty()) {
        answer.addScannedSlots(positions.get(index).getSlot());
      } else {
        KeyValue page = nextPages.get(index).getFirst();
        answer.addNextPages(EventPages.createPage(page.key(), page.value()).getPosition());
      }
    }
    return answer;
  }

  private void sendAnswer(Read read, EventAnswer.Builder answer) {
    read.isWaiting = false;
    EventQuery query = read.query;
    answer
        .setPartitionId(query.getPartitionId())
        .setReaderId(query.getReaderId())
        .setQueryId(query.getQueryId())
        .setTerm(state.leader.getTerm())
        .setIsContinuous(isContinuous(query))
        .setDeletedCheckpoint(state.counters.eventLog.getDeletedCheckpoint());
    buffer.copyEntries(read.sequence, query.getMaxBytes(), answer);
    if (answer.getNextSequence() == buffer.getEndSequence()) {
      answer.setLiveProgress(getProgress());
    }
    Envelope envelope = Envelope.newBuilder().setEventAnswer(answer).build();
    state.runAfterCommit(() -> state.environment.context.network().send(read.nodeId, envelope));
  }
}
