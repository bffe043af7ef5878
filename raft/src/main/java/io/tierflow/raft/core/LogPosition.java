package io.tierflow.raft.core;

/** The end of a log. A greater position is a more up-to-date log. */
public record LogPosition(long term, long index) {
  boolean isBehind(LogPosition other) {
    return term != other.term ? term < other.term : index < other.index;
  }
}
