package io.tierflow.engine.state;

import io.tierflow.bpmn.expression.Expression;
import io.tierflow.bpmn.expression.LimitExceededException;
import io.tierflow.engine.api.WorkMeter;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the work of one transaction. Work that does not fit continues in a task of the due-time
 * index. A step cannot be interrupted, so each has limits of its own, and fails beyond them. Those
 * do not depend on what the transaction did before.
 */
public final class WorkBudget {
  /** The limit of a transaction on a node, in steps. It takes about 2.5 ms. */
  public static final int DEFAULT_LIMIT = 1_500;

  /** The work of a step without expressions or large variables, in units of {@link WorkMeter}. */
  public static final int UNITS_PER_STEP = 64;

  /** The total size of the distinct large variables that the expressions of one step read. */
  private static final int MAX_STEP_VARIABLE_BYTES = 16 << 20;

  /** A read may miss the cache, and each miss repeats the transaction's earlier work. */
  private static final int READ_COST = 16 * UNITS_PER_STEP;

  /** A written byte is copied, sent to each follower and stored twice. */
  private static final int WRITTEN_BYTES_PER_UNIT = 16;

  /**
   * Counted work understates time in cold code or on a busy machine, so the clock can end a long
   * transaction too. An ordinary one has fewer steps than this.
   */
  private static final int STEPS_PER_CLOCK_READ = 64;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private record VariableId(long scopeKey, String name) {}

  private record StepUsage(long cost, long variableBytes, @Nullable Set<VariableId> variables) {
    static final StepUsage NONE = new StepUsage(0, 0, null);
  }

  private final WorkMeter meter;
  private final long startWork;
  private int limit;

  private boolean isTrial;
  private boolean hasStepped;
  private boolean isClosed;
  private boolean hasReservedDelivery;
  private int stepCount;

  /** The work of reads and writes, without the size of what was read. */
  private long chargedWork;

  /** The work that is the same wherever a transaction ends: steps, expressions and writes. */
  private long repeatableWork;

  private long writeHash;
  private long stepCost;
  private long stepVariableBytes;
  private @Nullable Set<VariableId> stepVariables;

  /** What {@link #tryEvaluateAhead} has used during this step. */
  private StepUsage lookaheadUsage = StepUsage.NONE;

  /** The cost of a trial's expressions, up to the limit of one step. */
  private long exemptWork;

  /** However low {@code limit} is, a transaction can take one step, so that all work advances. */
  public WorkBudget(WorkMeter meter, int limit) {
    this.meter = meter;
    this.startWork = meter.getWork();
    this.limit = limit;
  }

  /** Returns the work so far, in steps. */
  public long getSpentWork() {
    return (meter.getWork() - startWork - exemptWork) / UNITS_PER_STEP;
  }

  /** Returns the work so far that no cache and no budget affects, in units of the meter. */
  public long getRepeatableWork() {
    return repeatableWork;
  }

  /** Returns the sum of the hashes of the variables that the transaction has written. */
  public long getWriteHash() {
    return writeHash;
  }

  public void chargeVariableWrite(String name, byte[] value) {
    chargeBytes(name.length() + value.length);
    // Mixing keeps the changes of two counters from cancelling each other in the sum.
    long bits = (((long) name.hashCode() << 32) + Arrays.hashCode(value)) * HASH_MULTIPLIER;
    writeHash += (bits ^ bits >>> 32) * HASH_MULTIPLIER;
  }

  /** Resets the limits of a step. */
  public void beginStep() {
    setUsage(StepUsage.NONE);
    lookaheadUsage = StepUsage.NONE;
  }

  /**
   * Runs an {@code evaluation} of later steps' expressions, which must fail no step or cycle. All
   * such evaluations of a step share a second set of its limits. Returns false if they exceed it.
   */
  public boolean tryEvaluateAhead(Runnable evaluation) {
    StepUsage ownUsage = getUsage();
    long earlierWork = repeatableWork;
    setUsage(lookaheadUsage);
    try {
      evaluation.run();
      return stepCost <= Expression.MAX_COST && stepVariableBytes <= MAX_STEP_VARIABLE_BYTES;
    } finally {
      lookaheadUsage = getUsage();
      setUsage(ownUsage);
      repeatableWork = earlierWork;
    }
  }

  private StepUsage getUsage() {
    return new StepUsage(stepCost, stepVariableBytes, stepVariables);
  }

