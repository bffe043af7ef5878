package io.tierflow.engine.request;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.expression.LimitExceededException;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.element.TaskTransitions;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.query.Rejection;
import io.tierflow.engine.schema.TaskTransition;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.VariableSelection;
import io.tierflow.protocol.schema.CompleteJob;
import io.tierflow.protocol.schema.CompleteUserTask;
import io.tierflow.protocol.schema.GetInstance;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.ListenerJob;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.SetVariables;
import io.tierflow.protocol.schema.UpdateUserTask;
import io.tierflow.protocol.schema.UserTaskProperties;
import io.tierflow.protocol.schema.UserTaskView;
import io.tierflow.protocol.schema.VariablePage;
import io.tierflow.protocol.schema.VariableQuery;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and changes an open user task. Its instance is settled, so its record is current. */
final class UserTaskCommands {
  private static final String USER_TASK = "user task";

  private final FlowContext execution;
  private final boolean hasIdempotencyKey;

  UserTaskCommands(FlowContext execution, boolean hasIdempotencyKey) {
    this.execution = execution;
    this.hasIdempotencyKey = hasIdempotencyKey;
  }

  Response getTask(long key) throws Rejection {
    TaskTransitions transitions = new TaskTransitions(execution, getElement("get", key));
    return Response.newBuilder().setUserTask(transitions.readTask()).build();
  }

  Response completeTask(CompleteUserTask command) throws Rejection {
    Element element = getElement("complete", command.getUserTaskKey());
    TaskTransition.Builder change =
        createChange(ListenerJob.Event.COMPLETING, command.getAction(), "complete")
            .setVariables(command.getVariables());
    return requestChange(element, readChangeableTask("complete", element), change);
  }

  Response updateVariables(Element element, SetVariables command) throws Rejection {
    TaskTransition.Builder change =
        createChange(ListenerJob.Event.UPDATING, "", "")
            .setVariables(command.getVariables())
            .setIsLocal(command.getLocal());
    return requestChange(element, readChangeableTask("update", element), change);
  }

  Response updateTask(UpdateUserTask command) throws Rejection {
    long key = command.getUserTaskKey();
    String intent = command.hasAssign() ? "assign" : "update";
    Element element = getElement(intent, key);
    UserTaskView.Builder task = readChangeableTask(intent, element);
    UserTaskProperties.Builder properties = task.getProperties().toBuilder();
    TaskTransition.Builder change;
    if (command.hasChangeset()) {
      applyChangeset(command.getChangeset(), properties);
      change = createChange(ListenerJob.Event.UPDATING, command.getAction(), "update");
    } else if (command.hasUnassign()) {
      properties.clearAssignee();
      change = createChange(ListenerJob.Event.ASSIGNING, command.getAction(), "unassign");
    } else if (command.getAssign().getAllowsOverride() || properties.getAssignee().isEmpty()) {
      properties.setAssignee(command.getAssign().getAssignee());
      String defaultAction = command.getAssign().getAllowsOverride() ? "assign" : "claim";
      change = createChange(ListenerJob.Event.ASSIGNING, command.getAction(), defaultAction);
    } else {
      throw Rejection.createInvalidState("assign", USER_TASK, key, "it has already been assigned");
    }
    return requestChange(element, task, change.setProperties(properties));
  }

  /** Records the result of a task listener's job in the transition of the task {@code owner}. */
  static void applyListenerResult(Element owner, CompleteJob command) throws Rejection {
    TaskTransition transition = owner.getDetails().getTaskTransition();
    String problem = findProblem(transition, command);
    if (problem != null) {
      throw new Rejection(
          Response.Status.INVALID_ARGUMENT,
          "Expected to complete job with key '%d', but %s".formatted(command.getJobKey(), problem));
    }
    TaskTransition.Builder change = owner.editDetails().getTaskTransitionBuilder();
    if (command.hasDenialReason()) {
      change.setDenialReason(command.getDenialReason());
    }
    applyChangeset(command.getCorrections(), change.getPropertiesBuilder());
  }

  private static @Nullable String findProblem(TaskTransition transition, CompleteJob command) {
    if (!Records.splitVariables(command.getVariables()).isEmpty()) {
      return "a task listener cannot set variables";
    }
    if (command.hasDenialReason() && transition.getEvent() == ListenerJob.Event.CREATING) {
      return "the creation of a user task cannot be denied";
    }
    if (command.getCorrections().hasAssignee() && transition.getHasInitialAssignee()) {
      return "the model sets the assignee. Correct it in an assigning listener";
    }
    return null;
  }

