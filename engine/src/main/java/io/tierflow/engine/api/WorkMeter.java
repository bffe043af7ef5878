package io.tierflow.engine.api;

import java.util.function.BooleanSupplier;

/**
 * Counts the work of one attempt at a transaction, also if it misses or fails. The host counts the
 * bytes that it reads and writes, and the engine everything else. Both yield by this count, which
 * is the same on every machine.
 */
public final class WorkMeter {
  /** The approximate time of one unit, which is also the unit of an expression's cost. */
  public static final int NANOS_PER_UNIT = 25;

  private static final int MUTATION_COST = 16;
  private static final int COPIED_BYTES_PER_UNIT = 64;

  private long work;
  private long backgroundWork;
  private long readBytes;
  private BooleanSupplier deadline = () -> false;
  private int clockReadCount;

  /** The number of the first call of {@link #isOverdue} that returned true. */
  private int firstOverdueRead = Integer.MAX_VALUE;

  private boolean isReplaying;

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

  /** {@code deadline} returns true once the transaction has taken too long by the host's clock. */
  public void setDeadline(BooleanSupplier deadline) {
    this.deadline = deadline;
  }

  public boolean isOverdue() {
    clockReadCount++;
    if (!isReplaying && deadline.getAsBoolean()) {
      firstOverdueRead = Math.min(firstOverdueRead, clockReadCount);
    }
    return clockReadCount >= firstOverdueRead;
  }

  /** Makes {@link #isOverdue} repeat the answers of the first run, so that a rerun is the same. */
  public void replayClockReads() {
    isReplaying = true;
    clockReadCount = 0;
  }

  /** Counts a write or a delete. The engine has charged for large values before it writes them. */
  public void addMutation(int byteCount) {
    work += MUTATION_COST;
    addCopy(byteCount);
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
