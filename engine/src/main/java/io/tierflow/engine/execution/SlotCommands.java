package io.tierflow.engine.execution;

import com.google.protobuf.ByteString;
import io.tierflow.engine.Transaction;
import io.tierflow.engine.schema.MessageRecord;
import io.tierflow.engine.schema.OutboxRecord;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.schema.SubscriptionAddress;
import io.tierflow.engine.schema.ThrownSignal;
import io.tierflow.engine.state.Channel;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.Slots;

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
      case OPEN -> {
        correlator.addSubscriber(address, command.getOpen());
        execution.sendSlotCommand(
            Keys.getSlot(address.getKey()),
            SlotCommand.newBuilder().setSubscription(address).setOpened(true));
      }
      case OPENED -> execution.getSubscriptions().onOpened(address);
      case DELIVERY -> execution.getSubscriptions().onDelivery(address, command.getDelivery());
      case ACCEPTED_MESSAGE_KEY -> correlator.onAccepted(address, command.getAcceptedMessageKey());
      case CLOSE_AFTER_MESSAGE_KEY -> {
        correlator.removeSubscriber(address, command.getCloseAfterMessageKey());
        acknowledge(address.getKey());
      }
      case UNKNOWN -> correlator.removeSubscriber(address, 0);
      case SIGNAL -> {
        publishOnce(command.getSignal());
        acknowledge(command.getSignal().getOutboxId());
      }
      case SETTLED_OUTBOX_ID ->
          execution
              .getServices()
              .outbox()
              .remove(execution.getTransaction(), command.getSettledOutboxId());
      case COMMAND_NOT_SET -> {}
    }
  }

  /** Broadcasts a signal exactly once. It goes through the outbox even within one slot. */
  public void throwSignal(String name, ByteString variables) {
    Transaction transaction = execution.getTransaction();
    ThrownSignal.Builder signal =
        ThrownSignal.newBuilder()
            .setOutboxId(transaction.generateKey())
            .setName(name)
            .setVariables(variables)
            .setThrowTimeMillis(execution.getTimeMillis());
    OutboxRecord entry =
        OutboxRecord.newBuilder()
            .setTargetSlot(Slots.getSlotOfCorrelationKey(name))
            .setCommand(SlotCommand.newBuilder().setSignal(signal))
            .setPurgeBoundMillis(execution.getTimeMillis())
            .build();
    execution.getState().getBudget().chargeBytes(variables.size());
    execution.getServices().outbox().put(transaction, signal.getOutboxId(), entry);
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
            .setVariables(signal.getVariables())
            .setRequestId(id)
            .setRequestRetentionMillis(
                Math.max(0, retainedUntilMillis - nowMillis) + Limits.REQUEST_RETENTION_MILLIS);
    Channel channel =
        execution.getState().getMailbox(signal.getName()).getChannel(Channel.SIGNAL_NAME);
    if (channel.getLog().findDuplicateCandidates(message.build()).stream()
        .noneMatch(candidate -> candidate.getRequestId().equals(id))) {
      execution.getCorrelator().publish(channel, message);
    }
  }

  private void acknowledge(long outboxId) {
    execution.sendSlotCommand(
        Keys.getSlot(outboxId), SlotCommand.newBuilder().setSettledOutboxId(outboxId));
  }
}
