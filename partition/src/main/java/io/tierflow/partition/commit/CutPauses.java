package io.tierflow.partition.commit;

import io.tierflow.protocol.CausalContext;
import io.tierflow.protocol.CutNotices;
import io.tierflow.protocol.schema.CutNotice;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Keeps a leader from running commands in an announced cut once another partition may have ended
 * it. A client could otherwise get an answer from after the cut, and make its next write inside it.
 * The pause has a timeout, so the control leader uses only a cut that all partitions confirm.
 */
public final class CutPauses {
  /** More than the cuts within a backup's timeout. */
  private static final int MAX_CONFIRMATION_COUNT = 256;

  private final CutNotices notices;
  private final CausalContext causalContext;
  private final NavigableMap<Long, Long> noticeTermByCheckpoint = new TreeMap<>();

  /** The start of the term stands in for the commands of earlier leaders. */
  private long lastRunNanos;

  CutPauses(CutNotices notices, CausalContext causalContext, long nowNanos) {
    this.notices = notices;
    this.causalContext = causalContext;
    lastRunNanos = nowNanos;
  }

  /** Returns the term of the notice whose pause the cut of {@code checkpoint} has kept, or 0. */
  public long getNoticeTerm(long checkpoint) {
    return noticeTermByCheckpoint.getOrDefault(checkpoint, 0L);
  }

  /** Returns whether the commands that have arrived until {@code nowNanos} may run. */
  public boolean tryBeginRun(long nowNanos) {
    List<CutNotice> current = notices.getNotices();
    for (int index = 0; index < current.size(); index++) {
      CutNotice notice = current.get(index);
      if (canConfirm(notice)
          && nowNanos >= notice.getPauseNanos()
          && nowNanos < notice.getResumeNanos()) {
        return false;
      }
    }
    lastRunNanos = nowNanos;
    return true;
  }

  /** Precedes the rise to {@code nextCheckpoint}. Returns whether that ends an announced cut. */
  boolean confirmCuts(long nextCheckpoint) {
    boolean hasConfirmed = false;
    for (CutNotice notice : notices.getNotices()) {
      if (notice.getCheckpoint() < nextCheckpoint && canConfirm(notice)) {
        noticeTermByCheckpoint.put(notice.getCheckpoint(), notice.getTerm());
        hasConfirmed = true;
      }
    }
    while (noticeTermByCheckpoint.size() > MAX_CONFIRMATION_COUNT) {
      noticeTermByCheckpoint.pollFirstEntry();
    }
    return hasConfirmed;
  }

  private boolean canConfirm(CutNotice notice) {
    return causalContext.getCheckpoint() <= notice.getCheckpoint()
        && lastRunNanos < notice.getPauseNanos();
  }
}
