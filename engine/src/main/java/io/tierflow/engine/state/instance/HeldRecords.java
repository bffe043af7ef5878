package io.tierflow.engine.state.instance;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.tierflow.engine.schema.InstanceAttributesOrBuilder;
import io.tierflow.engine.schema.RecordChange;

/** Reads records of incidents and user tasks, whose changes an unsettled instance holds. */
public final class HeldRecords {
  private HeldRecords() {}

  /** Returns the last value that {@code instance} has put under {@code key}, or no bytes. */
  public static ByteString readRecord(Instance instance, ByteString key) {
    InstanceAttributesOrBuilder attributes = instance.getAttributes();
    for (int index = attributes.getHeldChangesCount() - 1; index >= 0; index--) {
      RecordChange change = attributes.getHeldChanges(index);
      if (change.hasValue() && change.getKey().equals(key)) {
        return change.getValue();
      }
    }
    instance.getState().getBudget().chargeRead();
    return requireNonNullElse(instance.getState().getTransaction().get(key), ByteString.EMPTY);
  }
}
