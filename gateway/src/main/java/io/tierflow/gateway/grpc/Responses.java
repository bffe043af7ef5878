package io.tierflow.gateway.grpc;

import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivatedJob;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.BroadcastSignalResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceWithResultResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageResponse;
import io.tierflow.gateway.api.ListenerJobs;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.gateway.validation.JsonTexts;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Response;

/** Translates the partitions' answers to Zeebe's responses. */
final class Responses {
  private Responses() {}

  static ActivatedJob createJobTemplate(String jobType, String workerName) {
    return ActivatedJob.newBuilder()
        .setType(jobType)
        .setWorker(workerName)
        .setTenantId(Checks.DEFAULT_TENANT)
        .setListenerEventType(ActivatedJob.ListenerEventType.UNSPECIFIED)
        .build();
  }

  static ActivatedJob describeJob(ActivatedJob template, LeasedJob job) {
    ActivatedJob.Builder described = template.toBuilder();
    if (job.hasListener()) {
      described
          .setKind(ListenerJobs.getKind(job))
          .setListenerEventType(ListenerJobs.getEventType(job));
    }
    if (described.getKind() == ActivatedJob.JobKind.TASK_LISTENER) {
      described.setUserTask(ListenerJobs.describeUserTask(job));
    }
    return described
        .setKey(job.getLease().getJobKey())
        .setDeadline(job.getLease().getDeadlineMillis() - job.getTimeOffsetMillis())
        .setProcessInstanceKey(job.getInstanceKey())
        .setBpmnProcessId(job.getDefinition().getProcessId())
        .setProcessDefinitionVersion(job.getDefinition().getVersion())
        .setProcessDefinitionKey(job.getDefinition().getDefinitionKey())
        .setElementId(job.getElementId())
        .setElementInstanceKey(job.getElementInstanceKey())
        .setCustomHeaders(JsonTexts.decodeObject(job.getCustomHeaders()))
        .setRetries(job.getRetries())
        .setVariablesBytes(JsonTexts.getObjectBytes(job.getVariables()))
        .addAllTags(job.getTagsList())
        .build();
  }

  static PublishMessageResponse describePublication(Response response) {
    return PublishMessageResponse.newBuilder()
        .setKey(response.getKey())
        .setTenantId(Checks.DEFAULT_TENANT)
        .build();
  }

  static BroadcastSignalResponse describeBroadcast(Response response) {
    return BroadcastSignalResponse.newBuilder()
        .setKey(response.getKey())
        .setTenantId(Checks.DEFAULT_TENANT)
        .build();
  }

  static CreateProcessInstanceResponse describeCreation(Response response) {
    InstanceView instance = response.getInstance();
    CreateProcessInstanceResponse.Builder creation =
        CreateProcessInstanceResponse.newBuilder()
            .setProcessInstanceKey(instance.getInstanceKey())
            .setProcessDefinitionKey(instance.getDefinition().getDefinitionKey())
            .setBpmnProcessId(instance.getDefinition().getProcessId())
            .setVersion(instance.getDefinition().getVersion())
            .setTenantId(Checks.DEFAULT_TENANT)
            .addAllTags(instance.getTagsList());
    if (!instance.getBusinessId().isEmpty()) {
      creation.setBusinessId(instance.getBusinessId());
    }
    return creation.build();
  }

  static CreateProcessInstanceWithResultResponse describeResult(Response response) {
    CreateProcessInstanceResponse creation = describeCreation(response);
    CreateProcessInstanceWithResultResponse.Builder result =
        CreateProcessInstanceWithResultResponse.newBuilder()
            .setVariables(JsonTexts.decodeObject(response.getInstance().getVariables()))
            .setProcessInstanceKey(creation.getProcessInstanceKey())
            .setProcessDefinitionKey(creation.getProcessDefinitionKey())
            .setBpmnProcessId(creation.getBpmnProcessId())
            .setVersion(creation.getVersion())
            .setTenantId(creation.getTenantId())
            .addAllTags(creation.getTagsList());
    if (creation.hasBusinessId()) {
      result.setBusinessId(creation.getBusinessId());
    }
    return result.build();
  }
}
