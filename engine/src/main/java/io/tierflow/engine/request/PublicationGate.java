package io.tierflow.engine.request;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.execution.Execution;
import io.tierflow.engine.hold.GatewayCall;
import io.tierflow.engine.query.SearchCall;
import io.tierflow.engine.schema.InstanceRef;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.message.Mailbox;
import io.tierflow.protocol.schema.PublishMessage;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.KeyRange;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A message without a TTL reaches only the waits that exist, so its publication follows the overdue
 * timers of the instances that its key has placed, and those timers' steps. It waits for no
 * instance of another key, and for none whose process cannot catch its name.
 */
final class PublicationGate {
  /** Bounds the reads of one publication. The instance in the key's mailbox does not count. */
  private static final int MAX_PLACED_INSTANCE_COUNT = 32;

  private final Execution execution;
  private final SearchCall call;
  private final PublishMessage command;

  /**
   * An instance for which a publication waits.
   *
   * @param remainingKeys the placed instances that the publication has not passed. It passes each
   *     once, or two instances with overdue timers could pass it back and forth without end.
   */
  record AwaitedInstance(Instance instance, List<Long> remainingKeys) {}

  PublicationGate(Execution execution, SearchCall call) {
    this.execution = execution;
    this.call = call;
    command = call.request().getPublishMessage();
  }

  /** Returns false, without any read, if {@code request} need not pass the gate. */
  static boolean mayAwaitTimers(Execution execution, Request request) {
    PublishMessage command = request.getPublishMessage();
    return (command.getTimeToLiveMillis() <= 0 || command.getRequireCorrelation())
        && !command.getCorrelationKey().isEmpty()
        && execution
            .getServices()
            .timerProgress()
            .mayHaveUnfinishedTimers(request.getSlot(), execution.getTimeMillis());
  }

  /** Scans for the key's instances that are stored outside its mailbox, and submits a task. */
  void scanPlacedInstances(Function<List<Long>, EngineHost.Task> createTask) {
    Mailbox mailbox = execution.getState().getMailbox(command.getCorrelationKey());
    KeyRange range = mailbox.startKey(RecordKind.PLACED_INSTANCE).buildRange();
    execution.getTransaction().runAfterSuccess(() -> startScan(call, range, createTask));
  }

  @Nullable AwaitedInstance findAwaitedInstance(List<Long> placedKeys, GatewayCall source) {
    placedKeys.forEach(
        key -> execution.getTransaction().prefetchKey(RecordKind.PUBLIC_KEY.createKey(key)));
    long embeddedKey =
        execution.getState().getMailbox(command.getCorrelationKey()).getInstanceKey();
    for (int index = 0; index <= placedKeys.size(); index++) {
      long key = index < placedKeys.size() ? placedKeys.get(index) : embeddedKey;
      InstanceRef ref = InstanceRef.newBuilder().setInstanceKey(key).build();
      Instance instance = key == 0 ? null : execution.getState().findInstance(ref);
      if (instance != null
          && execution
              .getSubscriptionBarrier()
              .hasUnfinishedTimer(instance, command.getName(), source)) {
        return new AwaitedInstance(instance, placedKeys.subList(index, placedKeys.size()));
      }
    }
    return null;
  }

  private static void startScan(
      SearchCall call, KeyRange range, Function<List<Long>, EngineHost.Task> createTask) {
    call.host()
        .scanRanges(
            List.of(range),
            MAX_PLACED_INSTANCE_COUNT,
            pages -> {
              if (!call.tryRefuseMovedSlot()) {
                List<Long> keys =
                    pages.getFirst().stream()
                        .map(entry -> KeyBuilder.readLastLong(entry.key()))
                        .toList();
                call.host().submitTask(call.request().getSlot(), createTask.apply(keys));
              }
            });
  }
}
