package io.tierflow.control.state;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.MetadataDelta;
import io.tierflow.protocol.schema.SlotAssignment;
import io.tierflow.protocol.schema.SlotMove;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One of the lists in {@link Metadata}, ordered by a numeric key. Deltas and the control group's
 * store treat all of them alike.
 *
 * @param id the key prefix in the control group's store
 */
public record MetadataTable<T extends Message>(
    int id,
    Parser<T> parser,
    ToLongFunction<T> keyGetter,
    Function<Metadata, List<T>> rowsGetter,
    BiConsumer<Metadata.Builder, List<T>> rowsAppender) {
  public static final MetadataTable<Member> MEMBERS =
      new MetadataTable<>(
          1,
          Member.parser(),
          Member::getNodeId,
          Metadata::getMembersList,
          Metadata.Builder::addAllMembers);
  public static final MetadataTable<Group> GROUPS =
      new MetadataTable<>(
          2,
          Group.parser(),
          Group::getGroupId,
          Metadata::getGroupsList,
          Metadata.Builder::addAllGroups);
  public static final MetadataTable<SlotAssignment> SLOT_MAP =
      new MetadataTable<>(
          3,
          SlotAssignment.parser(),
          owner -> owner.getSlots().getStart(),
          Metadata::getSlotMapList,
          Metadata.Builder::addAllSlotMap);
  public static final MetadataTable<SlotMove> MOVES =
      new MetadataTable<>(
          4,
          SlotMove.parser(),
          SlotMove::getEpoch,
          Metadata::getMovesList,
          Metadata.Builder::addAllMoves);
  public static final List<MetadataTable<?>> ALL = List.of(MEMBERS, GROUPS, SLOT_MAP, MOVES);

  /** Returns a builder with all fields of {@code metadata} except its lists. */
  public static Metadata.Builder copyHeader(Metadata metadata) {
    return metadata.toBuilder()
        .clearMembers()
        .clearGroups()
        .clearSlotMap()
        .clearMoves()
        .clearDeployments();
  }

  public static MetadataDelta computeDelta(Metadata before, Metadata after) {
    Metadata.Builder changed = copyHeader(after);
    Metadata.Builder removed = Metadata.newBuilder();
    ALL.forEach(table -> table.compareRows(before, after, changed, removed));
    return MetadataDelta.newBuilder().setChanged(changed).setRemoved(removed).build();
  }

  public static Metadata applyDelta(Metadata before, MetadataDelta delta) {
    Metadata.Builder after = copyHeader(delta.getChanged());
    ALL.forEach(table -> table.mergeRows(before, delta, after));
    return after.build();
  }

  public List<T> getRows(Metadata metadata) {
    return rowsGetter.apply(metadata);
  }

  public long getKey(T row) {
    return keyGetter.applyAsLong(row);
  }

  public @Nullable T findRow(Metadata metadata, long key) {
    List<T> rows = getRows(metadata);
    int index = searchKey(rows, key);
    return index < 0 ? null : rows.get(index);
  }

  private void compareRows(
      Metadata before, Metadata after, Metadata.Builder changed, Metadata.Builder removed) {
    rowsAppender.accept(
        changed,
        getRows(after).stream().filter(row -> !row.equals(findRow(before, getKey(row)))).toList());
    rowsAppender.accept(
        removed,
        getRows(before).stream().filter(row -> findRow(after, getKey(row)) == null).toList());
  }

  private void mergeRows(Metadata before, MetadataDelta delta, Metadata.Builder after) {
    List<T> rows = new ArrayList<>(getRows(before));
    for (T row : getRows(delta.getRemoved())) {
      rows.remove(searchKey(rows, getKey(row)));
    }
    for (T row : getRows(delta.getChanged())) {
      int index = searchKey(rows, getKey(row));
      if (index >= 0) {
        rows.set(index, row);
      } else {
        rows.add(-index - 1, row);
      }
    }
    rowsAppender.accept(after, rows);
  }

  /** Has the result convention of {@link Collections#binarySearch}. */
  private int searchKey(List<T> rows, long key) {
    int low = 0;
    int high = rows.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      long middleKey = getKey(rows.get(middle));
      if (middleKey == key) {
        return middle;
      } else if (middleKey < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return -low - 1;
  }
}
