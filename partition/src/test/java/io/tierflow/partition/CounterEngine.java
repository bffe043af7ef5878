package io.tierflow.partition;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.Engine;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.GatewayId;
import io.tierflow.engine.api.Installation;
import io.tierflow.engine.api.Transaction;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.JobDemand;
import io.tierflow.protocol.schema.PublishMessage;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.testing.SimulatedClock;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Each message adds 1 to the counter of its correlation key, and is answered with the new value.
 * The name "read" only reads, "level" answers with the feature level, "throw" throws after its
 * write, "slow" takes 1 ms, and a message id is two further reads. A list request scans as often as
 * its limit says. Each step of an installation appends the name of one resource to a record, and
 * writes the size of that resource twice to another.
 */
record CounterEngine(EngineHost host, BooleanSupplier startEventsPending, SimulatedClock clock)
    implements Engine {
  /** In a key, precedes the decimal key of the definition to which the record refers. */
  static final String REFERENCE_PREFIX = "definition-";

  @Override
  public void executeRequest(GatewayId gateway, Request request, Transaction transaction) {
    if (request.hasListIncidents()) {
      transaction.runAfterSuccess(() ->
          scanRepeatedly(gateway, request.getCallId(), request.getListIncidents().getLimit()));
      return;
    }
    PublishMessage message = request.getPublishMessage();
    ByteString prefix = StorageKeys.getPrefix(transaction.getSlot());
    ByteString key = prefix.concat(message.getCorrelationKeyBytes());
    ByteString stored = transaction.get(key);
    if (!message.getMessageId().isEmpty()) {
      transaction.get(prefix.concat(message.getMessageIdBytes()));
      transaction.get(prefix.concat(message.getMessageIdBytes()).concat(prefix));
    }
    for (int index = 0; message.getName().equals("traverse") && index < 200; index++) {
      transaction.get(key.concat(ByteString.copyFromUtf8("/" + index)));
    }
    long count = stored == null ? 0 : Long.parseLong(stored.toStringUtf8());
    if (!message.getName().equals("read")) {
      transaction.put(key, ByteString.copyFromUtf8(Long.toString(++count)));
    }
    if (message.getName().equals("slow")) {
      clock.stepClockSource(1);
    }
    if (message.getName().equals("throw")) {
      throw new IllegalStateException("planted failure");
    }
    Response response =
        Response.newBuilder()
            .setCallId(request.getCallId())
            .setKey(
                switch (message.getName()) {
                  case "level" -> transaction.getFeatureLevel();
                  case "checkpoint" -> transaction.getCheckpoint();
                  default -> count;
                })
            .build();
    transaction.runAfterSuccess(() -> host.sendResponse(gateway, response));
  }

  private void scanRepeatedly(GatewayId gateway, long callId, int scanCount) {
    if (scanCount == 0) {
      host.sendResponse(gateway, Response.newBuilder().setCallId(callId).build());
    } else {
      host.scanForCall(
          gateway, callId, List.of(), 1, _ -> scanRepeatedly(gateway, callId, scanCount - 1));
    }
  }

  @Override
  public void executeSlotCommand(ByteString payload, long queueMillis, Transaction transaction) {
    PublishMessage.Builder message =
        PublishMessage.newBuilder().setCorrelationKey("key").setMessageIdBytes(payload);
    executeRequest(
        new GatewayId(0, 0), Request.newBuilder().setPublishMessage(message).build(), transaction);
  }

  @Override
  public boolean isUpdatingStartEvents() {
    return startEventsPending.getAsBoolean();
  }

  @Override
  public Installation prepareInstallation(Deployment summary, long nowMillis) {
    return (position, transaction) -> {
      ByteString key = StorageKeys.getPrefix(transaction.getSlot());
      ByteString stored = Objects.requireNonNullElse(transaction.get(key), ByteString.EMPTY);
      Resource resource = summary.getResources(position);
      if (resource.getName().equals("throw") && host.getTerm() == 1) {
        throw new IllegalStateException("planted failure");
      }
      transaction.put(key, stored.concat(resource.getNameBytes()));
      ByteString content = ByteString.copyFrom(new byte[resource.getContentBytes()]);
      transaction.put(key.concat(key), content);
      transaction.put(key.concat(key), content);
      return position + 1 < summary.getResourcesCount() ? position + 1 : Installation.FINISHED;
    };
  }

  @Override
  public void findDefinitionKeys(KeyValue record, LongConsumer consumer) {
    String key = record.key().toStringUtf8();
    int prefixIndex = key.indexOf(REFERENCE_PREFIX);
    if (prefixIndex >= 0) {
      consumer.accept(Long.parseLong(key.substring(prefixIndex + REFERENCE_PREFIX.length())));
    }
  }

  @Override
  public KeyRange getInstanceRange(int slot) {
    return new KeyRange(StorageKeys.getPrefix(slot), StorageKeys.getPrefix(slot));
  }

  @Override
  public void writeSnapshot(KeyValue record, Runnable onFinished) {
    throw new AssertionError("The range of instances is empty");
  }

  @Override
  public void updateJobDemand(GatewayId gateway, JobDemand demand) {}

  @Override
  public void onSlotsAcquired(SlotRange slots) {}

  @Override
  public void onSlotsReleased(SlotRange slots) {}

  @Override
  public void onTick() {}

  @Override
  public void onRoutingChanged() {}

  @Override
  public void onLeaderChanged(int partitionId) {}

  @Override
  public long getPurgeBoundMillis() {
    return host.getTimeMillis();
  }
}
