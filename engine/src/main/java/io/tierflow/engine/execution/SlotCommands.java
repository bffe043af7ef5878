package io.tierflow.engine.execution;

import com.google.protobuf.ByteString;
import io.tierflow.engine.Transaction;
import io.tierflow.engine.background.Outbox;
import io.tierflow.engine.schema.MessageRecord;
import io.tierflow.engine.schema.OpenSubscription;
import io.tierflow.engine.schema.OutboxRecord;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.schema.StartSubscription;
import io.tierflow.engine.schema.SubscriptionAddress;
import io.tierflow.engine.schema.ThrownSignal;
import io.tierflow.engine.state.Channel;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.Slots;
import java.util.function.LongPredicate;

/** Executes commands from other slots, and carries thrown signals to the slot of their name. */
public final class SlotCommands {
  private final Execution execution;

  public SlotCommands(Execution execution) {
    this.execution = execution;
  }

  public void execute(SlotCommand command) {
    SubscriptionAddress address = command.getSubscription();
    Correlator correlator = execution.getCorrelator();
    switch (command.getCommandCase()) {
      case OPEN -> registerSubscriber(address, command.getOpen());
      case OPENED -> execution.getSubscriptions().onOpened(address, command.getRegistrationKey());
      case CONFIRMED -> removeOpened(address, key -> key == command.getRegistrationKey());
      case DELIVERY -> execution.getSubscriptions().onDelivery(address, command.getDelivery());
      case ACCEPTED_MESSAGE_KEY -> correlator.onAccepted(address, command.getAcceptedMessageKey());
      case CLOSE_AFTER_MESSAGE_KEY -> {
        removeOpened(address, _ -> true);
        correlator.removeSubscriber(address, command.getCloseAfterMessageKey());
        acknowledgeEntry(address.getKey());
      }
      case UNKNOWN -> {
        removeOpened(address, _ -> true);
        correlator.removeSubscriber(address, 0);
      }
      case SIGNAL -> receiveSignal(command.getSignal());
      case SETTLED_OUTBOX_ID ->
          execution
              .getServices()
              .outbox()
              .remove(execution.getTransaction(), command.getSettledOutboxId());
      case COMMAND_NOT_SET -> {}
    }
  }

  /**
   * An open that arrives after its close recreates the subscriber, and nothing else would remove
   * it. So the acknowledgement stays in the outbox until the instance has answered. A delivery
   * replaces it there, because a delivery gets the same answer if the subscription has ended.
   */
  private void registerSubscriber(SubscriptionAddress address, OpenSubscription open) {
    int instanceSlot = Keys.getSlot(address.getKey());
    SlotCommand.Builder opened = SlotCommand.newBuilder().setSubscription(address).setOpened(true);
    if (!execution.getCorrelator().addSubscriber(address, open)) {
      execution.sendSlotCommand(instanceSlot, opened);
      return;
    }
    Transaction transaction = execution.getTransaction();
    opened.setRegistrationKey(transaction.generateKey());
    OutboxRecord entry =
        OutboxRecord.newBuilder().setTargetSlot(instanceSlot).setCommand(opened).build();
    execution.getServices().outbox().put(transaction, address.getKey(), entry);
  }

  private void removeOpened(SubscriptionAddress address, LongPredicate matchesRegistration) {
    Outbox outbox = execution.getServices().outbox();
    OutboxRecord entry = outbox.find(execution.getTransaction(), address.getKey());
    if (entry != null
        && entry.getCommand().hasOpened()
        && matchesRegistration.test(entry.getCommand().getRegistrationKey())) {
      outbox.remove(execution.getTransaction(), address.getKey());
    }
  }

  /** Broadcasts a signal exactly once. It goes through the outbox even within one slot. */
  public void throwSignal(String name, ByteString variables) {
    long outboxId = execution.getTransaction().generateKey();
    sendSignal(ThrownSignal.newBuilder().setOutboxId(outboxId).setName(name), variables);
  }

  /**
   * Starts an instance exactly once in a pseudo-random slot. All messages without a correlation key
   * share one slot, and their instances must not. The start travels as a signal whose name no model
   * can contain.
   */
  void startInOtherSlot(StartSubscription start, ByteString variables) {
    long outboxId = execution.getTransaction().generateKey();
    sendSignal(
        ThrownSignal.newBuilder().setOutboxId(outboxId).setName("\0" + outboxId).setStart(start),
        variables);
  }

  private void sendSignal(ThrownSignal.Builder signal, ByteString variables) {
    signal.setVariables(variables).setThrowTimeMillis(execution.getTimeMillis());
    OutboxRecord entry =
        OutboxRecord.newBuilder()
            .setTargetSlot(Slots.getSlotOfCorrelationKey(signal.getName()))
            .setCommand(SlotCommand.newBuilder().setSignal(signal))
            .setPurgeBoundMillis(execution.getTimeMillis())
            .build();
    execution.getState().getBudget().chargeBytes(variables.size());
    execution.getServices().outbox().put(execution.getTransaction(), signal.getOutboxId(), entry);
  }

  /** A start whose deployment has not reached this partition gets no answer, and is resent. */
  private void receiveSignal(ThrownSignal signal) {
    if (!signal.hasStart()
        || execution.getState().getDefinitions().findByKey(signal.getStart().getDefinitionKey())
            != null) {
      publishOnce(signal);
      acknowledgeEntry(signal.getOutboxId());
    }
  }

  /**
   * The signal's log entry is its dedup record. The sender's outbox holds the watermark at the
   * throw time until it is acknowledged, so a signal far below the watermark is a late duplicate.
   */
  private void publishOnce(ThrownSignal signal) {
    long retainedUntilMillis = signal.getThrowTimeMillis() + Limits.REQUEST_RETENTION_MILLIS;
    if (retainedUntilMillis < execution.getServices().host().getPurgeWatermarkMillis()) {
      return;
    }
    long nowMillis = execution.getTimeMillis();
    ByteString id = ByteString.copyFromUtf8(Long.toString(signal.getOutboxId()));
    MessageRecord.Builder message =
        MessageRecord.newBuilder()
            .setPublishTimeMillis(nowMillis)
            .setVariables(signal.hasStart() ? ByteString.EMPTY : signal.getVariables())
            .setRequestId(id)
            .setRequestRetentionMillis(
                Math.max(0, retainedUntilMillis - nowMillis) + Limits.REQUEST_RETENTION_MILLIS);
    Channel channel =
        execution.getState().getMailbox(signal.getName()).getChannel(Channel.SIGNAL_NAME);
    if (channel.getLog().findDuplicateCandidates(message.build()).stream()
        .noneMatch(candidate -> candidate.getRequestId().equals(id))) {
      execution.getCorrelator().publish(channel, message);
      if (signal.hasStart()) {
        execution.getCorrelator().startInstance(signal.getStart(), "", signal.getVariables());
      }
    }
  }

  private void acknowledgeEntry(long outboxId) {
    execution.sendSlotCommand(
        Keys.getSlot(outboxId), SlotCommand.newBuilder().setSettledOutboxId(outboxId));
  }
}
