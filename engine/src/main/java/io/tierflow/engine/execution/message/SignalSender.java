package io.tierflow.engine.execution.message;

import com.google.protobuf.ByteString;
import io.tierflow.engine.execution.TransactionContext;
import io.tierflow.engine.execution.flow.TokenTimes;
import io.tierflow.engine.schema.OutboxRecord;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.schema.StartSubscription;
import io.tierflow.engine.schema.ThrownSignal;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;

/** Sends signals to the slot of their name, and acknowledgements back. See {@link Signals}. */
public final class SignalSender {
  private final TransactionContext execution;

  public SignalSender(TransactionContext execution) {
    this.execution = execution;
  }

  /**
   * Broadcasts a signal exactly once, and completes {@code thrower} when it is acknowledged. It
   * goes through the outbox even within one slot. The acknowledgement has no event time, so the
   * entry holds the purge bound at the logical time from which the thrower's next waits count,
   * unless there can be none: see {@link SignalRenewals}.
   */
  public void throwSignal(Element thrower, String name, ByteString variables) {
    long outboxId = execution.getTransaction().generateKey();
    long tokenMillis = TokenTimes.getMillis(thrower);
    boolean isRenewable =
        thrower.getInstance().getRoot().getDefinition().process().getCaughtMessages().isEmpty()
            && execution.getTransaction().getFeatureLevel() >= 5;
    sendSignal(
        ThrownSignal.newBuilder()
            .setOutboxId(outboxId)
            .setName(name)
            .setThrower(thrower.getRef())
            .setTokenMillis(isRenewable ? tokenMillis : 0),
        variables,
        isRenewable ? execution.getTimeMillis() : tokenMillis);
  }

  /**
   * Starts an instance exactly once in a pseudo-random slot. All messages without a correlation key
   * share one slot, and their instances must not. The start travels as a signal whose name no model
   * can contain, and which therefore needs no barrier. Its logical time is {@code startMillis}.
   */
  public void startInOtherSlot(
      StartSubscription start, long messageKey, ByteString variables, long startMillis) {
    long delayMillis =
        execution.getTransaction().getFeatureLevel() >= 5
            ? execution.getTimeMillis() - startMillis
            : 0;
    long outboxId = execution.getTransaction().generateKey();
    sendSignal(
        ThrownSignal.newBuilder()
            .setOutboxId(outboxId)
            .setName("\0" + outboxId)
            .setStart(start)
            .setStartMessageKey(messageKey)
            .setStartDelayMillis(delayMillis),
        variables,
        startMillis);
  }

  void acknowledgeSignal(long outboxId) {
    execution.sendSlotCommand(
        Keys.getSlot(outboxId), SlotCommand.newBuilder().setAcknowledgedSignalOutboxId(outboxId));
  }

  private void sendSignal(
      ThrownSignal.Builder signal, ByteString variables, long purgeBoundMillis) {
    signal.setVariables(variables).setThrowTimeMillis(execution.getTimeMillis());
    OutboxRecord entry =
        OutboxRecord.newBuilder()
            .setTargetSlot(Slots.getSlotOfCorrelationKey(signal.getName()))
            .setCommand(SlotCommand.newBuilder().setSignal(signal))
            .setPurgeBoundMillis(purgeBoundMillis)
            .build();
    execution.getState().getBudget().chargeBytes(signal.getVariables().size());
    execution
        .getServices()
        .signalOutbox()
        .putEntry(execution.getTransaction(), signal.getOutboxId(), entry);
  }
}
