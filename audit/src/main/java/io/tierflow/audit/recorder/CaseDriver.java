package io.tierflow.audit.recorder;

import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.BroadcastSignalRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceWithResultRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.SetVariablesRequest;
import io.tierflow.audit.history.Deduplication;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Outcome;
import io.tierflow.audit.history.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Drives one instance from its creation to its end, one operation at a time. */
final class CaseDriver {
  static final int MEAN_MESSAGE_COUNT = 64;
  private static final long MESSAGE_TTL_MILLIS = 600_000;

  /** Repeats stay well within the TTL, after which a message id may be used again. */
  private static final long MAX_REPEAT_AGE_MICROS = MESSAGE_TTL_MILLIS * 1000 / 3;

  /** Exceeds the second by which one wrong clock can advance a partition's time. */
  private static final long EXPIRY_MARGIN_MILLIS = 2500;

  private static final List<Integer> MEAN_GAPS_MILLIS = List.of(0, 30, 150, 400);

  private record PastOperation(Operation operation, long startMicros) {}

  private final Session session;
  private final Caller caller;
  private final int caseId;
  private final FeedPublisher feed;
  private final List<PastOperation> repeatableOperations = new ArrayList<>();
  private final Random random = new Random();

  CaseDriver(Session session, Caller caller, FeedPublisher feed, int caseId) {
    this.feed = feed;
    this.session = session;
    this.caller = caller;
    this.caseId = caseId;
  }

  /** Cases with an even id run ledger.bpmn, and the others timer.bpmn. */
  void runCase() {
    Event creation = caseId % 2 == 0 ? runLedger() : createTimer();
    if (creation.getOutcome() == Outcome.OK || creation.getOutcome() == Outcome.ALREADY_EXISTS) {
      awaitEnd(creation.getInstanceKey());
    }
  }

  /** Repeats two operations that the backup has, and drives the restored instance to its end. */
  void continueRestoredCase(long instanceKey, Optional<Event> creation, Optional<Event> message) {
    if (caseId % 2 == 0) {
      creation.ifPresent(attempt -> repeatOperation(attempt, createInstanceSender("ledger", 0)));
      message.ifPresent(attempt ->
          repeatOperation(
              attempt, (stub, repeat) -> stub.publishMessage(buildLoopMessage(repeat, "WAIT"))));
      publishMessage(Step.LOCAL, "END");
      publishMessage(Step.REMOTE, "END");
    }
    awaitEnd(instanceKey);
  }

  private void repeatOperation(Event attempt, Operation.Sender sender) {
    caller.executeOperation(
        new Operation(
            attempt.toBuilder().clearToken().clearInstanceKey().clearFeedId().build(), sender));
  }

  private Event runLedger() {
    if (Session.drawPercent(5)) {
      publishExpiringMessage();
    }
    if (Session.drawPercent(20)) {
      publishMessage(selectLoop(), "WAIT");
    }
    Event creation = createInstance("ledger", Deduplication.IDEMPOTENCY_KEY, 0);
    if (creation.getOutcome() != Outcome.OK) {
      return creation;
    }
    // A few instances live for minutes, through many faults and slot moves.
    int meanGapMillis =
        Session.drawPercent(3)
            ? 10_000
            : MEAN_GAPS_MILLIS.get(random.nextInt(MEAN_GAPS_MILLIS.size()));
    for (int remainingCount = random.nextInt(2 * MEAN_MESSAGE_COUNT - 4);
        remainingCount > 0 && !session.isDraining;
        remainingCount--) {
      if (Session.drawPercent(session.settings.repairPercent())) {
        session.startTask(
            () -> new Repairs(session, caller).repairInstance(caseId, creation.getInstanceKey()));
      }
      publishMessage(selectLoop(), Session.drawPercent(8) ? "JOB" : "WAIT");
      if (Session.drawPercent(0.3)) {
        publishFeed();
      }
      if (Session.drawPercent(4)) {
        repeatPastOperation();
      }
      if (Session.drawPercent(3)) {
        writeRegister(creation.getInstanceKey());
        caller.readInstance(caseId, creation.getInstanceKey());
      }
      for (long gapMillis = (long) (meanGapMillis * random.nextExponential());
          gapMillis > 0 && !session.isDraining;
          gapMillis -= 1000) {
        Session.sleepMillis(Math.min(gapMillis, 1000));
      }
    }
    publishMessage(Step.LOCAL, "END");
    publishMessage(Step.REMOTE, "END");
    return creation;
  }

