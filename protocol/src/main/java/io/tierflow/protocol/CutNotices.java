package io.tierflow.protocol;

import io.tierflow.protocol.schema.CutNotice;
import java.util.List;
import java.util.stream.Stream;

/**
 * The last announcements of cuts that have reached a node. The control loop adds them, and any loop
 * reads them. See journal/ordered-cuts.md.
 */
public final class CutNotices {
  public static final int FEATURE_LEVEL = 5;

  /** The notice of the next cut can precede the metadata that ends the current one. */
  private static final int MAX_NOTICE_COUNT = 4;

  private volatile List<CutNotice> notices = List.of();

  /** The newest is first. */
  public List<CutNotice> getNotices() {
    return notices;
  }

  /** Replaces an earlier notice of the same checkpoint. */
  public void addNotice(CutNotice notice) {
    notices =
        Stream.concat(
                Stream.of(notice),
                notices.stream().filter(other -> other.getCheckpoint() != notice.getCheckpoint()))
            .limit(MAX_NOTICE_COUNT)
            .toList();
  }
}
