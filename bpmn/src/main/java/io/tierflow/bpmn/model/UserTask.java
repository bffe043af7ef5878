package io.tierflow.bpmn.model;

import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.VariableLookup;

/** A task that waits for a person. */
public final class UserTask extends Activity {
  /** The job type of user tasks without a {@code zeebe:userTask} element. */
  public static final String JOB_TYPE = "io.camunda.zeebe:userTask";

  public static final int MAX_PRIORITY = 100;

  /**
   * For a task with {@code zeebe:userTask}, the limit on each property, and on its name and headers
   * together. A list reads thousands of such tasks at once.
   */
  public static final int MAX_LISTED_BYTES = 8 << 10;

  private final boolean jobBased;
  private final JobDefinition job;
  private final UserTaskProperties properties;

  UserTask(
      ElementHeader header, boolean jobBased, JobDefinition job, UserTaskProperties properties) {
    super(header);
    this.jobBased = jobBased;
    this.job = job;
    this.properties = properties;
  }

  /** Returns true if job workers complete the task, false if the user task API does. */
  public boolean isJobBased() {
    return jobBased;
  }

  /** Returns a job of type {@link #JOB_TYPE} with the task's static headers. */
  public JobDefinition getJob() {
    return job;
  }

  /**
   * Returns the static headers plus the evaluated assignment, schedule, priority and form, as a
   * JSON object of strings with names such as {@code io.camunda.zeebe:assignee}.
   *
   * @param formKey of the linked form, or 0
   */
  public String evaluateHeadersJson(VariableLookup lookup, long nowMillis, long formKey)
      throws EvaluationException {
    return properties.evaluateHeadersJson(lookup, nowMillis, formKey);
  }

  /** Returns the empty string if the task links no form. */
  public String evaluateFormId(VariableLookup lookup, long nowMillis) throws EvaluationException {
    return properties.evaluateFormId(lookup, nowMillis);
  }

  /** Evaluates the properties of a task that is activated at {@code nowMillis}. */
  public UserTaskAttributes evaluateAttributes(VariableLookup lookup, long nowMillis)
      throws EvaluationException {
    return properties.evaluateAttributes(lookup, nowMillis);
  }

  /** As {@link #evaluateAttributes}, but a property whose evaluation fails is unset. */
  public UserTaskAttributes evaluateValidAttributes(VariableLookup lookup, long nowMillis) {
    return properties.evaluateValidAttributes(lookup, nowMillis);
  }
}
