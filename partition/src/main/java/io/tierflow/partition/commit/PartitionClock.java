package io.tierflow.partition.commit;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.TimeOffsets;
import io.tierflow.protocol.schema.ClockTrust;
import io.tierflow.protocol.schema.HandoffChunk;
import io.tierflow.protocol.schema.LeaderUptime;
import io.tierflow.protocol.schema.PartitionHeader;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.protocol.schema.TimeOffset;
import io.tierflow.protocol.schema.UnverifiedDowntime;
import io.tierflow.raft.api.GroupClocks;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.runtime.WallClock;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Advances a partition's calendar time. It follows the voters' agreed wall clock, and the leader's
 * monotonic clock while there is none, so that one wrong clock cannot fire timers or expire
 * messages.
 *
 * <p>A slot's time is the calendar time plus the slot's offset. It never goes back, never stands
 * still for long and never jumps under a leader: when the calendar time steps, or a slot comes from
 * a partition with another calendar time, the offset takes the difference. See
 * journal/clock-errors.md.
 *
 * <p>Wall clocks alone never advance the time by a step or a downtime. That needs an uptime that
 * has measured it, or evidence for those clocks. See journal/verified-downtime.md.
 */
public final class PartitionClock {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionClock.class);
  private static final long AGREEMENT_MILLIS = 1000;

  /** Times that differ by at most this are the same time, as read from clocks that agree. */
  static final long TOLERANCE_MILLIS = 2 * AGREEMENT_MILLIS;

  /**
   * A slot's time may skip this much. Synchronized clocks differ by less, and so leave no offsets,
   * which responses carry and for which date timers are reviewed.
   */
  private static final long MAX_SKIPPED_MILLIS = 100;

  /** A delayed sample understates a voter's clock, but is no longer used after this time. */
  private static final long SAMPLE_LIFETIME_MILLIS = 2500;

  /**
   * A sample lacks its transit time, so one from a longer round trip agrees with no right clock.
   */
  private static final long MAX_ROUND_TRIP_MILLIS = 2 * AGREEMENT_MILLIS;

  private static final long WARNING_DELAY_MILLIS = 3000;

  private final LeaderSession session;
  private final WallClock wallClock;
  private final PartitionCounters counters;
  private final UptimeOffsets uptimeOffsets;
  private Runnable offsetListener = () -> {};
  private long lastAdvanceMillis;
  private long lastUptimeMillis;

  /** A gap in the uptime that the calendar time omits until the voters' clocks have measured it. */
  private long gapMillis;

  private long gapEndMillis;

  /** For how long the agreed clock has been behind the calendar time. */
  private long aheadDurationMillis;

  /** An uptime. Reading all clocks takes a system call, so not every run of commands does. */
  private long nextComparisonMillis;

  /** Until it is set, the calendar time lacks the time for which the partition had no leader. */
  private boolean isSynchronized;

  /** False while no duration depends on the time: in a partition that has no slots yet. */
  private boolean hasSlotTimes;

  /** By how much the clocks are ahead of the calendar time, which does not follow them yet. */
  private OptionalLong unverifiedMillis = OptionalLong.empty();

  private boolean warned;

  public PartitionClock(
      LeaderSession session,
      WallClock wallClock,
      PartitionCounters counters,
      UptimeOffsets uptimeOffsets) {
    this.session = session;
    this.wallClock = wallClock;
    this.counters = counters;
    this.uptimeOffsets = uptimeOffsets;
    this.lastAdvanceMillis = wallClock.getUptimeMillis();
    this.lastUptimeMillis = lastAdvanceMillis;
  }

  /** {@code listener} runs after each change of an offset, and outside any transaction. */
  public void setOffsetListener(Runnable listener) {
    offsetListener = listener;
  }

  public OptionalLong getUnverifiedMillis() {
    return unverifiedMillis;
  }

  /**
   * Returns false until the downtime is known. A duration that began before would later lose that
   * time. The first time of a slot never comes from a single clock.
   *
   * @param lowerBoundMillis a time that has passed, for a new partition without slots
   */
  public boolean tryStart(boolean ownsSlots, long lowerBoundMillis) {
    long uptimeMillis = readUptimeMillis();
    // This excludes the gaps, in which no sample could arrive.
    long waitedMillis = uptimeMillis - lastAdvanceMillis;
    OptionalLong agreed = session.getAgreedWallClockMillis();
    hasSlotTimes = ownsSlots && counters.timeMillis != 0;
    GroupClocks clocks = session.readClocks();
    if (agreed.isEmpty()) {
      if (counters.timeMillis == 0) {
        if (ownsSlots) {
          warnOfDisagreement(waitedMillis);
          return false;
        }
        // A lower bound suffices, because every slot that arrives brings its source's time.
        counters.timeMillis = Math.max(1, lowerBoundMillis);
        counters.lagMillis = StoredTimeLag.UNKNOWN;
      } else if (waitedMillis < MAX_ROUND_TRIP_MILLIS
          && clocks.getMajorityMillis(this::measureMillis) == 0) {
        // Downtime that the start omits never counts, and a further voter can bring an agreement.
        return false;
      }
    }
    if (!tryAddDowntime(clocks, agreed, counters.timeMillis + waitedMillis)) {
      return false;
    }
    advanceTime();
    hasSlotTimes = ownsSlots;
    return true;
  }

  /** Returns false while the time is unknown. No duration may begin then, and no slot arrive. */
  public boolean advanceTime() {
    long nowMillis = readUptimeMillis();
    if (gapMillis > 0 && !tryMeasureGap(nowMillis)) {
      return false;
    }
    long elapsedMillis = nowMillis - lastAdvanceMillis;
    lastAdvanceMillis = nowMillis;
    long expectedMillis = counters.timeMillis + elapsedMillis;
    OptionalLong agreed = session.getAgreedWallClockMillis();
    long agreedMillis = agreed.orElse(expectedMillis);
    boolean ignoresStep =
        hasSlotTimes
            && agreedMillis > expectedMillis + TOLERANCE_MILLIS
            && !hasLasted(agreedMillis);
    if (ignoresStep) {
      setUnverifiedMillis(agreedMillis - expectedMillis);
      counters.lagMillis = agreedMillis - expectedMillis;
    } else {
      unverifiedMillis = OptionalLong.empty();
    }
    if (agreedMillis < expectedMillis - TOLERANCE_MILLIS) {
      counters.timeMillis = expectedMillis;
      if (agreesWithOwnClock(agreedMillis) || aheadDurationMillis > SAMPLE_LIFETIME_MILLIS) {
        moveCalendarBack(agreedMillis);
      }
      aheadDurationMillis += Math.min(elapsedMillis, AGREEMENT_MILLIS);
    } else {
      aheadDurationMillis = 0;
      long nextMillis =
          ignoresStep || agreed.isEmpty()
              ? expectedMillis
              : selectNextMillis(agreedMillis, expectedMillis);
      moveCalendarForward(nextMillis, nextMillis - expectedMillis);
    }
    isSynchronized = !ignoresStep && (isSynchronized || agreed.isPresent());
    counters.isTimeUnconfirmed = !isSynchronized;
    if (isSynchronized) {
      counters.lagMillis = 0;
    }
    uptimeOffsets.updateOffsets(counters.timeMillis, nowMillis, session);
    return true;
  }

  /**
   * Departs from the monotonic clock's {@code expectedMillis} only as far as a majority of clocks
   * certainly does. {@code agreedMillis} can be the leader's own clock, which is ahead, or a sample
   * that lacks its transit time. Following either would shorten durations.
   */
  private long selectNextMillis(long agreedMillis, long expectedMillis) {
    if (lastUptimeMillis < nextComparisonMillis
        && Math.abs(agreedMillis - expectedMillis) <= MAX_SKIPPED_MILLIS) {
      return agreedMillis;
    }
    GroupClocks clocks = session.readClocks();
    long minMillis = clocks.getWallClockBoundMillis(ClockTrust.CLOCK_UNVERIFIED);
    long maxMillis =
        -clocks.getMajorityMillis(reading -> -(reading.wallClockMillis() + reading.maxLagMillis()));
    if (minMillis == 0) {
      // A sample has expired since the agreement.
      return expectedMillis;
    }
    long boundedMillis = Math.max(minMillis, Math.min(expectedMillis, maxMillis));
    boolean isAgreed = Math.abs(agreedMillis - boundedMillis) <= MAX_SKIPPED_MILLIS;
    nextComparisonMillis = isAgreed ? lastUptimeMillis + MAX_SKIPPED_MILLIS : 0;
    return isAgreed ? agreedMillis : boundedMillis;
  }

  /** Records elapsed time that the calendar time omits, because no majority of clocks shows it. */
  private void addLag(long omittedMillis) {
    if (counters.lagMillis != StoredTimeLag.UNKNOWN) {
      counters.lagMillis += Math.max(0, omittedMillis);
    }
  }

  /**
   * Stores the uptime offset of a replica that has just joined, before a transfer ends all
   * proposals. It may become the only replica, and could otherwise not measure the downtime.
   */
  public void recordNewReplicas() {
    if (uptimeOffsets.haveReplicasChanged(session)) {
      advanceTime();
    }
  }

  /** A step forward fires date timers. A process that started after it has not filtered it. */
  private boolean hasLasted(long agreedMillis) {
    return session.readClocks().getWallClockBoundMillis(ClockTrust.CLOCK_LASTING)
        >= agreedMillis - TOLERANCE_MILLIS;
  }

  private void setUnverifiedMillis(long millis) {
    if (unverifiedMillis.isEmpty()) {
      LOG.warn(
          "Partition {} does not follow its voters' clocks, which differ from its time by {} ms, until they are verified. See 'tierflow status'",
          session.getGroupId(),
          millis);
    }
    unverifiedMillis = OptionalLong.of(millis);
  }

  /** A process cannot tell a pause from a jump of its clock source, so it sets each gap aside. */
  private long readUptimeMillis() {
    long nowMillis = wallClock.getUptimeMillis();
    long intervalMillis = nowMillis - lastUptimeMillis;
    lastUptimeMillis = nowMillis;
    if (intervalMillis > TOLERANCE_MILLIS) {
      gapMillis += intervalMillis;
      gapEndMillis = nowMillis;
      lastAdvanceMillis += intervalMillis;
    }
    return nowMillis;
  }

  /**
   * Counts the gap as far as a majority of clocks shows it. The first samples may have waited
   * through a pause, so only later ones can refute it.
   */
  private boolean tryMeasureGap(long nowMillis) {
    long measuredMillis =
        session.readClocks().getWallClockBoundMillis(ClockTrust.CLOCK_UNVERIFIED)
            - (counters.timeMillis + nowMillis - lastAdvanceMillis);
    boolean isConfirmed = measuredMillis >= gapMillis - AGREEMENT_MILLIS;
    if (!isConfirmed && nowMillis - gapEndMillis <= SAMPLE_LIFETIME_MILLIS) {
      return false;
    }
    long countedMillis = isConfirmed ? gapMillis : Math.max(0, measuredMillis);
    lastAdvanceMillis -= countedMillis;
    addLag(gapMillis - countedMillis);
    isSynchronized &= isConfirmed;
    gapMillis = 0;
    return true;
  }

  /** Records that the date timers of {@code slots} are scheduled for their current offsets. */
  public void finishDateReview(BitSet slots) {
    TimeOffsets offsets = counters.timeOffsets;
    setOffsets(slot ->
        slots.get(slot)
            ? offsets.getOffset(slot).toBuilder().clearNeedsDateReview().build()
            : offsets.getOffset(slot));
  }

  public LeaderUptime getUptime() {
    return LeaderUptime.newBuilder()
        .setTerm(session.getTerm())
        .setMillis(wallClock.getUptimeMillis())
        .build();
  }

  /**
   * An earlier time in the source's header is a delay or a lag. Only its age separates the two, and
   * the bounds of that differ by the transit of the chunk and of the preceding acknowledgement.
   */
  public boolean canMeasureLag(HandoffChunk lastChunk) {
    long behindMillis = counters.timeMillis - lastChunk.getSourceHeader().getTimeMillis();
    long minAgeMillis = lastChunk.getHeaderAgeMillis();
    return behindMillis - minAgeMillis <= TOLERANCE_MILLIS
        || (lastChunk.getTargetUptime().getTerm() == session.getTerm()
            && (!lastChunk.hasHeaderAgeMillis()
                || getMaxAgeMillis(lastChunk) - minAgeMillis <= TOLERANCE_MILLIS));
  }

  /** The source's own measurement also holds if the uptime is of another term. */
  private long getHeaderAgeBoundMillis(HandoffChunk lastChunk) {
    return Math.max(lastChunk.getHeaderAgeMillis(), getMaxAgeMillis(lastChunk));
  }

  private long getMaxAgeMillis(HandoffChunk lastChunk) {
    return Math.max(0, lastUptimeMillis - lastChunk.getTargetUptime().getMillis());
  }

  /** Returns by how much the source's calendar time is certainly behind this one, or 0. */
  private long measureLagMillis(HandoffChunk lastChunk) {
    long maxAgeMillis = getHeaderAgeBoundMillis(lastChunk);
    long lagMillis =
        counters.timeMillis - lastChunk.getSourceHeader().getTimeMillis() - maxAgeMillis;
    boolean isAgeBounded = lastChunk.getTargetUptime().getTerm() == session.getTerm();
    return lagMillis > (isAgeBounded ? MAX_SKIPPED_MILLIS : TOLERANCE_MILLIS) ? lagMillis : 0;
  }

  /**
   * Continues the time of {@code slots}, without changing that of the other slots. Requires that
   * {@link #advanceTime} and {@link #canMeasureLag} have just returned true.
   */
  public void acquireSlots(SlotRange slots, HandoffChunk lastChunk) {
    PartitionHeader source = lastChunk.getSourceHeader();
    if (!hasSlotTimes
        && measureLagMillis(lastChunk) > TOLERANCE_MILLIS
        && !hasLasted(counters.timeMillis)) {
      // Without slots, this partition has followed a step that the source ignores.
      counters.timeMillis -= measureLagMillis(lastChunk);
      isSynchronized = false;
    }
    long sourceLagMillis = measureLagMillis(lastChunk);
    long leadMillis = source.getTimeMillis() - counters.timeMillis;
    boolean isSourceAhead = isSynchronized && leadMillis > TOLERANCE_MILLIS;
    if (!isSourceAhead) {
      moveCalendarForward(source.getTimeMillis(), leadMillis);
    }
    hasSlotTimes = true;
    mergeUnverifiedDowntime(source.getUnverifiedDowntime());
    long differenceMillis =
        isSourceAhead ? leadMillis : Math.clamp(leadMillis, -sourceLagMillis, 0);
    TimeOffsets sourceOffsets = new TimeOffsets(source.getTimeOffsetsList());
    TimeOffsets offsets = counters.timeOffsets;
    if (differenceMillis != 0 || !sourceOffsets.equals(offsets)) {
      setOffsets(slot ->
          Slots.containsSlot(slots, slot)
              ? addToOffset(sourceOffsets.getOffset(slot), differenceMillis)
              : offsets.getOffset(slot));
    }
    uptimeOffsets.updateOffsets(counters.timeMillis, lastUptimeMillis, session);
  }

  /** Whether the calendar time follows a majority of the voters' clocks. */
  public boolean isSynchronized() {
    return isSynchronized;
  }

  /**
   * Continues the time of each slot for which {@code sourceOfSlot} returns the header of a backup.
   * The time since then is a downtime that no uptime has measured, and that the operator's finish
   * or promotion has confirmed. Requires that {@link #advanceTime} has just returned true.
   *
   * @param minSealMillis a time of this cluster before which no source was sealed, or 0
   */
  public void restoreSlots(
      IntFunction<@Nullable PartitionHeader> sourceOfSlot, long minSealMillis) {
    TimeOffsets offsets = counters.timeOffsets;
    TimeOffset[] restored = new TimeOffset[Slots.COUNT];
    for (int slot = 0; slot < Slots.COUNT; slot++) {
      PartitionHeader source = sourceOfSlot.apply(slot);
      restored[slot] =
          source == null ? offsets.getOffset(slot) : restoreOffset(slot, source, minSealMillis);
    }
    setOffsets(slot -> restored[slot]);
  }

  private TimeOffset restoreOffset(int slot, PartitionHeader source, long minSealMillis) {
    TimeOffset offset = new TimeOffsets(source.getTimeOffsetsList()).getOffset(slot);
    long stepMillis = counters.timeMillis - source.getTimeMillis();
    // A time that the source cannot have had by this cluster's clocks says nothing of the downtime.
    boolean isPossible =
        stepMillis > 0
            && (!source.getIsSealed()
                || source.getTimeMillis() >= minSealMillis - AGREEMENT_MILLIS);
    if (!isPossible) {
      mergeUnverifiedDowntime(source.getUnverifiedDowntime());
      return addToOffset(offset, -stepMillis);
    }
    long downtimeMillis =
        source.getUnverifiedDowntime().getTotalMillis()
            + stepMillis
            - StoredTimeLag.findLagMillis(source, 0, stepMillis);
    setUnverifiedDowntime(
        Math.max(counters.unverifiedDowntime.getTotalMillis(), downtimeMillis),
        counters.timeMillis);
    return removeLag(source, offset, stepMillis);
  }

  private void moveCalendarBack(long agreedMillis) {
    long stepMillis = counters.timeMillis - agreedMillis;
    LOG.warn(
        "Partition {} was {} ms ahead of its voters' clocks. Dates follow the clocks again, and durations continue",
        session.getGroupId(),
        stepMillis);
    counters.timeMillis = agreedMillis;
    TimeOffsets offsets = counters.timeOffsets;
    setOffsets(slot -> addToOffset(offsets.getOffset(slot), stepMillis));
  }

  /**
   * Only the start of a term counts a step as elapsed time. Durations may have begun since, so a
   * later step changes dates only, and the offsets take the difference.
   */
  private void moveCalendarForward(long timeMillis, long stepMillis) {
    counters.timeMillis = Math.max(counters.timeMillis, timeMillis);
    if (stepMillis > TOLERANCE_MILLIS && hasSlotTimes) {
      LOG.warn(
          "Partition {} was {} ms behind its voters' clocks. Dates follow the clocks again, and durations continue",
          session.getGroupId(),
          stepMillis);
      TimeOffsets offsets = counters.timeOffsets;
      setOffsets(slot -> addToOffset(offsets.getOffset(slot), -stepMillis));
    }
  }

  /**
   * Counts the time since {@code expectedMillis} as far as a majority of clocks and a second source
   * show it: an uptime, or else the evidence for those clocks. Returns false if there is neither.
   */
  private boolean tryAddDowntime(GroupClocks clocks, OptionalLong agreed, long expectedMillis) {
    long measuredMillis = clocks.readings().stream().mapToLong(this::measureMillis).max().orElse(0);
    long claimedMillis = agreed.orElse(clocks.getMajorityMillis(this::readBestClockMillis));
    if (claimedMillis == 0) {
      return !hasSlotTimes;
    }
    if (measuredMillis != 0) {
      boolean isAgreed = agreed.isPresent() && claimedMillis <= measuredMillis + TOLERANCE_MILLIS;
      endDowntime(
          isAgreed ? claimedMillis : Math.min(claimedMillis, measuredMillis), expectedMillis);
      addLag(measuredMillis - Math.max(counters.timeMillis, expectedMillis));
    } else if (hasSlotTimes && !isVerified(clocks, claimedMillis)) {
      // Clocks that show no downtime may be behind, and would cancel it.
      setUnverifiedMillis(claimedMillis - expectedMillis);
      return false;
    } else if (claimedMillis > expectedMillis + TOLERANCE_MILLIS) {
      addUnmeasuredDowntime(claimedMillis, expectedMillis);
    }
    return true;
  }

  /** Whether a majority of verified clocks has reached {@code timeMillis}. */
  private static boolean isVerified(GroupClocks clocks, long timeMillis) {
    long verifiedMillis = clocks.getWallClockBoundMillis(ClockTrust.CLOCK_VERIFIED);
    return verifiedMillis >= timeMillis - TOLERANCE_MILLIS;
  }

  /** Returns 0 if the machine of {@code reading} has rebooted since the stored time. */
  private long measureMillis(GroupClocks.Reading reading) {
    return uptimeOffsets.measureMillis(reading, counters.timeMillis - TOLERANCE_MILLIS);
  }

  private long readBestClockMillis(GroupClocks.Reading reading) {
    long measuredMillis = measureMillis(reading);
    return measuredMillis == 0 ? reading.wallClockMillis() : measuredMillis;
  }

  private void endDowntime(long endMillis, long expectedMillis) {
    if (endMillis > expectedMillis) {
      counters.timeMillis = endMillis;
      lastAdvanceMillis = lastUptimeMillis;
      gapMillis = 0;
    }
  }

  private void addUnmeasuredDowntime(long endMillis, long expectedMillis) {
    PartitionHeader stored = counters.toHeader();
    long stepMillis = endMillis - expectedMillis;
    endDowntime(endMillis, expectedMillis);
    counters.lagMillis = 0;
    if (hasSlotTimes) {
      long downtimeMillis = stepMillis - StoredTimeLag.findLagMillis(stored, 0, stepMillis);
      setUnverifiedDowntime(
          counters.unverifiedDowntime.getTotalMillis() + downtimeMillis, endMillis);
      TimeOffsets offsets = counters.timeOffsets;
      setOffsets(slot -> removeLag(stored, offsets.getOffset(slot), stepMillis));
    }
  }

  /** Returns the offset with which a step from {@code stored} adds only its downtime to a slot. */
  private TimeOffset removeLag(PartitionHeader stored, TimeOffset offset, long stepMillis) {
    return addToOffset(
        offset, -StoredTimeLag.findLagMillis(stored, offset.getMillis(), stepMillis));
  }

  private void mergeUnverifiedDowntime(UnverifiedDowntime source) {
    UnverifiedDowntime own = counters.unverifiedDowntime;
    setUnverifiedDowntime(
        Math.max(own.getTotalMillis(), source.getTotalMillis()),
        Math.max(own.getEndMillis(), source.getEndMillis()));
  }

  private void setUnverifiedDowntime(long totalMillis, long endMillis) {
    if (totalMillis > 0) {
      counters.unverifiedDowntime =
          UnverifiedDowntime.newBuilder()
              .setTotalMillis(totalMillis)
              .setEndMillis(endMillis)
              .build();
    }
  }

  private TimeOffset addToOffset(TimeOffset offset, long changeMillis) {
    TimeOffset.Builder changed = offset.toBuilder().setMillis(offset.getMillis() + changeMillis);
    if (changeMillis > 0) {
      changed.setCorrectedAtMillis(counters.timeMillis);
    } else if (changeMillis < 0 && changed.getMillis() < 0) {
      // While an offset is positive, date timers check the calendar by themselves.
      changed.setNeedsDateReview(true);
    }
    return changed.build();
  }

  /** Also removes the offsets that only the skew of correct clocks leaves. No time goes back. */
  private void setOffsets(IntFunction<TimeOffset> offsetOfSlot) {
    TimeOffsets exact = TimeOffsets.computeOffsets(offsetOfSlot);
    long residueMillis =
        exact.ranges().stream()
            .mapToLong(range -> range.getOffset().getMillis())
            .filter(millis -> millis <= AGREEMENT_MILLIS)
            .reduce(0, Math::max);
    counters.timeMillis += residueMillis;
    counters.timeOffsets =
        TimeOffsets.computeOffsets(slot ->
            exact.getOffsetMillis(slot) >= -MAX_SKIPPED_MILLIS
                    && exact.getOffsetMillis(slot) <= AGREEMENT_MILLIS
                ? TimeOffset.getDefaultInstance()
                : exact.getOffset(slot));
    // With other offsets, the former end would stand for another slot time.
    setUnverifiedDowntime(counters.unverifiedDowntime.getTotalMillis(), counters.timeMillis);
    offsetListener.run();
  }

  private boolean agreesWithOwnClock(long timeMillis) {
    return Math.abs(wallClock.getMillis() - timeMillis) <= AGREEMENT_MILLIS;
  }

  private void warnOfDisagreement(long waitedMillis) {
    if (!warned && waitedMillis >= WARNING_DELAY_MILLIS) {
      warned = true;
      LOG.warn(
          "Partition {} cannot start for the first time until a majority of its voters' clocks agree within {} ms",
          session.getGroupId(),
          AGREEMENT_MILLIS);
    }
  }
}
