package io.tierflow.cli;

import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import picocli.CommandLine;

/** Parses a point in time to Unix milliseconds. It needs an offset, since zones differ. */
final class TimeConverter implements CommandLine.ITypeConverter<Long> {
  static final String DESCRIPTION =
      "The newest point up to this time, such as 2027-01-10T04:30:00Z. Default: the newest point, or the named backup alone.";

  @Override
  public Long convert(String value) {
    try {
      return Math.max(1, OffsetDateTime.parse(value).toInstant().toEpochMilli());
    } catch (DateTimeParseException | ArithmeticException invalid) {
      throw new CommandLine.TypeConversionException(
          "'%s' is no time with an offset, such as 2027-01-10T04:30:00Z or 2027-01-10T05:30:00+01:00"
              .formatted(value));
    }
  }
}
