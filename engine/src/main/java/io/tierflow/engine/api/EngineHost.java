package io.tierflow.engine.api;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.Response;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What a partition offers its engine. Only {@link #finishDateReview} calls the engine before it
 * returns.
 *
 * <p>The send methods are effects: call them from {@link Transaction#runAfterSuccess} or outside
 * any transaction. The host releases an effect, in call order, once all transactions that succeeded
 * before it have committed and a later quorum round has confirmed the term. Effects may be lost.
 */
public interface EngineHost {
  long getTerm();

  /** Returns the partition's calendar time. It goes back only when the offsets change. */
  long getTimeMillis();

  /** A slot's time is the calendar time plus this. It never goes back, across terms and moves. */
  default long getTimeOffsetMillis(int slot) {
    return 0;
  }

  /** Returns whether release 0.1.0 wrote the partition's last entry before this term. */
  default boolean isFirstTermAfterLevel1() {
    return false;
  }

  /** Returns whether the offset of {@code slot} has shrunk since its date timers were scheduled. */
  default boolean needsDateReview(int slot) {
    return false;
  }

  /** Call it outside any transaction. {@link Engine#onTimeOffsetsChanged} follows at once. */
  default void finishDateReview(BitSet slots) {}

  /** For resend intervals and expiry of volatile state, which must not follow clock jumps. */
  long getMonotonicMillis();

  /** Whether the control leader has seen partitions whose calendar times differ. */
  default boolean hasTimeDifference() {
    return false;
  }

  /** Messages that expired before this calendar time can no longer match a delayed subscription. */
  long getPurgeWatermarkMillis();

  CostlyWorkSchedule getCostlyWorkSchedule();

  /** Returns how much longer than on an idle node a request took in the last tick, at most. */
  default long getRequestDelayMillis() {
    return 0;
  }

  /**
   * Returns the longest time for which a command between slots has recently been queued, here or at
   * a partition that sends commands here.
   */
  default long getSlotCommandDelayMillis() {
    return 0;
  }

  boolean ownsSlot(int slot);

  /** Returns the partition to which commands for {@code slot} are sent now. It may be outdated. */
  int getRoutedPartitionId(int slot);

  /**
   * Runs {@code task} in a transaction on {@code slot} in a coming batch. The task is dropped if
   * the slot is not owned by then. Background tasks share each batch with requests, so the engine
   * bounds how many it has outstanding.
   */
  void submitTask(int slot, Task task);

  /**
   * Scans the store once it holds every transaction that has succeeded so far; later ones may or
   * may not be visible. The result is a list of hints, one list per range, that a transaction must
   * check. At most {@code maxCount} records are returned per range.
   */
  default void scanRanges(
      List<KeyRange> ranges, int maxCount, Consumer<List<List<KeyValue>>> callback) {
    scanRanges(ranges, maxCount, Integer.MAX_VALUE, callback);
  }

  /**
   * Scans an index whose records can be large. It stops once the records of all ranges total {@code
   * maxTotalBytes}, and returns no list for the ranges that it has not reached.
   */
  void scanRanges(
      List<KeyRange> ranges,
      int maxCount,
      int maxTotalBytes,
      Consumer<List<List<KeyValue>>> callback);

  /**
   * Like {@link #scanRanges}, for the records that slots had when {@link #findIndexBounds} returned
   * their bounds. Callers wait for these, so it waits neither for later transactions nor for the
   * scans of background work.
   */
  default void scanInheritedRanges(
      List<KeyRange> ranges,
      int maxCount,
      int maxTotalBytes,
      Consumer<List<List<KeyValue>>> callback) {
    scanRanges(ranges, maxCount, maxTotalBytes, callback);
  }

  /**
   * Returns, for each slot, one key per index that may have entries, without a scan. No entry of a
   * transaction that has succeeded so far precedes its index's key.
   */
  void findIndexBounds(List<Integer> slots, Consumer<List<List<ByteString>>> callback);

  /**
   * Scans for the search {@code callId}, like {@link #scanRanges} but without delaying those scans.
   * {@code callback} is not called if the gateway no longer waits for this attempt.
   */
  default void scanForCall(
      GatewayId gateway,
      long callId,
      List<KeyRange> ranges,
      int maxCount,
      Consumer<List<List<KeyValue>>> callback) {
    scanRanges(ranges, maxCount, callback);
  }

  void sendResponse(GatewayId gateway, Response response);

  /**
   * Like {@link #sendResponse}, for a response that is true only for {@code maxDelayMillis}. If its
   * release is later, the gateway is told to repeat the request.
   */
  default void sendExpiringResponse(GatewayId gateway, Response response, long maxDelayMillis) {
    sendResponse(gateway, response);
  }

  /** An effect whose content {@code source} decides when it is released. */
  void sendJobEventsAfterCommit(GatewayId gateway, Supplier<List<JobEvent>> source);

  /** No effect: sends at once events that describe no state, or whose effect was released. */
  void sendCommittedJobEvents(GatewayId gateway, List<JobEvent> events);

  void sendSlotCommand(int slot, ByteString payload);

  /** Returns the level for an instance that has none. LEVEL_UNSPECIFIED means no events. */
  Level getHistoryLevel(String processId);

  /** Call it for each written event page, from {@link Transaction#runAfterSuccess}. */
  void addEventPage(ByteString key, ByteString value);

  /** Reports, as an effect, messages that have expired without any process consuming them. */
  void countExpiredMessages(String name, long messageCount);

  /** Background work of the engine. */
  @FunctionalInterface
  interface Task {
    void executeTransaction(Transaction transaction);

    /**
     * {@link #executeTransaction} threw an exception other than a state miss, and left no mutation.
     */
    default void onFailure(RuntimeException failure) {}
  }
}
