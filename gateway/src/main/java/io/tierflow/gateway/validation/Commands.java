package io.tierflow.gateway.validation;

import com.google.protobuf.ByteString;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivateJobsRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.BroadcastSignalRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CancelProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CompleteJobRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.FailJobRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.JobResult;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ProcessInstanceCreationStartInstruction;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ResolveIncidentRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.SetVariablesRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.StreamActivatedJobsRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ThrowErrorRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.UpdateJobRetriesRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.UpdateJobTimeoutRequest;
import io.tierflow.bpmn.json.UnicodeText;
import io.tierflow.gateway.call.Requests;
import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.protocol.schema.BroadcastSignal;
import io.tierflow.protocol.schema.CancelInstance;
import io.tierflow.protocol.schema.CompleteJob;
import io.tierflow.protocol.schema.CompleteUserTask;
import io.tierflow.protocol.schema.CreateInstance;
import io.tierflow.protocol.schema.FailJob;
import io.tierflow.protocol.schema.FindInstances;
import io.tierflow.protocol.schema.GetInstance;
import io.tierflow.protocol.schema.PublishMessage;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.ResolveIncident;
import io.tierflow.protocol.schema.SetVariables;
import io.tierflow.protocol.schema.ThrowError;
import io.tierflow.protocol.schema.UpdateJob;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Validates Zeebe requests and translates them to commands. Throws InvalidRequestException. */
public final class Commands {
  private static final int MAX_BUSINESS_ID_CHARS = 256;
  private static final int MAX_TAGS = 10;
  private static final int MAX_TAG_CHARS = 100;
  private static final Pattern TAG = Pattern.compile("[a-zA-Z][a-zA-Z0-9_:.-]*");

  /** Workers send whole stack traces, so a longer message is truncated instead of refused. */
  private static final int MAX_ERROR_MESSAGE_CHARS = 10_000;

  /** A job is not delivered after its lease, which must therefore outlast up to two commits. */
  private static final long MIN_JOB_TIMEOUT_MILLIS = 100;

  static final String OPERATION_REFERENCE = "operationReference";

  private static final int MAX_DENIAL_REASON_LENGTH = 1_000;

  private Commands() {}

  public static Request publishMessage(PublishMessageRequest request) {
    return addressRequest(Request.newBuilder().setPublishMessage(createMessage(request)));
  }

  /** The message is not buffered, and the call fails unless it correlates. */
  public static Request correlateMessage(PublishMessageRequest request) {
    return addressRequest(
        Request.newBuilder().setPublishMessage(createMessage(request).setRequireCorrelation(true)));
  }

  private static PublishMessage.Builder createMessage(PublishMessageRequest request) {
    Checks.checkTenant(request.getTenantId());
    return PublishMessage.newBuilder()
        .setName(Checks.requireName("name", request.getName()))
        .setCorrelationKey(Checks.checkLength("correlationKey", request.getCorrelationKey()))
        .setTimeToLiveMillis(Checks.clampDuration(request.getTimeToLive()))
        .setMessageId(Checks.checkLength("messageId", request.getMessageId()))
        .setVariables(Checks.checkVariables(request.getVariablesBytes()));
  }

