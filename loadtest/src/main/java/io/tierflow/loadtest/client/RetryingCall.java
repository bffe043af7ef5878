package io.tierflow.loadtest.client;

import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import io.tierflow.loadtest.history.Answer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Repeats a command until its outcome is known. */
public final class RetryingCall<Q, R> {
  private static final Metadata.Key<String> IDEMPOTENCY_KEY =
      Metadata.Key.of("idempotency-key", Metadata.ASCII_STRING_MARSHALLER);

  private final Command<Q, R> command;
  private final Supplier<GatewayConnection> connections;
  private final EventLoop loop;
  private final @Nullable AttemptPacer pacer;
  private final Consumer<Reply<R>> callback;
  private volatile @Nullable R response;
  private boolean lostGateway;
  private boolean hasUnknownOutcome;
  private int refusalCount;
  private int errorCount;
  private @Nullable Status lastProblem;
  private int retryCount;
  private long attemptStartNanos;

  private RetryingCall(
      Command<Q, R> command,
      Supplier<GatewayConnection> connections,
      EventLoop loop,
      @Nullable AttemptPacer pacer,
      Consumer<Reply<R>> callback) {
    this.pacer = pacer;
    this.command = command;
    this.connections = connections;
    this.loop = loop;
    this.callback = callback;
  }

  /**
   * Sends a command from {@code loop}, where {@code callback} runs too.
   *
   * @param connections supplies the connection of each attempt
   */
  public static <Q, R> void sendCommand(
      Command<Q, R> command,
      Supplier<GatewayConnection> connections,
      EventLoop loop,
      Consumer<Reply<R>> callback) {
    new RetryingCall<>(command, connections, loop, null, callback).sendAttempt();
  }

  /**
   * As {@link #sendCommand}, with attempts that {@code pacer} starts. It belongs to {@code loop}.
   */
  public static <Q, R> void sendPacedCommand(
      Command<Q, R> command,
      Supplier<GatewayConnection> connections,
      EventLoop loop,
      AttemptPacer pacer,
      Consumer<Reply<R>> callback) {
    RetryingCall<Q, R> call = new RetryingCall<>(command, connections, loop, pacer, callback);
    if (pacer.hasCapacity()) {
      call.sendAttempt();
    } else {
      pacer.scheduleAttempt(0, call::sendAttempt);
    }
  }

  private void sendAttempt() {
    GatewayConnection connection = connections.get();
    Link link = connection.getLink();
    if (link == null) {
      lostGateway = true;
      scheduleRetry(connection, 0);
      return;
    }
    Metadata headers = new Metadata();
    if (command.idempotencyKey() != null) {
      headers.put(IDEMPOTENCY_KEY, command.idempotencyKey());
    }
    if (pacer != null) {
      pacer.countOpenAttempts(1);
    }
    attemptStartNanos = System.nanoTime();
    link.startCall(
        command.method(),
        command.request(),
        headers,
        connection.directory.retryPolicy.attemptTimeout().toMillis(),
        received -> response = received,
        (status, outcome) ->
            Loops.runOn(loop, () -> handleClose(connection, link, status, outcome)));
  }

  private void handleClose(
      GatewayConnection connection, Link link, Status status, Link.Outcome outcome) {
    if (pacer != null) {
      pacer.countOpenAttempts(-1);
    }
    RetryPolicy policy = connection.directory.retryPolicy;
    boolean isFinal =
        switch (outcome) {
          case ANSWERED -> true;
          case REFUSED -> {
            refusalCount++;
            lastProblem = status;
            yield command.isDroppable()
                && !policy.repeatsRefusedCalls()
                && !hasUnknownOutcome
                && status.getCode() == Status.Code.RESOURCE_EXHAUSTED;
          }
          case UNKNOWN -> {
            errorCount++;
            lastProblem = status;
            hasUnknownOutcome = true;
            yield false;
          }
          case DISCONNECTED -> {
            connection.directory.reportDisconnect(link);
            lostGateway = true;
            hasUnknownOutcome = true;
            yield false;
          }
        };
    if (isFinal) {
      Answer answer = new Answer(status, hasUnknownOutcome);
      callback.accept(
          new Reply<>(answer, response, lostGateway, refusalCount, errorCount, lastProblem));
    } else if (outcome == Link.Outcome.DISCONNECTED) {
      scheduleRetry(connection, 0);
    } else {
      scheduleRetry(connection, policy.getMinDelayMs(System.nanoTime() - attemptStartNanos));
    }
  }

  private void scheduleRetry(GatewayConnection connection, double minDelayMs) {
    double delayMs = Math.max(minDelayMs, Loops.drawBackoffMs(retryCount++));
    if (connection.directory.isClosed()) {
      return;
    }
    if (pacer == null) {
      Loops.runLater(loop, delayMs, this::sendAttempt);
    } else {
      pacer.scheduleAttempt(delayMs, this::sendAttempt);
    }
  }
}
