package io.tierflow.engine.state.message;

import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordWriter;

/** What a channel's record holds about a page, so that deduplication and purging need no read. */
final class PageSummary {
  final long page;
  final long purgeTimeMillis;
  final int sizeKibibytes;
  private final int[] fingerprints;

  PageSummary(long page, long purgeTimeMillis, int sizeKibibytes, int[] fingerprints) {
    this.page = page;
    this.purgeTimeMillis = purgeTimeMillis;
    this.sizeKibibytes = sizeKibibytes;
    this.fingerprints = fingerprints;
  }

  PageSummary withPurgeTime(long timeMillis) {
    return new PageSummary(page, timeMillis, sizeKibibytes, fingerprints);
  }

  /** Compares the low 16 bits, which are all that record version 5 stores. */
  boolean containsFingerprint(int fingerprint) {
    for (int candidate : fingerprints) {
      if ((short) candidate == (short) fingerprint) {
        return true;
      }
    }
    return false;
  }

  /** The parameters are those of {@link #encode}. */
  static PageSummary decode(RecordReader reader, long nextPage, long nextMillis) {
    boolean isCompact = reader.getVersion() >= 5;
    long page = isCompact ? nextPage - 1 - reader.readLong() : reader.readLong();
    long purgeTimeMillis = isCompact ? nextMillis - reader.readSignedLong() : reader.readLong();
    PageSummary summary =
        new PageSummary(page, purgeTimeMillis, reader.readInt(), new int[reader.readInt()]);
    for (int index = 0; index < summary.fingerprints.length; index++) {
      summary.fingerprints[index] = isCompact ? reader.readFixedShort() : reader.readFixedInt();
    }
    return summary;
  }

  /** From record version 5, the page and the purge time are relative to the parameters. */
  void encode(RecordWriter writer, long nextPage, long nextMillis) {
    boolean isCompact = writer.getVersion() >= 5;
    if (isCompact) {
      writer.writeLong(nextPage - 1 - page);
      writer.writeSignedLong(nextMillis - purgeTimeMillis);
    } else {
      writer.writeLong(page);
      writer.writeLong(purgeTimeMillis);
    }
    writer.writeLong(sizeKibibytes);
    writer.writeLong(fingerprints.length);
    for (int fingerprint : fingerprints) {
      if (isCompact) {
        writer.writeFixedShort(fingerprint);
      } else {
        writer.writeFixedInt(fingerprint);
      }
    }
  }
}
