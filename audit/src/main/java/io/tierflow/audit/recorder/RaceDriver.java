package io.tierflow.audit.recorder;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.BroadcastSignalRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CompleteJobRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ThrowErrorRequest;
import io.tierflow.audit.history.Deduplication;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Outcome;
import io.tierflow.audit.history.Step;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Semaphore;

/**
 * Sends random calls to one instance of race.bpmn from up to three clients. Each client sends its
 * next call as soon as it has an answer, so that it can outrun what the cluster still has to do.
 */
final class RaceDriver {
  static final List<Step> STAGES = List.of(Step.RACE_JOB, Step.RACE_USER_TASK, Step.RACE_GATEWAY);
  private static final int ACTION_COUNT = 15;
  private static final long MESSAGE_TTL_MILLIS = 600_000;
  private static final int LONG_TIMER_MILLIS = 3_600_000;
  private static final int PREDECESSOR_ID_OFFSET = 50_000_000;
  private static final int MAX_JOB_WAIT_MILLIS = 100;

  private final Session session;
  private final Caller caller;
  private final RestCalls restCalls;
  private final int caseId;
  private final boolean hasShortDeadlines = Session.drawPercent(25);
  private final Random random = new Random();
  private volatile RaceKeys keys;
  private volatile long instanceKey;
  private volatile long userTaskKey;

  RaceDriver(Session session, Caller caller, RestCalls restCalls, int caseId) {
    this(session, caller, restCalls, caseId, RaceKeys.drawKeys(session.runId + "-" + caseId));
  }

  private RaceDriver(
      Session session, Caller caller, RestCalls restCalls, int caseId, RaceKeys keys) {
    this.session = session;
    this.caller = caller;
    this.restCalls = restCalls;
    this.caseId = caseId;
    this.keys = keys;
  }

  void runCase() {
    session.raceJobKeys.put(caseId, 0L);
    if (Session.drawPercent(1)) {
      // Such a key cannot be sent, so the instance only has to exist, and to harm no other.
      instanceKey = startInstance(RaceStart.CREATION, LONG_TIMER_MILLIS, true).getInstanceKey();
      endInstance(instanceKey);
    } else {
      runRace();
    }
    session.raceJobKeys.remove(caseId);
  }

  private void runRace() {
    RaceStart start = Session.drawPercent(50) ? RaceStart.CREATION : RaceStart.drawStart();
    if (!start.isPlacedByMainKey()) {
      keys = keys.withMainKey(session.runId + "-" + caseId);
    }
    Runnable endPredecessor = () -> {};
    if (Session.drawPercent(20)) {
      publishMessage(drawKey(), true);
    } else if (Session.drawPercent(25)) {
      endPredecessor = startPredecessor();
    }
    Event creation =
        startInstance(
            start, random.nextBoolean() ? LONG_TIMER_MILLIS : random.nextInt(10, 800), false);
    endPredecessor.run();
    if (creation.getOutcome() != Outcome.OK) {
      return;
    }
    instanceKey = creation.getInstanceKey();
    if (instanceKey == 0) {
      publishMessage(Step.FIRST_KEY, false);
    }
    while (instanceKey == 0 && !session.isStopped) {
      instanceKey = searchInstances(random.nextBoolean() ? Step.FIRST_KEY : Step.SECOND_KEY);
      Session.sleepMillis(instanceKey == 0 ? 50 : 0);
    }
    runClients(random.nextBoolean() ? 1 : random.nextInt(2, 4));
    endInstance(creation.getKey() == 0 ? instanceKey : creation.getKey());
    if (random.nextBoolean()) {
      correlateMessage(drawKey());
    } else {
      searchInstances(drawKey());
    }
  }

  /**
   * Starts an older instance that waits for the same key, as a case of its own, and returns its
   * cancellation. Messages that are still routed to it afterwards must reach this case's instance.
   */
  private Runnable startPredecessor() {
    int predecessorId = caseId + PREDECESSOR_ID_OFFSET;
    var predecessor =
        new RaceDriver(
            session,
            caller,
            restCalls,
            predecessorId,
            keys.withMainKey(session.runId + "-" + predecessorId));
    predecessor.instanceKey =
        predecessor.startInstance(RaceStart.CREATION, LONG_TIMER_MILLIS, false).getInstanceKey();
    return () -> predecessor.endInstance(predecessor.instanceKey);
  }

