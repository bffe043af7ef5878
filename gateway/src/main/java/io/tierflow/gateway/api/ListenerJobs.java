package io.tierflow.gateway.api;

import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivatedJob.JobKind;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivatedJob.ListenerEventType;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.UserTaskProperties;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.ListenerJob;
import java.time.Instant;

/** What both client APIs say about the job of a listener. */
public final class ListenerJobs {
  private ListenerJobs() {}

  public static JobKind getKind(LeasedJob job) {
    if (!job.hasListener()) {
      return JobKind.BPMN_ELEMENT;
    }
    return job.getListener().hasProperties() ? JobKind.TASK_LISTENER : JobKind.EXECUTION_LISTENER;
  }

  public static ListenerEventType getEventType(LeasedJob job) {
    return ListenerEventType.valueOf(job.getListener().getEvent().name());
  }

  /** Requires the job of a task listener. */
  public static UserTaskProperties describeUserTask(LeasedJob job) {
    ListenerJob listener = job.getListener();
    io.tierflow.protocol.schema.UserTaskProperties properties = listener.getProperties();
    UserTaskProperties.Builder task =
        UserTaskProperties.newBuilder()
            .setUserTaskKey(job.getElementInstanceKey())
            .setAction(listener.getAction())
            .addAllChangedAttributes(listener.getChangedAttributesList())
            .addAllCandidateGroups(properties.getCandidateGroupsList())
            .addAllCandidateUsers(properties.getCandidateUsersList())
            .setPriority(properties.getPriority());
    if (!properties.getAssignee().isEmpty()) {
      task.setAssignee(properties.getAssignee());
    }
    if (properties.hasDueMillis()) {
      task.setDueDate(Instant.ofEpochMilli(properties.getDueMillis()).toString());
    }
    if (properties.hasFollowUpMillis()) {
      task.setFollowUpDate(Instant.ofEpochMilli(properties.getFollowUpMillis()).toString());
    }
    if (listener.getFormKey() != 0) {
      task.setFormKey(listener.getFormKey());
    }
    return task.build();
  }
}
