package io.tierflow.storage.log;

/** The operations on the log, and their codes on disk. */
enum RecordType {
  /** Appends an entry, and removes any entries from its index on. */
  ENTRY(1),
  /** A copy of an entry whose segment is about to be deleted. It removes nothing. */
  MOVED_ENTRY(2),
  HARD_STATE(3),
  /** Removes the entries up to the index. */
  BASE(4),
  /** Removes all entries and sets the base position. */
  RESET(5),
  DELETE(6),
  /** The index is the sequence of the oldest segment that the log still requires. */
  FIRST_SEGMENT(7),
  /** The bytes to which later entries of its segment refer. The index is its own position. */
  DICTIONARY(8),
  /**
   * Never written. It takes the same queue as the other operations, so that the flushed index
   * cannot overtake an append that replaces entries below it.
   */
  FLUSHED_INDEX(0);

  final byte code;

  RecordType(int code) {
    this.code = (byte) code;
  }
}
