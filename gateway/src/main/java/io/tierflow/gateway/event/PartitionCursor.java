package io.tierflow.gateway.event;

import io.tierflow.protocol.EventPages;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.EventAnswer;
import io.tierflow.protocol.schema.EventQuery;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.PagePosition;
import io.tierflow.protocol.schema.StoredPage;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A reader's position in the live pages of one partition. A slot is scanned until its end, and is
 * then live until the term ends, the leader's buffer overflows or the slot moves. A backlog is
 * scanned in windows of checkpoints across all slots, so that the cursor advances meanwhile, and
 * stays ahead of the deletion of the oldest events.
 */
final class PartitionCursor {
  private static final int MAX_SCANNED_SLOTS = 256;
  private static final long CHECKPOINTS_PER_WINDOW = 2;
  private static final long MIN_TIMEOUT_MILLIS = 1_000;
  private static final long MAX_TIMEOUT_MILLIS = 16_000;

  /** According to the slot map. */
  final BitSet ownedSlots = new BitSet();

  private final BitSet liveSlots = new BitSet();

  /** Their last scan had no result, as during a move, so they hold back no window. */
  private final BitSet unansweredSlots = new BitSet();

  private long term;
  private long nextSequence;

  /** Scans go around, so that slots which the partition does not serve delay no others. */
  private int nextScanSlot;

  private @Nullable EventQuery pendingQuery;
  private long queriedTerm;
  private long deadlineMillis;
  private long timeoutMillis = MIN_TIMEOUT_MILLIS;

  /** Returns whether no query is on its way that {@code leader} will soon answer, or may hold. */
  boolean needsQuery(LeaderHint leader, long nowMillis, boolean mayWait) {
    return pendingQuery == null
        || queriedTerm != leader.getTerm()
        || nowMillis >= deadlineMillis
        || (pendingQuery.getMayWait() && !(mayWait && getUnscannedSlots().isEmpty()));
  }

  /** Completes {@code query}, which replaces the pending one. */
  EventQuery beginQuery(
      EventQuery.Builder query,
      LeaderHint leader,
      long nowMillis,
      SlotProgress progress,
      boolean usesWindows) {
    if (pendingQuery != null && nowMillis >= deadlineMillis) {
      timeoutMillis = Math.min(2 * timeoutMillis, MAX_TIMEOUT_MILLIS);
    }
    BitSet unscanned = getUnscannedSlots();
    if (usesWindows) {
      restrictToWindow(unscanned, query, progress);
    }
    int slot = nextScanSlot;
    while (!unscanned.isEmpty() && query.getScanPositionsCount() < MAX_SCANNED_SLOTS) {
      slot = unscanned.nextSetBit(slot) < 0 ? unscanned.nextSetBit(0) : unscanned.nextSetBit(slot);
      unscanned.clear(slot);
      query.addScanPositions(progress.getPosition(slot));
    }
    query.setMayWait(
        query.getMayWait() && query.getScanPositionsCount() == 0 && term == leader.getTerm());
    queriedTerm = leader.getTerm();
    deadlineMillis =
        nowMillis + timeoutMillis + (query.getMayWait() ? Limits.MAX_EVENT_WAIT_MILLIS : 0);
    pendingQuery = query.setTerm(term).setNextSequence(nextSequence).build();
    return pendingQuery;
  }

  /** Removes from {@code slots} those that have no untaken page in the oldest window. */
  private void restrictToWindow(BitSet slots, EventQuery.Builder query, SlotProgress progress) {
    BitSet answeredSlots = (BitSet) slots.clone();
    answeredSlots.andNot(unansweredSlots);
    answeredSlots.stream()
        .mapToLong(progress::getCheckpoint)
        .min()
        .ifPresent(start -> {
          long end = start + CHECKPOINTS_PER_WINDOW;
          query.setScanEndCheckpoint(end);
          for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
            slots.set(slot, progress.getCheckpoint(slot) < end);
          }
        });
  }

  boolean isAnswerPending(EventAnswer answer) {
    return pendingQuery != null && pendingQuery.getQueryId() == answer.getQueryId();
  }

  /** Returns whether the scan of {@code answer} began among deleted pages. */
  boolean hasExpired(EventAnswer answer) {
    PagePosition lastDeleted = SlotProgress.createEndPosition(0, answer.getDeletedCheckpoint());
    return pendingQuery != null
        && pendingQuery.getScanPositionsList().stream()
            .anyMatch(position -> EventPages.ORDER_IN_SLOT.compare(position, lastDeleted) < 0);
  }

  /** Passes the new pages to {@code output}, and returns whether more can be read at once. */
  boolean applyAnswer(EventAnswer answer, SlotProgress progress, Consumer<StoredPage> output) {
    if (!answer.getIsContinuous()) {
      liveSlots.clear();
    }
    for (StoredPage page : answer.getScannedPagesList()) {
      if (progress.takePage(page.getPosition())) {
        output.accept(page);
      }
    }
    for (int slot : answer.getScannedSlotsList()) {
      progress.advanceSlot(slot, answer.getScanProgress());
      progress.finishScan(slot);
      liveSlots.set(slot);
      unansweredSlots.clear(slot);
      nextScanSlot = slot + 1;
    }
    for (PagePosition nextPage : answer.getNextPagesList()) {
      progress.pauseScan(nextPage);
      unansweredSlots.clear(nextPage.getSlot());
      nextScanSlot = nextPage.getSlot() + 1;
    }
    answer.getMovedSlotsList().forEach(liveSlots::clear);
    for (StoredPage page : answer.getLivePagesList()) {
      if (liveSlots.get(page.getPosition().getSlot()) && progress.takePage(page.getPosition())) {
        output.accept(page);
      }
    }
    if (answer.hasLiveProgress()) {
      liveSlots.stream().forEach(slot -> progress.advanceSlot(slot, answer.getLiveProgress()));
    }
    boolean hasScanned =
        answer.getScannedSlotsCount() + answer.getScannedPagesCount() + answer.getNextPagesCount()
            > 0;
    if (!hasScanned && pendingQuery != null && pendingQuery.getScanPositionsCount() > 0) {
      pendingQuery
          .getScanPositionsList()
          .forEach(position -> unansweredSlots.set(position.getSlot()));
      nextScanSlot = (pendingQuery.getScanPositionsList().getLast().getSlot() + 1) % Slots.COUNT;
    }
    term = answer.getTerm();
    nextSequence = answer.getNextSequence();
    pendingQuery = null;
    timeoutMillis = MIN_TIMEOUT_MILLIS;
    return !answer.hasLiveProgress() || (hasScanned && !getUnscannedSlots().isEmpty());
  }

  boolean isLive(int slot) {
    return liveSlots.get(slot);
  }

  private BitSet getUnscannedSlots() {
    BitSet unscanned = (BitSet) ownedSlots.clone();
    unscanned.andNot(liveSlots);
    return unscanned;
  }
}
