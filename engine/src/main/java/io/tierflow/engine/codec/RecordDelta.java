package io.tierflow.engine.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Encodes a record as edits of a base record.
 *
 * <p>A delta is the record's length, 16 bits of the base's CRC-32C, and the edits. An edit is a
 * token, literal bytes and, unless the record is complete, the length of a copy from the base. The
 * token is the number of literal bytes times 8, plus a code for the copy's shift: its offset in the
 * base minus the offset that it would have if the literals had replaced as many bytes. The codes 0
 * to 6 stand for the shifts -3 to 3. With the code 7, the shift follows the literals.
 */
public final class RecordDelta {
  /** Offsets in the base fit a char. */
  public static final int MAX_BASE_BYTES = 1 << 15;

  private static final int SHIFT_CODE_BITS = 3;
  private static final int EXPLICIT_SHIFT_CODE = 7;
  private static final int MAX_CODED_SHIFT = 3;

  /** A shorter copy saves nothing over its token, its shift and its length. */
  private static final int MIN_EXPLICIT_COPY_BYTES = 7;

  private static final int HASH_MULTIPLIER = 0x9E3779B1;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** Scratch memory, which holds no state between two calls. */
  private static final ThreadLocal<char[]> OFFSET_TABLES =
      ThreadLocal.withInitial(() -> new char[2 * MAX_BASE_BYTES]);

  private RecordDelta() {}

  /** {@code base} must have from 4 to {@link #MAX_BASE_BYTES} bytes. */
  public static void writeDelta(RecordSection base, RecordSection record, RecordWriter writer) {
    writer.writeLong(record.length);
    writer.writeFixedShort(computeChecksum(base));
    int hashShift = Integer.numberOfLeadingZeros(base.length - 1) - 1;
    char[] offsetsByHash = indexBase(base, hashShift);
    int literalStart = 0;
    // The offset in the base minus that in the record, at the last copy.
    int displacement = 0;
    int position = 0;
    while (position + Integer.BYTES <= record.length) {
      int bytes = readInt(record, position);
      int match = position + displacement;
      if (!containsAt(base, match, bytes)) {
        match = offsetsByHash[bytes * HASH_MULTIPLIER >>> hashShift];
        if (readInt(base, match) != bytes) {
          position++;
          continue;
        }
      }
      int shift = match - position - displacement;
      int start = position;
      while (start > literalStart
          && match > 0
          && base.array[base.offset + match - 1] == record.array[record.offset + start - 1]) {
        start--;
        match--;
      }
      int copyBytes = countEqualBytes(base, match, record, start);
      boolean isExplicit = Math.abs(shift) > MAX_CODED_SHIFT;
      if (isExplicit && copyBytes < MIN_EXPLICIT_COPY_BYTES) {
        position++;
        continue;
      }
      int shiftCode = isExplicit ? EXPLICIT_SHIFT_CODE : shift + MAX_CODED_SHIFT;
      writeLiterals(record, literalStart, start, shiftCode, writer);
      if (isExplicit) {
        writer.writeSignedLong(shift);
      }
      writer.writeLong(copyBytes);
      displacement += shift;
      position = start + copyBytes;
      literalStart = position;
    }
    if (literalStart < record.length) {
      writeLiterals(record, literalStart, record.length, 0, writer);
    }
  }

  /** Throws if the delta was not written for {@code base}, as far as its checksum can tell. */
  public static RecordSection applyDelta(RecordSection base, RecordReader reader) {
    byte[] record = new byte[reader.readInt()];
    if (reader.readFixedShort() != computeChecksum(base)) {
      throw new IllegalStateException(
          "A stored delta has another checksum than its base of " + base.length + " bytes");
    }
    int displacement = 0;
    int position = 0;
    while (position < record.length) {
      int token = reader.readInt();
      int literalBytes = token >>> SHIFT_CODE_BITS;
      reader.readRawBytes(record, position, literalBytes);
      position += literalBytes;
      if (position < record.length) {
        int shiftCode = token & EXPLICIT_SHIFT_CODE;
        displacement +=
            shiftCode == EXPLICIT_SHIFT_CODE
                ? Math.toIntExact(reader.readSignedLong())
                : shiftCode - MAX_CODED_SHIFT;
        int copyBytes = reader.readInt();
        System.arraycopy(
            base.array, base.offset + position + displacement, record, position, copyBytes);
        position += copyBytes;
      }
    }
    return new RecordSection(record, 0, record.length);
  }

  /** Returns an offset in {@code base} for each hash of four bytes. */
  private static char[] indexBase(RecordSection base, int hashShift) {
    char[] offsetsByHash = OFFSET_TABLES.get();
    Arrays.fill(offsetsByHash, 0, 1 << (Integer.SIZE - hashShift), (char) 0);
    for (int offset = base.length - Integer.BYTES; offset > 0; offset--) {
      offsetsByHash[readInt(base, offset) * HASH_MULTIPLIER >>> hashShift] = (char) offset;
    }
    return offsetsByHash;
  }

  private static void writeLiterals(
      RecordSection record, int start, int end, int shiftCode, RecordWriter writer) {
    writer.writeLong((long) (end - start) << SHIFT_CODE_BITS | shiftCode);
    writer.writeRawBytes(record.array, record.offset + start, end - start);
  }

  private static int countEqualBytes(
      RecordSection base, int baseStart, RecordSection record, int recordStart) {
    int mismatch =
        Arrays.mismatch(
            base.array,
            base.offset + baseStart,
            base.offset + base.length,
            record.array,
            record.offset + recordStart,
            record.offset + record.length);
    return mismatch < 0 ? record.length - recordStart : mismatch;
  }

  private static boolean containsAt(RecordSection base, int offset, int bytes) {
    return offset + Integer.BYTES <= base.length && readInt(base, offset) == bytes;
  }

  private static int readInt(RecordSection section, int offset) {
    return (int) INTS.get(section.array, section.offset + offset);
  }

  private static short computeChecksum(RecordSection base) {
    CRC32C checksum = new CRC32C();
    checksum.update(base.array, base.offset, base.length);
    return (short) checksum.getValue();
  }
}
