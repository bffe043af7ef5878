package io.tierflow.engine.execution;

import io.tierflow.bpmn.expression.LimitExceededException;
import io.tierflow.engine.state.Element;
import io.tierflow.engine.state.WorkBudget;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns a step that throws into an incident, so that it is not retried for ever, and the rest of
 * its transaction takes effect. A transaction has no savepoints, but it is deterministic: it runs
 * again, and the step with the same number raises the incident instead. If the failure is outside
 * all steps, as when the writes exceed their limit, the next run defers half of the steps.
 */
final class StepGuard {
  private static final Logger LOG = LoggerFactory.getLogger(StepGuard.class);

  private final int maxStepCount;

  /** The failure of the last allowed step in an earlier run. */
  private final @Nullable Throwable knownFailure;

  private int stepCount;
  private boolean isInStep;

  StepGuard() {
    this(Integer.MAX_VALUE, null);
  }

  private StepGuard(int maxStepCount, @Nullable Throwable knownFailure) {
    this.maxStepCount = maxStepCount;
    this.knownFailure = knownFailure;
  }

  boolean allowsStep() {
    return stepCount < maxStepCount;
  }

  /** Starts a step of {@code element}. Throws if it failed in an earlier run. */
  void beginStep(Execution execution, Element element) throws StepFailure {
    WorkBudget budget = execution.getState().getBudget();
    budget.beginStep();
    isInStep = true;
    if (++stepCount < maxStepCount) {
      return;
    }
    budget.close();
    if (knownFailure == null || stepCount > maxStepCount) {
      return;
    }
    if (knownFailure instanceof LimitExceededException limit) {
      throw new StepFailure(
          ErrorType.MESSAGE_SIZE_EXCEEDED,
          "Expected to continue " + element + ", but " + limit.getMessage());
    }
    String description = "A step of " + element + " failed";
    execution
        .getTransaction()
        .runAfterSuccess(() -> LOG.error("{}, and raised an incident", description, knownFailure));
    throw new StepFailure(ErrorType.UNKNOWN, description + ": " + knownFailure);
  }

  void endStep() {
    isInStep = false;
  }

  /** Returns the guard of the run after this one has failed, or null if no step is the cause. */
  @Nullable StepGuard planNextRun(Throwable failure) {
    boolean hasRaisedIncident = knownFailure != null && stepCount >= maxStepCount;
    if (!hasRaisedIncident && stepCount <= maxStepCount && (isInStep || stepCount == 1)) {
      return new StepGuard(stepCount, failure);
    }
    int halvedCount = Math.min(stepCount, maxStepCount) / 2;
    return halvedCount > 0 ? new StepGuard(halvedCount, null) : null;
  }
}
