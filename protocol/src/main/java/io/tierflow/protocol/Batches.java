package io.tierflow.protocol;

import io.tierflow.protocol.schema.BatchView;
import io.tierflow.protocol.schema.FilterCondition;
import io.tierflow.protocol.schema.InstanceFilter;
import java.util.List;

/** What gateways and partitions must agree on about batch operations. */
public final class Batches {
  /** Holds the records of all batches. It is part of the disk format. */
  public static final int HOME_SLOT = 0;

  private Batches() {}

  public static boolean hasEnded(BatchView batch) {
    return batch.getState() != BatchView.State.ACTIVE
        && batch.getState() != BatchView.State.SUSPENDED;
  }

  /** Returns the values of a condition that limits {@code field} to some values, or else none. */
  public static List<String> findRequiredValues(
      InstanceFilter filter, FilterCondition.Field field) {
    return filter.getConditionsList().stream()
        .filter(condition ->
            condition.getField() == field && condition.getOperator() == FilterCondition.Operator.IN)
        .<List<String>>map(FilterCondition::getValuesList)
        .findFirst()
        .orElse(List.of());
  }
}
