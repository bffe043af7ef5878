package io.tierflow.engine;

/**
 * Counts the work of one attempt at a transaction, also if it misses or fails. The host counts the
 * bytes that it reads, and the engine everything else. Both yield by this count, which is the same
 * on every machine.
 */
public final class WorkMeter {
  /** The approximate time of one unit, which is also the unit of an expression's cost. */
  public static final int NANOS_PER_UNIT = 25;

  private static final int COPIED_BYTES_PER_UNIT = 64;

  private long work;
  private long backgroundWork;
  private long readBytes;

  public long getWork() {
    return work;
  }

  /** Returns the part of the work that occupied the event loop. */
  public long getLoopWork() {
    return work - backgroundWork;
  }

  /** Marks {@code units} that were already added as done by another thread. */
  public void moveToBackground(long units) {
    backgroundWork += units;
  }

  public long getReadBytes() {
    return readBytes;
  }

  public void addWork(long units) {
    work += units;
  }

  /** Counts a record that the engine is about to copy or decode. */
  public void addRead(int byteCount) {
    readBytes += byteCount;
    addCopy(byteCount);
  }

  public void addCopy(int byteCount) {
    work += byteCount / COPIED_BYTES_PER_UNIT;
  }

  /** A repetition reads the same records, which costs work again but no further memory. */
  public void resetReadBytes() {
    readBytes = 0;
  }
}
