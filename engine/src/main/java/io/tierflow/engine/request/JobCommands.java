package io.tierflow.engine.request;

import io.tierflow.bpmn.expression.LimitExceededException;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.model.Listener;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.execution.ErrorType;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.job.Jobs;
import io.tierflow.engine.execution.job.LeaseShortening;
import io.tierflow.engine.query.Rejection;
import io.tierflow.engine.schema.JobRecord;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.protocol.event.Job;
import io.tierflow.protocol.schema.CompleteJob;
import io.tierflow.protocol.schema.FailJob;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.ReturnJob;
import io.tierflow.protocol.schema.ThrowError;
import io.tierflow.protocol.schema.UpdateJob;
import java.util.List;

/** The commands of job workers. A command names only the job, so any worker may send it. */
final class JobCommands {
  private static final String ENTITY = "job";
  private static final Response OK = Response.getDefaultInstance();

  private final FlowContext execution;

  JobCommands(FlowContext execution) {
    this.execution = execution;
  }

  Response completeJob(CompleteJob command) throws Rejection {
    Element element = getFinishedJob("complete", command.getJobKey());
    if (element.getDetails().getJob().getState() == JobRecord.State.FAILED) {
      throw createStateRejection("complete", element);
    }
    Listener listener = element.getNode() instanceof Listener node ? node : null;
    if (listener != null && listener.getEvent().isTaskEvent()) {
      UserTaskCommands.applyListenerResult(element.getParent(), command);
    } else if (command.getResultCase() != CompleteJob.ResultCase.RESULT_NOT_SET) {
      throw new Rejection(
          Response.Status.INVALID_ARGUMENT,
          "Expected to complete job with key '%d', but only the job of a task listener can have a result"
              .formatted(command.getJobKey()));
    }
    execution.getJobs().releaseWorker(command.getJobKey());
    execution.getEventRecorder().recordJob(element, Job.State.COMPLETED);
    if (listener == null) {
      execution
          .getInterpreter()
          .applyResult(element, Records.splitVariables(command.getVariables()));
    } else {
      element.editDetails().setListenerVariables(command.getVariables());
    }
    execution.getInterpreter().completeElement(element);
    return OK;
  }

