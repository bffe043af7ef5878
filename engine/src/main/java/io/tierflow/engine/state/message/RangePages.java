package io.tierflow.engine.state.message;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.schema.SkippedRange;
import io.tierflow.engine.schema.SkippedRangePage;
import io.tierflow.engine.state.SlotRecords;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a cursor's record small while the purge watermark stands still. A run of skipped ranges
 * moves to a page record, and one range that bounds them all takes their index in the cursor.
 */
final class RangePages {
  private static final int PAGE_RANGE_COUNT = 64;

  private final SlotRecords state;
  private final Mailbox mailbox;
  private @Nullable Map<Long, List<SkippedRange>> rangesByPageId;

  RangePages(SlotRecords state, Mailbox mailbox) {
    this.state = state;
    this.mailbox = mailbox;
  }

  /** Moves each full run of inline ranges to a page. The newest range can still grow, and stays. */
  void spillRanges(ConsumerCursor cursor) {
    int runStart = 0;
    for (int index = 0; index < cursor.skippedRanges.size() - 1; index++) {
      if (cursor.skippedRanges.get(index).getPageId() != 0) {
        runStart = index + 1;
      } else if (index + 1 - runStart == PAGE_RANGE_COUNT) {
        SkippedRange bound = writePage(cursor.skippedRanges.subList(runStart, index + 1));
        replaceRanges(cursor, runStart, index + 1, List.of(bound));
        index = runStart++;
      }
    }
  }

  /** Replaces the range at {@code index} by those of its page. */
  void loadPage(ConsumerCursor cursor, int index) {
    long pageId = cursor.skippedRanges.get(index).getPageId();
    replaceRanges(cursor, index, index + 1, readPage(pageId));
    state.getTransaction().delete(createKey(pageId));
  }

  /** Returns whether one of {@code ranges}, or of their pages, contains {@code position}. */
  boolean containsPosition(List<SkippedRange> ranges, long position) {
    for (SkippedRange range : ranges) {
      if (position >= range.getStartPosition() && position < range.getEndPosition()) {
        return range.getPageId() == 0 || containsPosition(readPage(range.getPageId()), position);
      }
    }
    return false;
  }

  /**
   * Drops the skipped ranges that no wait from {@code limitMillis} on can match, and those before
   * {@code firstPosition}.
   */
  void purgeRanges(ConsumerCursor cursor, long limitMillis, long firstPosition) {
    for (int index = cursor.skippedRanges.size() - 1; index >= 0; index--) {
      SkippedRange range = cursor.skippedRanges.get(index);
      if (range.getMaxExpiryMillis() < limitMillis || range.getEndPosition() <= firstPosition) {
        cursor.skippedRanges.remove(index);
        if (range.getPageId() != 0) {
          state.getTransaction().delete(createKey(range.getPageId()));
        }
      }
    }
  }

  private List<SkippedRange> readPage(long pageId) {
    if (rangesByPageId == null) {
      rangesByPageId = new HashMap<>();
    }
    return rangesByPageId.computeIfAbsent(
        pageId,
        _ ->
            requireNonNull(state.readRecord(createKey(pageId), SkippedRangePage.parser()))
                .getRangesList());
  }

  private SkippedRange writePage(List<SkippedRange> ranges) {
    long pageId = state.getTransaction().generateKey();
    SkippedRangePage page = SkippedRangePage.newBuilder().addAllRanges(ranges).build();
    state.getTransaction().put(createKey(pageId), page.toByteString());
    return SkippedRange.newBuilder()
        .setStartPosition(ranges.getFirst().getStartPosition())
        .setEndPosition(ranges.getLast().getEndPosition())
        .setMaxExpiryMillis(
            ranges.stream().mapToLong(SkippedRange::getMaxExpiryMillis).max().orElseThrow())
        .setPageId(pageId)
        .build();
  }

  private static void replaceRanges(
      ConsumerCursor cursor, int start, int end, List<SkippedRange> replacement) {
    cursor.skippedRanges.subList(start, end).clear();
    cursor.skippedRanges.addAll(start, replacement);
  }

  private ByteString createKey(long pageId) {
    return mailbox.startKey(RecordKind.RANGE_PAGE).addLong(pageId).build();
  }
}
