package io.tierflow.engine.execution.message;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.barrier.SignalBarrier;
import io.tierflow.engine.codec.SlotCommandTimes;
import io.tierflow.engine.definition.Definitions;
import io.tierflow.engine.execution.MessageContext;
import io.tierflow.engine.execution.SlotCommands;
import io.tierflow.engine.execution.SubscriptionBarrier;
import io.tierflow.engine.hold.HeldInputs;
import io.tierflow.engine.outbox.Outbox;
import io.tierflow.engine.schema.OutboxRecord;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.engine.schema.SubscriptionAddress;
import io.tierflow.engine.schema.ThrownSignal;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.instance.InstanceClock;
import io.tierflow.engine.state.message.BufferedMessage;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Limits;

/**
 * Publishes signals in the slot of their name. A signal is published after a round of the {@link
 * SignalBarrier}, and matches exactly the subscribers registered by then.
 */
public final class Signals {
  private final MessageContext execution;

  /** The source of a held input that sends a thrown signal. */
  private record UnsentSignal(long outboxId) {}

  public Signals(MessageContext execution) {
    this.execution = execution;
  }

  /**
   * A thrown signal shows its instance's step, so it leaves only while that instance is settled. If
   * it cannot be held, its resend repeats this call.
   */
  public void sendOrHold(ThrownSignal signal, Runnable send, EngineHost.Task retry) {
    Instance instance = execution.getState().findInstance(signal.getThrower().getInstance());
    SubscriptionBarrier subscriptionBarrier = execution.getSubscriptionBarrier();
    if (instance == null || subscriptionBarrier.isSettled(instance)) {
      execution.getTransaction().runAfterSuccess(send);
    } else {
      subscriptionBarrier.tryHoldInput(
          instance, new HeldInputs.Input(new UnsentSignal(signal.getOutboxId()), 0, retry));
      new SignalRenewals(execution).requestRenewal(signal);
    }
  }

  /**
   * Runs {@code task} in this slot after the next barrier round. Returns false, and has no effect,
   * if too many signals are delayed.
   */
  public boolean tryDelaySignal(
      SignalBarrier.NamedSource source, int sizeBytes, EngineHost.Task task) {
    SignalBarrier barrier = execution.getServices().signalBarrier();
    if (barrier.isFull()) {
      return false;
    }
    Transaction transaction = execution.getTransaction();
    var signal =
        new SignalBarrier.DelayedSignal(source, transaction.generateKey(), sizeBytes, task);
    transaction.runAfterSuccess(() -> barrier.addSignal(signal));
    return true;
  }

  /**
   * Publishes a signal that has passed the barrier, and returns its key.
   *
   * @param outboxId the thrower's outbox entry, or 0 for a request
   */
  public long publishSignal(String name, BufferedMessage signal, long outboxId) {
    Channel channel = getChannel(name);
    long position = channel.getLog().getEndPosition();

    long key = execution.getCorrelator().publishMessage(channel, signal);
    PendingSignals.addSignal(channel, key, position, outboxId);
    return key;
  }

  public Channel getChannel(String name) {
    return execution.getState().getMailbox(name).getChannel(Channel.SIGNAL_NAME);
  }

  /**
   * A signal that the barrier or its channel has no room for, and a start whose deployment has not
   * reached this partition, get no answer and are resent.
   */
  public void receiveSignal(SlotCommand command, boolean hasPassedBarrier) {
    ThrownSignal signal = command.getSignal();
    if (isPublished(signal)) {
      acknowledgeUnlessPending(signal);
      return;
    }
    if (mayBePurged(signal)) {
      return;
    }
    if (signal.hasStart()) {
      long definitionKey = signal.getStart().getDefinitionKey();
      Definitions definitions = execution.getState().getDefinitions();
      if (definitions.isSealed(definitionKey)) {
        new SignalSender(execution).acknowledgeSignal(signal.getOutboxId());
      } else if (definitions.findByKey(definitionKey) != null) {
        long key = publishThrown(signal, ByteString.EMPTY);
        Channel channel = getChannel(signal.getName());
        long startMillis = signal.getThrowTimeMillis() - signal.getStartDelayMillis();
        execution
            .getEventStarts()
            .startInstance(signal.getStart(), channel.getRef(), key, signal.getVariables())
            .getClock()
            .startAt(
                SlotCommandTimes.toReceiverMillis(command, startMillis, execution.getTimeMillis()));
      }
    } else if (hasPassedBarrier) {
      if (PendingSignals.hasCapacity(getChannel(signal.getName()))) {
        publishThrown(signal, signal.getVariables());
      }
    } else {
      EngineHost.Task task =
          execution
              .getExecutor()
              .createTask(delayed -> new Signals(delayed).receiveSignal(command, true));
      tryDelaySignal(
          new SignalBarrier.NamedSource(signal.getOutboxId(), signal.getName()),
          signal.getSerializedSize(),
          task);
      new SignalRenewals(execution).offerRenewal(signal);
    }
  }

  /** The signal may have been sent and published before its instance became unsettled. */
  public void answerHeldSignal(ThrownSignal signal) {
    if (!isPublished(signal) && !mayBePurged(signal)) {
      new SignalRenewals(execution).offerRenewal(signal);
    }
  }

