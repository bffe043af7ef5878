package io.tierflow.engine.state;

/**
 * Bounds the work of one transaction. The unit is one BPMN step. Work that does not fit continues
 * in a task of the due-time index.
 */
public final class WorkBudget {
  /** No delivery starts beyond this limit, so that an ordinary one finishes without yielding. */
  private static final int DELIVERY_LIMIT = 750;

  private static final int STEP_LIMIT = 1_500;

  /** A read may miss the cache, and each miss repeats the transaction's earlier work. */
  private static final int READ_COST = 16;

  private static final int BYTES_PER_STEP = 4_096;

  private long spent;

  public void chargeStep() {
    spent++;
  }

  public void chargeRead() {
    spent += READ_COST;
  }

  public void chargeBytes(int byteCount) {
    spent += byteCount / BYTES_PER_STEP;
  }

  public boolean allowsDelivery() {
    return spent < DELIVERY_LIMIT;
  }

  public boolean allowsStep() {
    return spent < STEP_LIMIT;
  }
}
