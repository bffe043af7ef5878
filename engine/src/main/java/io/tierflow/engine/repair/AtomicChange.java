package io.tierflow.engine.repair;

import io.tierflow.bpmn.expression.LimitExceededException;
import io.tierflow.engine.api.TransactionLimitException;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.StepGuard;
import io.tierflow.engine.query.Rejection;
import io.tierflow.protocol.schema.Response;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a change that can be rejected after it has begun. The transaction then runs again, and
 * rejects it at its start, so no second copy of the change's logic has to predict its failures.
 */
public final class AtomicChange {
  private static final Logger LOG = LoggerFactory.getLogger(AtomicChange.class);

  /** The message of its rejection continues the sentence "Expected to do this, but". */
  @FunctionalInterface
  public interface Change<T> {
    T applyChange() throws Rejection, StepFailure;
  }

  private static final class Rollback extends RuntimeException {
    final Response.Status status;

    Rollback(Response.Status status, @Nullable String cause) {
      super(cause, null, false, false);
      this.status = status;
    }
  }

  private AtomicChange() {}

  /**
   * Must be the transaction's first step. After a rejection, nothing has changed.
   *
   * @param expectation the start of a rejection's message
   */
  public static <T> T runChange(FlowContext execution, String expectation, Change<T> change)
      throws Rejection {
    StepGuard guard = execution.getStepGuard();
    Throwable failure = guard.beginRequestStep(execution.getState());
    if (failure != null) {
      guard.endStep();
      throw new Rejection(
          getStatus(execution, expectation, failure),
          expectation + ", but " + failure.getMessage());
    }
    try {
      T result = change.applyChange();
      guard.endStep();
      return result;
    } catch (Rejection rejection) {
      throw new Rollback(rejection.getStatus(), rejection.getMessage());
    } catch (StepFailure waitFailure) {
      throw new Rollback(
          Response.Status.FAILED_PRECONDITION,
          "a new wait cannot begin: " + waitFailure.getMessage());
    }
  }

  /** Like {@link #runChange}, but also undoes a change that has succeeded. */
  public static void testChange(FlowContext execution, String expectation, Change<?> change)
      throws Rejection {
    try {
      runChange(
          execution,
          expectation,
          () -> {
            change.applyChange();
            throw new Rejection(Response.Status.OK, "");
          });
    } catch (Rejection outcome) {
      if (outcome.getStatus() != Response.Status.OK) {
        throw outcome;
      }
    }
  }

  static Rejection createInvalidArgument(String cause) {
    return new Rejection(Response.Status.INVALID_ARGUMENT, cause);
  }

  static Rejection createInvalidState(String cause) {
    return new Rejection(Response.Status.FAILED_PRECONDITION, cause);
  }

  private static Response.Status getStatus(
      FlowContext execution, String expectation, Throwable failure) {
    if (failure instanceof Rollback rollback) {
      return rollback.status;
    }
    if (failure instanceof LimitExceededException || failure instanceof TransactionLimitException) {
      return Response.Status.FAILED_PRECONDITION;
    }
    execution
        .getTransaction()
        .runAfterSuccess(() -> LOG.error("{}, but it failed", expectation, failure));
    return Response.Status.INTERNAL;
  }
}