  private Event createTimer() {
    Deduplication deduplication =
        Session.drawPercent(30) ? Deduplication.IDEMPOTENCY_KEY : Deduplication.NONE;
    if (Session.drawPercent(20)) {
      return publishStartMessage(random.nextInt(1, 16));
    }
    if (Session.drawPercent(5)) {
      return broadcastStartSignal(random.nextInt(1, 16));
    }
    if (Session.drawPercent(70)) {
      int delaySeconds = random.nextInt(1, 16);
      Event creation = createInstance("timer", deduplication, delaySeconds);
      if (creation.getOutcome() == Outcome.OK && Session.drawPercent(20)) {
        // The cancellation races with the timer and the last job.
        Session.sleepMillis(delaySeconds * 1000L + random.nextInt(150));
        cancelInstance(creation.getInstanceKey());
      }
      return creation;
    }
    int delaySeconds = random.nextInt(1, 3);
    return executeOperation(
        Event.newBuilder().setKind(Kind.CREATE_WITH_RESULT).setDeduplication(deduplication),
        (stub, attempt) -> {
          var response =
              stub.withDeadlineAfter(30, TimeUnit.SECONDS)
                  .createProcessInstanceWithResult(
                      CreateProcessInstanceWithResultRequest.newBuilder()
                          .setRequestTimeout(25_000)
                          .setRequest(buildCreation("timer", attempt.getToken(), delaySeconds))
                          .build());
          attempt
              .setInstanceKey(response.getProcessInstanceKey())
              .setState(Variables.parseState(Variables.parseJson(response.getVariables())));
        });
  }

  private Event createInstance(String model, Deduplication deduplication, int delaySeconds) {
    return executeOperation(
        Event.newBuilder().setKind(Kind.CREATE).setDeduplication(deduplication),
        createInstanceSender(model, delaySeconds));
  }

  private Operation.Sender createInstanceSender(String model, int delaySeconds) {
    return (stub, attempt) ->
        attempt.setInstanceKey(
            stub.createProcessInstance(buildCreation(model, attempt.getToken(), delaySeconds))
                .getProcessInstanceKey());
  }

  private CreateProcessInstanceRequest buildCreation(String model, int token, int delaySeconds) {
    return CreateProcessInstanceRequest.newBuilder()
        .setBpmnProcessId(model + "-" + session.runId)
        .setVersion(-1)
        .setVariables(Variables.formatStartVariables(session.runId, caseId, token, delaySeconds))
        .build();
  }

  private Event publishStartMessage(int delaySeconds) {
    return executeOperation(
        Event.newBuilder().setKind(Kind.CREATE).setDeduplication(Deduplication.MESSAGE_ID),
        (stub, attempt) ->
            stub.publishMessage(
                buildMessage(
                    "start",
                    attempt,
                    Variables.formatStartVariables(
                        session.runId, caseId, attempt.getToken(), delaySeconds))));
  }

  private Event broadcastStartSignal(int delaySeconds) {
    return executeOperation(
        Event.newBuilder()
            .setKind(Kind.CREATE)
            .setStep(Step.SIGNAL_START)
            .setDeduplication(Deduplication.IDEMPOTENCY_KEY),
        (stub, attempt) ->
            stub.broadcastSignal(
                BroadcastSignalRequest.newBuilder()
                    .setSignalName("start-" + session.runId)
                    .setVariables(
                        Variables.formatStartVariables(
                            session.runId, caseId, attempt.getToken(), delaySeconds))
                    .build()));
  }

  private void publishExpiringMessage() {
    int ttlMillis = random.nextInt(1, 1000);
    executeOperation(
        Event.newBuilder().setKind(Kind.PUBLISH).setStep(selectLoop()).setShortTtlMillis(ttlMillis),
        (stub, attempt) ->
            stub.publishMessage(
                buildLoopMessage(attempt, "WAIT").toBuilder().setTimeToLive(ttlMillis).build()));
    Session.sleepMillis(ttlMillis + EXPIRY_MARGIN_MILLIS);
  }

