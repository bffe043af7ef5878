package io.tierflow.engine.state;

/**
 * Bounds the work of one transaction. The unit is one BPMN step. Work that does not fit continues
 * in a task of the due-time index.
 */
public final class WorkBudget {
  /** The limit of a transaction on a node. */
  public static final int DEFAULT_LIMIT = 1_500;

  /** A read may miss the cache, and each miss repeats the transaction's earlier work. */
  private static final int READ_COST = 16;

  private static final int BYTES_PER_STEP = 4_096;

  private final int limit;
  private long spent;
  private boolean hasStepped;

  /** However low {@code limit} is, a transaction can take one step, so that all work advances. */
  public WorkBudget(int limit) {
    this.limit = limit;
  }

  public long getSpentWork() {
    return spent;
  }

  public void chargeStep() {
    spent++;
    hasStepped = true;
  }

  public void chargeRead() {
    spent += READ_COST;
  }

  public void chargeBytes(int byteCount) {
    spent += byteCount / BYTES_PER_STEP;
  }

  /** No delivery starts in the second half, so that an ordinary one finishes without yielding. */
  public boolean allowsDelivery() {
    return spent < (hasStepped ? limit : Math.max(limit, DEFAULT_LIMIT)) / 2;
  }

  public boolean allowsStep() {
    return spent < limit || !hasStepped;
  }
}
