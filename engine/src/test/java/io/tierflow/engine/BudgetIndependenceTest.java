package io.tierflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.bpmn.model.BpmnElement;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.engine.reference.EventModel;
import io.tierflow.engine.reference.EventModel.NamedEvent;
import io.tierflow.engine.reference.ModelGenerator;
import io.tierflow.engine.reference.ModelWriter;
import io.tierflow.engine.state.WorkBudget;
import io.tierflow.protocol.schema.ElementView;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.Modification;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs random models with timers, messages and signals. One engine has warm caches, and fires all
 * due timers before it gets the next input. The others have cold caches and small budgets, let any
 * work overtake a parked transaction, and get each input while their timers are overdue. One also
 * has new terms and slot moves during its requests, which are repeated. All must give the same
 * responses, elements, variables, jobs and incidents.
 *
 * <p>Time stands still between the periods, because a late timer delays the timers that it starts.
 */
@Tag("slow")
class BudgetIndependenceTest {
  private static final long FIRST_SEED = Long.getLong("models.firstSeed", 1);
  private static final int SEED_COUNT = Integer.getInteger("models.seedCount", 300);
  private static final List<Integer> COLD_WORK_LIMITS = List.of(1, 7, 60, WorkBudget.DEFAULT_LIMIT);
  private static final int INTERRUPTED_WORK_LIMIT = 3;
  private static final int MAX_INPUT_COUNT = 20;
  private static final int MODELS_PER_CLUSTER = 50;

  private record Input(String description, Function<ObservedEngine, Request.Builder> factory) {}

  private record Observation(List<String> elementIds, List<String> details) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resultsDependOnNoCacheAndNoBudget(boolean interruptsRequests) {
    compareModels(SEED_COUNT, interruptsRequests, false);
  }

  /** All engines get random modifications, and only the cold ones migrate to an identical model. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsKeepThatAndMigrationsChangeNoResult(boolean interruptsRequests) {
    compareModels(SEED_COUNT / 10, interruptsRequests, true);
  }

  private static void compareModels(int seedCount, boolean interruptsRequests, boolean hasRepairs) {
    List<ObservedEngine> engines = List.of();
    for (int index = 0; index < seedCount; index++) {
      long seed = FIRST_SEED + index;
      if (index % MODELS_PER_CLUSTER == 0) {
        engines = createEngines(seed, interruptsRequests);
      }
      Random random = new Random(new SplittableRandom(seed).nextLong());
      EventModel model = new EventModel(random, Instant.ofEpochMilli(beginPeriod(engines, 1)));
      List<String> history = new ArrayList<>();
      try {
        compareEngines(engines, model, random, history, hasRepairs);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError(
            "Seed %d failed after %s in%n%s".formatted(seed, history, model.getXml()), e);
      }
    }
    engines.forEach(engine -> engine.cluster.assertNoRecordRemains());
  }

  /**
   * The first engine is the warm one. The interrupted engine runs without the other cold ones: its
   * timeouts advance the time, so that later inputs no longer arrive exactly at a timer's due time.
   */
  private static List<ObservedEngine> createEngines(long seed, boolean interruptsRequests) {
    List<ObservedEngine> engines = new ArrayList<>();
    engines.add(new ObservedEngine(seed, Integer.MAX_VALUE, false));
    if (interruptsRequests) {
      ObservedEngine interrupted = new ObservedEngine(seed, INTERRUPTED_WORK_LIMIT, true);
      interrupted.interruptsRequests = true;
      engines.add(interrupted);
    } else {
      COLD_WORK_LIMITS.forEach(limit -> engines.add(new ObservedEngine(seed, limit, true)));
    }
    return engines;
  }

  private static void compareEngines(
      List<ObservedEngine> engines,
      EventModel model,
      Random random,
      List<String> history,
      boolean hasRepairs) {
    List<ExecutableProcess> compiled = TestClient.compileResource(model.getXml());
    String variables =
        "{'a':%d,'b':%d,'o':{'x':10,'z':20}}".formatted(random.nextInt(2), random.nextInt(2));
    for (ObservedEngine engine : engines) {
      if (hasRepairs) {
        engine.client.deployResource(RepairClient.shiftIndexes(model.getXml()));
      }
      engine.client.installResource(model.getXml(), compiled);
      engine.instanceKey =
          engine
              .sendRequest(
                  engine.client.createInstanceRequest(
                      model.getProcessId(), ModelWriter.CORRELATION_KEY, variables))
              .getKey();
    }
    fireRepeatedTimers(engines);
    Observation observed = assertSameResult(engines, ObservedEngine::observeInstance);
    while (!observed.elementIds().isEmpty()) {
      Input input =
          history.size() >= MAX_INPUT_COUNT || random.nextInt(30) == 0
              ? createCancellation()
              : hasRepairs && random.nextBoolean()
                  ? createRepair(random, engines.getFirst())
                  : createInput(
                      random, model.listEvents(observed.elementIds()), engines.getFirst().jobs);

      int periodCount = random.nextInt(3) == 0 ? 1 + random.nextInt(3) : 0;
      history.add(input.description() + " after " + periodCount + " periods");
      beginPeriod(engines, periodCount);
      assertSameResult(
          engines, engine -> engine.sendRequest(input.factory().apply(engine)).getStatus());
      fireRepeatedTimers(engines);
      observed = assertSameResult(engines, ObservedEngine::observeInstance);
    }
  }

