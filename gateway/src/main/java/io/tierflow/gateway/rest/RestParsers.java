package io.tierflow.gateway.rest;

import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivateJobsRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.BroadcastSignalRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CancelProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CompleteJobRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeleteResourceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.FailJobRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.JobResult;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.JobResultCorrections;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ProcessInstanceCreationStartInstruction;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ResolveIncidentRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.SetVariablesRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ThrowErrorRequest;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.gateway.validation.Commands;
import io.tierflow.gateway.validation.RepairRequests;
import io.tierflow.protocol.schema.CreateInstance;
import io.tierflow.protocol.schema.Request;

/** Reads the bodies of REST commands. The methods throw InvalidRequestException. */
final class RestParsers {
  private static final String VARIABLES = "variables";
  private static final String TENANT_ID = "tenantId";

  private RestParsers() {}

  static Request parsePublication(JsonBody body) {
    return Commands.publishMessage(
        parseMessage(body)
            .setTimeToLive(body.takeLong("timeToLive"))
            .setMessageId(body.takeString("messageId"))
            .build());
  }

  static Request parseCorrelation(JsonBody body) {
    return Commands.correlateMessage(parseMessage(body).build());
  }

  private static PublishMessageRequest.Builder parseMessage(JsonBody body) {
    return PublishMessageRequest.newBuilder()
        .setName(body.takeString("name"))
        .setCorrelationKey(body.takeString("correlationKey"))
        .setVariablesBytes(body.takeJson(VARIABLES))
        .setTenantId(body.takeString(TENANT_ID));
  }

  static Request parseSignal(JsonBody body) {
    return Commands.broadcastSignal(
        BroadcastSignalRequest.newBuilder()
            .setSignalName(body.takeString("signalName"))
            .setVariablesBytes(body.takeJson(VARIABLES))
            .setTenantId(body.takeString(TENANT_ID))
            .build());
  }

  static CreateInstance parseCreation(JsonBody body) {
    return Commands.createInstance(
        CreateProcessInstanceRequest.newBuilder()
            .setProcessDefinitionKey(body.takeLong("processDefinitionKey"))
            .setBpmnProcessId(body.takeString("processDefinitionId"))
            .setVersion(body.takeInt("processDefinitionVersion"))
            .setVariablesBytes(body.takeJson(VARIABLES))
            .setTenantId(body.takeString(TENANT_ID))
            .setBusinessId(body.takeString("businessId"))
            .addAllTags(body.takeStrings("tags"))
            .addAllStartInstructions(
                body.takeItems("startInstructions", RepairRequests.MAX_INSTRUCTION_COUNT).stream()
                    .map(item ->
                        ProcessInstanceCreationStartInstruction.newBuilder()
                            .setElementId(item.takeString("elementId"))
                            .build())
                    .toList())
            .build(),
        body.takeStrings("fetchVariables"));
  }

  static ActivateJobsRequest parseActivation(JsonBody body) {
    // With one tenant, both values of the filter select the same jobs.
    body.takeString("tenantFilter");
    String worker = body.takeString("worker");
    return ActivateJobsRequest.newBuilder()
        .setType(body.takeString("type"))
        .setWorker(worker.isEmpty() ? "default" : worker)
        .setTimeout(body.takeLong("timeout"))
        .setMaxJobsToActivate(body.takeInt("maxJobsToActivate"))
        .addAllFetchVariable(body.takeStrings("fetchVariable"))
        .setRequestTimeout(body.takeLong("requestTimeout"))
        .addAllTenantIds(body.takeStrings("tenantIds"))
        .build();
  }

  static Request parseCompletion(long jobKey, JsonBody body) {
    CompleteJobRequest.Builder completion =
        CompleteJobRequest.newBuilder()
            .setJobKey(jobKey)
            .setVariablesBytes(body.takeJson(VARIABLES));
    if (body.hasField("result")) {
      completion.setResult(parseJobResult(body.takeObject("result")));
    }
    return Commands.completeJob(completion.build());
  }

  private static JobResult.Builder parseJobResult(JsonBody result) {
    JsonBody fields = result.takeObject("corrections");
    JobResultCorrections.Builder corrections = takeTaskProperties(fields);
    if (fields.hasField("assignee")) {
      corrections.setAssignee(fields.takeString("assignee"));
    }
    return JobResult.newBuilder()
        .setType(result.takeString("type"))
        .setDenied(result.takeBoolean("denied"))
        .setDeniedReason(result.takeDisplayText("deniedReason"))
        .setCorrections(corrections);
  }

