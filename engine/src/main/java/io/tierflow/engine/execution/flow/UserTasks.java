package io.tierflow.engine.execution.flow;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.model.BpmnElement;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.bpmn.model.UserTask;
import io.tierflow.bpmn.model.UserTaskAttributes;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.definition.Definition;
import io.tierflow.engine.state.WorkflowState;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.protocol.schema.UserTaskProperties;
import io.tierflow.protocol.schema.UserTaskView;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The records of the user tasks that have {@code zeebe:userTask}. */
public final class UserTasks {
  private UserTasks() {}

  public static UserTaskProperties describeProperties(
      Definition definition, UserTask task, UserTaskAttributes attributes) {
    UserTaskProperties.Builder properties =
        UserTaskProperties.newBuilder()
            .setName(task.getName())
            .setProcessName(definition.process().getName())
            .setAssignee(attributes.assignee())
            .addAllCandidateGroups(attributes.candidateGroups())
            .addAllCandidateUsers(attributes.candidateUsers())
            .setPriority(attributes.priority())
            .setExternalFormReference(attributes.externalFormReference())
            .setCustomHeaders(ByteString.copyFromUtf8(task.getJob().headersJson()));
    Optional.ofNullable(attributes.dueMillis()).ifPresent(properties::setDueMillis);
    Optional.ofNullable(attributes.followUpMillis()).ifPresent(properties::setFollowUpMillis);
    return properties.build();
  }

  /**
   * Returns the properties that a record of formats 1 to 3 lacks, or null if there is no record.
   * They are evaluated for the task's creation time, but its variables of that time are gone.
   */
  public static @Nullable UserTaskProperties restoreProperties(
      WorkflowState state, Instance instance, long taskKey) {
    UserTaskView view =
        state.readRecord(RecordKind.USER_TASK.createKey(taskKey), UserTaskView.parser());
    if (view == null) {
      return null;
    }
    Definition definition =
        state.getDefinitions().getDefinition(view.getDefinition().getDefinitionKey());
    BpmnElement node = requireNonNull(definition.process().findElement(view.getElementId()));
    UserTask task =
        (UserTask) (node instanceof MultiInstanceBody body ? body.getInnerActivity() : node);
    // The record outlasts its element until the step that ends the task is settled.
    VariableLookup variables =
        Stream.of(taskKey, view.getInstanceKey())
            .map(instance::findElement)
            .filter(Objects::nonNull)
            .<VariableLookup>map(Element::getVariables)
            .findFirst()
            .orElse(VariableLookup.EMPTY);
    return describeProperties(
        definition, task, task.evaluateValidAttributes(variables, view.getCreationTimeMillis()));
  }
}
