package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.ERROR;
import static io.tierflow.engine.Models.SIGNAL;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createJobType;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.event.Element;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Instance;
import io.tierflow.protocol.event.Job;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.TimeOffset;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each field of a snapshot must equal that of the entity's last event, and the engine's state. */
class SnapshotEquivalenceTest extends EngineFixture {
  private static final String LOOP =
      connectItems(
          START,
          createNode(
              "serviceTask",
              "work",
              createExtensions(createJobType("work")),
              createLoop(false, "outputCollection='results' outputElement='=item'", "")),
          END);

  private final EventReplay replay = new EventReplay(cluster);
  private final RepairClient repair = new RepairClient(client);

  @BeforeEach
  void recordVariables() {
    cluster.historyLevel = Level.VARIABLES;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void snapshotEqualsTheEventsAfterRandomJobCommands(int seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    repair.deployProcess(PROCESS, LOOP);
    long key = deployAndStart("{'items':" + formatRange(40) + "}", LOOP);
    for (int round = 0; round < 5; round++) {
      for (LeasedJob job : client.activateJobs("work")) {
        changeJob(job, random);
      }
      if (random.nextBoolean()) {
        client.sendAndExpectOk(repair.createSwapRequest(client.queryInstance(key).getInstance()));
      }
      assertSnapshotEqualsEvents(key);
      cluster.advanceTime(TestClient.JOB_TIMEOUT_MILLIS + 1);
      cluster.runFor(100);
    }
  }

  private void changeJob(LeasedJob job, Random random) {
    long jobKey = job.getLease().getJobKey();
    Request.Builder request = client.startRequestForKey(jobKey);
    request.getUpdateJobBuilder().setJobKey(jobKey).setWorker("worker-" + random.nextInt(9));
    client.sendAndExpectOk(request);
    request = client.startRequestForKey(jobKey);
    switch (random.nextInt(8)) {
      case 0 -> request = client.createCompleteRequest(jobKey, "{}");
      case 1 -> request.getThrowErrorBuilder().setJobKey(jobKey).setErrorCode("UNCAUGHT");
      case 2 -> request.getUpdateJobBuilder().setJobKey(jobKey).setRetries(7);
      case 3, 4, 5 ->
          request
              .getFailJobBuilder()
              .setJobKey(jobKey)
              .setRetries(random.nextInt(4))
              .setRetryBackoffMillis(random.nextInt(2) * TestClient.JOB_TIMEOUT_MILLIS)
              .setErrorMessage("failure " + random.nextInt(9));
      default -> {
        return;
      }
    }
    client.sendAndExpectOk(request);
  }

  @Test
  void snapshotHasEveryVariableOfALargeScope() {
    long key = deployAndStart("{}", connectItems(START, createTask("work")));
    for (int index = 0; index < 9; index++) {
      client.setVariables(key, "{'v%d':'%s'}".formatted(index, "x".repeat(1 << 20)));
    }

    assertSnapshotEqualsEvents(key);
  }

  @Test
  void loopWithoutInnerInstancesHasAToken() {
    long key = deployAndStart("{}", LOOP);
    assertThat(replay.readStates().get(key).tokens()).isEqualTo(Map.of("work", 1));
    assertSnapshotEqualsEvents(key);

    resolveWithThreeItems(key);
    client.cancelInstance(key);
    client.cancelInstance(client.createInstance(PROCESS, "k", "{}"));
    cluster.runFor(100);

    assertThat(replay.readStates()).isEmpty();
    assertThat(replay.tokenSumsByInstance.values()).allMatch(Map::isEmpty);
  }

  @Test
  void loopThatPrecedesLevel5RemovesNoToken() {
    cluster.featureLevel = 4;
    long key = deployAndStart("{}", LOOP);
    assertThat(replay.readStates().get(key).tokens()).isEmpty();

    cluster.featureLevel = 5;
    resolveWithThreeItems(key);
  }

  @Test
  @ExpectedFailure(message = "the tokens of an older loop")
  void loopThatPrecedesLevel5GetsAToken() {
    cluster.featureLevel = 4;
    long key = deployAndStart("{}", LOOP);
    cluster.featureLevel = 5;
    cluster.runFor(100);

    assertThat(replay.readStates().get(key).tokens())
        .as("the tokens of an older loop")
        .isEqualTo(Map.of("work", 1));
  }

  private void resolveWithThreeItems(long key) {
    client.setVariables(key, "{'items':[1,2,3]}");
    client.resolveIncident(client.getIncident(key).getIncidentKey());
    cluster.runFor(100);
    assertThat(replay.readStates().get(key).tokens()).isEqualTo(Map.of("work", 3));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void instanceThatASignalStartedHasItsMainKey(int featureLevel) {
    cluster.featureLevel = featureLevel;
    String property = "<zeebe:property name='tierflow:mainCorrelationKey' value='=key'/>";
    repair.deployProcess(
        PROCESS,
        createExtensions("<zeebe:properties>" + property + "</zeebe:properties>"),
        connectItems(createNode("startEvent", "start", SIGNAL), createTask("work")));
    client.broadcastSignal("alert", "{'key':'main'}");
    LeasedJob job = client.activateJob("work");
    assertSnapshotEqualsEvents(job.getInstanceKey());
    client.completeJob(job, "{}");

    assertThat(replay.readEvents())
        .filteredOn(Event::hasInstance)
        .map(event -> event.getInstance().getCorrelationKey())
        .containsExactly("main", "main", featureLevel == 5 ? "main" : "");
  }

  @Test
  void uncaughtErrorKeepsItsCodeAndItsCalendarDeadline() {
    cluster.timeOffset = TimeOffset.newBuilder().setMillis(-172_800_000).build();
    deployAndStart("{}", connectItems(START, createTask("work")));
    throwError(client.activateJob("work"), "UNCAUGHT", "{}");

    Event last = replay.readEvents().stream().filter(Event::hasJob).toList().getLast();
    assertThat(last.getJob().getErrorCode()).isEqualTo("UNCAUGHT");
    assertThat(last.getJob().getDeadlineMillis() - last.getTimeMillis())
        .isBetween(0L, TestClient.JOB_TIMEOUT_MILLIS);
  }

  @Test
  void jobWhoseErrorEndsALargeScopeIsNotCancelled() {
    String fork = connectItems("start", createTask("gate"), createTask("last"));
    deployAndStart(
        "{'items':" + formatRange(50) + "}",
        connectItems(
            createNode("startEvent", "begin"), createNode("subProcess", "scope", LOOP, fork)),
        createBoundary("caught", "scope", true, ERROR));
    client.completeJob("gate", "{}");
    LeasedJob job = client.activateJob("last");
    cluster.workLimit = 5;
    throwError(job, "E1", "{}");
    cluster.waitUntil(() -> replay.readStates().isEmpty());
    cluster.runFor(1_000);

    assertThat(replay.readEvents())
        .map(Event::getJob)
        .filteredOn(event -> event.getKey() == job.getLease().getJobKey())
        .map(Job::getState)
        .containsExactly(Job.State.CREATED, Job.State.ERROR_THROWN);
  }

  private void assertSnapshotEqualsEvents(long key) {
    EventReplay snapshot = new EventReplay(cluster);
    List<Event> changes =
        replay.readEvents().stream().filter(event -> !event.getIsSnapshot()).toList();
    AtomicInteger pendingCount = startSnapshots(key);
    cluster.waitUntil(() -> pendingCount.get() == 0);

    assertThat(findOpenEntities(snapshot.readEvents())).isEqualTo(findOpenEntities(changes));
    assertThat(snapshot.readStates().get(key).elementKeys())
        .hasSize(client.getActiveElementIds(key).size());
  }

  /** Returns the last value of each entity that has not ended, and the sums of the tokens. */
  private static Map<String, Object> findOpenEntities(List<Event> events) {
    Map<String, Object> entities = new TreeMap<>();
    for (Event event : events) {
      switch (event.getChangeCase()) {
        case INSTANCE ->
            entities.put(
                "instance",
                event.getInstance().toBuilder().setAction(Instance.Action.STARTED).build());
        case TOKENS ->
            event
                .getTokens()
                .getDeltasMap()
                .forEach((id, delta) ->
                    entities.merge("tokens " + id, delta, (sum, _) -> (int) sum + delta));
        case ELEMENT -> {
          Element element = event.getElement();
          entities.put(element.getKey() + " element", element.toBuilder().clearAction().build());
          if (element.getActionValue() >= Element.Action.COMPLETED_VALUE) {
            entities.keySet().removeIf(name -> name.startsWith(element.getKey() + " "));
          }
        }
        case JOB ->
            entities.merge(
                event.getJob().getKey() + " job",
                event.getJob(),
                (last, _) ->
                    event.getJob().getState() == Job.State.MIGRATED
                            && ((Job) last).getState() == Job.State.FAILED
                        ? event.getJob().toBuilder().setState(Job.State.FAILED).build()
                        : event.getJob());
        case INCIDENT ->
            entities.put(
                event.getIncident().getElementInstanceKey() + " incident", event.getIncident());
        case VARIABLE ->
            entities.put(
                event.getVariable().getScopeKey() + " variable " + event.getVariable().getName(),
                event.getVariable());
        default -> {}
      }
    }
    entities.values().removeIf(Integer.valueOf(0)::equals);
    return entities;
  }
}