  private static <T> T assertSameResult(
      List<ObservedEngine> engines, Function<ObservedEngine, T> action) {
    T expected = action.apply(engines.getFirst());
    for (ObservedEngine engine : engines.subList(1, engines.size())) {
      assertThat(action.apply(engine))
          .as("work limit %d", engine.cluster.workLimit)
          .isEqualTo(expected);
    }
    return expected;
  }

  private static long beginPeriod(List<ObservedEngine> engines, int periodCount) {
    long nowMillis =
        engines.stream().mapToLong(engine -> engine.cluster.nowMillis).max().orElseThrow()
            + periodCount * EventModel.PERIOD.toMillis();
    engines.forEach(engine -> engine.setTime(nowMillis));
    return nowMillis;
  }

  /**
   * A repeated past date is due after 1 ms, which an interrupted engine's timeouts may have passed.
   */
  private static void fireRepeatedTimers(List<ObservedEngine> engines) {
    if (engines.getLast().interruptsRequests) {
      engines.forEach(engine -> engine.runUntilIdle(1));
    }
  }

  private static Input createInput(Random random, List<NamedEvent> events, List<ElementView> jobs) {
    String variables =
        "{'%s':%d}"
            .formatted(List.of("a", "b", "result").get(random.nextInt(3)), random.nextInt(100));
    if (!events.isEmpty() && (jobs.isEmpty() || random.nextInt(3) == 0)) {
      NamedEvent event = events.get(random.nextInt(events.size()));
      return new Input(
          event + variables,
          engine ->
              event.isSignal()
                  ? engine.client.createBroadcastRequest(event.name(), variables)
                  : engine.client.createPublishRequest(
                      event.name(), event.correlationKey(), 0, variables));
    }
    if (jobs.isEmpty() || random.nextInt(10) == 0) {
      return createUpdate(variables);
    }
    int index = random.nextInt(jobs.size());
    String description = jobs.get(index).getElementId() + variables;
    if (random.nextInt(8) > 0) {
      return new Input(
          "complete " + description,
          engine -> engine.client.createCompleteRequest(engine.getJobKey(index), variables));
    }
    String code = ModelGenerator.CODES.get(random.nextInt(ModelGenerator.CODES.size()));
    return new Input(
        "throw " + code + " in " + description,
        engine -> {
          Request.Builder request = engine.client.startRequestForKey(engine.getJobKey(index));
          request
              .getThrowErrorBuilder()
              .setJobKey(engine.getJobKey(index))
              .setErrorCode(code)
              .setVariables(TestClient.toJson(variables));
          return request;
        });
  }

  private static Input createRepair(Random random, ObservedEngine warm) {
    int index = random.nextInt(warm.processes.size());
    InstanceView view = warm.processes.get(index);
    if (random.nextInt(3) > 0 || view.getActiveElementsCount() == 0) {
      // Any change advances the instance's logical time.
      return new Input(
          "migrate process " + index,
          engine ->
              engine.isCold
                  ? new RepairClient(engine.client).createSwapRequest(engine.processes.get(index))
                  : createUpdate("{}").factory().apply(engine));
    }
    List<BpmnElement> elements =
        warm.client.getProcess(view.getDefinition().getProcessId()).getElements().stream()
            .filter(FlowNode.class::isInstance)
            .toList();
    String sourceId =
        view.getActiveElements(random.nextInt(view.getActiveElementsCount())).getElementId();
    String targetId = elements.get(random.nextInt(elements.size())).getId();
    Modification.Builder modification =
        switch (random.nextInt(4)) {
          case 0 ->
              Modification.newBuilder().addActivations(RepairClient.createActivation(targetId));
          case 1 -> Modification.newBuilder().addTerminations(RepairClient.selectId(sourceId));
          case 2 -> Modification.newBuilder().addSkips(RepairClient.selectId(sourceId));
          default -> RepairClient.createMove(sourceId, targetId);
        };
    return new Input(
        "modify process " + index + ": " + modification,
        engine ->
            new RepairClient(engine.client)
                .createModifyRequest(engine.processes.get(index).getInstanceKey(), modification));
  }

