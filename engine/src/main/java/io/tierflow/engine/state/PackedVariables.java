package io.tierflow.engine.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The stored form of variables: for each, the length and UTF-8 bytes of its name, then those of its
 * value, with varint lengths. A message per variable would allocate three times as much.
 */
final class PackedVariables {

  private PackedVariables() {}

  static Map<String, byte[]> unpackVariables(ByteString packed) {
    Map<String, byte[]> variables = new LinkedHashMap<>();
    if (packed.isEmpty()) {
      return variables;
    }
    CodedInputStream input = packed.newCodedInput();
    try {
      while (!input.isAtEnd()) {
        variables.put(input.readString(), input.readByteArray());
      }
    } catch (IOException e) {
      throw new IllegalStateException("Stored variables are malformed", e);
    }
    return variables;
  }

  static ByteString packVariables(Map<String, byte[]> variables) {
    int size = 0;
    for (Map.Entry<String, byte[]> variable : variables.entrySet()) {
      size += CodedOutputStream.computeStringSizeNoTag(variable.getKey());
      size += CodedOutputStream.computeByteArraySizeNoTag(variable.getValue());
    }
    byte[] packed = new byte[size];
    CodedOutputStream output = CodedOutputStream.newInstance(packed);
    try {
      for (Map.Entry<String, byte[]> variable : variables.entrySet()) {
        output.writeStringNoTag(variable.getKey());
        output.writeByteArrayNoTag(variable.getValue());
      }
    } catch (IOException e) {
      throw new IllegalStateException("Variables exceed their computed size of " + size, e);
    }
    return UnsafeByteOperations.unsafeWrap(packed);
  }
}
