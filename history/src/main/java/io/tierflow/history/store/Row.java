package io.tierflow.history.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The mutable values of one row. */
public final class Row {
  /** Covers a record's header, and the unused space that its numbers account for. */
  private static final int RECORD_BYTES = 24;

  private static final int NUMBER_BYTES = 8;

  /**
   * In SQLite, a larger record continues on pages of its own, of which the last is partly empty.
   */
  private static final int MAX_INLINE_BYTES = 950;

  private final Table table;
  private final List<@Nullable Object> values;

  Row(Table table, List<@Nullable Object> values) {
    this.table = table;
    this.values = values;
  }

  /** A column that is not nullable starts as 0 or "". */
  static Row createRow(Table table, long ownerKey, long key) {
    List<@Nullable Object> values = new ArrayList<>(table.getColumns().size());
    for (Column column : table.getColumns()) {
      values.add(column.isNullable() ? null : column.isText() ? "" : (Object) 0L);
    }
    values.set(table.getKeyColumns().size() - 1, key);
    values.set(0, ownerKey);
    return new Row(table, values);
  }

  public Table getTable() {
    return table;
  }

  public long getOwnerKey() {
    return getNumber(table.getOwnerColumn());
  }

  /** Returns the last part of the primary key. */
  public long getKey() {
    return getNumber(table.getKeyColumns().getLast());
  }

  public RowCache.RowId getId() {
    return new RowCache.RowId(getOwnerKey(), getKey());
  }

  public @Nullable Object getValue(Column column) {
    return values.get(table.getColumnIndex(column));
  }

  public long getNumber(Column column) {
    return (Long) requireNonNull(getValue(column));
  }

  public String getText(Column column) {
    return (String) requireNonNull(getValue(column));
  }

  /** Stores "" as NULL in a nullable column. */
  public Row setText(Column column, @Nullable String text) {
    return setValue(column, column.isNullable() && "".equals(text) ? null : text);
  }

  public Row setNumber(Column column, long number) {
    return setValue(column, number);
  }

  /** Stores NULL unless {@code isPresent}. */
  public Row setNumberIf(Column column, boolean isPresent, long number) {
    return setValue(column, isPresent ? number : null);
  }

  /** Stores 0 as NULL. */
  public Row setOptionalKey(Column column, long key) {
    return setNumberIf(column, key != 0, key);
  }

  public Row addNumber(Column column, long delta) {
    return setNumber(column, getNumber(column) + delta);
  }

  /** Requires a row of the same table, with the same primary key. */
  public Row copyValues(Row source) {
    Collections.copy(values, source.values);
    return this;
  }

  private Row setValue(Column column, @Nullable Object value) {
    values.set(table.getColumnIndex(column), value);
    return this;
  }

  /**
   * Returns about the most that the row and its index entries take. Unlike the size of a database's
   * files, the sum falls at once with a deletion, and is the same in every database.
   */
  public long estimateBytes() {
    long byteCount = RECORD_BYTES;
    long textBytes = 0;
    for (Object value : values) {
      long valueBytes = estimateBytes(value);
      byteCount += valueBytes;
      textBytes += value instanceof String ? valueBytes : 0;
    }
    if (byteCount > MAX_INLINE_BYTES) {
      byteCount += SqliteDatabase.PAGE_BYTES;
    }
    // Pages are about two thirds full.
    byteCount += textBytes / 2;
    for (Index index : Index.getIndexes(table)) {
      if (getValue(index.columns().getFirst()) != null) {
        byteCount += RECORD_BYTES + (long) NUMBER_BYTES * table.getKeyColumns().size();
        for (Column column : index.columns()) {
          long valueBytes = estimateBytes(getValue(column));
          byteCount +=
              Index.isPrefixIndexed(column)
                  ? Math.min(valueBytes, Index.PREFIX_LENGTH)
                  : valueBytes;
        }
      }
    }
    return byteCount;
  }

  private static long estimateBytes(@Nullable Object value) {
    return value instanceof String text ? countUtf8Bytes(text) : value == null ? 0 : NUMBER_BYTES;
  }

  /** Copies {@code text} only if it is not ASCII. */
  private static int countUtf8Bytes(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) >= 0x80) {
        return text.getBytes(UTF_8).length;
      }
    }
    return text.length();
  }

  List<@Nullable Object> getValues() {
    return values;
  }

  Row copyRow() {
    return new Row(table, new ArrayList<>(values));
  }
}