  static Request parseFailure(long jobKey, JsonBody body) {
    return Commands.failJob(
        FailJobRequest.newBuilder()
            .setJobKey(jobKey)
            .setRetries(body.takeInt("retries"))
            .setErrorMessage(body.takeDisplayText("errorMessage"))
            .setRetryBackOff(body.takeLong("retryBackOff"))
            .setVariablesBytes(body.takeJson(VARIABLES))
            .build());
  }

  static Request parseError(long jobKey, JsonBody body) {
    return Commands.throwError(
        ThrowErrorRequest.newBuilder()
            .setJobKey(jobKey)
            .setErrorCode(body.takeString("errorCode"))
            .setErrorMessage(body.takeDisplayText("errorMessage"))
            .setVariablesBytes(body.takeJson(VARIABLES))
            .build());
  }

  static Request parseJobUpdate(long jobKey, JsonBody body) {
    JsonBody changes = body.takeObject("changeset");
    return Commands.updateJob(
        jobKey,
        changes.hasField("retries") ? changes.takeInt("retries") : null,
        changes.hasField("timeout") ? changes.takeLong("timeout") : null);
  }

  static Request parseVariableUpdate(long elementInstanceKey, JsonBody body) {
    return Commands.setVariables(
        SetVariablesRequest.newBuilder()
            .setElementInstanceKey(elementInstanceKey)
            .setVariablesBytes(body.takeJson(VARIABLES))
            .setLocal(body.takeBoolean("local"))
            .build());
  }

  static Request parseCancellation(long instanceKey, JsonBody body) {
    return Commands.cancelInstance(
        CancelProcessInstanceRequest.newBuilder()
            .setProcessInstanceKey(instanceKey)
            .setOperationReference(body.takeLong("operationReference"))
            .build());
  }

  static DeleteResourceRequest parseDeletion(long resourceKey, JsonBody body) {
    return DeleteResourceRequest.newBuilder()
        .setResourceKey(resourceKey)
        .setOperationReference(body.takeLong("operationReference"))
        .setDeleteHistory(body.takeBoolean("deleteHistory"))
        .build();
  }

  static Request parseResolution(long incidentKey, JsonBody body) {
    return Commands.resolveIncident(
        ResolveIncidentRequest.newBuilder()
            .setIncidentKey(incidentKey)
            .setOperationReference(body.takeLong("operationReference"))
            .build());
  }

  static Request parseUserTaskCompletion(long userTaskKey, JsonBody body) {
    return Commands.completeUserTask(userTaskKey, body.takeJson(VARIABLES), takeAction(body));
  }

  static String takeAction(JsonBody body) {
    return Checks.checkLength("action", body.takeString("action"));
  }

  /** Reads the changeable properties of a user task, other than its assignee. */
  static JobResultCorrections.Builder takeTaskProperties(JsonBody fields) {
    JobResultCorrections.Builder properties = JobResultCorrections.newBuilder();
    if (fields.hasField("candidateGroups")) {
      properties.getCandidateGroupsBuilder().addAllValues(fields.takeStrings("candidateGroups"));
    }
    if (fields.hasField("candidateUsers")) {
      properties.getCandidateUsersBuilder().addAllValues(fields.takeStrings("candidateUsers"));
    }
    if (fields.hasField("dueDate")) {
      properties.setDueDate(fields.takeString("dueDate"));
    }
    if (fields.hasField("followUpDate")) {
      properties.setFollowUpDate(fields.takeString("followUpDate"));
    }
    if (fields.hasField("priority")) {
      properties.setPriority(fields.takeInt("priority"));
    }
    return properties;
  }

  /** Reads the sort item of a search that can only be sorted by {@code field}. */
  static boolean parseIsDescending(JsonBody sort, String field) {
    Checks.requireCondition(
        sort.takeString("field").equals(field), "sort[0].field can only be " + field);
    return parseIsDescending(sort);
  }

  static boolean parseIsDescending(JsonBody sort) {
    String direction = sort.takeString("order");
    Checks.requireCondition(
        direction.matches("(?i)(asc|desc)?"), "sort[0].order must be ASC or DESC");
    return direction.equalsIgnoreCase("desc");
  }
}
