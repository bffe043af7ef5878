package io.tierflow.engine.repair;

import static io.tierflow.engine.repair.AtomicChange.createInvalidState;

import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.query.Rejection;
import java.util.List;

/**
 * Bounds what one repair adds to an instance. An instruction or a mapping applies to each instance
 * of its element, so the limits of a request do not bound that. Call it before each addition.
 */
final class RepairBudget {
  /** The estimated heap of an element or a wait, with its events. */
  static final int ENTRY_BYTES = 1_024;

  /** A repair of less needs no more memory than any other request. */
  static final int UNRESERVED_BYTES = 256 << 10;

  private static final int MAX_ENTRY_COUNT = 30_000;
  private static final int MAX_VARIABLE_BYTES = 16 << 20;
  private static final int VARIABLE_OVERHEAD_BYTES = 64;

  private final Transaction transaction;
  private long entryCount;
  private long variableBytes;

  RepairBudget(Transaction transaction) {
    this.transaction = transaction;
  }

  /** Charges for {@code count} new elements, tokens or waits. */
  void chargeEntries(int count) throws Rejection {
    entryCount += count;
    if (entryCount > MAX_ENTRY_COUNT) {
      throw createInvalidState(
          "it would add more than %d elements and waits, which is the limit of one operation"
              .formatted(MAX_ENTRY_COUNT));
    }
    reserveMemory();
  }

  /** Charges for one copy of {@code variables}. */
  void chargeVariables(List<JsonVariable> variables) throws Rejection {
    for (JsonVariable variable : variables) {
      variableBytes += VARIABLE_OVERHEAD_BYTES + variable.name().length() + variable.value().length;
    }
    if (variableBytes > MAX_VARIABLE_BYTES) {
      throw createInvalidState(
          "it would set more than %d bytes of variables in all scopes together, which is the limit of one operation"
              .formatted(MAX_VARIABLE_BYTES));
    }
    reserveMemory();
  }

  private void reserveMemory() {
    long byteCount = entryCount * ENTRY_BYTES + variableBytes;
    if (byteCount > UNRESERVED_BYTES) {
      transaction.reserveMemory(byteCount);
    }
  }
}
