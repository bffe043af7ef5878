package io.tierflow.runtime;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.security.SecureRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Shows that a disk still holds all that the previous process on this machine has synced. Its
 * memory outlives a process, but is lost in a reboot and is part of no backup. A kill may fall
 * between any two stores. Thread-safe after {@link #beginProcess}. See journal/freshness-token.md.
 */
public final class FreshnessToken {
  public static final int SIZE_BYTES = Field.values().length * Long.BYTES;

  /** The location of a token that ends with its process. */
  public static final long NO_LOCATION = 0;

  private static final VarHandle LONG_HANDLE = ValueLayout.JAVA_LONG.varHandle();

  /** What a disk stores about the last process that has opened it. Both are 0 on a new disk. */
  public record Stamp(long tokenId, long processId) {}

  /** The layout of the memory. 0 means "none" in each field. */
  private enum Field {
    ID(0),
    PROCESS_ID(8),
    NEXT_PROCESS_ID(16),
    SYNCED_POSITION(24),
    IS_METADATA_CURRENT(32),
    DISK_ID(40),
    /** These describe the last token whose state is no longer on the disk. */
    LOST_ID(48),
    LOST_POSITION(56),
    LOST_DISK_ID(64);

    final long offset;

    Field(long offset) {
      this.offset = offset;
    }
  }

  private final MemorySegment memory;
  private final long locationId;
  private final RandomGenerator random;
  private boolean isDiskDistrusted;
  private boolean isValid;

  /** {@code memory} is zero, or as the previous process at {@code locationId} left it. */
  public FreshnessToken(MemorySegment memory, long locationId, RandomGenerator random) {
    this.memory = memory;
    this.locationId = locationId;
    this.random = random;
  }

  /** Returns zeroed memory for a token, on the heap. */
  public static MemorySegment allocateMemory() {
    return MemorySegment.ofArray(new long[SIZE_BYTES / Long.BYTES]);
  }

  /** Returns a token that ends with this process. */
  public static FreshnessToken createVolatile() {
    return new FreshnessToken(allocateMemory(), NO_LOCATION, new SecureRandom());
  }

  /**
   * Identifies the machine and the file of the token, also across reboots. A process replaces the
   * token of its own location, and cannot tell whether that of another one still exists.
   */
  public long getLocationId() {
    return locationId;
  }

  /** A release without tokens has run on the disk, possibly after the process of this token. */
  public void forgetEarlierProcesses() {
    writeField(Field.ID, 0);
    writeField(Field.LOST_ID, 0);
  }

  /** The files are a copy, which a process on another machine may have outlived. */
  public void distrustDisk() {
    isDiskDistrusted = true;
  }

  /**
   * Compares the token with the recovered log, before anything is written to that. A position is
   * comparable only within one process's history, so each process gives the disk a new stamp.
   *
   * @param stampWriter replaces {@code stored}, and returns when the new stamp is durable
   */
  public void beginProcess(
      long diskId, Stamp stored, long recoveredPosition, Consumer<Stamp> stampWriter) {
    boolean isOwnDisk = getId() != 0 && stored.tokenId() == getId();
    boolean isComplete =
        (stored.processId() == readField(Field.PROCESS_ID)
                || stored.processId() == readField(Field.NEXT_PROCESS_ID))
            && recoveredPosition >= readField(Field.SYNCED_POSITION);
    isValid = isOwnDisk && isComplete && !isDiskDistrusted;
    if (!isValid) {
      boolean restoresLostState =
          stored.tokenId() == readField(Field.LOST_ID)
              && recoveredPosition >= readField(Field.LOST_POSITION);
      boolean hasLostState = readField(Field.LOST_ID) != 0;
      if (hasLostState && restoresLostState) {
        markDiskCaughtUp();
      } else if (!hasLostState && !(isOwnDisk && isComplete)) {
        // A copy from before a reboot has another token id, and is no less outdated.
        writeField(Field.LOST_POSITION, readField(Field.SYNCED_POSITION));
        writeField(Field.LOST_DISK_ID, readField(Field.DISK_ID));
        writeField(Field.LOST_ID, getId());
      }
      writeField(Field.ID, 0);
      writeField(Field.IS_METADATA_CURRENT, 0);
      writeField(Field.DISK_ID, diskId);
    }
    long processId = random.nextLong() | 1;
    long tokenId = isValid ? getId() : processId;
    recordSyncedPosition(recoveredPosition);
    writeField(Field.PROCESS_ID, stored.processId());
    writeField(Field.NEXT_PROCESS_ID, processId);
    stampWriter.accept(new Stamp(tokenId, processId));
    writeField(Field.PROCESS_ID, processId);
    writeField(Field.ID, tokenId);
  }

  /** Whether the previous process left this token, and the disk passed the comparison. */
  public boolean isValid() {
    return isValid;
  }

  /** Never 0. Consecutive processes share it for as long as each finds the token valid. */
  public long getId() {
    return readField(Field.ID);
  }

  /** Call after the fsync that covers {@code position}, and before its acknowledgement. */
  public void recordSyncedPosition(long position) {
    writeField(Field.SYNCED_POSITION, position);
  }

  /** Whether a process with this {@link #getId} has called {@link #markMetadataCurrent}. */
  public boolean isMetadataCurrent() {
    return readField(Field.IS_METADATA_CURRENT) != 0;
  }

  /** The metadata on the disk is known to be no old copy. */
  public void markMetadataCurrent() {
    writeField(Field.IS_METADATA_CURRENT, 1);
  }

  /**
   * Whether the disk is not as the last process with a token here left it, and has not caught up
   * since. That includes a disk that has run elsewhere meanwhile, which may have been an old copy.
   */
  public boolean isDiskOutdated() {
    return readField(Field.LOST_ID) != 0
        && readField(Field.LOST_DISK_ID) == readField(Field.DISK_ID);
  }

  public void markDiskCaughtUp() {
    writeField(Field.LOST_ID, 0);
  }

  private long readField(Field field) {
    return (long) LONG_HANDLE.getVolatile(memory, field.offset);
  }

  private void writeField(Field field, long value) {
    LONG_HANDLE.setVolatile(memory, field.offset, value);
  }
}
