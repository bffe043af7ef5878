package io.tierflow.engine.element;

import io.tierflow.bpmn.model.FormLink;
import io.tierflow.bpmn.model.UserTask;
import io.tierflow.bpmn.model.UserTaskAttributes;
import io.tierflow.engine.definition.BindingTable;
import io.tierflow.engine.definition.Definition;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.execution.flow.UserTasks;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.protocol.schema.BindingTarget;
import io.tierflow.protocol.schema.ResourceDefinition.Kind;
import io.tierflow.protocol.schema.UserTaskView;

/** A user task, which is either a job or an entry of the user task list with the element's key. */
record UserTaskBehavior(UserTask task) implements Behavior {
  @Override
  public void start(FlowContext execution, Element element) throws StepFailure {
    long nowMillis = execution.getCalendarMillis();
    long formKey = findFormKey(execution, element);
    if (task.isJobBased()) {
      String headersJson =
          StepFailure.evaluateOrFail(
              () -> task.evaluateHeadersJson(element.getVariables(), nowMillis, formKey));
      execution.getJobs().createJob(element, task.getJob(), headersJson);
      return;
    }
    UserTaskAttributes attributes =
        StepFailure.evaluateOrFail(
            () -> task.evaluateAttributes(element.getVariables(), nowMillis));
    UserTaskView.Builder view =
        UserTaskView.newBuilder()
            .setUserTaskKey(element.getKey())
            .setInstanceKey(element.getProcess().getKey())
            .setDefinition(element.getDefinition().metadata())
            .setElementId(task.getId())
            .setElementInstanceKey(element.getKey())
            .setDeploymentSequence(execution.getTransaction().getDeploymentSequence())
            .setFormKey(formKey)
            .setCreationTimeMillis(nowMillis)
            .setRootInstanceKey(element.getInstance().getKey())
            .addAllTags(element.getInstance().getAttributes().getTagsList())
            .setProperties(UserTasks.describeProperties(element.getDefinition(), task, attributes));
    element.indexKey();
    element.editDetails().setUserTask(true);
    new TaskTransitions(execution, element).createTask(view);
  }

  @Override
  public void resumeElement(FlowContext execution, Element element) {
    if (element.getDetails().hasTaskTransition() && !element.hasLiveChildren()) {
      new TaskTransitions(execution, element).finishTransition();
    }
  }

  /** Returns 0 if the task links no form, or no version matches its binding. */
  private long findFormKey(FlowContext execution, Element element) throws StepFailure {
    Definition definition = element.getDefinition();
    FormLink link = definition.process().getFormsByElementId().get(task.getId());
    if (link == null) {
      return 0;
    }
    String formId =
        StepFailure.evaluateOrFail(
            () -> task.evaluateFormId(element.getVariables(), execution.getCalendarMillis()));
    BindingTable bindings = execution.getState().getDefinitions().getBindings();
    BindingTarget form =
        bindings.findTarget(bindings.createSelector(definition, Kind.FORM, formId, link.binding()));
    return form == null ? 0 : form.getDefinitionKey();
  }

  @Override
  public void releaseRecords(FlowContext execution, Element element) {
    if (element.getDetails().getUserTask()) {
      new TaskTransitions(execution, element).cancelTask();
    }
  }
}
