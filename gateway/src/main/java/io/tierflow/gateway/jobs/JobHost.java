package io.tierflow.gateway.jobs;

import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.UnansweredResults;
import io.tierflow.runtime.EventLoop;
import java.util.function.Consumer;

/** What job delivery needs from the gateway's core. No method calls back before it returns. */
public interface JobHost {
  /** What the result of a command says about its job. */
  enum CommandResult {
    APPLIED,
    JOB_NOT_FOUND,
    /** The job exists, but its state does not allow the command. */
    WRONG_STATE,
    /** The command was refused or timed out. */
    INCONCLUSIVE
  }

  /** A timer that keeps the earliest of the requested times. */
  @FunctionalInterface
  interface EarliestTimer {
    /** Ensures that the action runs within {@code delayNanos}. It may run earlier. */
    void runWithin(long delayNanos);
  }

  long getNanos();

  int getFeatureLevel();

  /** Returns whether the leader of the partition that owns {@code slot} is believed to serve. */
  boolean isServing(int slot);

  EventLoop.Timer scheduleTask(long delayNanos, Runnable task);

  EarliestTimer createTimer(Runnable action);

  /** Schedules {@link JobBroker#prepareDemands}, followed by the sending of the demands. */
  void requestFlush();

  /** Runs {@code callback} in a later task, so that it may call the core again. Keeps the order. */
  void deferCallback(Runnable callback);

  void sendToOtherGateways(UnansweredResults results);

  /** Sends a job command that overload control may refuse. */
  void submitCommand(Request.Builder command, long timeoutMillis, Consumer<CommandResult> callback);

  /** Sends a job command that is exempt from overload control. The caller bounds their number. */
  void startCommand(Request.Builder command, Consumer<CommandResult> callback);
}