  public static CreateInstance createInstance(
      CreateProcessInstanceRequest request, List<String> fetchVariables) {
    Checks.checkTenant(request.getTenantId());

    Checks.requireAbsent("runtimeInstructions", request.getRuntimeInstructionsCount() > 0);
    Checks.requireAbsent(OPERATION_REFERENCE, request.getOperationReference() != 0);
    Checks.requireCondition(
        request.getBusinessId().length() <= MAX_BUSINESS_ID_CHARS,
        "businessId is longer than " + MAX_BUSINESS_ID_CHARS + " characters");
    List<String> tags = request.getTagsList().stream().distinct().toList();
    Checks.requireCondition(
        tags.size() <= MAX_TAGS && tags.stream().allMatch(tag -> tag.length() <= MAX_TAG_CHARS),
        "tags is limited to " + MAX_TAGS + " tags of " + MAX_TAG_CHARS + " characters");
    Checks.requireCondition(
        tags.stream().allMatch(TAG.asMatchPredicate()),
        "tags must start with a letter, and have only letters, digits and _-:.");
    CreateInstance.Builder creation =
        CreateInstance.newBuilder()
            .setVariables(Checks.checkVariables(request.getVariablesBytes()))
            .addAllFetchVariables(Checks.checkFetchVariables(fetchVariables))
            .setBusinessId(request.getBusinessId())
            .addAllTags(tags);
    if (request.getStartInstructionsCount() > 0) {
      creation.addAllStartElementIds(
          RepairRequests.checkStartElementIds(
              request.getStartInstructionsList().stream()
                  .map(ProcessInstanceCreationStartInstruction::getElementId)
                  .toList()));
    }
    if (request.getProcessDefinitionKey() > 0) {
      return creation.setDefinitionKey(request.getProcessDefinitionKey()).build();
    }
    return creation
        .setProcessId(
            Checks.requireName(
                "The process id, without a definition key,", request.getBpmnProcessId()))
        .setVersion(request.getVersion() > 0 ? request.getVersion() : -1)
        .build();
  }

  public static Request cancelInstance(CancelProcessInstanceRequest request) {
    Checks.requireAbsent(OPERATION_REFERENCE, request.getOperationReference() != 0);
    return addressRequest(
        Request.newBuilder()
            .setCancelInstance(
                CancelInstance.newBuilder().setInstanceKey(request.getProcessInstanceKey())));
  }

  public static Request completeJob(CompleteJobRequest request) {
    CompleteJob.Builder completion =
        CompleteJob.newBuilder()
            .setJobKey(request.getJobKey())
            .setVariables(Checks.checkVariables(request.getVariablesBytes()));
    if (request.hasResult()) {
      addResult(completion, request.getResult());
    }
    return addressRequest(Request.newBuilder().setCompleteJob(completion));
  }

  private static void addResult(CompleteJob.Builder completion, JobResult result) {
    Checks.requireAbsent(
        "The result of an ad-hoc sub-process",
        result.getActivateElementsCount() > 0
            || result.getIsCompletionConditionFulfilled()
            || result.getIsCancelRemainingInstances());
    if (result.getCorrections().getSerializedSize() > 0) {
      Checks.requireCondition(
          !result.getDenied(), "result.denied and result.corrections exclude each other");
      completion.setCorrections(
          Changesets.createChangeset("result.corrections", result.getCorrections()));
    } else if (result.getDenied()) {
      completion.setDenialReason(
          UnicodeText.truncateText(result.getDeniedReason(), MAX_DENIAL_REASON_LENGTH));
    }
  }

  public static Request failJob(FailJobRequest request) {
    return addressRequest(
        Request.newBuilder()
            .setFailJob(
                FailJob.newBuilder()
                    .setJobKey(request.getJobKey())
                    .setRetries(request.getRetries())
                    .setErrorMessage(truncateMessage(request.getErrorMessage()))
                    .setRetryBackoffMillis(Checks.clampDuration(request.getRetryBackOff()))
                    .setVariables(Checks.checkVariables(request.getVariablesBytes()))));
  }

  public static Request throwError(ThrowErrorRequest request) {
    return addressRequest(
        Request.newBuilder()
            .setThrowError(
                ThrowError.newBuilder()
                    .setJobKey(request.getJobKey())
                    .setErrorCode(Checks.checkLength("errorCode", request.getErrorCode()))
                    .setErrorMessage(truncateMessage(request.getErrorMessage()))
                    .setVariables(Checks.checkVariables(request.getVariablesBytes()))));
  }

  public static Request updateJobRetries(UpdateJobRetriesRequest request) {
    Checks.requireAbsent(OPERATION_REFERENCE, request.getOperationReference() != 0);
    return updateJob(request.getJobKey(), request.getRetries(), null);
  }

  public static Request updateJobTimeout(UpdateJobTimeoutRequest request) {
    Checks.requireAbsent(OPERATION_REFERENCE, request.getOperationReference() != 0);
    return updateJob(request.getJobKey(), null, request.getTimeout());
  }

