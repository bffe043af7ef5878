package io.tierflow.engine.state.message;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordDelta;
import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordSection;
import io.tierflow.engine.codec.RecordWriter;
import io.tierflow.engine.state.SlotRecords;

/**
 * Stores the bytes of a {@link Mailbox} as a base record and at most one delta record, so that a
 * step writes about what has changed since the base. The delta's key is the base's and a 0. The two
 * are then in one block once they are merged. See journal/bytes-per-message.md.
 *
 * <p>Invariant: a delta exists only beside the base for which it was written, and only if {@link
 * #mayHaveDelta} holds for that base. That condition is part of the stored format.
 */
final class MailboxRecords {
  private static final int MIN_DELTA_VERSION = 5;
  private static final int MIN_BASE_BYTES = 256;

  /** A delta must repay the read of a second record. */
  private static final int MIN_SAVED_BYTES = 128;

  /** A delta of up to this fraction of its mailbox wastes too little to be worth measuring. */
  private static final int SMALL_DELTA_DIVISOR = 4;

  private static final int DELTA_CAPACITY_BYTES = 192;
  private static final ByteString DELTA_SUFFIX = ByteString.copyFrom(new byte[1]);

  private final Transaction transaction;
  private final ByteString key;
  private final RecordSection base;
  private final RecordSection contents;
  private final boolean hasDelta;

  /** By how much the deltas of this base have exceeded those from their preceding states. */
  private final long wastedBytes;

  MailboxRecords(SlotRecords state, ByteString key) {
    this.transaction = state.getTransaction();
    this.key = key;
    this.base = readRecord(state, key);
    RecordSection delta =
        mayHaveDelta() ? readRecord(state, createDeltaKey(key)) : RecordSection.EMPTY;
    this.hasDelta = !delta.isEmpty();
    if (hasDelta) {
      RecordReader reader = new RecordReader(delta);
      this.contents = RecordDelta.applyDelta(base, reader);
      this.wastedBytes = reader.readLong();
    } else {
      this.contents = base;
      this.wastedBytes = 0;
    }
  }

  static ByteString createDeltaKey(ByteString key) {
    return key.concat(DELTA_SUFFIX);
  }

  static boolean isDeltaKey(ByteString key) {
    return key.size() > KeyBuilder.skipString(key, KeyBuilder.HEADER_BYTES);
  }

  /** Returns the stored mailbox, which is empty if there is none. */
  RecordSection getContents() {
    return contents;
  }

  /** Writes {@code updated} unless it is stored. With {@code needsBase}, it becomes the base. */
  void putContents(RecordSection updated, boolean needsBase) {
    if (updated.hasSameBytes(contents) || (!needsBase && tryPutDelta(updated))) {
      return;
    }
    transaction.put(key, updated.copyToByteString());
    deleteDelta();
  }

  void deleteRecords() {
    if (!base.isEmpty()) {
      transaction.delete(key);
      deleteDelta();
    }
  }

  /**
   * Each delta repeats the lasting changes of the earlier ones. A new base is due once those
   * repeats have cost as much as it does, or if a third of the base is obsolete.
   */
  private boolean tryPutDelta(RecordSection updated) {
    if (!mayHaveDelta() || 2L * base.length > 3L * updated.length) {
      return false;
    }
    RecordWriter writer = encodeDelta(base, updated);
    int deltaBytes = writer.toSection().length;
    int savedBytes = updated.length - deltaBytes;
    if (savedBytes < MIN_SAVED_BYTES || updated.length > RecordDelta.MAX_BASE_BYTES) {
      return false;
    }
    long totalWastedBytes = wastedBytes;
    if (hasDelta && deltaBytes > updated.length / SMALL_DELTA_DIVISOR) {
      int changedBytes = encodeDelta(contents, updated).toSection().length;
      totalWastedBytes += Math.max(0, deltaBytes - changedBytes);
    }
    if (totalWastedBytes >= savedBytes) {
      return false;
    }
    writer.writeLong(totalWastedBytes);
    transaction.put(createDeltaKey(key), writer.toSection().copyToByteString());
    return true;
  }

  private RecordWriter encodeDelta(RecordSection previous, RecordSection updated) {
    RecordWriter writer = new RecordWriter(transaction.getFeatureLevel(), DELTA_CAPACITY_BYTES);
    RecordDelta.writeDelta(previous, updated, writer);
    return writer;
  }

  private void deleteDelta() {
    if (hasDelta) {
      transaction.delete(createDeltaKey(key));
    }
  }

  /** The feature level never goes back, so such a base also proves that it permits a delta. */
  private boolean mayHaveDelta() {
    return base.length >= MIN_BASE_BYTES
        && base.length <= RecordDelta.MAX_BASE_BYTES
        && new RecordReader(base).getVersion() >= MIN_DELTA_VERSION;
  }

  private static RecordSection readRecord(SlotRecords state, ByteString key) {
    state.getBudget().chargeRead();
    ByteString bytes = state.getTransaction().get(key);
    return bytes == null ? RecordSection.EMPTY : RecordSection.of(bytes);
  }
}
