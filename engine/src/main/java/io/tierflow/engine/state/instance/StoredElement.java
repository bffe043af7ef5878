package io.tierflow.engine.state.instance;

import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordSection;
import io.tierflow.engine.codec.RecordWriter;

/**
 * The fields of an element that every step uses, and their encoding. The other fields stay
 * serialized in {@link #details} until they are needed.
 */
public final class StoredElement {
  private static final ElementState[] STATES = ElementState.values();
  static final long[] NO_KEYS = {};
  private static final int INDEXED_FLAG = 1;
  private static final int COLD_VARIABLES_FLAG = 2;
  private static final int STATE_SHIFT = 2;

  long key;

  /** {@code BpmnElement.getIndex()} within the nearest enclosing process; 0 for a process. */
  int index;

  ElementState state = ElementState.ACTIVATING;

  /** A key record exists under {@link #key}. */
  boolean isIndexed;

  boolean hasColdVariables;

  /** Children form a doubly linked list: the ended ones, then the others in order of creation. */
  long parentKey;

  long previousKey;
  long nextKey;
  long firstChildKey;
  long lastChildKey;

  /** The parent's {@link #childGeneration} at creation. If that has grown, it is terminated. */
  int generation;

  int childGeneration;

  /** Set for a process only. */
  public long definitionKey;

  long[] subscriptionKeys = NO_KEYS;

  /** See {@link VariableTable}. A value is empty if it is large and has a record of its own. */
  RecordSection variables = RecordSection.EMPTY;

  /** A serialized {@link ElementDetails}. */
  RecordSection details = RecordSection.EMPTY;

  public static StoredElement decode(RecordReader reader) {
    StoredElement element = new StoredElement();
    element.key = reader.readKey();
    element.index = reader.readInt();
    int flags = reader.readInt();
    element.state = STATES[flags >>> STATE_SHIFT];
    element.isIndexed = (flags & INDEXED_FLAG) != 0;
    element.hasColdVariables = (flags & COLD_VARIABLES_FLAG) != 0;
    element.parentKey = reader.readKey();
    element.previousKey = reader.readKey();
    element.nextKey = reader.readKey();
    element.firstChildKey = reader.readKey();
    element.lastChildKey = reader.readKey();
    element.generation = reader.readInt();
    element.childGeneration = reader.readInt();
    element.definitionKey = reader.readLong();
    int subscriptionCount = reader.readInt();
    element.subscriptionKeys = subscriptionCount == 0 ? NO_KEYS : new long[subscriptionCount];
    for (int index = 0; index < subscriptionCount; index++) {
      element.subscriptionKeys[index] = reader.readKey();
    }
    element.variables = reader.readSection();
    element.details = reader.readSection();
    return element;
  }

  /** Writes all fields before {@link #variables} and {@link #details}. */
  @SuppressWarnings("EnumOrdinal")
  void encodeFields(RecordWriter writer) {
    writer.writeKey(key);
    writer.writeLong(index);
    writer.writeLong(
        state.ordinal() << STATE_SHIFT
            | (isIndexed ? INDEXED_FLAG : 0)
            | (hasColdVariables ? COLD_VARIABLES_FLAG : 0));
    writer.writeKey(parentKey);
    writer.writeKey(previousKey);
    writer.writeKey(nextKey);
    writer.writeKey(firstChildKey);
    writer.writeKey(lastChildKey);
    writer.writeLong(generation);
    writer.writeLong(childGeneration);
    writer.writeLong(definitionKey);
    writer.writeLong(subscriptionKeys.length);
    for (long subscriptionKey : subscriptionKeys) {
      writer.writeKey(subscriptionKey);
    }
  }
}
