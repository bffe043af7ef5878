package io.tierflow.engine.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;

/**
 * The fields of an element that every step uses, and their encoding. The other fields stay
 * serialized in {@link #details} until they are needed.
 *
 * <p>The encoding is the sequence of fields as varints and length-prefixed byte strings. A key is
 * stored as its distance from the instance's key plus 1, and 0 stands for none. With a protobuf
 * message instead, decoding and encoding elements was the largest cost of a message.
 */
final class StoredElement {
  private static final ElementState[] STATES = ElementState.values();
  static final long[] NO_KEYS = {};
  private static final int INDEXED_FLAG = 1;
  private static final int COLD_VARIABLES_FLAG = 2;
  private static final int STATE_SHIFT = 2;
  private static final int MAX_FIXED_BYTES = 96;

  long key;

  /** {@code BpmnElement.getIndex()} within the nearest enclosing process; 0 for a process. */
  int index;

  ElementState state = ElementState.ACTIVATING;

  /** A key record exists under {@link #key}. */
  boolean isIndexed;

  boolean hasColdVariables;

  /** Children form a doubly linked list in the order of their creation. */
  long parentKey;

  long previousKey;
  long nextKey;
  long firstChildKey;
  long lastChildKey;

  /** The parent's {@link #childGeneration} at creation. If that has grown, it is terminated. */
  int generation;

  int childGeneration;

  /** Set for a process only. */
  long definitionKey;

  long[] subscriptionKeys = NO_KEYS;

  /** See {@link PackedVariables}. A value is empty if it is large and has a record of its own. */
  ByteString variables = ByteString.EMPTY;

  /** A serialized {@link ElementDetails}. */
  ByteString details = ByteString.EMPTY;

  static StoredElement decode(ByteString bytes, long instanceKey) {
    CodedInputStream input = Records.createInput(bytes);
    StoredElement element = new StoredElement();
    try {
      element.key = readKey(input, instanceKey);
      element.index = input.readUInt32();
      int flags = input.readUInt32();
      element.state = STATES[flags >>> STATE_SHIFT];
      element.isIndexed = (flags & INDEXED_FLAG) != 0;
      element.hasColdVariables = (flags & COLD_VARIABLES_FLAG) != 0;
      element.parentKey = readKey(input, instanceKey);
      element.previousKey = readKey(input, instanceKey);
      element.nextKey = readKey(input, instanceKey);
      element.firstChildKey = readKey(input, instanceKey);
      element.lastChildKey = readKey(input, instanceKey);
      element.generation = input.readUInt32();
      element.childGeneration = input.readUInt32();
      element.definitionKey = input.readUInt64();
      int subscriptionCount = input.readUInt32();
      element.subscriptionKeys = subscriptionCount == 0 ? NO_KEYS : new long[subscriptionCount];
      for (int index = 0; index < subscriptionCount; index++) {
        element.subscriptionKeys[index] = readKey(input, instanceKey);
      }
      element.variables = input.readBytes();
      element.details = input.readBytes();
    } catch (IOException e) {
      throw new IllegalStateException("An element of instance " + instanceKey + " is malformed", e);
    }
    return element;
  }

  @SuppressWarnings("EnumOrdinal")
  ByteString encode(long instanceKey) {
    byte[] bytes =
        new byte
            [MAX_FIXED_BYTES
                + Long.BYTES * subscriptionKeys.length
                + variables.size()
                + details.size()];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      writeKey(output, key, instanceKey);
      output.writeUInt32NoTag(index);
      output.writeUInt32NoTag(
          state.ordinal() << STATE_SHIFT
              | (isIndexed ? INDEXED_FLAG : 0)
              | (hasColdVariables ? COLD_VARIABLES_FLAG : 0));
      writeKey(output, parentKey, instanceKey);
      writeKey(output, previousKey, instanceKey);
      writeKey(output, nextKey, instanceKey);
      writeKey(output, firstChildKey, instanceKey);
      writeKey(output, lastChildKey, instanceKey);
      output.writeUInt32NoTag(generation);
      output.writeUInt32NoTag(childGeneration);
      output.writeUInt64NoTag(definitionKey);
      output.writeUInt32NoTag(subscriptionKeys.length);
      for (long subscriptionKey : subscriptionKeys) {
        writeKey(output, subscriptionKey, instanceKey);
      }
      output.writeBytesNoTag(variables);
      output.writeBytesNoTag(details);
    } catch (IOException e) {
      throw new IllegalStateException("Element " + key + " exceeds " + bytes.length + " bytes", e);
    }
    return UnsafeByteOperations.unsafeWrap(bytes, 0, output.getTotalBytesWritten());
  }

  private static long readKey(CodedInputStream input, long instanceKey) throws IOException {
    long encoded = input.readUInt64();
    return encoded == 0 ? 0 : instanceKey + encoded - 1;
  }

  private static void writeKey(CodedOutputStream output, long key, long instanceKey)
      throws IOException {
    output.writeUInt64NoTag(key == 0 ? 0 : key - instanceKey + 1);
  }
}
