package io.tierflow.engine.state.message;

import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordWriter;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.schema.SkippedRange;
import java.util.ArrayList;
import java.util.List;

/** The stored fields of a {@link MessageCursor}. */
public final class ConsumerCursor {
  /** Earlier messages are consumed, unless they are in a skipped range. */
  long position;

  /** The subscriber whose delivery is in the outbox, or 0. */
  long pendingSubscriberKey;

  /** Disjoint, in ascending order and below {@link #position}. */
  final List<SkippedRange> skippedRanges = new ArrayList<>(0);

  ConsumerCursor() {}

  public long getPosition() {
    return position;
  }

  public long getPendingSubscriberKey() {
    return pendingSubscriberKey;
  }

  void decode(RecordReader reader) {
    position = reader.readLong();
    pendingSubscriberKey = reader.readKey();
    for (int remaining = reader.readInt(); remaining > 0; remaining--) {
      skippedRanges.add(Records.parseRecord(SkippedRange.parser(), reader.readByteString()));
    }
  }

  void encode(RecordWriter writer) {
    writer.writeLong(position);
    writer.writeKey(pendingSubscriberKey);
    writer.writeLong(skippedRanges.size());
    for (int index = 0; index < skippedRanges.size(); index++) {
      writer.writeMessage(skippedRanges.get(index));
    }
  }
}
