package io.tierflow.engine.api;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.TimeOffset;
import io.tierflow.protocol.schema.UnverifiedDowntime;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One atomic step on one slot. It sees its own writes and those of all earlier transactions. It
 * writes only keys of its slot, and also reads the definition namespace.
 *
 * <p>A read of a record that is not in memory throws {@link StateMiss}. The host then discards the
 * writes, loads the record without blocking, and runs the step again from its start.
 */
public interface Transaction {
  int getSlot();

  /**
   * A transaction may write or send a format only if this is at least the level that introduced it.
   * It is constant within the transaction, and never goes back for a slot, across terms and moves.
   */
  int getFeatureLevel();

  /**
   * Returns the partition's checkpoint number. It is constant within the transaction, and never
   * goes back for a slot, across terms and moves. It is at least that of every transaction that
   * caused this one, and at most that of the entry which commits it.
   */
  long getCheckpoint();

  /**
   * Returns the slot's time, which measures durations. It is constant within the transaction and
   * never goes back, but after a clock error it differs from the calendar and from other slots.
   */
  long getTimeMillis();

  /** Returns the number of steps after which the engine yields, if the host chooses it. */
  default OptionalInt getWorkLimit() {
    return OptionalInt.empty();
  }

  /** Returns by how much {@link #getTimeMillis} is ahead of the calendar. */
  default TimeOffset getTimeOffset() {
    return TimeOffset.getDefaultInstance();
  }

  /** Returns the number of deployment entries that the partition has installed. */
  default long getDeploymentSequence() {
    return 0;
  }

  /** Returns the part of {@link #getTimeMillis} that may have been an error of restarted clocks. */
  default UnverifiedDowntime getUnverifiedDowntime() {
    return UnverifiedDowntime.getDefaultInstance();
  }

  /**
   * Returns the time for FEEL, dates and timestamps. It goes back if a clock error is corrected.
   */
  default long getCalendarMillis() {
    return getTimeMillis() - getTimeOffset().getMillis();
  }

  /**
   * Returns a new public key in this slot. The keys of one slot increase, and those of one
   * transaction are consecutive.
   */
  long generateKey();

  /**
   * Returns whether {@code key} precedes a restore, so that lost work may have used a reserved one.
   */
  default boolean precedesRestore(long key) {
    return false;
  }

  @Nullable ByteString get(ByteString key);

  /**
   * Returns whether {@link #get} would find {@code key} in memory. If not, the step has missed and
   * should return at once, which is much cheaper than unwinding the stack with a {@link StateMiss}.
   */
  default boolean tryLoad(ByteString key) {
    return true;
  }

  /** Adds {@code key} to the load that the next miss starts, which saves a round of reads. */
  void prefetchKey(ByteString key);

  /**
   * Reads an immutable record that exists and is expensive to decode. The read and {@code decoder}
   * run on another thread. The result is cached by {@code key} while anything else references it.
   */
  <T> T getDecoded(ByteString key, Class<T> type, Function<ByteString, T> decoder);

  /**
   * Returns the sizes of records that earlier transactions wrote, with 0 for an absent one. A size
   * can precede a later replacement. Another thread reads the records one at a time, so they count
   * against no limit on reads or memory.
   */
  List<Integer> measureRecords(List<ByteString> keys);

  void put(ByteString key, ByteString value);

  void delete(ByteString key);

  /**
   * Deletes the keys from {@code start} to {@code end} exclusive, which must be dead: until the
   * term ends, {@link #get} may still return them. One call costs about as much as 100 deletes.
   */
  void deleteRange(ByteString start, ByteString end);

  /**
   * Announces reads of {@code byteCount} further bytes. Throws {@link StateMiss} while other steps
   * hold too much memory for theirs.
   */
  default void reserveMemory(long byteCount) {}

  /**
   * Returns the result of {@code computation} on a random seed. The host may throw {@link
   * StateMiss}, compute on another thread, and return that result when the step's next run asks for
   * an equal {@code key} at the same position.
   */
  default <T> T computeInBackground(Object key, Class<T> type, LongFunction<T> computation) {
    return computation.apply(generateKey() ^ Long.reverse(getTimeMillis()));
  }

  WorkMeter getWorkMeter();

  /** Returns the number of actions that {@link #runAfterSuccess} has registered. */
  int getSuccessActionCount();

  /**
   * Reverts the writes, the generated keys and all but the first {@code keptActionCount} actions,
   * so that the step can start again.
   */
  void discardChanges(int keptActionCount);

  /** Runs {@code action} right after the transaction has succeeded, before the next one starts. */
  void runAfterSuccess(Runnable action);
}