  private void endInstance(long rootKey) {
    while (!session.isStopped
        && caller.readInstance(caseId, instanceKey).getOutcome() == Outcome.UNKNOWN) {
      Session.sleepMillis(200);
    }
    caller.executeOperation(caller.createCancellation(caseId, rootKey));
  }

  private void runClients(int clientCount) {
    Semaphore endedClients = new Semaphore(0);
    for (int index = 0; index < clientCount; index++) {
      // Unlike startTask, this also runs after the recording has stopped, and releases the permit.
      Thread.startVirtualThread(() -> {
        session.runGuarded(() -> {
          for (int count = ACTION_COUNT / clientCount; count > 0 && !session.isDraining; count--) {
            runAction();
          }
        });
        endedClients.release();
      });
    }
    endedClients.acquireUninterruptibly(clientCount);
  }

  private void runAction() {
    switch (random.nextInt(12)) {
      case 0, 1, 2 -> publishMessage(drawKey(), false);
      case 3 -> publishMessage(drawKey(), true);
      case 4, 5 -> correlateMessage(drawKey());
      case 6 -> searchInstances(drawKey());
      case 7 -> caller.readInstance(caseId, instanceKey);
      case 8, 9 -> {
        awaitJob();
        if (random.nextBoolean()) {
          publishMessage(Step.FIRST_KEY, random.nextBoolean());
        }
        completeJob();
      }
      default -> {
        searchUserTasks();
        if (Session.drawPercent(10)) {
          broadcastSignal();
        } else if (random.nextBoolean()) {
          publishMessage(Step.SECOND_KEY, random.nextBoolean());
        }
        completeUserTask();
      }
    }
  }

  private Step drawKey() {
    if (Session.drawPercent(8)) {
      return Step.SIMILAR_KEY;
    }
    return random.nextBoolean() ? Step.FIRST_KEY : Step.SECOND_KEY;
  }

  private Event startInstance(RaceStart start, int timerMillis, boolean hasUnpairedSurrogate) {
    return executeOperation(
        Event.newBuilder()
            .setKind(Kind.CREATE_RACE)
            .setTimerMillis(timerMillis)
            .setDetail(start.name())
            .setDeduplication(Deduplication.IDEMPOTENCY_KEY),
        (stub, attempt) -> {
          String json =
              Variables.formatStartVariables(session.runId, caseId, attempt.getToken(), 0);
          String variables =
              ((ObjectNode) Variables.parseJson(json))
                  .put("firstKey", keys.first())
                  .put("secondKey", keys.second())
                  .put("mainKey", keys.main())
                  .put("timerDuration", Duration.ofMillis(timerMillis).toString())
                  .toString();
          start.sendAttempt(
              stub,
              attempt,
              session.runId,
              keys.main(),
              hasUnpairedSurrogate ? variables.replace("-first-", "-first-\\ud83d") : variables);
        });
  }

  private void publishMessage(Step key, boolean isBuffered) {
    Event.Builder template =
        Event.newBuilder()
            .setKind(isBuffered ? Kind.PUBLISH : Kind.PUBLISH_UNBUFFERED)
            .setStep(key)
            .setDeduplication(drawDeduplication());
    // A message id deduplicates only while its message is buffered.
    if (isBuffered && random.nextBoolean()) {
      template.setDeduplication(Deduplication.MESSAGE_ID).setToken(session.createToken());
    }
    String messageId = template.getToken() == 0 ? "" : "m" + template.getToken();
    long ttlMillis = isBuffered ? MESSAGE_TTL_MILLIS : 0;
    executeOperation(
        template,
        Session.drawPercent(25)
            ? restCalls.createSender(
                "/messages/publication",
                attempt ->
                    Map.of(
                        "name",
                        getMessageName(key),
                        "correlationKey",
                        keys.getKey(key),
                        "messageId",
                        messageId,
                        "timeToLive",
                        ttlMillis,
                        "variables",
                        createItem(attempt)),
                _ -> 0)
            : (stub, attempt) ->
                stub.publishMessage(
                    PublishMessageRequest.newBuilder()
                        .setName(getMessageName(key))
                        .setCorrelationKey(keys.getKey(key))
                        .setMessageId(messageId)
                        .setTimeToLive(ttlMillis)
                        .setVariables(createItem(attempt).toString())
                        .build()));
  }

