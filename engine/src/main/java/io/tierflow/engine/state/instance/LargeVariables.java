package io.tierflow.engine.state.instance;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.state.SlotRecords;
import io.tierflow.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * The variables of one scope that have a record each. The scope holds a reference in place of the
 * value: a zero byte, which starts no JSON value, and the value's size. The references that version
 * 0.1.0 wrote are empty, so their records must be measured or loaded.
 */
final class LargeVariables {
  static final int UNKNOWN_SIZE = -1;

  /** The work of building a key and adding a mutation. */
  private static final int RECORD_COST = 32;

  private final SlotRecords state;
  private final long scopeKey;
  private final Map<String, byte[]> loadedValues = new HashMap<>();

  LargeVariables(SlotRecords state, long scopeKey) {
    this.state = state;
    this.scopeKey = scopeKey;
  }

  static boolean isReference(byte[] value) {
    return value.length == 0 || value[0] == 0;
  }

  /** Returns the size of a value or of the one that it refers to, or {@link #UNKNOWN_SIZE}. */
  static int getSize(byte[] value) {
    if (value.length == 0) {
      return UNKNOWN_SIZE;
    }
    return isReference(value) ? ByteBuffer.wrap(value).getInt(1) : value.length;
  }

  /** Returns a reference with the size of a value, which need not be stored. */
  static byte[] createReference(int size) {
    return ByteBuffer.allocate(1 + Integer.BYTES).putInt(1, size).array();
  }

  byte[] loadValue(String name, byte[] reference) {
    byte[] value = loadedValues.get(name);
    if (value == null) {
      int size = getSize(reference);
      state.getTransaction().reserveMemory(size == UNKNOWN_SIZE ? Limits.MAX_PAYLOAD_BYTES : size);
      value = requireNonNull(state.getTransaction().get(createKey(name))).toByteArray();
      loadedValues.put(name, value);
    }
    return value;
  }

  void prefetchValue(String name) {
    state.getTransaction().prefetchKey(createKey(name));
  }

  /** Returns the reference to {@code value}. */
  byte[] storeValue(String name, byte[] value) {
    state.getTransaction().put(createKey(name), UnsafeByteOperations.unsafeWrap(value));
    return createReference(value.length);
  }

  void deleteValue(String name) {
    state.getTransaction().delete(createKey(name));
  }

  ByteString createKey(String name) {
    state.getBudget().chargeWork(RECORD_COST);
    return state.startKey(RecordKind.LARGE_VARIABLE).addLong(scopeKey).addString(name).build();
  }
}