  private TaskTransition.Builder createChange(
      ListenerJob.Event event, String action, String defaultAction) {
    return TaskTransition.newBuilder()
        .setEvent(event)
        .setAction(action.isEmpty() ? defaultAction : action)
        .setHasIdempotencyKey(hasIdempotencyKey);
  }

  private UserTaskView.Builder readChangeableTask(String intent, Element element) throws Rejection {
    if (element.getDetails().hasTaskTransition()) {
      String state = element.getDetails().getTaskTransition().getEvent().name();
      throw Rejection.createInvalidState(
          intent, USER_TASK, element.getKey(), "it waits for a listener in the state " + state);
    }
    return new TaskTransitions(execution, element).readTask();
  }

  private Response requestChange(
      Element element, UserTaskView.Builder task, TaskTransition.Builder change) {
    if (!change.hasProperties()) {
      change.setProperties(task.getProperties());
    }
    return new TaskTransitions(execution, element).requestChange(task, change);
  }

  /** {@code request} has {@code task_variables}. */
  Response listVariables(GetInstance request) throws Rejection {
    Element element = getElement("list the variables of", request.getInstanceKey());
    int maxBytes = request.getMaxBytes();
    InstanceView.Builder view = InstanceView.newBuilder();
    try {
      view.setTaskVariables(
              readPage(
                  element,
                  request.getTaskVariables(),
                  maxBytes == 0 ? VariableSelection.MAX_PASSED_BYTES : maxBytes))
          .setInstanceKey(element.getProcess().getKey())
          .setRootInstanceKey(element.getInstance().getKey());
    } catch (LimitExceededException e) {
      if (maxBytes == 0) {
        throw new Rejection(
            Response.Status.INVALID_ARGUMENT,
            "Lower page.limit or set filter.name, because " + e.getMessage());
      }
      view.setExceedsMaxBytes(true);
    }
    return Response.newBuilder().setInstance(view).build();
  }

  private static VariablePage readPage(Element element, VariableQuery query, int maxBytes) {
    VariableSelection matches = element.getVariables().selectVisible(query.getNamesList());
    List<String> names =
        matches.getNames().stream()
            .sorted(query.getIsDescending() ? Comparator.reverseOrder() : Comparator.naturalOrder())
            .skip(query.getOffset())
            .limit(query.getLimit())
            .toList();
    VariablePage.Builder page = VariablePage.newBuilder().setTotalCount(matches.getVariableCount());
    if (!names.isEmpty()) {
      for (JsonVariable variable : element.getVariables().selectVisible(names).loadAll(maxBytes)) {
        page.addItemsBuilder()
            .setName(variable.name())
            .setValue(ByteString.copyFrom(variable.value()))
            .setScopeKey(matches.getScopeKey(variable.name()));
      }
    }
    for (Element scope = element; !scope.isProcess(); scope = scope.getParent()) {
      long scopeKey = scope.getKey();
      if (page.getItemsOrBuilderList().stream().anyMatch(item -> item.getScopeKey() == scopeKey)) {
        scope.indexKey();
      }
    }
    return page.build();
  }

  private static void applyChangeset(
      UpdateUserTask.Changeset changes, UserTaskProperties.Builder properties) {
    if (changes.hasAssignee()) {
      properties.setAssignee(changes.getAssignee());
    }
    if (changes.hasCandidateGroups()) {
      properties
          .clearCandidateGroups()
          .addAllCandidateGroups(changes.getCandidateGroups().getNamesList());
    }
    if (changes.hasCandidateUsers()) {
      properties
          .clearCandidateUsers()
          .addAllCandidateUsers(changes.getCandidateUsers().getNamesList());
    }
    if (changes.getDueDate().hasMillis()) {
      properties.setDueMillis(changes.getDueDate().getMillis());
    } else if (changes.hasDueDate()) {
      properties.clearDueMillis();
    }
    if (changes.getFollowUpDate().hasMillis()) {
      properties.setFollowUpMillis(changes.getFollowUpDate().getMillis());
    } else if (changes.hasFollowUpDate()) {
      properties.clearFollowUpMillis();
    }
    if (changes.hasPriority()) {
      properties.setPriority(changes.getPriority());
    }
  }

  private Element getElement(String intent, long key) throws Rejection {
    Element element = execution.getState().findLiveElement(key);
    if (element == null || !element.getDetails().getUserTask()) {
      throw Rejection.createNotFound(intent, USER_TASK, key);
    }
    return element;
  }
}
