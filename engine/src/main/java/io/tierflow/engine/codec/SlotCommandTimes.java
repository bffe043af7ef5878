package io.tierflow.engine.codec;

import io.tierflow.engine.schema.DeliveredMessage;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.schema.ThrownSignal;

/**
 * Converts the times in a command between slots. They travel as calendar times, because the two
 * slots can have different time offsets.
 */
public final class SlotCommandTimes {
  private SlotCommandTimes() {}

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
    }
    return shifted.build();
  }

  /** Keeps 0 and the maximum value, which stand for no time and for never. */
  public static long shiftTime(long timeMillis, long shiftMillis) {
    return timeMillis == 0 || timeMillis == Long.MAX_VALUE ? timeMillis : timeMillis + shiftMillis;
  }
}
