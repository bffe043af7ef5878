package io.tierflow.partition.commit;

import io.tierflow.protocol.schema.PartitionHeader;
import java.util.stream.LongStream;

/**
 * Separates a downtime that no uptime has measured from a lag of the stored calendar time. The wall
 * clocks show only their sum, after a reboot of all machines as after a restore. See
 * journal/verified-downtime.md.
 */
final class StoredTimeLag {
  /** The calendar time may be behind by any amount. */
  static final long UNKNOWN = -1;

  private StoredTimeLag() {}

  /** Returns 0 for a confirmed time, and {@link #UNKNOWN} for an unconfirmed one below level 5. */
  static long readLagMillis(PartitionHeader stored) {
    if (!stored.getIsTimeUnconfirmed()) {
      return 0;
    }
    return stored.hasLagMillis() ? stored.getLagMillis() : UNKNOWN;
  }

  /**
   * Returns the part of {@code stepMillis} that is no downtime for a slot with {@code
   * offsetMillis}. The stored time may be behind by the lag that its leader has seen, or by a step
   * back, whoever has vouched for it. A smaller step refutes either. Otherwise the larger one
   * counts, so that no duration ends early.
   *
   * @param stepMillis the verified time less the stored one, above 0
   */
  static long findLagMillis(PartitionHeader stored, long offsetMillis, long stepMillis) {
    long lagMillis = readLagMillis(stored);
    if (lagMillis == UNKNOWN) {
      return stepMillis;
    }
    long maxLagMillis =
        LongStream.of(lagMillis, offsetMillis)
            .filter(millis -> millis <= stepMillis + PartitionClock.TOLERANCE_MILLIS)
            .reduce(0, Math::max);
    return Math.min(maxLagMillis, stepMillis);
  }
}
