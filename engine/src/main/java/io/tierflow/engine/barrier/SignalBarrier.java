package io.tierflow.engine.barrier;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.outbox.Outbox;
import io.tierflow.engine.schema.BarrierAnswer;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.SlotRange;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Delays a signal until every signal subscription that committed before its arrival is registered.
 * A round asks each partition, which answers with the slots that it owns once their overdue timers
 * have taken effect and the opens up to then are acknowledged. It ends when the answers cover all
 * slots. One round runs at a time, for all signals that arrived before it began.
 *
 * <p>No round waits for a long-running instance. The answer names the signals that such an instance
 * may miss, and only those are postponed to a later round.
 *
 * <p>Nothing here is durable: a delayed signal has had no effect, and its sender repeats it.
 */
public final class SignalBarrier {
  /** Stands for all signal names. No signal has the empty name. */
  public static final String ANY_NAME = "";

  static final long RESEND_INTERVAL_MILLIS = 500;

  private static final int MAX_SIGNAL_COUNT = 8_192;
  private static final long MAX_SIGNAL_BYTES = 64 << 20;
  private static final int MAX_QUERY_COUNT = 8_192;
  private static final long NO_ROUND = 0;
  private static final long UNKNOWN_SEQUENCE = Long.MAX_VALUE;

  private final EngineHost host;
  private final Outbox outbox;
  private final TimerProgress timerProgress;
  private final BitSet ownedSlots = new BitSet();

  /** By source, in arrival order. Those up to the key {@link #roundId} are in the current round. */
  private final SequencedMap<Object, DelayedSignal> signals = new LinkedHashMap<>();

  /**
   * By source. They join {@link #signals} again on the next tick while one of them has waited for
   * less than a resend interval, and otherwise once per interval.
   */
  private final Map<Object, DelayedSignal> postponedSignals = new LinkedHashMap<>();

  /** When the first round began of each signal that has been postponed. */
  private final Map<Object, Long> firstRoundMillisBySource = new HashMap<>();

  /** The maxima of the current round's answers. */
  private final Map<String, Long> overdueMillisByName = new HashMap<>();

  /** The unanswered queries. */
  private final Map<Long, Query> queriesByRoundId = new LinkedHashMap<>();

  private final BitSet uncoveredSlots = new BitSet();
  private long signalBytes;
  private long postponedBytes;
  private long resumeAtMillis;
  private long roundStartMillis;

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
  public record DelayedSignal(NamedSource source, long key, int sizeBytes, EngineHost.Task task) {}

  /**
   * The source of a signal that waits for the long-running instances which may catch {@code name}.
   */
  public record NamedSource(Object id, String name) {}

  private static final class Query {
    /** The calendar time up to which timers are awaited. */
    long arrivalMillis;

    /** The outbox's next open sequence when those timers had taken effect. */
    long openSequence = UNKNOWN_SEQUENCE;

    /** As of the same instant, so that a step is either named here or its opens are awaited. */
    Map<String, Long> overdueMillisByName = Map.of();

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

