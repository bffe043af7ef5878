package io.tierflow.engine.outbox;

import static io.tierflow.engine.outbox.OutboxRecords.getBoundMillis;

import com.google.protobuf.ByteString;
import io.tierflow.engine.schema.OutboxRecord;
import org.jspecify.annotations.Nullable;

/** What an {@link Outbox} keeps on the heap for one stored entry. */
final class TrackedEntry {
  static final long NOT_SENT = Long.MIN_VALUE;

  final ByteString key;
  final int targetSlot;
  final int sizeBytes;
  final long trackedAtMillis;
  long purgeBoundMillis;
  Target target;
  @Nullable Window window;
  long timeoutMillis;
  long firstSentMillis = NOT_SENT;
  long lastSentMillis;
  long resendAtMillis;
  long queueSequence = -1;
  boolean isResending;

  TrackedEntry(ByteString key, OutboxRecord record, Target target, long trackedAtMillis) {
    this.target = target;
    this.key = key;
    this.targetSlot = record.getTargetSlot();
    this.sizeBytes = record.getSerializedSize();
    this.purgeBoundMillis = getBoundMillis(record);
    this.trackedAtMillis = trackedAtMillis;
  }
}