  private static Input createUpdate(String variables) {
    return new Input(
        "set " + variables,
        engine -> {
          Request.Builder request = engine.client.startRequestForKey(engine.instanceKey);
          request
              .getSetVariablesBuilder()
              .setElementInstanceKey(engine.instanceKey)
              .setVariables(TestClient.toJson(variables));
          return request;
        });
  }

  private static Input createCancellation() {
    return new Input(
        "cancel",
        engine -> {
          Request.Builder request = engine.client.startRequestForKey(engine.instanceKey);
          request.getCancelInstanceBuilder().setInstanceKey(engine.instanceKey);
          return request;
        });
  }

  /** An engine that runs one instance at a time. */
  private static final class ObservedEngine {
    final MemoryCluster cluster;
    final TestClient client;
    final boolean isCold;

    /** The active elements that have a job, in the order of the last observation. */
    final List<ElementView> jobs = new ArrayList<>();

    final List<InstanceView> processes = new ArrayList<>();

    long instanceKey;
    boolean interruptsRequests;

    ObservedEngine(long seed, int workLimit, boolean isCold) {
      this.isCold = isCold;
      cluster = new MemoryCluster(seed);
      client = new TestClient(cluster);
      cluster.workLimit = workLimit;
      cluster.missProbability = isCold ? 0.5 : 0;
      cluster.maxParkMillis = isCold ? 1 : 0;
    }

    long getJobKey(int index) {
      return jobs.get(index).getJobKey();
    }

    /** A cold engine has not begun to fire the due timers, has begun, or has a new term. */
    void setTime(long nowMillis) {
      cluster.nowMillis = nowMillis;
      if (!isCold) {
        runUntilIdle(0);
        return;
      }
      if (cluster.random.nextInt(8) == 0) {
        cluster.restartPartition(0);
        cluster.restartPartition(1);
      } else if (cluster.random.nextBoolean()) {
        cluster.partitions.forEach(partition -> partition.engine.onTick());
        runSomeEvents();
      }
    }

    Response sendRequest(Request.Builder request) {
      if (interruptsRequests && request.hasRequestId()) {
        interruptAttempt(request);
        interruptAttempt(request.setIsRetry(true));
      }
      long callId = client.submitRequest(request, 0);
      runUntilIdle(0);
      if (interruptsRequests) {
        // A command that an interruption has lost is repeated after a timeout.
        cluster.waitUntil(() -> cluster.responses.containsKey(callId));
        runUntilIdle(0);
      }
      assertThat(cluster.responses).as("responses of an idle engine").containsKey(callId);
      return cluster.responses.remove(callId);
    }

    Observation observeInstance() {
      Observation observation = new Observation(new ArrayList<>(), new ArrayList<>());
      Response response = client.queryInstance(instanceKey);
      if (response.getStatus() != Response.Status.OK) {
        Response result = sendRequest(client.createAwaitRequest(instanceKey));
        observation
            .details()
            .add(
                result.getStatus()
                    + " "
                    + TestClient.parseVariables(result.getInstance().getVariables()));
        return observation;
      }
      jobs.clear();
      processes.clear();
      addProcess(observation, response.getInstance());
      return observation;
    }

    /** Begins a new term or moves slots at a random point of the request's steps. */
    private void interruptAttempt(Request.Builder request) {
      client.submitRequest(request, 0);
      runSomeEvents();
      if (cluster.random.nextBoolean()) {
        cluster.restartPartition(cluster.random.nextInt(2));
      } else {
        cluster.moveSlots(cluster.random.nextInt(2));
      }
    }

    private void runSomeEvents() {
      for (int count = cluster.random.nextInt(20);
          count > 0 && cluster.hasPendingEvent();
          count--) {
        cluster.runNextEvent();
      }
    }

    private void addProcess(Observation observation, InstanceView view) {
      processes.add(view);
      observation.elementIds().add(view.getDefinition().getProcessId());
      observation.details().add(TestClient.parseVariables(view.getVariables()).toString());
      view.getIncidentsList()
          .forEach(incident ->
              observation.details().add(incident.getElementId() + " " + incident.getErrorType()));
      for (ElementView element : view.getActiveElementsList()) {
        observation.elementIds().add(element.getElementId());
        observation
            .details()
            .add(TestClient.parseVariables(element.getLocalVariables()).toString());
        if (element.getJobKey() != 0) {
          jobs.add(element);
        } else if (element.getElementType().equals("process")) {
          addProcess(
              observation, client.queryInstance(element.getElementInstanceKey()).getInstance());
        }
      }
    }

    private void runUntilIdle(long tickMillis) {
      long transactionCount = -1;
      for (int round = 0; cluster.statistics.transactionCount > transactionCount; round++) {
        assertThat(round).as("rounds until the engine is idle").isLessThan(2_000);
        transactionCount = cluster.statistics.transactionCount;
        cluster.advanceTime(tickMillis);
        cluster.advanceTime(0);
      }
    }
  }
}
