package io.tierflow.storage.log;

import io.tierflow.protocol.schema.HardState;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.raft.spi.GroupLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The immutable reference for one group's log. It never compacts. */
record GroupModel(
    HardState hardState, long baseIndex, long baseTerm, long flushedIndex, List<LogEntry> entries) {
  static final GroupModel EMPTY = new GroupModel(null, 0, 0, 0, List.of());

  long getLastIndex() {
    return baseIndex + entries.size();
  }

  long getTerm(long index) {
    return index == baseIndex ? baseTerm : getEntriesFrom(index).getFirst().getTerm();
  }

  List<LogEntry> getEntriesFrom(long index) {
    return entries.subList((int) (index - baseIndex - 1), entries.size());
  }

  GroupModel withEntry(LogEntry entry) {
    List<LogEntry> updated =
        new ArrayList<>(entries.subList(0, (int) (entry.getIndex() - baseIndex - 1)));
    updated.add(entry);
    return new GroupModel(hardState, baseIndex, baseTerm, flushedIndex, updated);
  }

  GroupModel withHardState(HardState updated) {
    return new GroupModel(updated, baseIndex, baseTerm, flushedIndex, entries);
  }

  GroupModel withFlushedIndex(long index) {
    return new GroupModel(hardState, baseIndex, baseTerm, index, entries);
  }

  GroupModel withReset(long index, long term) {
    return new GroupModel(hardState, index, term, index, List.of());
  }

  /**
   * Compares everything but the payloads. The log's base may be anywhere up to the flushed index.
   */
  boolean matchesLog(GroupLog log) {
    if (!Objects.equals(hardState, log.getHardState())
        || log.getLastIndex() != getLastIndex()
        || log.getBaseIndex() < baseIndex
        || log.getBaseIndex() > flushedIndex) {
      return false;
    }
    for (long index = log.getBaseIndex(); index <= getLastIndex(); index++) {
      if (log.getTerm(index) != getTerm(index)) {
        return false;
      }
    }
    return log.getConfigurationEntries()
        .equals(
            getEntriesFrom(log.getBaseIndex() + 1).stream()
                .filter(LogEntry::hasConfiguration)
                .toList());
  }
}
