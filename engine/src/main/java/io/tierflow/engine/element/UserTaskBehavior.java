package io.tierflow.engine.element;

import io.tierflow.bpmn.model.UserTask;
import io.tierflow.bpmn.model.UserTaskAttributes;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.execution.flow.UserTasks;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.protocol.schema.UserTaskView;

/** A user task, which is either a job or an entry of the user task list with the element's key. */
record UserTaskBehavior(UserTask task) implements Behavior {
  @Override
  public void start(FlowContext execution, Element element) throws StepFailure {
    long nowMillis = execution.getCalendarMillis();
    if (task.isJobBased()) {
      String headersJson =
          StepFailure.evaluateOrFail(
              () -> task.evaluateHeadersJson(element.getVariables(), nowMillis));
      execution.getJobs().createJob(element, task.getJob(), headersJson);
      return;
    }
    UserTaskAttributes attributes =
        StepFailure.evaluateOrFail(
            () -> task.evaluateAttributes(element.getVariables(), nowMillis));
    UserTaskView view =
        UserTaskView.newBuilder()
            .setUserTaskKey(element.getKey())
            .setInstanceKey(element.getProcess().getKey())
            .setDefinition(element.getDefinition().metadata())
            .setElementId(task.getId())
            .setElementInstanceKey(element.getKey())
            .setDeploymentSequence(execution.getTransaction().getDeploymentSequence())
            .setCreationTimeMillis(nowMillis)
            .setRootInstanceKey(element.getInstance().getKey())
            .addAllTags(element.getInstance().getAttributes().getTagsList())
            .setProperties(UserTasks.describeProperties(element.getDefinition(), task, attributes))
            .build();
    element.indexKey();
    element.editDetails().setUserTask(true);
    execution
        .getListedRecords()
        .putRecord(
            element.getInstance(),
            RecordKind.USER_TASK.createKey(element.getKey()),
            view.toByteString());
  }

  @Override
  public void releaseRecords(FlowContext execution, Element element) {
    if (element.getDetails().getUserTask()) {
      execution
          .getListedRecords()
          .deleteRecord(element.getInstance(), RecordKind.USER_TASK.createKey(element.getKey()));
    }
  }
}