  private void setUsage(StepUsage usage) {
    stepCost = usage.cost();
    stepVariableBytes = usage.variableBytes();
    stepVariables = usage.variables();
  }

  /**
   * A trial cannot continue in another transaction, so no clock and no lower limit ends it, and
   * neither do expressions that one step could evaluate.
   */
  public void beginTrial() {
    isTrial = true;
    limit = Math.max(limit, DEFAULT_LIMIT);
  }

  /** Allows no further step or delivery. */
  public void close() {
    isClosed = true;
  }

  public void chargeStep() {
    meter.addWork(UNITS_PER_STEP);
    repeatableWork += UNITS_PER_STEP;
    hasStepped = true;
    if (++stepCount % STEPS_PER_CLOCK_READ == 0 && !isTrial && meter.isOverdue()) {
      close();
    }
  }

  public void chargeRead() {
    meter.addWork(READ_COST);
    chargedWork += READ_COST;
  }

  /** Charges for bytes that the transaction will write or send. */
  public void chargeBytes(int byteCount) {
    meter.addWork(byteCount / WRITTEN_BYTES_PER_UNIT);
    chargedWork += byteCount / WRITTEN_BYTES_PER_UNIT;
    repeatableWork += byteCount / WRITTEN_BYTES_PER_UNIT;
  }

  /** Like {@link #chargeBytes}, for bytes that must not count toward the limit of a cycle. */
  public void chargeUnrepeatableBytes(int byteCount) {
    meter.addWork(byteCount / WRITTEN_BYTES_PER_UNIT);
  }

  /** Charges for work that another limit bounds, in units of {@link WorkMeter}. */
  public void chargeWork(long units) {
    meter.addWork(units);
  }

  /** Charges for work that only the step's limit bounds. Throws LimitExceededException. */
  public void chargeStepCost(long units) {
    addStepCost(units);
    meter.addWork(units);
  }

  private void addStepCost(long units) {
    stepCost += units;
    repeatableWork += units;
    if (stepCost > Expression.MAX_COST) {
      throw new LimitExceededException(
          "the cost of the step exceeds the limit of " + Expression.MAX_COST + " units");
    }
    if (isTrial) {
      exemptWork = Math.min(exemptWork + units, Expression.MAX_COST);
    }
  }

  /** Like {@link #chargeStepCost}, for work that another thread has already done. */
  public void chargeBackgroundCost(long units) {
    meter.addWork(units);
    meter.moveToBackground(units);
    addStepCost(units);
  }

  /** Counts a large variable that an expression is about to load. Throws LimitExceededException. */
  public void chargeStepVariable(long scopeKey, String name, int byteCount) {
    if (stepVariables == null) {
      stepVariables = new HashSet<>();
    }
    stepVariableBytes += stepVariables.add(new VariableId(scopeKey, name)) ? byteCount : 0;
    if (stepVariableBytes > MAX_STEP_VARIABLE_BYTES) {
      throw new LimitExceededException(
          "the variables that the step reads exceed the limit of "
              + MAX_STEP_VARIABLE_BYTES
              + " bytes");
    }
  }

  /** No delivery starts in the second half, so that an ordinary one finishes without yielding. */
  public boolean allowsDelivery() {
    // Reading one large record can spend the whole budget, so only further reads stop the first
    // one.
    return !isClosed
        && (hasStepped
            ? getSpentWork() < limit / 2
            : chargedWork / UNITS_PER_STEP < Math.max(limit, DEFAULT_LIMIT) / 2);
  }

  /** Lets one delivery start after any reads, which each further transaction would repeat. */
  public void reserveDelivery() {
    hasReservedDelivery = true;
  }

  /** Like {@link #allowsDelivery}, for a message that has been found. */
  public boolean tryBeginDelivery() {
    boolean isAllowed = allowsDelivery() || (hasReservedDelivery && !isClosed && !hasStepped);
    hasReservedDelivery = false;
    return isAllowed;
  }

  /**
   * Runs reads that each transaction of a matching repeats. The budget bounds their searches, but
   * afterwards they do not count against the deliveries before the first step.
   */
  public void runRepeatedReads(Runnable reads) {
    long earlierWork = chargedWork;
    reads.run();
    chargedWork = earlierWork;
  }

  public boolean allowsStep() {
    return !isClosed && (getSpentWork() < limit || !hasStepped);
  }
}
