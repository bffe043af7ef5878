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

  boolean containsFingerprint(int fingerprint) {
    for (int candidate : fingerprints) {
      if (candidate == fingerprint) {
        return true;
      }
    }
    return false;
  }

  static PageSummary decode(RecordReader reader) {
    PageSummary summary =
        new PageSummary(
            reader.readLong(), reader.readLong(), reader.readInt(), new int[reader.readInt()]);
    for (int index = 0; index < summary.fingerprints.length; index++) {
      summary.fingerprints[index] = reader.readFixedInt();
    }
    return summary;
  }

  void encode(RecordWriter writer) {
    writer.writeLong(page);
    writer.writeLong(purgeTimeMillis);
    writer.writeLong(sizeKibibytes);
    writer.writeLong(fingerprints.length);
    for (int fingerprint : fingerprints) {
      writer.writeFixedInt(fingerprint);
    }
  }
}
