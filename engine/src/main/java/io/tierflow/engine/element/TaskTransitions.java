package io.tierflow.engine.element;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.tierflow.bpmn.expression.LimitExceededException;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.model.Listener;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.flow.Results;
import io.tierflow.engine.execution.flow.UserTasks;
import io.tierflow.engine.hold.HeldAnswers;
import io.tierflow.engine.schema.TaskTransition;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.HeldRecords;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.protocol.event.UserTask;
import io.tierflow.protocol.schema.ListenerJob;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.UserTaskProperties;
import io.tierflow.protocol.schema.UserTaskView;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The changes of one user task. A change with listeners is stored in the element until they have
 * ended, and its caller awaits the outcome. Any other change takes effect at once.
 */
public record TaskTransitions(FlowContext execution, Element element) {
  /** The names of the changeable properties in Camunda's API, by their field numbers. */
  private static final List<Map.Entry<Integer, String>> ATTRIBUTES =
      List.of(
          Map.entry(UserTaskProperties.ASSIGNEE_FIELD_NUMBER, "assignee"),
          Map.entry(UserTaskProperties.CANDIDATE_GROUPS_FIELD_NUMBER, "candidateGroups"),
          Map.entry(UserTaskProperties.CANDIDATE_USERS_FIELD_NUMBER, "candidateUsers"),
          Map.entry(UserTaskProperties.DUE_MILLIS_FIELD_NUMBER, "dueDate"),
          Map.entry(UserTaskProperties.FOLLOW_UP_MILLIS_FIELD_NUMBER, "followUpDate"),
          Map.entry(UserTaskProperties.PRIORITY_FIELD_NUMBER, "priority"));

  /** Returns the task's record, with what a record of formats 1 to 3 lacks. */
  public UserTaskView.Builder readTask() {
    UserTaskView.Builder task = readRecord(element).toBuilder();
    if (!task.hasProperties()) {
      Instance instance = element.getInstance();
      task.setRootInstanceKey(instance.getKey())
          .clearTags()
          .addAllTags(instance.getAttributes().getTagsList())
          .setProperties(
              requireNonNull(
                  UserTasks.restoreProperties(execution.getState(), instance, element.getKey())));
    }
    return task;
  }

  /**
   * Makes a client's change of {@code task}, which has no transition. The response is pending if
   * listeners decide it.
   */
  public Response requestChange(UserTaskView.Builder task, TaskTransition.Builder change) {
    if (!hasListeners(change.getEvent())) {
      return applyChange(task, change.build());
    }
    long key = execution.getTransaction().generateKey();
    startListeners(task, change.setPendingKey(key));
    return Response.newBuilder().setKey(key).setIsPending(true).build();
  }

  void createTask(UserTaskView.Builder task) {
    TaskTransition.Builder creation =
        TaskTransition.newBuilder()
            .setEvent(ListenerJob.Event.CREATING)
            .setProperties(task.getProperties())
            .setHasInitialAssignee(!task.getProperties().getAssignee().isEmpty());
    if (hasListeners(creation.getEvent())) {
      task.getPropertiesBuilder().clearAssignee();
      startListeners(task, creation);
    } else {
      applyChange(task, creation.build());
    }
  }

  /** Call when the last listener of the task's transition has ended. */
  void finishTransition() {
    TaskTransition transition = element.getDetails().getTaskTransition();
    element.editDetails().clearTaskTransition();
    UserTaskView.Builder task = readTask().clearTransition();
    if (transition.hasDenialReason()) {
      putTask(task);
      putOutcome(
          transition,
          createFailure(
              Response.Status.FAILED_PRECONDITION,
              "A %s listener of user task %d has denied the change. Reason: '%s'"
                  .formatted(
                      transition.getEvent().name().toLowerCase(Locale.ROOT),
                      element.getKey(),
                      transition.getDenialReason())));
    } else {
      putOutcome(transition, applyChange(task, transition));
    }
  }

  /** Ends a task whose element is removed before its completion. */
  void cancelTask() {
    putOutcome(
        element.getDetails().getTaskTransition(),
        createFailure(
            Response.Status.NOT_FOUND,
            "User task " + element.getKey() + " was cancelled before its listeners had ended"));
    deleteTask(UserTask.State.CANCELED);
  }

