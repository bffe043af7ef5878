package io.tierflow.engine.state.instance;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordSection;
import io.tierflow.engine.codec.RecordWriter;
import io.tierflow.engine.schema.CompletionRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * The stored form of the request records that an instance holds for its job completions: the
 * earliest expiry, their count, and each one's request id and expiry. A message copies the section
 * after reading only the first field.
 */
final class InlineCompletions {
  private InlineCompletions() {}

  static boolean hasExpiredRecord(RecordSection stored, long nowMillis) {
    return !stored.isEmpty() && new RecordReader(stored).readLong() <= nowMillis;
  }

  static List<CompletionRecord> decodeRecords(RecordSection stored) {
    RecordReader reader = new RecordReader(stored);
    long firstExpiryMillis = reader.readLong();
    int count = reader.readInt();
    List<CompletionRecord> records = new ArrayList<>(count + 1);
    for (int index = 0; index < count; index++) {
      ByteString requestId = reader.readByteString();
      records.add(
          CompletionRecord.newBuilder()
              .setRequestId(requestId)
              .setExpiryMillis(firstExpiryMillis + reader.readLong())
              .build());
    }
    return records;
  }

  static void writeSection(List<CompletionRecord> records, RecordWriter owner) {
    if (records.isEmpty()) {
      owner.writeSection(RecordSection.EMPTY);
      return;
    }
    long firstExpiryMillis = Long.MAX_VALUE;
    for (CompletionRecord record : records) {
      firstExpiryMillis = Math.min(firstExpiryMillis, record.getExpiryMillis());
    }
    RecordWriter writer = owner.beginSection(0);
    writer.writeLong(firstExpiryMillis);
    writer.writeLong(records.size());
    for (CompletionRecord record : records) {
      writer.writeByteString(record.getRequestId());
      writer.writeLong(record.getExpiryMillis() - firstExpiryMillis);
    }
    owner.endSection(writer);
  }
}
