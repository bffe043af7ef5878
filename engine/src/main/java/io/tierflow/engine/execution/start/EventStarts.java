package io.tierflow.engine.execution.start;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.definition.Definition;
import io.tierflow.engine.execution.MessageContext;
import io.tierflow.engine.execution.message.MainKeys;
import io.tierflow.engine.execution.message.PendingCorrelations;
import io.tierflow.engine.execution.message.SignalSender;
import io.tierflow.engine.schema.ChannelRef;
import io.tierflow.engine.schema.DeferredStartsRecord;
import io.tierflow.engine.schema.StartSubscription;
import io.tierflow.engine.schema.StartSubscriptions;
import io.tierflow.engine.state.WorkflowState;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.message.BufferedMessage;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Creates the instances that messages and signals start. The publishing transaction decides all
 * starts and takes their locks, so no TTL or later message can change them. It stores those that
 * exceed its budget, and a task creates their instances without reading the channel. Until then
 * they count as one of the {@link PendingStarts}. See journal/deferred-starts.md.
 */
public final class EventStarts {
  /** Also the most starts per transaction, whose definitions may all have to be loaded. */
  private static final int STARTS_PER_PAGE = 32;

  private final MessageContext execution;
  private final List<StartSubscription> deferredStarts = new ArrayList<>(0);
  private DeferredStartsRecord.@Nullable Builder deferredRecord;

  /** The instances that this transaction has started for the message that it published. */
  private int startedCount;

  public EventStarts(MessageContext execution) {
    this.execution = execution;
  }

  /** Loads the definitions of as many {@code starts} as one transaction can take. */
  public void loadDefinitions(List<StartSubscription> starts) {
    if (starts.size() > 1) {
      execution
          .getState()
          .getDefinitions()
          .loadDefinitions(starts.subList(0, Math.min(starts.size(), STARTS_PER_PAGE)));
    }
  }

  public int getDeferredCount() {
    return deferredStarts.size();
  }

  /**
   * The first start of a published message is never deferred, so a correlation can name it. The
   * caller checks the budget for an earlier message.
   *
   * @param isDistributed whether the instance starts in a pseudo-random slot
   */
  public void startOrDefer(
      StartSubscription start, Channel channel, BufferedMessage message, boolean isDistributed) {
    boolean isNew = message.getKey() == execution.getCorrelator().getPublishedKey();
    if (isNew || channel.getUnansweredMessages().isHeld(message)) {
      execution.getPendingStarts().recordUnanswered(message);
    }
    if (isNew) {
      if (startedCount == STARTS_PER_PAGE
          || (startedCount > 0 && !execution.getState().getBudget().allowsDelivery())) {
        deferStart(start, channel, message, isDistributed);
        return;
      }
      startedCount++;
    }
    if (isDistributed) {
      startInOtherSlot(
          start,
          channel.getRef(),
          message.getKey(),
          message.getVariables(),
          execution.getTimeMillis());
    } else {
      Instance instance =
          startInstance(start, channel.getRef(), message.getKey(), message.getVariables());
      long startMillis =
          execution
              .getStartLockTransitions()
              .getStartMillis(channel.getMailbox(), start.getProcessId());
      instance.getClock().startAt(Math.max(startMillis, message.getPublishTimeMillis()));
      PendingCorrelations.onStarted(channel, message.getKey(), instance.getKey());
    }
  }

  /** Starts an instance in this slot. It owns the start lock of a message's correlation key. */
  public Instance startInstance(
      StartSubscription start, ChannelRef channel, long messageKey, ByteString variables) {
    Definition definition =
        execution.getState().getDefinitions().getDefinition(start.getDefinitionKey());
    String placementKey =
        channel.getName().equals(Channel.SIGNAL_NAME) ? "" : channel.getCorrelationKey();
    Instance instance =
        execution
            .getLifecycle()
            .startInstance(definition, start.getEventIndex(), placementKey, variables);
    instance.editAttributes().setHoldsStartLock(!placementKey.isEmpty());
    MainKeys mainKeys = new MainKeys(execution);
    mainKeys.registerInstance(instance, mainKeys.evaluateKey(definition, variables));
    execution.getPendingStarts().addLocalStart(channel, messageKey, instance);
    return instance;
  }

