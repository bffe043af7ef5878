package io.tierflow.raft.host;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.RaftMessage.Append;
import io.tierflow.raft.core.LogPosition;
import io.tierflow.runtime.KeyValueReader;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The safety properties of one group. A violation throws an AssertionError at once. */
final class SafetyChecker {
  private final Map<Long, Integer> leaderNodeIdsByTerm = new HashMap<>();
  private final Map<LogPosition, LinkedEntry> entriesByPosition = new HashMap<>();
  private final Map<Long, Long> stateHashesByIndex = new HashMap<>();
  private final TreeMap<Long, Write> writesByIndex = new TreeMap<>();

  private record LinkedEntry(LogEntry entry, long previousTerm) {}

  private record Write(long term, ByteString key) {}

  void recordLeader(long term, int nodeId) {
    checkUnique("leader of term", leaderNodeIdsByTerm, term, nodeId);
  }

  /** By induction, logs that share a position then share all earlier entries. */
  void recordAppend(Append append) {
    long previousTerm = append.getPreviousTerm();
    for (LogEntry entry : append.getEntriesList()) {
      checkUnique(
          "entry at",
          entriesByPosition,
          new LogPosition(entry.getTerm(), entry.getIndex()),
          new LinkedEntry(entry, previousTerm));
      previousTerm = entry.getTerm();
    }
  }

  /** For a test that rewrites an uncommitted entry on all disks. */
  void forgetEntry(LogPosition position) {
    entriesByPosition.remove(position);
  }

  void recordState(long appliedIndex, long stateHash) {
    checkUnique("state at index", stateHashesByIndex, appliedIndex, stateHash);
  }

  void recordAcknowledgement(long term, long index, ByteString key) {
    checkUnique("acknowledged write at index", writesByIndex, index, new Write(term, key));
  }

  long getAcknowledgedIndex() {
    return writesByIndex.isEmpty() ? 0 : writesByIndex.lastKey();
  }

  /** {@code store} must hold every write that was acknowledged before {@code term}. */
  void checkCompleteness(long term, KeyValueReader store) {
    writesByIndex.forEach((index, write) -> {
      if (write.term() < term && store.get(write.key()) == null) {
        throw new AssertionError(
            "The acknowledged write at index " + index + " is lost in term " + term);
      }
    });
  }

  private static <K, V> void checkUnique(String description, Map<K, V> values, K key, V value) {
    V previous = values.putIfAbsent(key, value);
    if (previous != null && !previous.equals(value)) {
      throw new AssertionError(
          "Conflicting %s %s: %s and %s".formatted(description, key, previous, value));
    }
  }
}
