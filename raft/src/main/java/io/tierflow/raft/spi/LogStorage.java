package io.tierflow.raft.spi;

import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.FreshnessToken;
import java.util.List;

/** The write-ahead log that all groups of one node share. No method blocks. */
public interface LogStorage {
  /** Random and not 0. An empty or damaged disk gets a new one. */
  long getDiskId();

  /** The recovery has already compared it with the log. */
  FreshnessToken getToken();

  /** Returns, in ascending order, the groups that had a hard state when the log was recovered. */
  List<Integer> getRecoveredGroupIds();

  /** Increases with each completed fsync, whichever session it serves. Thread-safe. */
  long getProgressCount();

  /** Returns the handle for one event loop. */
  Session openSession(EventLoop loop);

  /** Confined to its event loop, on which all callbacks run. */
  interface Session {
    /**
     * Returns the group's recovered log, or an empty one.
     *
     * @param flushRequest called when the group's unflushed entries delay the deletion of a
     *     segment; the group flushes its store and calls {@link GroupLog#setFlushedIndex}
     */
    GroupLog openLog(int groupId, Runnable flushRequest);

    /**
     * Writes everything that this session's logs have buffered, and runs {@code onDurable} after
     * the fsync. Callbacks run in call order. A crash preserves a prefix of the session's
     * operations.
     */
    void syncLogs(Runnable onDurable);
  }
}
