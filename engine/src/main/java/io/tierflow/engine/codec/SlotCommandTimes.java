package io.tierflow.engine.codec;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.schema.DeliveredMessage;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.schema.ThrownSignal;

/**
 * Converts the times in a command between slots. They travel as calendar times, because the two
 * slots can have different time offsets.
 */
public final class SlotCommandTimes {
  /** Times of two partitions that differ by less than this have no order. */
  public static final long TOLERANCE_MILLIS = 500;

  /** A converted time is at most this early. A smaller difference of clocks is not measured. */
  public static final long MAX_ERROR_MILLIS = 2_000;

  private static final int MIN_PROBE_FEATURE_LEVEL = 5;

  private SlotCommandTimes() {}

  /**
   * Converts {@code senderMillis}, a committed time in {@code command}, to the receiver's time. The
   * two clocks count as equal, so no delay of the command changes the result. Only a difference
   * that causality proves is applied: the command was sent before {@code arrivalMillis}, and after
   * the probe that it answers. See journal/committed-times.md.
   */
  public static long toReceiverMillis(SlotCommand command, long senderMillis, long arrivalMillis) {
    long maxLeadMillis = arrivalMillis - command.getSentAtMillis();
    if (command.getProbeMillis() == 0) {
      return senderMillis + Math.min(0, maxLeadMillis);
    }
    // Once the clocks are known to differ, the earlier bound keeps the message.
    long minLeadMillis = command.getProbeMillis() - command.getSentAtMillis();
    boolean differs = minLeadMillis > 0 || maxLeadMillis <= -TOLERANCE_MILLIS;
    return senderMillis + Math.min(differs ? minLeadMillis : 0, maxLeadMillis);
  }

  /**
   * Returns whether {@code command} seems to have been sent at least {@code ageMillis} before or
   * after its arrival. Only a copy that answers a probe separates its delay from the difference of
   * the clocks, and only if that exchange was not delayed itself. A delayed one is repeated only
   * while some clocks differ, so that a lasting delay alone stops nothing.
   *
   * @param queueMillis see {@link #getCertainQueueMillis}
   */
  public static boolean needsProbe(
      SlotCommand command,
      long ageMillis,
      long queueMillis,
      EngineHost host,
      Transaction transaction) {
    long nowMillis = transaction.getTimeMillis();
    long sentMillis = command.getSentAtMillis();
    boolean isUncertain =
        command.getProbeMillis() == 0
            ? Math.abs(nowMillis - sentMillis) >= ageMillis
            : host.hasTimeDifference()
                && nowMillis - queueMillis - toReceiverMillis(command, sentMillis, nowMillis)
                    > MAX_ERROR_MILLIS;
    return isUncertain && transaction.getFeatureLevel() >= MIN_PROBE_FEATURE_LEVEL;
  }

  /**
   * Returns the part of a command's time in its receiver's queue that the slot's time certainly
   * includes. It is left out of a probe's round trip, or a long queue would repeat all probes and
   * never shrink.
   */
  public static long getCertainQueueMillis(long measuredMillis) {
    return Math.max(0, measuredMillis - TOLERANCE_MILLIS);
  }

  public static SlotCommand shiftTimes(SlotCommand command, long shiftMillis) {
    if (shiftMillis == 0) {
      return command;
    }
    SlotCommand.Builder shifted =
        command.toBuilder().setSentAtMillis(shiftTime(command.getSentAtMillis(), shiftMillis));
    if (command.hasOpen()) {
      shifted
          .getOpenBuilder()
          .setWaitStartMillis(shiftTime(command.getOpen().getWaitStartMillis(), shiftMillis));
    } else if (command.hasDelivery()) {
      for (DeliveredMessage.Builder message :
          shifted.getDeliveryBuilder().getMessagesBuilderList()) {
        message
            .setMatchTimeMillis(shiftTime(message.getMatchTimeMillis(), shiftMillis))
            .setPublishTimeMillis(shiftTime(message.getPublishTimeMillis(), shiftMillis))
            .setSkippedExpiryMillis(shiftTime(message.getSkippedExpiryMillis(), shiftMillis));
      }
    } else if (command.hasBufferedFromMillis()) {
      shifted.setBufferedFromMillis(shiftTime(command.getBufferedFromMillis(), shiftMillis));
    } else if (command.hasSignal()) {
      ThrownSignal.Builder signal = shifted.getSignalBuilder();
      signal.setThrowTimeMillis(shiftTime(signal.getThrowTimeMillis(), shiftMillis));
    } else if (command.hasHeldSignal() || command.hasSignalRenewal()) {
      ThrownSignal.Builder signal =
          command.hasHeldSignal()
              ? shifted.getHeldSignalBuilder()
              : shifted.getSignalRenewalBuilder();
      signal.setThrowTimeMillis(shiftTime(signal.getThrowTimeMillis(), shiftMillis));
    }
    return shifted.build();
  }

  /** Keeps 0 and the maximum value, which stand for no time and for never. */
  public static long shiftTime(long timeMillis, long shiftMillis) {
    return timeMillis == 0 || timeMillis == Long.MAX_VALUE ? timeMillis : timeMillis + shiftMillis;
  }
}
