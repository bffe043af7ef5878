package io.tierflow.engine.request;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.execution.MessageContext;
import io.tierflow.engine.execution.message.AnnouncedWaits;
import io.tierflow.engine.hold.GatewayCall;
import io.tierflow.engine.hold.HeldInputs;
import io.tierflow.engine.query.SearchCall;
import io.tierflow.engine.schema.InstanceRef;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.engine.state.message.Mailbox;
import io.tierflow.protocol.schema.PublishMessage;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A message without a TTL reaches only the waits that exist, so its publication follows the overdue
 * timers of the instances that its key has placed, and those timers' steps. It waits for no
 * instance whose process cannot catch its name, and for one of another key only if that has
 * {@linkplain AnnouncedWaits announced} the wait.
 */
final class PublicationGate {
  /** Bounds the reads of one transaction. */
  private static final int PAGE_SIZE = 32;

  private final MessageContext execution;
  private final SearchCall call;
  private final PublishMessage command;

  /**
   * A publication's position among the instances that are stored outside its key's mailbox. It
   * passes each once, or two instances with overdue timers could pass it back and forth without
   * end.
   *
   * @param remainingKeys the instances of the current page that it has not passed
   * @param nextRange the range of the further pages, or null if there are none
   */
  record Cursor(List<Long> remainingKeys, @Nullable KeyRange nextRange) {}

  record AwaitedInstance(Instance instance, Cursor cursor) {}

  PublicationGate(MessageContext execution, SearchCall call) {
    this.execution = execution;
    this.call = call;
    command = call.request().getPublishMessage();
  }

  /** Returns false, without any read, if {@code request} need not pass the gate. */
  static boolean mayAwaitTimers(MessageContext execution, Request request) {
    return lacksTimeToLive(request)
        && execution
            .getServices()
            .timerProgress()
            .mayHaveUnfinishedTimers(request.getSlot(), execution.getTimeMillis());
  }

  /** Returns the key to wait under if a timer of another key's instance precedes the call, or 0. */
  static long findAnnouncedTimer(MessageContext execution, Request request, GatewayCall source) {
    PublishMessage command = request.getPublishMessage();
    Channel channel =
        lacksTimeToLive(request)
            ? execution
                .getState()
                .getMailbox(command.getCorrelationKey())
                .findChannel(Channel.ANNOUNCEMENT_PREFIX + command.getName())
            : null;
    if (channel == null) {
      return 0;
    }
    long holdKey = AnnouncedWaits.getHoldKey(request.getSlot(), channel);
    HeldInputs inputs = execution.getServices().holds().getInputs();
    long arrivalMillis = inputs.getArrivalMillis(holdKey, source, execution.getTimeMillis());
    return AnnouncedWaits.getFirstDueMillis(channel) <= arrivalMillis ? holdKey : 0;
  }

  private static boolean lacksTimeToLive(Request request) {
    PublishMessage command = request.getPublishMessage();
    return (command.getTimeToLiveMillis() <= 0 || command.getRequireCorrelation())
        && !command.getCorrelationKey().isEmpty();
  }

  /** Returns the position before the first page. */
  Cursor createCursor() {
    Mailbox mailbox = execution.getState().getMailbox(command.getCorrelationKey());
    return new Cursor(List.of(), mailbox.startKey(RecordKind.PLACED_INSTANCE).buildRange());
  }

  /** Scans the first page of {@code range}, and submits a task for it. */
  void scanNextPage(KeyRange range, Function<Cursor, EngineHost.Task> createTask) {

    execution.getTransaction().runAfterSuccess(() -> startScan(call, range, createTask));
  }

  /** Searches the cursor's page, and after the last page the instance in the key's mailbox. */
  @Nullable AwaitedInstance findAwaitedInstance(Cursor cursor, GatewayCall source) {
    List<Long> placedKeys = cursor.remainingKeys();
    placedKeys.forEach(
        key -> execution.getTransaction().prefetchKey(RecordKind.PUBLIC_KEY.createKey(key)));
    long embeddedKey =
        cursor.nextRange() == null
            ? execution.getState().getMailbox(command.getCorrelationKey()).getInstanceKey()
            : 0;
    for (int index = 0; index <= placedKeys.size(); index++) {
      long key = index < placedKeys.size() ? placedKeys.get(index) : embeddedKey;
      InstanceRef ref = InstanceRef.newBuilder().setInstanceKey(key).build();
      Instance instance = key == 0 ? null : execution.getState().findInstance(ref);
      if (instance != null
          && execution
              .getSubscriptionBarrier()
              .hasUnfinishedTimer(instance, command.getName(), source)) {
        return new AwaitedInstance(
            instance, new Cursor(placedKeys.subList(index, placedKeys.size()), cursor.nextRange()));
      }
    }
    return null;
  }

  private static void startScan(
      SearchCall call, KeyRange range, Function<Cursor, EngineHost.Task> createTask) {
    call.host()
        .scanRanges(
            List.of(range),
            PAGE_SIZE,
            pages -> {
              if (!call.tryRefuseMovedSlot()) {
                List<KeyValue> page = pages.getFirst();
                Cursor cursor =
                    new Cursor(
                        page.stream().map(entry -> KeyBuilder.readLastLong(entry.key())).toList(),
                        page.size() < PAGE_SIZE ? null : range.getRangeAfter(page.getLast().key()));
                call.host().submitTask(call.request().getSlot(), createTask.apply(cursor));
              }
            });
  }
}
