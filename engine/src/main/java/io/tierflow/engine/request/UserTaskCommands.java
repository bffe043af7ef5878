package io.tierflow.engine.request;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.expression.LimitExceededException;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.execution.Execution;
import io.tierflow.engine.execution.flow.UserTasks;
import io.tierflow.engine.query.Rejection;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.instance.VariableSelection;
import io.tierflow.protocol.event.UserTask;
import io.tierflow.protocol.schema.GetInstance;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.UpdateUserTask;
import io.tierflow.protocol.schema.UserTaskProperties;
import io.tierflow.protocol.schema.UserTaskView;
import io.tierflow.protocol.schema.VariablePage;
import io.tierflow.protocol.schema.VariableQuery;
import java.util.Comparator;
import java.util.List;

/** Reads and changes an open user task. Its instance is settled, so its record is current. */
final class UserTaskCommands {
  private static final String USER_TASK = "user task";

  private final Execution execution;

  UserTaskCommands(Execution execution) {
    this.execution = execution;
  }

  Response getTask(long key) throws Rejection {
    return Response.newBuilder().setUserTask(readTask(getElement("get", key))).build();
  }

  Response updateTask(UpdateUserTask command) throws Rejection {
    long key = command.getUserTaskKey();
    Element element = getElement(command.hasAssign() ? "assign" : "update", key);
    UserTaskView.Builder task = readTask(element);
    UserTaskProperties.Builder properties = task.getPropertiesBuilder();
    if (command.hasChangeset()) {
      applyChangeset(command.getChangeset(), properties);
    } else if (command.hasUnassign()) {
      properties.clearAssignee();
    } else if (command.getAssign().getAllowsOverride() || properties.getAssignee().isEmpty()) {
      properties.setAssignee(command.getAssign().getAssignee());
    } else {
      throw Rejection.createInvalidState("assign", USER_TASK, key, "it has already been assigned");
    }
    execution
        .getListedRecords()
        .putRecord(
            element.getInstance(),
            RecordKind.USER_TASK.createKey(key),
            task.build().toByteString());
    execution.getEventRecorder().recordUserTask(element, UserTask.State.CREATED);
    return Response.getDefaultInstance();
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
    return page.build();
  }

  private static void applyChangeset(
      UpdateUserTask.Changeset changes, UserTaskProperties.Builder properties) {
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

  /** Adds what a record of formats 1 to 3 lacks. */
  private UserTaskView.Builder readTask(Element element) {
    long key = element.getKey();
    ByteString recordKey = RecordKind.USER_TASK.createKey(key);
    UserTaskView.Builder task =
        requireNonNull(execution.getState().readRecord(recordKey, UserTaskView.parser()))
            .toBuilder();
    if (!task.hasProperties()) {
      Instance instance = element.getInstance();
      task.setRootInstanceKey(instance.getKey())
          .clearTags()
          .addAllTags(instance.getAttributes().getTagsList())
          .setProperties(
              requireNonNull(UserTasks.restoreProperties(execution.getState(), instance, key)));
    }
    return task;
  }
}
