package io.tierflow.partition.commit;

import io.tierflow.protocol.CutNotices;
import io.tierflow.protocol.schema.CutNotice;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Keeps a leader from adding to an announced cut once another partition may have ended it. A client
 * could otherwise get an answer from after the cut, and make its next write inside it. The pause
 * has a timeout, so the control leader uses only a cut that all partitions confirm.
 */
public final class CutPauses {
  /** More than the cuts within a backup's timeout. */
  private static final int MAX_CONFIRMATION_COUNT = 256;

  private final CutNotices notices;
  private final NavigableMap<Long, Long> noticeTermByCheckpoint = new TreeMap<>();
  private long lastEntryCheckpoint;

  /** The start of the term stands in for the entries of earlier leaders. */
  private long lastEntryNanos;

  CutPauses(CutNotices notices, long checkpoint, long nowNanos) {
    this.notices = notices;
    lastEntryCheckpoint = checkpoint;
    lastEntryNanos = nowNanos;
  }

  /** Returns the term of the notice whose pause the cut of {@code checkpoint} has kept, or 0. */
  public long getNoticeTerm(long checkpoint) {
    return noticeTermByCheckpoint.getOrDefault(checkpoint, 0L);
  }

  /** Returns for how long an entry with {@code checkpoint} must still wait, or 0. */
  long computePauseNanos(long checkpoint, long nowNanos) {
    List<CutNotice> current = notices.getNotices();
    for (int index = 0; index < current.size(); index++) {
      CutNotice notice = current.get(index);
      if (checkpoint <= notice.getCheckpoint()
          && nowNanos >= notice.getPauseNanos()
          && nowNanos < notice.getResumeNanos()
          && lastEntryNanos < notice.getPauseNanos()) {
        return notice.getResumeNanos() - nowNanos;
      }
    }
    return 0;
  }

  void recordEntry(long checkpoint, long nowNanos) {
    if (checkpoint > lastEntryCheckpoint) {
      for (CutNotice notice : notices.getNotices()) {
        if (lastEntryCheckpoint <= notice.getCheckpoint()
            && notice.getCheckpoint() < checkpoint
            && lastEntryNanos < notice.getPauseNanos()) {
          noticeTermByCheckpoint.put(notice.getCheckpoint(), notice.getTerm());
        }
      }
      while (noticeTermByCheckpoint.size() > MAX_CONFIRMATION_COUNT) {
        noticeTermByCheckpoint.pollFirstEntry();
      }
    }
    lastEntryCheckpoint = checkpoint;
    lastEntryNanos = nowNanos;
  }
}