  Response failJob(FailJob command) throws Rejection {
    Element element = getActiveJob("fail", command.getJobKey());
    try {
      element.getVariables().setLocal(Records.splitVariables(command.getVariables()));
    } catch (LimitExceededException e) {
      throw new Rejection(Response.Status.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
    }
    element.editDetails().getJobBuilder().setRetries(command.getRetries());
    if (command.getRetries() <= 0) {
      String message =
          command.getErrorMessage().isEmpty() ? "No more retries left." : command.getErrorMessage();
      execution.getJobs().failJob(element, getNoRetriesType(element), message);
      return OK;
    }
    execution
        .getEventRecorder()
        .recordJob(element, Job.State.FAILED, "", command.getErrorMessage());
    if (command.getRetryBackoffMillis() > 0) {
      execution.getJobs().delayJob(element, command.getRetryBackoffMillis());
    } else {
      execution.getJobs().activateJob(element);
    }
    return OK;
  }

  /** The commands and the console of level 4 give retries only to a job of the general type. */
  private ErrorType getNoRetriesType(Element element) {
    if (!(element.getNode() instanceof Listener listener)
        || execution.getTransaction().getFeatureLevel() < 5) {
      return ErrorType.JOB_NO_RETRIES;
    }
    return listener.getEvent().isTaskEvent()
        ? ErrorType.TASK_LISTENER_NO_RETRIES
        : ErrorType.EXECUTION_LISTENER_NO_RETRIES;
  }

  Response throwError(ThrowError command) throws Rejection {
    Element element = getActiveJob("throw an error for", command.getJobKey());
    if (element.getNode() instanceof Listener) {
      throw Rejection.createInvalidState(
          "throw an error for",
          ENTITY,
          element.getKey(),
          "it belongs to a listener. Fail it instead");
    }
    List<JsonVariable> variables = Records.splitVariables(command.getVariables());
    execution.getJobs().releaseWorker(command.getJobKey());
    execution
        .getEventRecorder()
        .recordJob(
            element, Job.State.ERROR_THROWN, command.getErrorCode(), command.getErrorMessage());
    if (!execution.getEvents().throwError(element, command.getErrorCode(), variables)) {
      String message =
          "Expected to throw an error event with the code '%s' with message '%s', but it was not caught"
              .formatted(command.getErrorCode(), command.getErrorMessage());
      execution
          .getJobs()
          .failJob(element, ErrorType.UNHANDLED_ERROR_EVENT, command.getErrorCode(), message);
    } else if (!element.isLive()) {
      // The removal of a large scope takes later transactions, which would record a cancellation.
      execution.getJobs().deleteJob(element);
    }
    return OK;
  }

  /** Without a change, this only reports whether the job is leased. */
  Response updateJob(UpdateJob command) throws Rejection {
    if (command.hasRetries() && command.getRetries() < 1) {
      throw new Rejection(
          Response.Status.INVALID_ARGUMENT,
          "Expected to update job with key '%d' to a positive number of retries, but got %d"
              .formatted(command.getJobKey(), command.getRetries()));
    }
    Element element =
        command.hasRetries() && !command.hasTimeoutMillis()
            ? getJob("update", command.getJobKey())
            : getLeasedJob("update", command.getJobKey());
    if (command.hasLeaseId()
        && !Jobs.isInState(element, JobRecord.State.LEASED, command.getLeaseId())) {
      throw Rejection.createInvalidState(
          "update", ENTITY, element.getKey(), "it has another lease");
    }
    if (!command.getWorker().isEmpty()) {
      element.editDetails().getJobBuilder().setWorker(command.getWorker());
    }
    if (command.hasRetries()) {
      element.editDetails().getJobBuilder().setRetries(command.getRetries());
      execution.getEventRecorder().recordJob(element, Job.State.RETRIES_UPDATED);
    }
    if (command.hasTimeoutMillis()) {
      execution.getJobs().extendLease(element, command.getTimeoutMillis());
    } else if (command.getConfirmDelivery()) {
      LeaseShortening.confirmDelivery(execution, element);
    }
    return OK;
  }

  Response returnJob(ReturnJob command) {
    execution.getJobs().revokeLease(command.getJobKey(), command.getLeaseId());
    return OK;
  }

  /** Looks up the job of a worker's result, which ends the work on a cancelled job too. */
  private Element getFinishedJob(String intent, long jobKey) throws Rejection {
    try {
      return getJob(intent, jobKey);
    } catch (Rejection notFound) {
      execution.getServices().jobDispatcher().reportLateResult(execution.getTransaction(), jobKey);
      throw notFound;
    }
  }

  private Element getJob(String intent, long jobKey) throws Rejection {
    Element element = execution.getJobs().findJob(jobKey);
    if (element == null) {
      throw Rejection.createNotFound(intent, ENTITY, jobKey);
    }
    return element;
  }

  /** Also accepts a job whose lease has expired: its worker's result is still the first. */
  private Element getActiveJob(String intent, long jobKey) throws Rejection {
    Element element = getFinishedJob(intent, jobKey);
    JobRecord.State state = element.getDetails().getJob().getState();
    if (state != JobRecord.State.LEASED && state != JobRecord.State.ACTIVATABLE) {
      throw createStateRejection(intent, element);
    }
    return element;
  }

  private Element getLeasedJob(String intent, long jobKey) throws Rejection {
    Element element = getJob(intent, jobKey);
    if (element.getDetails().getJob().getState() != JobRecord.State.LEASED) {
      throw createStateRejection(intent, element);
    }
    return element;
  }

  private static Rejection createStateRejection(String intent, Element element) {
    String cause =
        switch (element.getDetails().getJob().getState()) {
          case FAILED ->
              "it has failed and has the incident with key '"
                  + element.getDetails().getIncidentKey()
                  + "'";
          case BACKING_OFF -> "it has failed and waits for its retry backoff";
          default -> "it is not activated";
        };
    return Rejection.createInvalidState(intent, ENTITY, element.getKey(), cause);
  }
}
