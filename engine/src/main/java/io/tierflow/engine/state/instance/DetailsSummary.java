package io.tierflow.engine.state.instance;

import com.google.protobuf.WireFormat;
import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordSection;
import io.tierflow.engine.schema.ElementDetails;
import io.tierflow.engine.schema.TimerRecord;

/**
 * What one pass over the tags of serialized {@link ElementDetails} finds. Each message tests a few
 * fields of its enclosing scopes, which nearly always lack them.
 *
 * @param fieldMask has the bit of each present field's number, modulo 64
 * @param firstDueMillis the earliest due time of a timer
 */
record DetailsSummary(long fieldMask, long firstDueMillis) {
  private static final DetailsSummary EMPTY = new DetailsSummary(0, Long.MAX_VALUE);

  /** {@link Version3TimeMigration} must see these fields whenever any other is read. */
  private static final long LEGACY_MASK =
      1L << ElementDetails.LEGACY_MIN_END_MILLIS_FIELD_NUMBER
          | 1L << ElementDetails.LEGACY_MIN_START_MILLIS_FIELD_NUMBER
          | 1L << ElementDetails.LEGACY_JOIN_ARRIVALS_FIELD_NUMBER;

  static DetailsSummary scanDetails(RecordSection details) {
    if (details.isEmpty()) {
      return EMPTY;
    }
    long fieldMask = 0;
    long firstDueMillis = Long.MAX_VALUE;
    for (RecordReader reader = new RecordReader(details); reader.hasRemaining(); ) {
      int tag = reader.readInt();
      fieldMask |= 1L << WireFormat.getTagFieldNumber(tag);
      if (WireFormat.getTagFieldNumber(tag) == ElementDetails.TIMERS_FIELD_NUMBER) {
        firstDueMillis = Math.min(firstDueMillis, findDueMillis(reader.readSection()));
      } else {
        skipValue(reader, tag);
      }
    }
    return new DetailsSummary(fieldMask, firstDueMillis);
  }

  /** Returns false if parsing the details has no effect, and finds no field {@code fieldNumber}. */
  boolean mayAffect(int fieldNumber) {
    return (fieldMask & (1L << fieldNumber | LEGACY_MASK)) != 0;
  }

  boolean mayHaveDueTimer(long millis) {
    return firstDueMillis <= millis || (fieldMask & LEGACY_MASK) != 0;
  }

  private static long findDueMillis(RecordSection timer) {
    for (RecordReader reader = new RecordReader(timer);
        !timer.isEmpty() && reader.hasRemaining(); ) {
      int tag = reader.readInt();
      if (WireFormat.getTagFieldNumber(tag) == TimerRecord.DUE_MILLIS_FIELD_NUMBER) {
        return reader.readLong();
      }
      skipValue(reader, tag);
    }
    return 0;
  }

  private static void skipValue(RecordReader reader, int tag) {
    switch (WireFormat.getTagWireType(tag)) {
      case WireFormat.WIRETYPE_VARINT -> reader.readLong();
      case WireFormat.WIRETYPE_FIXED64 -> reader.skipBytes(Long.BYTES);
      case WireFormat.WIRETYPE_FIXED32 -> reader.skipBytes(Integer.BYTES);
      default -> reader.skipBytes(reader.readInt());
    }
  }
}
