package io.tierflow.engine.execution.flow;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.schema.InstanceAttributes;
import io.tierflow.engine.schema.RecordChange;
import io.tierflow.engine.state.WorkflowState;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.protocol.Keys;
import io.tierflow.runtime.KeyRange;
import java.util.List;

/**
 * Writes the records of incidents and user tasks, which a list scans without loading their
 * instances. An unsettled instance holds its changes, so a scan shows whole steps and never waits.
 *
 * <p>That fails for a step with too many changes, and for elements that are removed in the
 * background. A <em>marker</em> then precedes the slot's records, in the same key range, and makes
 * a list confirm its hits and wait for the marker's owner. An instance can own the markers of a
 * step and of a removal at once, so they have different keys.
 */
public final class ListedRecords {
  private static final List<RecordKind> KINDS = List.of(RecordKind.INCIDENT, RecordKind.USER_TASK);

  /** Each transaction of an unsettled instance writes its held changes again. */
  private static final int MAX_HELD_BYTES = 16 << 10;

  private final WorkflowState state;

  public ListedRecords(WorkflowState state) {
    this.state = state;
  }

  /** The last field of a marker's key is the key of its owner. */
  public static KeyRange getMarkerRange(RecordKind kind, int slot) {
    return startMarkerKey(kind, slot).buildRange();
  }

  /** A step's marker has one more field than a removal's, and precedes it. */
  public static boolean isStepMarker(RecordKind kind, ByteString markerKey) {
    return markerKey.size() > createMarkerKey(kind, 0).size();
  }

  public void putRecord(Instance instance, ByteString key, ByteString value) {
    state.getBudget().chargeBytes(value.size());
    instance.editAttributes().addHeldChanges(RecordChange.newBuilder().setKey(key).setValue(value));
  }

  public void deleteRecord(Instance instance, ByteString key) {
    instance.editAttributes().addHeldChanges(RecordChange.newBuilder().setKey(key));
  }

  /** Writes the changes of {@code instance}, which is settled. */
  public void releaseChanges(Instance instance) {
    writeChanges(instance);
    if (instance.getAttributes().getHasListMarker()) {
      instance.editAttributes().clearHasListMarker();
      Transaction transaction = state.getTransaction();
      for (RecordKind kind : KINDS) {
        ByteString key = createStepMarkerKey(kind, instance.getKey());
        // Format 2 gave a step's marker the key of a removal's.
        transaction.delete(
            transaction.get(key) == null ? createMarkerKey(kind, instance.getKey()) : key);
      }
    }
  }

  /** Writes the changes that {@code instance}, which is unsettled, cannot hold. */
  public void limitHeldChanges(Instance instance) {
    InstanceAttributes.Builder attributes = instance.editAttributes();
    if (!attributes.getHasListMarker() && getHeldBytes(attributes) > MAX_HELD_BYTES) {
      attributes.setHasListMarker(true);
      for (RecordKind kind : KINDS) {
        state.getTransaction().put(createStepMarkerKey(kind, instance.getKey()), ByteString.EMPTY);
      }
    }
    if (attributes.getHasListMarker()) {
      writeChanges(instance);
    }
  }

  /** {@code ownerKey} is that of the element of a removal task. */
  public void putMarker(long ownerKey) {
    KINDS.forEach(
        kind -> state.getTransaction().put(createMarkerKey(kind, ownerKey), ByteString.EMPTY));
  }

  public void deleteMarker(long ownerKey) {
    KINDS.forEach(kind -> state.getTransaction().delete(createMarkerKey(kind, ownerKey)));
  }

  private void writeChanges(Instance instance) {
    if (instance.getAttributes().getHeldChangesCount() == 0) {
      return;
    }
    InstanceAttributes.Builder attributes = instance.editAttributes();
    Transaction transaction = state.getTransaction();
    for (RecordChange change : attributes.getHeldChangesList()) {
      if (change.hasValue()) {
        transaction.put(change.getKey(), change.getValue());
      } else {
        transaction.delete(change.getKey());
      }
    }
    attributes.clearHeldChanges();
  }

  private static long getHeldBytes(InstanceAttributes.Builder attributes) {
    long byteCount = 0;
    for (int index = 0; index < attributes.getHeldChangesCount(); index++) {
      byteCount += attributes.getHeldChanges(index).getSerializedSize();
    }
    return byteCount;
  }

  private static ByteString createMarkerKey(RecordKind kind, long ownerKey) {
    return startMarkerKey(kind, Keys.getSlot(ownerKey)).addLong(ownerKey).build();
  }

  private static ByteString createStepMarkerKey(RecordKind kind, long instanceKey) {
    return startMarkerKey(kind, Keys.getSlot(instanceKey)).addLong(0).addLong(instanceKey).build();
  }

  /** No record has a key with the counter 0. */
  private static KeyBuilder startMarkerKey(RecordKind kind, int slot) {
    return kind.startKey(slot).addLong(Keys.createKey(slot, 0));
  }
}
