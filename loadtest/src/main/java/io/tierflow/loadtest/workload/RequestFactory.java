package io.tierflow.loadtest.workload;

import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CompleteJobRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import java.time.Duration;
import java.util.Base64;
import java.util.SplittableRandom;

/** Builds the requests of one lane. Not thread-safe. */
public final class RequestFactory {

  private static final String CUSTOMS_PREFIX = "customs-";
  private static final int PADDING_SOURCE_BYTES = 1 << 20;

  private final ProcessModels models;
  private final MessagePlan plan;
  private final Duration messageTtl;
  private final String shipmentPrefix;
  private final String depotPrefix;
  private final SplittableRandom random;

  /** Padding is cut from random text, so that storage cannot compress it away. */
  private final String paddingSource;

  /** Depots are named after {@code runId}, and shipments after {@code populationId}. */
  public RequestFactory(
      ProcessModels models,
      MessagePlan plan,
      Duration messageTtl,
      String runId,
      String populationId,
      int lane,
      SplittableRandom random) {
    this.models = models;
    this.plan = plan;
    this.messageTtl = messageTtl;
    this.random = random;
    shipmentPrefix = InstanceName.formatPrefix(populationId, lane);
    depotPrefix = InstanceName.formatPrefix(runId, lane);
    byte[] bytes = new byte[PADDING_SOURCE_BYTES];
    random.nextBytes(bytes);
    paddingSource = Base64.getUrlEncoder().encodeToString(bytes);
  }

  /** Returns the shipmentId or depotId of an instance. */
  public String getInstanceName(int instance) {
    return (plan.isDepot(instance) ? depotPrefix : shipmentPrefix) + instance;
  }

  /** Creates an instance whose next message is at {@code position}; at 0 it starts from scratch. */
  public CreateProcessInstanceRequest createCreation(int instance, int position) {
    String name = getInstanceName(instance);
    boolean isDepot = plan.isDepot(instance);
    StringBuilder json = new StringBuilder(models.workload().startVariablesBytes);
    Totals totals = Totals.ZERO;
    if (position != 0) {
      totals = plan.computeTotals(instance, plan.countRegularMessages(instance, position));
    }
    if (position < 0) {
      totals = plan.addClosingMessages(instance, totals, position);
    }
    if (isDepot) {
      json.append("{\"depotId\":\"").append(name).append("\",\"depotAction\":0");
    } else {
      json.append("{\"shipmentId\":\"").append(name).append("\",\"trackingAction\":0");
      json.append(",\"resumed\":").append(position != 0);
    }
    if (plan.getClosingPosition(instance) == Message.CLOSE_CUSTOMS) {
      if (position != 0) {
        json.append(",\"customsReference\":\"" + CUSTOMS_PREFIX).append(name).append('"');
      }
      json.append(",\"customsAction\":").append(position == Message.CLOSE ? -1 : 0);
      json.append(",\"customsCount\":").append(totals.customsCount());
      json.append(",\"customsChecksum\":").append(totals.customsChecksum());
    }
    json.append(",\"count\":").append(totals.count());
    json.append(",\"checksum\":").append(totals.checksum());
    json.append(",\"receiptSum\":").append(totals.receiptSum());
    String processId = isDepot ? ProcessModels.DEPOT_PROCESS_ID : models.workload().getProcessId();
    return CreateProcessInstanceRequest.newBuilder()
        .setBpmnProcessId(models.qualifyName(processId))
        .setVersion(-1)
        .setVariables(padObject(json, "manifest", models.workload().startVariablesBytes))
        .build();
  }

  public PublishMessageRequest createPublication(Message message) {
    String name = getInstanceName(message.instance());
    int sizeBytes = models.workload().getMessageVariablesBytes();
    StringBuilder json = new StringBuilder(sizeBytes);
    json.append("{\"value\":").append(message.value());
    json.append(",\"action\":").append(message.getAction());
    return PublishMessageRequest.newBuilder()
        .setName(models.qualifyMessageName(message.stream().messageName))
        .setCorrelationKey(
            message.stream() == Message.Stream.CUSTOMS ? CUSTOMS_PREFIX + name : name)
        .setMessageId(name + ":" + message.position())
        .setTimeToLive(messageTtl.toMillis())
        .setVariables(padObject(json, "scan", sizeBytes))
        .build();
  }

  /** Depends on no seed, so that any run can complete the jobs of any other. */
  public static CompleteJobRequest createCompletion(long jobKey, JobId job, InstanceName name) {
    String variables =
        switch (job.getType()) {
          case SEND_INVOICE -> "{}";
          case CUSTOMS_CHECK ->
              "{\"receipt\":"
                  + job.getReceipt()
                  + ",\"reference\":\""
                  + CUSTOMS_PREFIX
                  + name
                  + "\"}";
          case PRINT_LABEL, NOTIFY_CUSTOMER -> "{\"receipt\":" + job.getReceipt() + "}";
        };
    return CompleteJobRequest.newBuilder().setJobKey(jobKey).setVariables(variables).build();
  }

  /** Ends the object with a text field that brings it to {@code sizeBytes}. */
  private String padObject(StringBuilder json, String fieldName, int sizeBytes) {
    json.append(",\"").append(fieldName).append("\":\"");
    int offset = random.nextInt(PADDING_SOURCE_BYTES);
    int length = Math.max(0, sizeBytes - json.length() - 2);
    return json.append(paddingSource, offset, offset + length).append("\"}").toString();
  }
}
