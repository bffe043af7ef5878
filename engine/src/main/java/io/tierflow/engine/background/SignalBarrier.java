package io.tierflow.engine.background;

import com.google.protobuf.ByteString;
import io.tierflow.engine.EngineHost;
import io.tierflow.engine.schema.BarrierAnswer;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.SlotRange;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Delays a signal until every signal subscription that committed before its arrival is registered.
 * A round asks each partition, which answers with the slots that it owns once their overdue timers
 * have taken effect and the opens up to then are acknowledged. It ends when the answers cover all
 * slots. One round runs at a time, for all signals that arrived before it began.
 *
 * <p>Nothing here is durable: a delayed signal has had no effect, and its sender repeats it.
 */
public final class SignalBarrier {
  private static final int MAX_SIGNAL_COUNT = 8_192;
  private static final long MAX_SIGNAL_BYTES = 64 << 20;
  private static final int MAX_QUERY_COUNT = 8_192;
  private static final long RESEND_INTERVAL_MILLIS = 500;
  private static final long NO_ROUND = 0;
  private static final long UNKNOWN_SEQUENCE = Long.MAX_VALUE;

  private final EngineHost host;
  private final Outbox outbox;
  private final TimerProgress timerProgress;
  private final BitSet ownedSlots = new BitSet();

  /** By source, in arrival order. Those up to the key {@link #roundId} are in the current round. */
  private final SequencedMap<Object, DelayedSignal> signals = new LinkedHashMap<>();

  /** The unanswered queries. */
  private final Map<Long, Query> queriesByRoundId = new LinkedHashMap<>();

  private final BitSet uncoveredSlots = new BitSet();
  private long signalBytes;

  /** The key of the last signal in the current round. Answers go to that key's slot. */
  private long roundId = NO_ROUND;

  private long resendAtMillis;

  /**
   * A signal that waits for a round.
   *
   * @param source equal for the repeats of one signal
   * @param key a new key in the slot of the signal's name
   * @param task publishes the signal in that slot
   */
  public record DelayedSignal(Object source, long key, int sizeBytes, EngineHost.Task task) {}

  private static final class Query {
    /** The calendar time up to which timers are awaited. */
    long arrivalMillis;

    /** The outbox's next open sequence when those timers had taken effect. */
    long openSequence = UNKNOWN_SEQUENCE;

    Query(long arrivalMillis) {
      this.arrivalMillis = arrivalMillis;
    }
  }

  public SignalBarrier(EngineHost host, Outbox outbox, TimerProgress timerProgress) {
    this.host = host;
    this.outbox = outbox;
    this.timerProgress = timerProgress;
  }

  public boolean isFull() {
    return signals.size() >= MAX_SIGNAL_COUNT || signalBytes >= MAX_SIGNAL_BYTES;
  }

  public void addSignal(DelayedSignal signal) {
    if (signals.putIfAbsent(signal.source(), signal) == null) {
      signalBytes += signal.sizeBytes();
      startRoundIfIdle();
    }
  }

  /** A query beyond {@link #MAX_QUERY_COUNT} is dropped, and its sender repeats it. */
  public void onQuery(long queryRoundId) {
    if (queriesByRoundId.size() < MAX_QUERY_COUNT) {
      queriesByRoundId.putIfAbsent(queryRoundId, new Query(host.getTimeMillis()));
    }
    answerQueries();
  }

  public void onAnswer(BarrierAnswer answer) {
    if (answer.getRoundId() != roundId) {
      return;
    }
    answer.getSlotsList().forEach(slots -> uncoveredSlots.clear(slots.getStart(), slots.getEnd()));
    if (!uncoveredSlots.isEmpty()) {
      return;
    }
    while (roundId != NO_ROUND) {
      DelayedSignal signal = signals.pollFirstEntry().getValue();
      signalBytes -= signal.sizeBytes();
      host.submitTask(Keys.getSlot(signal.key()), signal.task());
      if (signal.key() == roundId) {
        roundId = NO_ROUND;
      }
    }
    startRoundIfIdle();
  }

  public void onTick() {
    answerQueries();
    if (host.getMonotonicMillis() >= resendAtMillis) {
      sendQueries();
    }
  }

  public void acquireSlots(SlotRange slots) {
    ownedSlots.set(slots.getStart(), slots.getEnd());
    queriesByRoundId.values().forEach(query -> query.openSequence = UNKNOWN_SEQUENCE);
  }

  public void releaseSlots(SlotRange slots) {
    ownedSlots.clear(slots.getStart(), slots.getEnd());
    signals.values().removeIf(signal -> Slots.containsSlot(slots, Keys.getSlot(signal.key())));
    signalBytes = signals.values().stream().mapToLong(DelayedSignal::sizeBytes).sum();
    if (Slots.containsSlot(slots, Keys.getSlot(roundId))) {
      roundId = NO_ROUND;
      startRoundIfIdle();
    }
  }

  /** Sends the current round's query to one uncovered slot of each partition. */
  public void sendQueries() {
    if (roundId == NO_ROUND) {
      return;
    }
    resendAtMillis = host.getMonotonicMillis() + RESEND_INTERVAL_MILLIS;
    ByteString query = SlotCommand.newBuilder().setBarrierRoundId(roundId).build().toByteString();
    Set<Integer> queriedPartitionIds = new HashSet<>();
    uncoveredSlots.stream()
        .filter(slot -> queriedPartitionIds.add(host.getRoutedPartitionId(slot)))
        .forEach(slot -> host.sendSlotCommand(slot, query));
  }

  /** A round's id is sent only after all its signals arrived, and no later round reuses it. */
  private void startRoundIfIdle() {
    if (roundId == NO_ROUND && !signals.isEmpty()) {
      roundId = signals.lastEntry().getValue().key();
      uncoveredSlots.set(0, Slots.COUNT);
      sendQueries();
    }
  }

  /**
   * An answer also covers the slots that were acquired after the query arrived, because the opens
   * that the outbox finds in them count as older than any query.
   */
  private void answerQueries() {
    long oldestSequence = outbox.getOldestSignalOpenSequence();
    queriesByRoundId.values().forEach(this::checkTimers);
    queriesByRoundId
        .entrySet()
        .removeIf(query -> {
          boolean isAnswerable = query.getValue().openSequence <= oldestSequence;
          if (isAnswerable) {
            sendAnswer(query.getKey());
          }
          return isAnswerable;
        });
  }

  private void checkTimers(Query query) {
    // A clock correction can set the calendar back.
    query.arrivalMillis = Math.min(query.arrivalMillis, host.getTimeMillis());
    if (query.openSequence == UNKNOWN_SEQUENCE
        && !timerProgress.hasUnfinishedTimers(ownedSlots, query.arrivalMillis)) {
      query.openSequence = outbox.getNextSignalOpenSequence();
    }
  }

  private void sendAnswer(long queryRoundId) {
    BarrierAnswer.Builder answer = BarrierAnswer.newBuilder().setRoundId(queryRoundId);
    for (int start = ownedSlots.nextSetBit(0); start >= 0; ) {
      int end = ownedSlots.nextClearBit(start);
      answer.addSlots(Slots.createRange(start, end));
      start = ownedSlots.nextSetBit(end);
    }
    host.sendSlotCommand(
        Keys.getSlot(queryRoundId),
        SlotCommand.newBuilder().setBarrierAnswer(answer).build().toByteString());
  }
}