  /** A repeat replaces only the task, whose throw time may have fallen below the watermark. */
  public void addSignal(DelayedSignal signal) {
    NamedSource source = signal.source();
    Map<Object, DelayedSignal> queue =
        postponedSignals.containsKey(source) ? postponedSignals : signals;
    DelayedSignal first = queue.putIfAbsent(source, signal);
    if (first == null) {
      signalBytes += signal.sizeBytes();
      startRoundIfIdle();
    } else {
      queue.put(source, new DelayedSignal(source, first.key(), first.sizeBytes(), signal.task()));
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
    answer
        .getOverdueMillisByNameMap()
        .forEach((name, millis) -> overdueMillisByName.merge(name, millis, Math::max));
    if (!uncoveredSlots.isEmpty()) {
      return;
    }
    while (roundId != NO_ROUND) {
      DelayedSignal signal = signals.pollFirstEntry().getValue();
      signalBytes -= signal.sizeBytes();
      releaseOrPostpone(signal);
      if (signal.key() == roundId) {
        roundId = NO_ROUND;
      }
    }
    startRoundIfIdle();
  }

  public void onTick() {
    answerQueries();
    if (!postponedSignals.isEmpty() && host.getMonotonicMillis() >= resumeAtMillis) {
      resumePostponedSignals();
      startRoundIfIdle();
    }
    if (host.getMonotonicMillis() >= resendAtMillis) {
      sendQueries();
      // The host may have dropped the task that generates a round's id.
      startRoundIfIdle();
    }
  }

  public void acquireSlots(SlotRange slots) {
    ownedSlots.set(slots.getStart(), slots.getEnd());
    for (Query query : queriesByRoundId.values()) {
      // The previous owner may have started late timers since the query arrived.
      query.arrivalMillis = host.getTimeMillis();
      query.openSequence = UNKNOWN_SEQUENCE;
    }
  }

  public void releaseSlots(SlotRange slots) {
    ownedSlots.clear(slots.getStart(), slots.getEnd());
    resumePostponedSignals();
    signals.values().removeIf(signal -> Slots.containsSlot(slots, Keys.getSlot(signal.key())));
    firstRoundMillisBySource.keySet().retainAll(signals.keySet());
    signalBytes = signals.values().stream().mapToLong(DelayedSignal::sizeBytes).sum();
    if (Slots.containsSlot(slots, Keys.getSlot(roundId))) {
      roundId = NO_ROUND;
    }
    startRoundIfIdle();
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

  /**
   * A timer precedes the signal if it has been overdue for at least as long as the signal has
   * waited, which compares no two clocks. Postponed signals get half of the capacity, so that other
   * names keep the rest. A further one is dropped, and its sender repeats it or times out.
   */
  private void releaseOrPostpone(DelayedSignal signal) {
    long arrivalMillis =
        Objects.requireNonNullElse(
            firstRoundMillisBySource.remove(signal.source()), roundStartMillis);
    long overdueMillis =
        Math.max(
            overdueMillisByName.getOrDefault(signal.source().name(), -1L),
            overdueMillisByName.getOrDefault(ANY_NAME, -1L));
    if (overdueMillis < roundStartMillis - arrivalMillis) {
      host.submitTask(Keys.getSlot(signal.key()), signal.task());
    } else if (postponedSignals.size() < MAX_SIGNAL_COUNT / 2
        && postponedBytes < MAX_SIGNAL_BYTES / 2) {
      postponedSignals.put(signal.source(), signal);
      firstRoundMillisBySource.put(signal.source(), arrivalMillis);
      postponedBytes += signal.sizeBytes();
      if (roundStartMillis - arrivalMillis < RESEND_INTERVAL_MILLIS) {
        // A late timer usually finishes within a few ticks.
        resumeAtMillis = roundStartMillis;
      }
    }
  }

  private void resumePostponedSignals() {
    resumeAtMillis = host.getMonotonicMillis() + RESEND_INTERVAL_MILLIS;
    signals.putAll(postponedSignals);
    signalBytes += postponedBytes;
    postponedSignals.clear();
    postponedBytes = 0;
  }

  /** A round's id is sent only after all its signals arrived, and no later round reuses it. */
  private void startRoundIfIdle() {
    if (roundId != NO_ROUND || signals.isEmpty()) {
      return;
    }
    DelayedSignal last = signals.lastEntry().getValue();
    if (!firstRoundMillisBySource.containsKey(last.source())) {
      startRound(last.key());
      return;
    }
    // A postponed signal's key may be the id of an earlier round, whose answers can arrive twice.
    resendAtMillis = host.getMonotonicMillis() + RESEND_INTERVAL_MILLIS;
    host.submitTask(
        Keys.getSlot(last.key()),
        transaction -> {
          long key = transaction.generateKey();
          transaction.runAfterSuccess(() -> startRoundWithNewKey(last.source(), key));
        });
  }

  /** If {@code source} is no longer the last signal, whatever changed that starts the round. */
  private void startRoundWithNewKey(NamedSource source, long key) {
    if (roundId == NO_ROUND && !signals.isEmpty() && signals.lastEntry().getKey().equals(source)) {
      DelayedSignal last = signals.lastEntry().getValue();
      signals.put(source, new DelayedSignal(source, key, last.sizeBytes(), last.task()));
      startRound(key);
    }
  }

  private void startRound(long id) {
    roundId = id;
    roundStartMillis = host.getMonotonicMillis();
    overdueMillisByName.clear();
    uncoveredSlots.set(0, Slots.COUNT);
    sendQueries();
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
            sendAnswer(query.getKey(), query.getValue());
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
      query.overdueMillisByName = timerProgress.getOverdueMillisByName(query.arrivalMillis);
    }
  }

  private void sendAnswer(long queryRoundId, Query query) {
    BarrierAnswer.Builder answer = BarrierAnswer.newBuilder().setRoundId(queryRoundId);
    answer.putAllOverdueMillisByName(query.overdueMillisByName);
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