  /** Returns true if it has asked for a new copy of a start, which replaces {@code command}. */
  public boolean tryProbeClock(SlotCommand command, long queueMillis) {
    ThrownSignal signal = command.getSignal();
    if (!signal.hasStart()
        || !SlotCommandTimes.needsProbe(
            command,
            SlotCommandTimes.MAX_ERROR_MILLIS,
            queueMillis,
            execution.getServices().host(),
            execution.getTransaction())
        || isPublished(signal)) {
      return false;
    }
    execution.sendSlotCommand(
        Keys.getSlot(signal.getOutboxId()),
        SlotCommand.newBuilder()
            .setSubscription(SubscriptionAddress.newBuilder().setKey(signal.getOutboxId()))
            .setRefreshDelivery(true)
            .setProbeMillis(execution.getTimeMillis()));
    return true;
  }

  public void onAcknowledged(long outboxId) {
    Outbox outbox = execution.getServices().signalOutbox();
    OutboxRecord entry = outbox.findEntry(execution.getTransaction(), outboxId);
    if (entry == null) {
      return;
    }
    ThrownSignal signal = entry.getCommand().getSignal();
    if (signal.hasThrower() && tryHoldAcknowledgement(signal)) {
      return;
    }
    outbox.removeEntry(execution.getTransaction(), outboxId);
    if (signal.getStartMessageKey() != 0) {
      execution.getPendingStarts().removeStart(signal.getStartMessageKey());
    }
    Element thrower =
        signal.hasThrower() ? execution.getState().findElement(signal.getThrower()) : null;
    if (thrower != null && thrower.isLive()) {
      InstanceClock clock = thrower.getInstance().getClock();
      int eventIndex = thrower.getNode().getIndex();
      long eventMillis =
          signal.getTokenMillis() == 0 ? entry.getPurgeBoundMillis() : signal.getTokenMillis();
      long delayMillis = 0;
      if (clock.isAtRepetitionLimit(thrower, eventIndex)) {
        // As with timers, an endless cycle must advance the clock.
        long arrivalMillis =
            execution.getSubscriptionBarrier().getArrivalMillis(thrower.getInstance(), outboxId);
        delayMillis =
            clock.getTokenDelayMillis(
                thrower, eventIndex, Math.max(0, arrivalMillis - eventMillis));
        eventMillis = arrivalMillis;
      }
      clock.beginRepeatableStep(eventMillis, delayMillis, thrower, eventIndex);
      execution.getInterpreter().completeElement(thrower);
    }
  }

  /** Completing the thrower is an input. If it cannot be held, the signal's resend repeats it. */
  private boolean tryHoldAcknowledgement(ThrownSignal signal) {
    Long outboxId = signal.getOutboxId();
    Instance instance = execution.getState().findInstance(signal.getThrower().getInstance());
    if (instance == null || execution.getSubscriptionBarrier().acceptsInput(instance, outboxId)) {
      return false;
    }
    SlotCommand command = SlotCommand.newBuilder().setAcknowledgedSignalOutboxId(outboxId).build();
    EngineHost.Task task = SlotCommands.createTask(execution, command);
    execution
        .getSubscriptionBarrier()
        .tryHoldInput(
            instance, new HeldInputs.Input(outboxId, 0, task, HeldInputs.Effect.CHANGE, 0));
    return true;
  }

  /**
   * The sender's outbox holds the watermark at the throw time until it is acknowledged. A signal
   * far below the watermark is a late duplicate, which needs no answer, or comes from a partition
   * whose clock was corrected first. That one is resent until the watermark has followed.
   */
  private boolean mayBePurged(ThrownSignal signal) {
    return getRetainedUntilMillis(signal)
        < execution.toSlotTime(execution.getServices().host().getPurgeWatermarkMillis());
  }

  /** The signal's log entry is its dedup record. */
  private boolean isPublished(ThrownSignal signal) {
    BufferedMessage record = createLogEntry(signal, ByteString.EMPTY);
    return getChannel(signal.getName()).getLog().findDuplicateCandidates(record).stream()
        .anyMatch(candidate -> candidate.getRequestId().equals(record.getRequestId()));
  }

  private long publishThrown(ThrownSignal signal, ByteString variables) {
    return publishSignal(signal.getName(), createLogEntry(signal, variables), signal.getOutboxId());
  }

  private void acknowledgeUnlessPending(ThrownSignal signal) {
    if (!PendingSignals.containsOutboxId(getChannel(signal.getName()), signal.getOutboxId())) {
      new SignalSender(execution).acknowledgeSignal(signal.getOutboxId());
    }
  }

  /** The entry outlasts each copy of {@code signal} that {@link #mayBePurged} lets pass. */
  private BufferedMessage createLogEntry(ThrownSignal signal, ByteString variables) {
    long remainingMillis = getRetainedUntilMillis(signal) - execution.getTimeMillis();
    BufferedMessage entry =
        new BufferedMessage(execution.getTimeMillis(), 0, ByteString.EMPTY, variables);
    entry.setRequest(
        ByteString.copyFromUtf8(Long.toString(signal.getOutboxId())),
        Math.max(Limits.REQUEST_RETENTION_MILLIS, remainingMillis)
            + Limits.REQUEST_RETENTION_MILLIS);
    return entry;
  }

  private static long getRetainedUntilMillis(ThrownSignal signal) {
    return signal.getThrowTimeMillis() + Limits.REQUEST_RETENTION_MILLIS;
  }
}
