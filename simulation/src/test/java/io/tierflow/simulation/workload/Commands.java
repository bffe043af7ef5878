package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.protocol.schema.BroadcastSignal;
import io.tierflow.protocol.schema.CancelInstance;
import io.tierflow.protocol.schema.CompleteJob;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.CreateInstance;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.FailJob;
import io.tierflow.protocol.schema.GetInstance;
import io.tierflow.protocol.schema.PublishMessage;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.SetVariables;
import io.tierflow.protocol.schema.ThrowError;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Builds requests and reads their variables. */
public final class Commands {
  private static final ObjectMapper JSON = new ObjectMapper();

  private Commands() {}

  public static ObjectNode createVariables(String caseId) {
    return JSON.createObjectNode().put("id", caseId);
  }

  static JsonNode parseVariables(ByteString variables) {
    try {
      return JSON.readTree(variables.toByteArray());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static List<Integer> toIntegers(JsonNode array) {
    return array.valueStream().map(JsonNode::asInt).toList();
  }

  public static Request.Builder createInstance(String processId, ObjectNode variables) {
    return Request.newBuilder()
        .setCreateInstance(
            CreateInstance.newBuilder()
                .setProcessId(processId)
                .setVersion(-1)
                .setVariables(toBytes(variables)));
  }

  public static Request.Builder publishMessage(
      String name, String correlationKey, long timeToLiveMillis, ObjectNode variables) {
    return Request.newBuilder()
        .setPublishMessage(
            PublishMessage.newBuilder()
                .setName(name)
                .setCorrelationKey(correlationKey)
                .setTimeToLiveMillis(timeToLiveMillis)
                .setVariables(toBytes(variables)));
  }

  static Request.Builder broadcastSignal(String name, ObjectNode variables) {
    return Request.newBuilder()
        .setBroadcastSignal(
            BroadcastSignal.newBuilder().setName(name).setVariables(toBytes(variables)));
  }

  public static Request.Builder getInstance(long instanceKey) {
    return Request.newBuilder()
        .setGetInstance(GetInstance.newBuilder().setInstanceKey(instanceKey));
  }

  public static Request.Builder cancelInstance(long instanceKey) {
    return Request.newBuilder()
        .setCancelInstance(CancelInstance.newBuilder().setInstanceKey(instanceKey));
  }

  /**
   * The instance is in the slot of {@code id}, and collects the values of {@link #publishValue}.
   */
  public static Request.Builder createCollector(String id, String correlationKey) {
    ObjectNode variables = createVariables(id).put("key", correlationKey).put("closed", false);
    variables.putArray("received");
    return createInstance("message-boundary", variables);
  }

  public static Request.Builder publishValue(String correlationKey, String value) {
    return publishMessage(
        "event", correlationKey, 0, JSON.createObjectNode().put("value", value).put("last", false));
  }

  public static Request.Builder createRegister(String id) {
    return createInstance("register", createVariables(id));
  }

  public static Request.Builder setVariable(long instanceKey, String name, int value) {
    return setVariables(instanceKey, JSON.createObjectNode().put(name, value));
  }

  /** Returns 0 if the instance has no such variable. */
  public static int getVariable(CallResult instance, String name) {
    return parseVariables(instance.response().getInstance().getVariables()).path(name).asInt();
  }

  public static Request.Builder setVariables(long instanceKey, ObjectNode variables) {
    return Request.newBuilder()
        .setSetVariables(
            SetVariables.newBuilder()
                .setElementInstanceKey(instanceKey)
                .setVariables(toBytes(variables)));
  }

  public static Request.Builder completeJob(long jobKey, int receipt) {
    return Request.newBuilder()
        .setCompleteJob(
            CompleteJob.newBuilder()
                .setJobKey(jobKey)
                .setVariables(toBytes(JSON.createObjectNode().put("receipt", receipt))));
  }

  static Request.Builder failJob(long jobKey, long backoffMillis) {
    return Request.newBuilder()
        .setFailJob(
            FailJob.newBuilder()
                .setJobKey(jobKey)
                .setRetries(1)
                .setRetryBackoffMillis(backoffMillis));
  }

  static Request.Builder throwError(long jobKey, String errorCode) {
    return Request.newBuilder()
        .setThrowError(ThrowError.newBuilder().setJobKey(jobKey).setErrorCode(errorCode));
  }

  /** Each {@code revision} of a model that contains the word REVISION is a new version. */
  public static ControlRequest deployModels(List<String> processIds, String revision) {
    ControlRequest.Builder request = ControlRequest.newBuilder();
    for (String processId : processIds) {
      request.mergeFrom(deployModel(processId, readModel(processId).replace("REVISION", revision)));
    }
    return request.build();
  }

  public static ControlRequest deployModel(String processId, String model) {
    Deployment.Builder deployment = Deployment.newBuilder();
    deployment
        .addResourcesBuilder()
        .setName(processId + ".bpmn")
        .setContent(ByteString.copyFromUtf8(model))
        .addProcessesBuilder()
        .setProcessId(processId);
    return ControlRequest.newBuilder().setDeploy(deployment).build();
  }

  public static String readModel(String processId) {
    try (InputStream stream = Commands.class.getResourceAsStream(processId + ".bpmn")) {
      return new String(stream.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static ByteString toBytes(ObjectNode variables) {
    return ByteString.copyFromUtf8(variables.toString());
  }
}