  /** Must follow all matching. */
  public void storeDeferredStarts() {
    if (deferredRecord == null) {
      return;
    }
    long messageKey = execution.getCorrelator().getPublishedKey();
    int startCount = deferredStarts.size();
    execution
        .getTransaction()
        .put(
            RecordKind.DEFERRED_STARTS.createKey(messageKey),
            deferredRecord.setStartCount(startCount).build().toByteString());
    for (int index = 0; index < startCount; index += STARTS_PER_PAGE) {
      StartSubscriptions page =
          StartSubscriptions.newBuilder()
              .addAllSubscriptions(
                  deferredStarts.subList(index, Math.min(startCount, index + STARTS_PER_PAGE)))
              .build();
      execution.getTransaction().put(createPageKey(messageKey, index), page.toByteString());
    }
    execution.getDueTasks().scheduleStarts(messageKey, 0);
  }

  /** Takes the deferred start at {@code firstIndex}, and the next ones of its page that fit. */
  public void resumeStarts(long messageKey, int firstIndex) {
    WorkflowState state = execution.getState();
    ByteString recordKey = RecordKind.DEFERRED_STARTS.createKey(messageKey);
    ByteString pageKey = createPageKey(messageKey, firstIndex);
    execution.getTransaction().prefetchKey(pageKey);
    execution.getTransaction().reserveMemory(Limits.MAX_PAYLOAD_BYTES);
    DeferredStartsRecord record =
        requireNonNull(state.readRecord(recordKey, DeferredStartsRecord.parser()));
    List<StartSubscription> page =
        requireNonNull(state.readRecord(pageKey, StartSubscriptions.parser()))
            .getSubscriptionsList();
    List<StartSubscription> starts = page.subList(firstIndex % STARTS_PER_PAGE, page.size());
    loadDefinitions(starts);
    int count = 0;
    do {
      runDeferredStart(starts.get(count++), record, messageKey);
    } while (count < starts.size() && state.getBudget().allowsDelivery());
    if (count == starts.size()) {
      execution.getTransaction().delete(pageKey);
    }
    if (firstIndex + count < record.getStartCount()) {
      execution.getDueTasks().scheduleStarts(messageKey, firstIndex + count);
    } else {
      execution.getTransaction().delete(recordKey);
      // The count must not reach 0 while an instance of this transaction is unsettled.
      execution.getPendingStarts().countLocalStarts();
      execution.getPendingStarts().removeStart(messageKey);
    }
  }

  private void runDeferredStart(
      StartSubscription start, DeferredStartsRecord record, long messageKey) {
    if (record.getIsDistributed()) {
      startInOtherSlot(
          start,
          record.getChannel(),
          messageKey,
          record.getVariables(),
          record.getPublishTimeMillis());
    } else {
      Instance instance =
          startInstance(start, record.getChannel(), messageKey, record.getVariables());
      // Its first waits match the messages that had not expired at the publication.
      instance.getClock().startAt(record.getPublishTimeMillis());
      execution.runUntilIdle();
    }
  }

  private void deferStart(
      StartSubscription start, Channel channel, BufferedMessage message, boolean isDistributed) {
    if (deferredRecord == null) {
      deferredRecord =
          DeferredStartsRecord.newBuilder()
              .setChannel(channel.getRef())
              .setVariables(message.getVariables())
              .setPublishTimeMillis(message.getPublishTimeMillis())
              .setIsDistributed(isDistributed);
      execution.getState().getBudget().chargeBytes(message.getVariables().size());
      execution.getPendingStarts().addStart(channel.getRef(), message.getKey());
    }
    deferredStarts.add(start);
  }

  private void startInOtherSlot(
      StartSubscription start,
      ChannelRef channel,
      long messageKey,
      ByteString variables,
      long startMillis) {
    execution.getPendingStarts().addStart(channel, messageKey);
    new SignalSender(execution).startInOtherSlot(start, messageKey, variables, startMillis);
  }

  private ByteString createPageKey(long messageKey, int startIndex) {
    return execution
        .getState()
        .startKey(RecordKind.DEFERRED_STARTS)
        .addLong(messageKey)
        .addLong(startIndex / STARTS_PER_PAGE)
        .build();
  }
}
