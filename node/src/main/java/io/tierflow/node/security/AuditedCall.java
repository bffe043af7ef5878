package io.tierflow.node.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.grpc.Status;
import io.tierflow.gateway.connections.CallRecorder;
import io.tierflow.gateway.http.HttpReply;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.FilterCondition;
import io.tierflow.protocol.schema.InstanceFilter;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Writes one record before a call runs, and one with its outcome. The call waits for the first, so
 * no failure of the node leaves a change without a record. No record contains a file or a
 * variable's value.
 */
final class AuditedCall implements CallRecorder {
  static final Status LOG_UNAVAILABLE =
      Status.UNAVAILABLE.withDescription(
          "This node cannot write its audit log, so the call was not applied. Use another node, and"
              + " see this one's log");

  private static final JsonFormat.Printer PRINTER =
      JsonFormat.printer().omittingInsignificantWhitespace();
  private static final String GRPC_DEPLOYMENT_PREFIX = "gateway_protocol.Gateway/Deploy";
  private static final String GRPC_BATCH_CREATION = "tierflow.v1.Repair/CreateBatch";

  /** The deployment, and the calls that create a batch. */
  private static final Pattern REST_CREATION =
      Pattern.compile("POST /v2/(deployments|process-instances/.+)");

  private final AuditLog log;
  private final Identity identity;
  private final String operation;
  private final UUID callId =
      new UUID(ThreadLocalRandom.current().nextLong(), ThreadLocalRandom.current().nextLong());

  /** True from the record of the request to that of its outcome. */
  private volatile boolean isPending;

  AuditedCall(AuditLog log, Identity identity, String operation) {
    this.log = log;
    this.identity = identity;
    this.operation = operation;
  }

  void recordDenial() {
    log.appendRecord(createRecord("denial"));
  }

  @Override
  public CompletableFuture<Status> recordRequest(@Nullable Message request, long requestBytes) {
    // Commands poll with this request, which changes nothing.
    if (request instanceof ControlRequest control && control.hasGetStatus()) {
      return CompletableFuture.completedFuture(Status.OK);
    }
    ObjectNode record = createRecord("request");
    if (request != null) {
      record.putRawValue("parameters", formatMessage(request));
    }
    isPending = true;
    return log.appendAndSync(record, requestBytes)
        .thenApply(isSynced -> isSynced ? Status.OK : LOG_UNAVAILABLE);
  }

  @Override
  public void recordOutcome(String status, @Nullable Object response) {
    if (!isPending) {
      return;
    }
    isPending = false;
    ObjectNode record = createRecord("outcome").put("status", status);
    switch (response) {
      case ControlResponse control -> record.put("status", control.getStatus().name());
      case Message message
          when operation.startsWith(GRPC_DEPLOYMENT_PREFIX)
              || operation.equals(GRPC_BATCH_CREATION) ->
          record.putRawValue("result", formatMessage(message));
      case HttpReply reply
          when reply.status() == 200 && REST_CREATION.matcher(operation).matches() ->
          record.putRawValue("result", new RawValue(new String(reply.body(), UTF_8)));
      case null, default -> {}
    }
    log.appendRecord(record);
  }

  private ObjectNode createRecord(String event) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("time", Instant.now().toString())
        .put("callId", callId.toString())
        .put("event", event)
        .put("subject", identity.subject())
        .put("name", identity.name())
        .put("operation", operation);
  }

  private static RawValue formatMessage(Message message) {
    Message.Builder builder = message.toBuilder();
    removePayloads(builder);
    try {
      return new RawValue(PRINTER.print(builder));
    } catch (InvalidProtocolBufferException failure) {
      throw new IllegalArgumentException("An audited message has a field of type Any", failure);
    }
  }

  private static void removePayloads(Message.Builder message) {
    if (message instanceof InstanceFilter.Builder filter) {
      // Without these conditions, the record would show a batch over more instances.
      filter.getVariablesBuilderList().forEach(FilterCondition.Builder::clearValues);
      filter.getAlternativesBuilderList().forEach(AuditedCall::removePayloads);
      return;
    }
    for (FieldDescriptor field : message.getAllFields().keySet()) {
      if (field.getType() == FieldDescriptor.Type.BYTES || field.getName().equals("variables")) {
        message.clearField(field);
      } else if (field.getType() == FieldDescriptor.Type.MESSAGE && !field.isRepeated()) {
        removePayloads(message.getFieldBuilder(field));
      } else if (field.getType() == FieldDescriptor.Type.MESSAGE && !field.isMapField()) {
        for (int index = 0; index < message.getRepeatedFieldCount(field); index++) {
          removePayloads(message.getRepeatedFieldBuilder(field, index));
        }
      }
    }
  }
}