  private void cancelInstance(long instanceKey) {
    Event cancellation = executeOperation(caller.createCancellation(caseId, instanceKey));
    if (cancellation.getOutcome() == Outcome.OK) {
      session.openCases.put(caseId, instanceKey);
    }
  }

  private void publishMessage(Step loop, String action) {
    Deduplication deduplication =
        Session.drawPercent(15) ? Deduplication.IDEMPOTENCY_KEY : Deduplication.MESSAGE_ID;
    // The message that ends a loop must be repeatable.
    if (!action.equals("END") && Session.drawPercent(20)) {
      deduplication = Deduplication.NONE;
    }
    executeOperation(
        Event.newBuilder()
            .setKind(Kind.PUBLISH)
            .setStep(loop)
            .setDeduplication(deduplication)
            .setCreatesJob(action.equals("JOB")),
        (stub, attempt) -> {
          long messageKey = stub.publishMessage(buildLoopMessage(attempt, action)).getKey();
          if (attempt.getDeduplication() == Deduplication.IDEMPOTENCY_KEY) {
            attempt.setKey(messageKey);
          }
        });
  }

  private void publishFeed() {
    Supplier<Event> templates =
        () ->
            Event.newBuilder()
                .setKind(Kind.PUBLISH)
                .setCaseId(caseId)
                .setStep(selectLoop())
                .setDeduplication(Deduplication.MESSAGE_ID)
                .setOperationId(session.createToken())
                .build();
    feed.publishMessages(
        Stream.generate(templates).limit(20).toList(),
        attempt -> buildLoopMessage(attempt, "WAIT"));
  }

  private static Step selectLoop() {
    return Session.drawPercent(25) ? Step.REMOTE : Step.LOCAL;
  }

  private PublishMessageRequest buildLoopMessage(Event.Builder attempt, String action) {
    return buildMessage(
        attempt.getStep() == Step.LOCAL ? "local" : "remote",
        attempt,
        Variables.formatItem(attempt.getToken(), action));
  }

  private PublishMessageRequest buildMessage(String name, Event.Builder attempt, String variables) {
    return PublishMessageRequest.newBuilder()
        .setName(name + "-" + session.runId)
        .setCorrelationKey(Variables.getCorrelationKey(session.runId, caseId, attempt.getStep()))
        .setMessageId(
            attempt.getDeduplication() == Deduplication.MESSAGE_ID
                ? "m" + attempt.getOperationId()
                : "")
        .setTimeToLive(MESSAGE_TTL_MILLIS)
        .setVariables(variables)
        .build();
  }

  private void writeRegister(long instanceKey) {
    executeOperation(
        Event.newBuilder()
            .setKind(Kind.SET_VARIABLES)
            .setInstanceKey(instanceKey)
            .setDeduplication(Deduplication.IDEMPOTENCY_KEY),
        (stub, attempt) ->
            stub.setVariables(
                SetVariablesRequest.newBuilder()
                    .setElementInstanceKey(instanceKey)
                    .setVariables("{\"register\":" + attempt.getToken() + "}")
                    .build()));
  }

  private Event executeOperation(Event.Builder template, Operation.Sender sender) {
    return executeOperation(caller.createOperation(template.setCaseId(caseId), sender));
  }

  private Event executeOperation(Operation operation) {
    if (operation.isRepeatable()) {
      repeatableOperations.add(new PastOperation(operation, session.getMicros()));
    }
    return caller.executeOperation(operation);
  }

  private void repeatPastOperation() {
    repeatableOperations.removeIf(
        past -> session.getMicros() - past.startMicros() > MAX_REPEAT_AGE_MICROS);
    if (!repeatableOperations.isEmpty()) {
      caller.executeOperation(
          repeatableOperations.get(random.nextInt(repeatableOperations.size())).operation());
    }
  }

  private void awaitEnd(long createdKey) {
    while (session.openCases.getOrDefault(caseId, 0L) == 0 && !session.isStopped) {
      Session.sleepMillis(200);
    }
    long instanceKey = createdKey != 0 ? createdKey : session.openCases.getOrDefault(caseId, 0L);
    if (Session.drawPercent(20)) {
      repeatPastOperation();
    }
    while (caller.readInstance(caseId, instanceKey).getOutcome() == Outcome.UNKNOWN
        && !session.isStopped) {
      Session.sleepMillis(500);
    }
  }
}
