package io.tierflow.runtime;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A map in insertion order for one transaction, in which it nearly always has one or two entries.
 * It allocates nothing while it is empty, and is traversed by index, which needs no iterator. A
 * {@link java.util.LinkedHashMap} with one entry and one traversal allocates about three times as
 * much.
 */
public final class SmallMap<K, V> {
  private static final int MAX_LINEAR_SEARCH_COUNT = 8;
  private static final Object[] EMPTY = {};

  /** Keys and values alternate. */
  private @Nullable Object[] items = EMPTY;

  private int size;

  /** Null until there are too many entries for a linear search. */
  private @Nullable Map<K, V> valuesByKey;

  public int getSize() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  @SuppressWarnings({"unchecked", "NullAway"})
  public K getKey(int index) {
    return (K) items[2 * index];
  }

  @SuppressWarnings({"unchecked", "NullAway"})
  public V getValue(int index) {
    return (V) items[2 * index + 1];
  }

  /** Returns a copy. */
  public List<V> listValues() {
    List<V> values = new ArrayList<>(size);
    for (int index = 0; index < size; index++) {
      values.add(getValue(index));
    }
    return values;
  }

  public @Nullable V findValue(K key) {
    if (valuesByKey != null) {
      return valuesByKey.get(key);
    }
    int index = findIndex(key);
    return index < 0 ? null : getValue(index);
  }

  /** Requires that {@code key} is absent. */
  public void addEntry(K key, V value) {
    if (2 * size == items.length) {
      @Nullable Object[] grown = new Object[Math.max(4, 4 * size)];
      System.arraycopy(items, 0, grown, 0, items.length);
      items = grown;
    }
    items[2 * size] = key;
    items[2 * size + 1] = value;
    size++;
    if (valuesByKey != null) {
      valuesByKey.put(key, value);
    } else if (size > MAX_LINEAR_SEARCH_COUNT) {
      valuesByKey = new HashMap<>();
      for (int index = 0; index < size; index++) {
        valuesByKey.put(getKey(index), getValue(index));
      }
    }
  }

  /** Returns whether {@code key} was present, which takes linear time. */
  public boolean removeKey(K key) {
    int index = findValue(key) == null ? -1 : findIndex(key);
    if (index >= 0) {
      removeEntry(index);
    }
    return index >= 0;
  }

  public void removeEntry(int index) {
    if (valuesByKey != null) {
      valuesByKey.remove(getKey(index));
    }
    size--;
    System.arraycopy(items, 2 * index + 2, items, 2 * index, 2 * (size - index));
    items[2 * size] = null;
    items[2 * size + 1] = null;
  }

  public void removeAll() {
    items = EMPTY;
    size = 0;
    valuesByKey = null;
  }

  @SuppressWarnings("ReferenceEquality")
  private int findIndex(K key) {
    int index = size - 1;
    while (index >= 0 && items[2 * index] != key && !key.equals(items[2 * index])) {
      index--;
    }
    return index;
  }
}
