package io.tierflow.storage.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.storage.disk.Lz4;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Compresses each entry with a dictionary, which is a copy of the first entries of its segment. An
 * entry thus shrinks as much as a large batch would, is still read alone, and depends on no other
 * segment. Confined to the writer. See journal/log-compression.md.
 */
final class EntryCompressor {
  private static final int MAX_DICTIONARY_BYTES = 32 << 10;

  /** The payload's field adds a tag and a length. */
  static final int MAX_DICTIONARY_RECORD_BYTES =
      LogFormat.RECORD_HEADER_BYTES + 4 + MAX_DICTIONARY_BYTES;

  /** A smaller payload saves less than it costs to copy the compressor's state. */
  private static final int MIN_PAYLOAD_BYTES = 128;

  private final Lz4.DictionaryCompressor lz4 = new Lz4.DictionaryCompressor(MAX_DICTIONARY_BYTES);

  /** The dictionary. It is in the segment and in {@link #lz4} once it is full. */
  private final ByteBuffer sample = ByteBuffer.allocate(MAX_DICTIONARY_BYTES);

  private byte[] output = new byte[MAX_DICTIONARY_BYTES];
  private long sequence;

  /** It is 0 while the segment has no dictionary. */
  private long dictionaryOffset;

  /**
   * Call before each batch of {@code segment}. Returns a dictionary that must be the batch's first
   * record, or null if none is due.
   */
  @Nullable LogRecord startBatch(Segment segment) {
    if (segment.getSequence() != sequence) {
      sequence = segment.getSequence();
      dictionaryOffset = 0;
      sample.clear().limit(Math.min(MAX_DICTIONARY_BYTES, segment.header.allocatedBytes() / 16));
    }
    if (dictionaryOffset != 0 || sample.hasRemaining()) {
      return null;
    }
    dictionaryOffset = segment.endOffset + LogFormat.BATCH_HEADER_BYTES;
    lz4.loadDictionary(MemorySegment.ofBuffer(sample.slice(0, sample.limit())));
    BytesValue payload = BytesValue.of(ByteString.copyFrom(sample.array(), 0, sample.limit()));
    // The position tells it from a dictionary that a recycled file had at the same offset.
    return new LogRecord(
        RecordType.DICTIONARY, 0, segment.toPosition(dictionaryOffset), 0, payload);
  }

  /** Appends {@code record} to {@code target}, in at most its plain size. */
  void encodeRecord(ByteBuffer target, LogRecord record) {
    int start = target.position();
    LogFormat.encodeRecord(target, record);
    int payloadBytes = record.getSizeBytes() - LogFormat.RECORD_HEADER_BYTES;
    // A recovery parses configurations, and has no dictionary.
    if (!(record.payload() instanceof LogEntry entry && entry.hasMutations())
        || payloadBytes < MIN_PAYLOAD_BYTES) {
      return;
    }
    ByteBuffer payload = target.slice(start + LogFormat.RECORD_HEADER_BYTES, payloadBytes);
    if (dictionaryOffset == 0) {
      sample.put(payload.limit(Math.min(payloadBytes, sample.remaining())));
      return;
    }
    int maxBytes = payloadBytes - payloadBytes / 16 - LogFormat.COMPRESSION_HEADER_BYTES;
    if (output.length < maxBytes) {
      output = new byte[2 * Integer.highestOneBit(maxBytes)];
    }
    int sequenceBytes =
        lz4.compressBytes(
            MemorySegment.ofBuffer(payload), MemorySegment.ofArray(output).asSlice(0, maxBytes));
    if (sequenceBytes > 0) {
      LogFormat.replacePayload(
          target.position(start), dictionaryOffset, ByteBuffer.wrap(output, 0, sequenceBytes));
    }
  }
}
