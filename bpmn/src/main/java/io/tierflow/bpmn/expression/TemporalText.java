package io.tierflow.bpmn.expression;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.OffsetTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import org.camunda.feel.syntaxtree.Val;
import org.camunda.feel.syntaxtree.ValDate;
import org.camunda.feel.syntaxtree.ValDateTime;
import org.camunda.feel.syntaxtree.ValTime;
import org.camunda.feel.syntaxtree.ZonedTime;
import org.jspecify.annotations.Nullable;
import scala.Option;

/**
 * The stored text of dates and times. The conversion functions restore an equal value from it, with
 * the same offset and zone id.
 */
final class TemporalText {
  private static final char ZONE_SEPARATOR = '@';

  private TemporalText() {}

  static String formatDateTime(ZonedDateTime time) {
    return time.format(DateTimeFormatter.ISO_ZONED_DATE_TIME);
  }

  /**
   * ISO 8601 has no time with a zone id, so such a time has FEEL's form, which implies the zone's
   * standard offset. Another offset, as that of a time taken from a date in summer, precedes the
   * id.
   */
  static String formatTime(ZonedTime time) {
    if (time.zone().isEmpty()) {
      return time.formatToIso();
    }
    ZoneId zone = time.zone().get();
    return time.equals(ZonedTime.of(time.time(), zone))
        ? time.format()
        : time.formatToIso() + ZONE_SEPARATOR + zone.getId();
  }

  /**
   * Reads the stored texts that feel-engine refuses: a time with an offset and a zone id, an offset
   * with seconds, and a year above 9999. Returns null for any text that is not a stored form.
   */
  static @Nullable Val tryParse(String functionName, String text) {
    try {
      return switch (functionName) {
        case "date" -> new ValDate(LocalDate.parse(text));
        case "time" -> {
          ZonedTime time = parseTime(text);
          yield formatTime(time).equals(text) ? new ValTime(time) : null;
        }
        case "date and time" -> {
          ZonedDateTime time = ZonedDateTime.parse(text);
          yield formatDateTime(time).equals(text) ? new ValDateTime(time) : null;
        }
        default -> null;
      };
    } catch (DateTimeException e) {
      return null;
    }
  }

  private static ZonedTime parseTime(String text) {
    int separatorIndex = text.indexOf(ZONE_SEPARATOR);
    if (separatorIndex < 0) {
      return ZonedTime.of(OffsetTime.parse(text));
    }
    OffsetTime time = OffsetTime.parse(text.substring(0, separatorIndex));
    ZoneId zone = ZoneId.of(text.substring(separatorIndex + 1));
    return new ZonedTime(time.toLocalTime(), time.getOffset(), Option.apply(zone));
  }
}