  /** Adds the transition of the user task {@code owner} to the job of one of its listeners. */
  static void describeTransition(Element owner, ListenerJob.Builder job) {
    TaskTransition transition = owner.getDetails().getTaskTransition();
    UserTaskView task = readRecord(owner);
    job.setProperties(
            transition.getProperties().toBuilder()
                .clearName()
                .clearProcessName()
                .clearCustomHeaders())
        .setAction(transition.getAction())
        .setFormKey(task.getFormKey());
    UserTaskProperties.Builder previous = task.getProperties().toBuilder();
    if (transition.getHasInitialAssignee()) {
      previous.setAssignee(transition.getProperties().getAssignee());
    }
    for (Map.Entry<Integer, String> attribute : ATTRIBUTES) {
      FieldDescriptor field =
          UserTaskProperties.getDescriptor().findFieldByNumber(attribute.getKey());
      if (!previous.getField(field).equals(transition.getProperties().getField(field))) {
        job.addChangedAttributes(attribute.getValue());
      }
    }
    if (transition.getEvent() == ListenerJob.Event.UPDATING
        && !transition.getVariables().isEmpty()) {
      job.addChangedAttributes("variables");
    }
  }

  private boolean hasListeners(ListenerJob.Event event) {
    return element.getNode().findListener(Listener.Event.valueOf(event.name())) != null;
  }

  private void startListeners(UserTaskView.Builder task, TaskTransition.Builder transition) {
    execution.getState().getBudget().chargeBytes(transition.getVariables().size());
    element.editDetails().setTaskTransition(transition);
    putTask(task.setTransition(transition.getEvent()));
    execution
        .getInterpreter()
        .tryStartListeners(element, Listener.Event.valueOf(transition.getEvent().name()));
  }

  private Response applyChange(UserTaskView.Builder task, TaskTransition change) {
    List<JsonVariable> variables = Records.splitVariables(change.getVariables());
    if (change.getEvent() == ListenerJob.Event.COMPLETING) {
      if (!task.getProperties().equals(change.getProperties())) {
        // The event of the completion shows the corrections.
        putRecord(task.setProperties(change.getProperties()));
      }
      deleteTask(UserTask.State.COMPLETED);
      execution.getInterpreter().completeElement(element, variables);
      return Response.getDefaultInstance();
    }
    try {
      element.getVariables().updateVariables(variables, change.getIsLocal());
    } catch (LimitExceededException e) {
      putTask(task);
      return createFailure(Response.Status.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
    }
    task.setProperties(change.getProperties());
    if (change.getHasInitialAssignee() && hasListeners(ListenerJob.Event.ASSIGNING)) {
      task.getPropertiesBuilder().clearAssignee();
      startListeners(
          task,
          TaskTransition.newBuilder()
              .setEvent(ListenerJob.Event.ASSIGNING)
              .setProperties(change.getProperties()));
    } else {
      putTask(task);
    }
    return Response.getDefaultInstance();
  }

  /**
   * A waiting call is only told to ask again. Its next request passes the instance's barrier, so it
   * sees the outcome no earlier than the rest of this step.
   */
  private void putOutcome(TaskTransition transition, Response outcome) {
    long key = transition.getPendingKey();
    if (key == 0) {
      return;
    }
    Results.putResult(
        execution, key, outcome.toBuilder().setKey(key).build(), transition.getHasIdempotencyKey());
    HeldAnswers results = execution.getServices().holds().getResults();
    Response notice = Response.newBuilder().setKey(key).setIsPending(true).build();
    execution.getTransaction().runAfterSuccess(() -> results.releaseOutcome(key, notice));
  }

  private static Response createFailure(Response.Status status, String message) {
    return Response.newBuilder().setStatus(status).setErrorMessage(message).build();
  }

  private static UserTaskView readRecord(Element element) {
    return Records.parseRecord(
        UserTaskView.parser(), HeldRecords.readRecord(element.getInstance(), createKey(element)));
  }

  private void putTask(UserTaskView.Builder task) {
    putRecord(task);
    execution.getEventRecorder().recordUserTask(element, UserTask.State.CREATED);
  }

  private void putRecord(UserTaskView.Builder task) {
    execution
        .getListedRecords()
        .putRecord(element.getInstance(), createKey(element), task.build().toByteString());
  }

  private void deleteTask(UserTask.State state) {
    execution.getEventRecorder().recordUserTask(element, state);
    execution.getListedRecords().deleteRecord(element.getInstance(), createKey(element));
    element.editDetails().clearUserTask();
  }

  private static ByteString createKey(Element element) {
    return RecordKind.USER_TASK.createKey(element.getKey());
  }
}