  public static Request updateJob(
      long jobKey, @Nullable Integer retries, @Nullable Long timeoutMillis) {
    Checks.requireCondition(
        retries != null || timeoutMillis != null, "Set retries, timeout or both");
    UpdateJob.Builder update = UpdateJob.newBuilder().setJobKey(jobKey);
    if (retries != null) {
      Checks.requireCondition(retries >= 1, "retries must be at least 1");
      update.setRetries(retries);
    }
    if (timeoutMillis != null) {
      update.setTimeoutMillis(Checks.clampDuration(timeoutMillis));
    }
    return addressRequest(Request.newBuilder().setUpdateJob(update));
  }

  public static Request setVariables(SetVariablesRequest request) {
    Checks.requireAbsent(OPERATION_REFERENCE, request.getOperationReference() != 0);
    return addressRequest(
        Request.newBuilder()
            .setSetVariables(
                SetVariables.newBuilder()
                    .setElementInstanceKey(request.getElementInstanceKey())
                    .setVariables(Checks.checkVariables(request.getVariablesBytes()))
                    .setLocal(request.getLocal())));
  }

  public static Request resolveIncident(ResolveIncidentRequest request) {
    Checks.requireAbsent(OPERATION_REFERENCE, request.getOperationReference() != 0);
    return addressRequest(
        Request.newBuilder()
            .setResolveIncident(
                ResolveIncident.newBuilder().setIncidentKey(request.getIncidentKey())));
  }

  public static Request broadcastSignal(BroadcastSignalRequest request) {
    Checks.checkTenant(request.getTenantId());
    return addressRequest(
        Request.newBuilder()
            .setBroadcastSignal(
                BroadcastSignal.newBuilder()
                    .setName(Checks.requireName("signalName", request.getSignalName()))
                    .setVariables(Checks.checkVariables(request.getVariablesBytes()))));
  }

  public static Request completeUserTask(long userTaskKey, ByteString variables, String action) {
    return addressRequest(
        Request.newBuilder()
            .setCompleteUserTask(
                CompleteUserTask.newBuilder()
                    .setUserTaskKey(userTaskKey)
                    .setAction(action)
                    .setVariables(Checks.checkVariables(variables))));
  }

  public static Request getInstance(long instanceKey) {
    return addressRequest(
        Request.newBuilder().setGetInstance(GetInstance.newBuilder().setInstanceKey(instanceKey)));
  }

  public static Request findInstances(String correlationKey, int limit) {
    return addressRequest(
        Request.newBuilder()
            .setFindInstances(
                FindInstances.newBuilder()
                    .setCorrelationKey(Checks.requireName("correlationKey", correlationKey))
                    .setLimit(limit)));
  }

  public static JobSelection selectJobs(ActivateJobsRequest request) {
    Checks.requireName("worker", request.getWorker());
    Checks.requireCondition(
        request.getMaxJobsToActivate() >= 1, "maxJobsToActivate must be at least 1");
    request.getTenantIdsList().forEach(Checks::checkTenant);
    return selectJobs(request.getType(), request.getTimeout(), request.getFetchVariableList());
  }

  public static JobSelection selectJobs(StreamActivatedJobsRequest request) {
    Checks.checkLength("worker", request.getWorker());
    request.getTenantIdsList().forEach(Checks::checkTenant);
    return selectJobs(request.getType(), request.getTimeout(), request.getFetchVariableList());
  }

  private static JobSelection selectJobs(String type, long timeoutMillis, List<String> variables) {
    Checks.requireCondition(timeoutMillis >= 1, "timeout must be at least 1 ms");
    return new JobSelection(
        Checks.requireName("type", type),
        Checks.clampDuration(Math.max(timeoutMillis, MIN_JOB_TIMEOUT_MILLIS)),
        Checks.checkFetchVariables(variables));
  }

  private static String truncateMessage(String message) {
    return UnicodeText.truncateText(message, MAX_ERROR_MESSAGE_CHARS);
  }

  private static Request addressRequest(Request.Builder request) {
    return Requests.addressToSlot(request);
  }
}
