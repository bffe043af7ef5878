package io.tierflow.engine.execution.message;

import io.tierflow.engine.execution.TransactionContext;
import io.tierflow.engine.outbox.Outbox;
import io.tierflow.engine.schema.OutboxRecord;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.schema.ThrownSignal;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;

/**
 * If a thrower catches no message, its signal holds the purge bound only for the receiver's dedup
 * record. An unpublished signal has none, so the receiver lets the sender advance the throw time.
 * See journal/bugs/postponed-signal-stops-purge.md.
 */
public final class SignalRenewals {
  /** The least advance of a throw time, because each renewal rewrites the outbox entry. */
  private static final long INTERVAL_MILLIS = 30_000;

  private final TransactionContext execution;

  public SignalRenewals(TransactionContext execution) {
    this.execution = execution;
  }

  /** The request shows nothing of the thrower's unfinished step. */
  void requestRenewal(ThrownSignal signal) {
    if (isRenewalDue(signal, execution.getTimeMillis())) {
      execution.sendSlotCommand(
          Slots.getSlotOfCorrelationKey(signal.getName()),
          SlotCommand.newBuilder().setHeldSignal(signal.toBuilder().clearVariables()));
    }
  }

  /** Requires that {@code signal} is unpublished. */
  void offerRenewal(ThrownSignal signal) {
    if (isRenewalDue(signal, execution.getTimeMillis())) {
      ThrownSignal.Builder renewal =
          ThrownSignal.newBuilder()
              .setOutboxId(signal.getOutboxId())
              .setThrowTimeMillis(execution.getTimeMillis());
      execution.sendSlotCommand(
          Keys.getSlot(signal.getOutboxId()), SlotCommand.newBuilder().setSignalRenewal(renewal));
    }
  }

  /** Advances the throw time and the purge bound, but never beyond the time of the publication. */
  public void renewSignal(ThrownSignal renewal) {
    Outbox outbox = execution.getServices().signalOutbox();
    OutboxRecord entry = outbox.findEntry(execution.getTransaction(), renewal.getOutboxId());
    long timeMillis = Math.min(renewal.getThrowTimeMillis(), execution.getTimeMillis());
    if (entry != null && isRenewalDue(entry.getCommand().getSignal(), timeMillis)) {
      OutboxRecord.Builder renewed = entry.toBuilder().setPurgeBoundMillis(timeMillis);
      renewed.getCommandBuilder().getSignalBuilder().setThrowTimeMillis(timeMillis);
      outbox.renewEntry(execution.getTransaction(), renewal.getOutboxId(), renewed.build());
    }
  }

  private static boolean isRenewalDue(ThrownSignal signal, long timeMillis) {
    return signal.getTokenMillis() != 0
        && timeMillis - signal.getThrowTimeMillis() >= INTERVAL_MILLIS;
  }
}
