package io.tierflow.engine.execution;

import io.tierflow.bpmn.expression.LimitExceededException;
import io.tierflow.engine.state.WorkBudget;
import io.tierflow.engine.state.WorkflowState;
import io.tierflow.engine.state.instance.Element;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns a step that throws into an incident, so that it is not retried for ever, and the rest of
 * its transaction takes effect. A transaction has no savepoints, but it is deterministic: it runs
 * again, and the step with the same number raises the incident instead.
 *
 * <p>The steps of a transaction share the host's limits on reads and writes. A step that fails
 * after others is therefore deferred, if the budget can do that, and gets an incident only if it
 * fails alone. If the failure is outside all steps, the next run defers half of the steps.
 */
public final class StepGuard {
  private static final Logger LOG = LoggerFactory.getLogger(StepGuard.class);

  private record KnownFailure(long elementKey, Throwable cause) {}

  /** The budget closes at this step. A step that no budget defers, such as a lease, can follow. */
  private final int maxStepCount;

  /** The failures in earlier runs, by the number of their step. */
  private final Map<Integer, KnownFailure> knownFailures;

  private int stepCount;
  private long elementKey;
  private boolean isInStep;

  StepGuard() {
    this(Integer.MAX_VALUE, Map.of());
  }

  private StepGuard(int maxStepCount, Map<Integer, KnownFailure> knownFailures) {
    this.maxStepCount = maxStepCount;
    this.knownFailures = knownFailures;
  }

  public boolean allowsStep() {
    return stepCount < maxStepCount;
  }

  /** Starts a step of {@code element}. Throws if it failed in an earlier run. */
  public void beginStep(WorkflowState state, Element element) throws StepFailure {
    WorkBudget budget = state.getBudget();
    budget.beginStep();
    isInStep = true;
    elementKey = element.getKey();
    if (++stepCount < maxStepCount) {
      return;
    }
    budget.close();
    KnownFailure known = knownFailures.get(stepCount);
    if (known == null || known.elementKey() != elementKey) {
      return;
    }
    if (known.cause() instanceof LimitExceededException limit) {
      throw new StepFailure(
          ErrorType.MESSAGE_SIZE_EXCEEDED,
          "Expected to continue " + element + ", but " + limit.getMessage());
    }
    String description = "A step of " + element + " failed";
    state
        .getTransaction()
        .runAfterSuccess(() -> LOG.error("{}, and raised an incident", description, known.cause()));
    throw new StepFailure(ErrorType.UNKNOWN, description + ": " + known.cause());
  }

  /**
   * Starts a step in which a request changes an instance. Returns what that step threw in an
   * earlier run, or null. A request therefore undoes a partial change by throwing.
   */
  public @Nullable Throwable beginRequestStep(WorkflowState state) {
    state.getBudget().beginStep();
    isInStep = true;
    elementKey = 0;
    if (++stepCount >= maxStepCount) {
      state.getBudget().close();
    }
    KnownFailure known = knownFailures.get(stepCount);
    return known == null ? null : known.cause();
  }

  public void endStep() {
    isInStep = false;
  }

  /** Returns the guard of the run after this one has failed, or null if no step is the cause. */
  @Nullable StepGuard planNextRun(Throwable failure) {
    if (knownFailures.containsKey(stepCount) || !(isInStep || stepCount == 1)) {
      int halvedCount = Math.min(stepCount, maxStepCount) / 2;
      return halvedCount > 0 ? new StepGuard(halvedCount, Map.of()) : null;
    }
    if (stepCount > 1
        && stepCount <= maxStepCount
        && !(failure instanceof LimitExceededException)) {
      return new StepGuard(stepCount - 1, Map.of());
    }
    Map<Integer, KnownFailure> failures = new HashMap<>(knownFailures);
    failures.put(stepCount, new KnownFailure(elementKey, failure));
    return new StepGuard(Math.min(stepCount, maxStepCount), failures);
  }
}
