package io.tierflow.raft.spi;

import io.tierflow.protocol.schema.HardState;
import io.tierflow.protocol.schema.LogEntry;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One group's part of the write-ahead log. Getters reflect a change at once; the change is durable
 * when a later {@link LogStorage.Session#syncLogs} completes. Entry payloads are not kept in
 * memory.
 */
public interface GroupLog {
  @Nullable HardState getHardState();

  /** The index before the first entry. It grows between tasks, up to the flushed index. */
  long getBaseIndex();

  /** Equals the base index if the log has no entry. */
  long getLastIndex();

  /** Requires {@code baseIndex <= index <= lastIndex}. The term at index 0 is 0. */
  long getTerm(long index);

  /** Returns the entries above the base index that hold a configuration, in index order. */
  List<LogEntry> getConfigurationEntries();

  void saveHardState(HardState hardState);

  /**
   * Requires {@code baseIndex < entry.index <= lastIndex + 1}. Removes any entries from that index
   * on.
   */
  void appendEntry(LogEntry entry);

  /** Removes all entries and sets the base position, after a snapshot was installed. */
  void resetLog(long baseIndex, long baseTerm);

  /**
   * Reads consecutive entries from {@code fromIndex} as they were at this call, up to about {@code
   * maxBytes} and at least one. The result is empty if that entry was compacted or is not yet
   * written.
   */
  void readEntries(long fromIndex, int maxBytes, Consumer<List<LogEntry>> callback);

  /**
   * A read ends before a corrupt entry, whose index {@code listener} receives before the result.
   * Without a listener, such a read stops the node.
   */
  void setCorruptionListener(LongConsumer listener);

  /**
   * Permits the deletion of entries up to {@code index}, whose effects are durable in the store.
   */
  void setFlushedIndex(long index);

  /**
   * Asks the log to keep the entries above {@code index} for longer than usual, as far as its
   * limits allow. Until the first call after a recovery, that applies to all entries.
   */
  void setRetainedIndex(long index);

  /** Removes the entries and the hard state. The group can be opened again, as an empty log. */
  void deleteLog();
}