  private void broadcastSignal() {
    executeOperation(
        Event.newBuilder().setKind(Kind.BROADCAST).setDeduplication(drawDeduplication()),
        (stub, attempt) ->
            stub.broadcastSignal(
                BroadcastSignalRequest.newBuilder()
                    .setSignalName(keys.second())
                    .setVariables(createItem(attempt).toString())
                    .build()));
  }

  private void correlateMessage(Step key) {
    executeOperation(
        Event.newBuilder()
            .setKind(Kind.CORRELATE)
            .setStep(key)
            .setDeduplication(drawDeduplication()),
        restCalls.createSender(
            "/messages/correlation",
            attempt ->
                Map.of(
                    "name",
                    getMessageName(key),
                    "correlationKey",
                    keys.getKey(key),
                    "variables",
                    createItem(attempt)),
            response -> response.required("processInstanceKey").asLong()));
  }

  private long searchInstances(Step key) {
    return executeOperation(
            Event.newBuilder()
                .setKind(Kind.SEARCH_INSTANCES)
                .setStep(key)
                .setIsMainKey(keys.getKey(key).equals(keys.main())),
            restCalls.createSender(
                "/process-instances/search",
                _ -> Map.of("filter", Map.of("correlationKey", keys.getKey(key))),
                response -> parseOnlyKey(response, "processInstanceKey")))
        .getKey();
  }

  private void searchUserTasks() {
    Event search =
        executeOperation(
            Event.newBuilder().setKind(Kind.SEARCH_USER_TASKS),
            restCalls.createSender(
                "/user-tasks/search",
                _ -> Map.of("filter", Map.of("processInstanceKey", String.valueOf(instanceKey))),
                response -> parseOnlyKey(response, "userTaskKey")));
    if (search.getKey() != 0) {
      userTaskKey = search.getKey();
    }
  }

  /** Returns 0 for no item. Several items are never right, and give -1. */
  private static long parseOnlyKey(JsonNode page, String fieldName) {
    JsonNode items = page.required("items");
    return switch (items.size()) {
      case 0 -> 0;
      case 1 -> items.get(0).required(fieldName).asLong();
      default -> -1;
    };
  }

  private void completeUserTask() {
    long key = userTaskKey;
    if (key != 0) {
      executeOperation(
          Event.newBuilder()
              .setKind(Kind.COMPLETE_USER_TASK)
              .setKey(key)
              .setDeduplication(drawDeduplication()),
          restCalls.createSender(
              "/user-tasks/" + key + "/completion",
              attempt -> Map.of("variables", createItem(attempt)),
              _ -> key));
    }
  }

  private void awaitJob() {
    for (int waitMillis = 0;
        waitMillis < MAX_JOB_WAIT_MILLIS && session.raceJobKeys.getOrDefault(caseId, 0L) == 0;
        waitMillis += 2) {
      Session.sleepMillis(2);
    }
  }

  private void completeJob() {
    long jobKey = session.raceJobKeys.getOrDefault(caseId, 0L);
    if (jobKey != 0) {
      executeOperation(
          Event.newBuilder()
              .setKind(Kind.COMPLETE)
              .setKey(jobKey)
              .setDeduplication(drawDeduplication()),
          Session.drawPercent(20)
              ? (stub, attempt) ->
                  stub.throwError(
                      ThrowErrorRequest.newBuilder()
                          .setJobKey(jobKey)
                          .setErrorCode("race")
                          .setVariables(createItem(attempt).toString())
                          .build())
              : (stub, attempt) ->
                  stub.completeJob(
                      CompleteJobRequest.newBuilder()
                          .setJobKey(jobKey)
                          .setVariables(createItem(attempt).toString())
                          .build()));
      session.raceJobKeys.replace(caseId, jobKey, 0L);
    }
  }

  private Deduplication drawDeduplication() {
    return Session.drawPercent(hasShortDeadlines ? 90 : 50)
        ? Deduplication.IDEMPOTENCY_KEY
        : Deduplication.NONE;
  }

  private String getMessageName(Step key) {
    return (key == Step.SECOND_KEY ? "second-" : "first-") + session.runId;
  }

  private static JsonNode createItem(Event.Builder attempt) {
    return Variables.parseJson(Variables.formatItem(attempt.getToken(), ""));
  }

  private Event executeOperation(Event.Builder template, Operation.Sender sender) {
    template.setCaseId(caseId).setFirstTimeoutMillis(hasShortDeadlines ? random.nextInt(4, 60) : 0);
    return caller.executeOperation(caller.createOperation(template, sender));
  }
}
