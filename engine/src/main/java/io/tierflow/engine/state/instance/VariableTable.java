package io.tierflow.engine.state.instance;

import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordSection;
import io.tierflow.engine.codec.RecordWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Variables in the order of their creation. Every message decodes, searches and encodes a few, for
 * which arrays cost less than a hash map.
 *
 * <p>The stored form is their count, then the name and value of each. A name that the process's
 * expressions use is stored as 1 plus its index among them; any other as 0 and its text.
 */
final class VariableTable {
  private static final int MAX_LINEAR_SEARCH_COUNT = 24;
  private static final int SPARE_COUNT = 4;
  private static final String[] NO_NAMES = {};
  private static final byte[][] NO_VALUES = {};
  private static final int[] NO_CODES = {};
  private static final int UNKNOWN_CODE = -1;

  /** The bytes of a small code and a small length. */
  private static final int FIELD_BYTES = 4;

  private ExecutableProcess process;
  private String[] names = NO_NAMES;

  /** Null where a variable was removed. */
  private byte[] @Nullable [] values = NO_VALUES;

  /** The stored form of each name. */
  private int[] codes = NO_CODES;

  /** The hash code of each name, so that a search touches only the name that it finds. */
  private int[] hashes = NO_CODES;

  private int length;
  private int removedCount;
  private @Nullable Map<String, Integer> indexesByName;

  VariableTable(RecordSection packed, ExecutableProcess process) {
    this.process = process;
    if (packed.isEmpty()) {
      return;
    }
    RecordReader reader = new RecordReader(packed);
    length = reader.readInt();
    names = new String[length + 1];
    values = new byte[names.length][];
    codes = new int[names.length];
    hashes = new int[names.length];
    for (int index = 0; index < length; index++) {
      int code = reader.readInt();
      codes[index] = code;
      names[index] = code == 0 ? reader.readName() : process.getReferencedVariableName(code - 1);
      hashes[index] = names[index].hashCode();
      values[index] = reader.readByteArray();
    }
  }

  void migrateTo(ExecutableProcess target) {
    process = target;
    Arrays.fill(codes, UNKNOWN_CODE);
  }

  int getVariableCount() {
    return length - removedCount;
  }

  /** Returns the exclusive bound of the indexes, which include those of removed variables. */
  int getEndIndex() {
    return length;
  }

  String getName(int index) {
    return names[index];
  }

  /** Returns null if the variable was removed. */
  byte @Nullable [] getValue(int index) {
    return values[index];
  }

  /** Returns whether an expression of the process reads the variable. */
  boolean isReferenced(int index) {
    return getCode(index) > 0;
  }

  byte @Nullable [] findValue(String name) {
    int index = findIndex(name);
    return index < 0 ? null : values[index];
  }

  /** Returns the replaced value. A null {@code value} removes the variable. */
  byte @Nullable [] putValue(String name, byte @Nullable [] value) {
    int index = findIndex(name);
    return setValue(index < 0 ? addName(name) : index, value);
  }

  /** Like {@link #putValue}. */
  byte @Nullable [] setValue(int index, byte @Nullable [] value) {
    byte[] previous = values[index];
    values[index] = value;
    removedCount += (value == null ? 1 : 0) - (previous == null ? 1 : 0);
    return previous;
  }

  void copyTo(Map<String, byte[]> target) {
    for (int index = 0; index < length; index++) {
      byte[] value = values[index];
      if (value != null) {
        target.put(names[index], value);
      }
    }
  }

  /** Writes the stored form as a section of {@code owner}. */
  void writeSection(RecordWriter owner) {
    if (getVariableCount() == 0) {
      owner.writeSection(RecordSection.EMPTY);
    } else {
      RecordWriter writer = owner.beginSection(0);
      writeVariables(writer);
      owner.endSection(writer);
    }
  }

  RecordSection packVariables(int featureLevel) {
    if (getVariableCount() == 0) {
      return RecordSection.EMPTY;
    }
    int capacityBytes = RecordWriter.MAX_VARINT_BYTES;
    for (int index = 0; index < length; index++) {
      byte[] value = values[index];
      if (value != null) {
        capacityBytes +=
            FIELD_BYTES + value.length + (isReferenced(index) ? 0 : names[index].length());
      }
    }
    RecordWriter writer = new RecordWriter(featureLevel, capacityBytes);
    writeVariables(writer);
    return writer.toSection();
  }

  private void writeVariables(RecordWriter writer) {
    writer.writeLong(getVariableCount());
    for (int index = 0; index < length; index++) {
      byte[] value = values[index];
      if (value != null) {
        writer.writeLong(getCode(index));
        if (codes[index] == 0) {
          writer.writeString(names[index]);
        }
        writer.writeByteArray(value);
      }
    }
  }

  private int getCode(int index) {
    if (codes[index] == UNKNOWN_CODE) {
      codes[index] = process.getReferencedVariableIndex(names[index]) + 1;
    }
    return codes[index];
  }

  private int findIndex(String name) {
    if (length > MAX_LINEAR_SEARCH_COUNT) {
      return getIndexesByName().getOrDefault(name, -1);
    }
    int hash = name.hashCode();
    for (int index = 0; index < length; index++) {
      if (hashes[index] == hash && names[index].equals(name)) {
        return index;
      }
    }
    return -1;
  }

  private Map<String, Integer> getIndexesByName() {
    if (indexesByName == null) {
      indexesByName = HashMap.newHashMap(length);
      for (int index = 0; index < length; index++) {
        indexesByName.put(names[index], index);
      }
    }
    return indexesByName;
  }

  /** Adds a variable in the removed state, and returns its index. */
  private int addName(String name) {
    if (length == names.length) {
      growArrays();
    }
    names[length] = name;
    codes[length] = UNKNOWN_CODE;
    hashes[length] = name.hashCode();
    if (indexesByName != null) {
      indexesByName.put(name, length);
    }
    removedCount++;
    return length++;
  }

  /** Arrays.copyOf would create the first two by reflection. See journal/leader-cost.md. */
  private void growArrays() {
    String[] oldNames = names;
    byte[] @Nullable [] oldValues = values;
    names = new String[2 * length + SPARE_COUNT];
    values = new byte[names.length][];
    codes = Arrays.copyOf(codes, names.length);
    hashes = Arrays.copyOf(hashes, names.length);
    System.arraycopy(oldNames, 0, names, 0, length);
    System.arraycopy(oldValues, 0, values, 0, length);
  }
}
