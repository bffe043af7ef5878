package io.tierflow.archive;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names a backup, as in {@code 20270110-014230-8f3a9c21d4e5f607-1234}.
 *
 * @param startTime in UTC. It follows the errors of the control leader's clock.
 * @param checkpoint at the start. It orders the backups of one cluster.
 */
public record BackupId(String startTime, long clusterId, long checkpoint) {
  private static final Pattern PATTERN =
      Pattern.compile("(\\d{8}-\\d{6})-([0-9a-f]{16})-([1-9]\\d{0,17})");
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd-HHmmss", Locale.ROOT).withZone(ZoneOffset.UTC);

  public static BackupId create(long startMillis, long clusterId, long checkpoint) {
    return new BackupId(
        TIME_FORMAT.format(Instant.ofEpochMilli(startMillis)), clusterId, checkpoint);
  }

  public static Optional<BackupId> parse(String text) {
    Matcher matcher = PATTERN.matcher(text);
    return matcher.matches()
        ? Optional.of(
            new BackupId(
                matcher.group(1),
                Long.parseUnsignedLong(matcher.group(2), 16),
                Long.parseLong(matcher.group(3))))
        : Optional.empty();
  }

  /** Returns the start time, rounded down to a second. */
  long getStartMillis() {
    return TIME_FORMAT.parse(startTime, Instant::from).toEpochMilli();
  }

  /** Whether the same cluster began this backup before {@code other}. */
  boolean precedes(BackupId other) {
    return clusterId == other.clusterId && checkpoint < other.checkpoint;
  }

  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%s-%016x-%d", startTime, clusterId, checkpoint);
  }
}
