package io.tierflow.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.reference.ModelGenerator;
import io.tierflow.engine.reference.ModelWriter;
import io.tierflow.engine.reference.Node;
import io.tierflow.engine.reference.Observation;
import io.tierflow.engine.reference.Observation.Job;
import io.tierflow.engine.reference.ReferenceInstance;
import io.tierflow.engine.state.WorkBudget;
import io.tierflow.protocol.schema.ElementView;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.ThrowError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs random models and commands on engines with different work budgets. All must show the same
 * jobs, variables and incidents, and the reference interpreter must allow them.
 */
class RandomModelTest {
  private static final long FIRST_SEED = Long.getLong("models.firstSeed", 1);
  private static final int SEED_COUNT = Integer.getInteger("models.seedCount", 300);
  private static final List<Integer> WORK_LIMITS = List.of(WorkBudget.DEFAULT_LIMIT, 1, 7, 60);
  private static final int MAX_COMMAND_COUNT = 25;
  private static final int MODELS_PER_CLUSTER = 50;
  private static final String REFERENCE_CHECK = "the observation that the reference must allow";
  private static final String LISTENER_TYPE = "listener";
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @Test
  void enginesAgreeWithTheReferenceInterpreter() {
    List<ObservedEngine> engines = List.of();
    int commandCount = 0;
    int unfinishedCount = 0;
    for (int index = 0; index < SEED_COUNT; index++) {
      long seed = FIRST_SEED + index;
      if (index % MODELS_PER_CLUSTER == 0) {
        engines.forEach(engine -> engine.client.cluster.assertNoRecordRemains());
        engines = WORK_LIMITS.stream().map(limit -> new ObservedEngine(seed, limit)).toList();
      }
      ModelRun run = new ModelRun(seed, engines, UnaryOperator.identity());
      try {
        run.compareEngines();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError(
            "Seed %d failed after %s in%n%s".formatted(seed, run.commands, run.xml), e);
      }
      commandCount += run.commands.size();
      unfinishedCount += run.reference.hasExceededLimit() ? 1 : 0;
    }
    engines.forEach(engine -> engine.client.cluster.assertNoRecordRemains());
    System.out.printf(
        "%d models, %d commands; the reference reached its limit in %d models%n",
        SEED_COUNT, commandCount, unfinishedCount);
    assertThat(unfinishedCount)
        .as("models with too many orders of steps")
        .isLessThan(SEED_COUNT / 5 + 1);
  }

  /** The reference has no listeners. Those that set nothing may change only the order of steps. */
  @Test
  void listenersWithoutVariablesChangeNoResult() {
    List<ObservedEngine> engines =
        List.of(new ObservedEngine(1, WorkBudget.DEFAULT_LIMIT), new ObservedEngine(1, 1));
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT / 3; seed++) {
      Random random = new Random(seed);
      ModelRun run = new ModelRun(seed, engines, xml -> addListeners(xml, random));
      try {
        run.compareEngines();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError(
            "Seed %d failed after %s in%n%s".formatted(seed, run.commands, run.xml), e);
      }
    }
    assertThat(engines.getFirst().listenerCount).isGreaterThan(SEED_COUNT / 3);
    engines.forEach(engine -> engine.client.cluster.assertNoRecordRemains());
  }

  private static String addListeners(String xml, Random random) {
    return Pattern.compile(
            "<(\\w+Task|subProcess|callActivity|\\w+Gateway) [^>]*><extensionElements>")
        .matcher(xml)
        .replaceAll(match -> {
          List<String> listeners = new ArrayList<>();
          if (random.nextBoolean()) {
            listeners.add("start " + LISTENER_TYPE);
          }
          if (random.nextBoolean() && !match.group(1).endsWith("Gateway")) {
            listeners.add("end " + LISTENER_TYPE);
          }
          return match.group()
              + Models.createListeners("execution", listeners.toArray(String[]::new));
        });
  }

  /** Each process migrates before each command, to a model in which only the indexes differ. */
  @Test
  void migrationsToAnIdenticalModelChangeNoResult() {
    List<ObservedEngine> engines =
        List.of(
            new ObservedEngine(1, WorkBudget.DEFAULT_LIMIT),
            new ObservedEngine(2, WorkBudget.DEFAULT_LIMIT),
            new ObservedEngine(3, 1));
    engines.subList(1, engines.size()).forEach(engine -> engine.migratesInstances = true);
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT / 10; seed++) {
      Random random = new Random(seed);
      ModelRun run =
          new ModelRun(
              seed, engines, seed % 2 == 0 ? xml -> addListeners(xml, random) : xml -> xml);
      assertDoesNotThrow(run::compareEngines, () -> "Commands: " + run.commands + "\n" + run.xml);
    }
    engines.forEach(engine -> engine.client.cluster.assertNoRecordRemains());
  }

  /** The engine gets an edited model, and so behaves like one with a defect. */
  @ParameterizedTest
  @CsvSource({
    "<terminateEventDefinition/>, ''",
    "numberOfActiveInstances, numberOfInstances",
    "<compensateEventDefinition/></intermediateThrowEvent>, </intermediateThrowEvent>",
    "o.y, o.x"
  })
  void comparisonDetectsADifferentBehavior(String original, String replacement) {
    List<ObservedEngine> engines = List.of(new ObservedEngine(1, WorkBudget.DEFAULT_LIMIT));
    assertThatThrownBy(
            () -> {
              for (long seed = 1; seed <= 300; seed++) {
                new ModelRun(seed, engines, xml -> xml.replace(original, replacement))
                    .compareEngines();
              }
            })
        .hasMessageContaining(REFERENCE_CHECK);
  }

  private static String formatJson(Map<String, Object> variables) {
    return MAPPER.valueToTree(variables).toString();
  }

  private static Map<String, Object> parseJson(ByteString document) {
    try {
      Map<String, Object> variables =
          MAPPER.readValue(document.toByteArray(), new TypeReference<TreeMap<String, Object>>() {});
      variables.replaceAll(
          (_, value) -> value instanceof Map<?, ?> object ? new TreeMap<>(object) : value);
      return variables;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** One model and one sequence of commands. */
  private static final class ModelRun {
    final Random random;
    final List<ObservedEngine> engines;
    final Node process;
    final String xml;
    final Map<String, Object> startVariables;
    final ReferenceInstance reference;
    final List<String> commands = new ArrayList<>();

    ModelRun(long seed, List<ObservedEngine> engines, UnaryOperator<String> editXml) {
      this.random = new Random(new SplittableRandom(seed).nextLong());
      this.engines = engines;
      this.process = ModelGenerator.generateProcess(random);
      this.xml = editXml.apply(ModelWriter.writeDocument(process));
      this.startVariables =
          Map.of(
              "a",
              random.nextInt(2),
              "b",
              random.nextInt(2),
              "o",
              new TreeMap<>(Map.of("x", 10, "z", 20)));
      this.reference = new ReferenceInstance(process, startVariables);
    }

    void compareEngines() {
      if (reference.hasExceededLimit()) {
        return;
      }

      List<ExecutableProcess> compiled = TestClient.compileResource(xml);
      for (ObservedEngine engine : engines) {
        if (engine.migratesInstances) {
          engine.client.deployResource(RepairClient.shiftIndexes(xml));
        }
        engine.client.installResource(xml, compiled);
        engine.instanceKey =
            engine.client.createInstance(
                process.getId(), ModelWriter.CORRELATION_KEY, formatJson(startVariables));
      }
      boolean hasCommand = true;
      while (hasCommand) {
        Observation observed = engines.getFirst().observeInstance();
        for (ObservedEngine engine : engines.subList(1, engines.size())) {
          assertThat(engine.observeInstance())
              .as("work limit %d", engine.client.cluster.workLimit)
              .isEqualTo(observed);
        }
        assertThat(observed).as(REFERENCE_CHECK).isIn(reference.listObservations());
        reference.retainStates(observed);
        hasCommand = commands.size() < MAX_COMMAND_COUNT && trySendCommand(observed.jobs());
      }
      engines.forEach(engine -> engine.client.cancelInstance(engine.instanceKey));
    }

    /** The engines get a command only if the reference could explore it, so it ends. */
    private boolean trySendCommand(List<Job> jobs) {
      List<String> messages = reference.listAwaitedMessages();
      Map<String, Object> variables = createVariables();
      Consumer<ObservedEngine> command;
      if (!messages.isEmpty() && (jobs.isEmpty() || random.nextInt(4) == 0)) {
        String name = messages.get(random.nextInt(messages.size()));
        commands.add("publish " + name + variables);
        reference.publishMessage(name, variables);
        command =
            engine ->
                engine.client.publishMessage(
                    name, ModelWriter.CORRELATION_KEY, 0, formatJson(variables));
      } else if (jobs.isEmpty()) {
        return false;
      } else {
        Job job = jobs.get(random.nextInt(jobs.size()));
        String code = ModelGenerator.CODES.get(random.nextInt(ModelGenerator.CODES.size()));
        if (random.nextInt(8) == 0) {
          commands.add("throw " + code + variables + " in " + job);
          reference.throwError(job, code, variables);
          command = engine -> engine.throwError(job, code, variables);
        } else {
          commands.add("complete " + job + " with " + variables);
          reference.completeJob(job, variables);
          command =
              engine ->
                  engine.client.completeJob(engine.leasedJobs.remove(job), formatJson(variables));
        }
      }
      if (!reference.hasExceededLimit()) {
        engines.stream()
            .filter(engine -> engine.migratesInstances)
            .forEach(engine -> engine.migrateInstances(engine.instanceKey));
        engines.forEach(command);
      }
      return !reference.hasExceededLimit();
    }

    private Map<String, Object> createVariables() {
      Map<String, Object> variables = new TreeMap<>();
      for (String name : List.of("a", "b", "result", "o")) {
        if (random.nextInt(3) == 0) {
          int value = random.nextInt(100);
          variables.put(name, name.equals("o") ? new TreeMap<>(Map.of("y", value)) : value);
        }
      }
      return variables;
    }
  }

  /** An engine that runs one instance at a time. */
  private static final class ObservedEngine {
    final TestClient client;

    /** The oldest of each set of jobs that a worker could not tell apart. */
    final Map<Job, LeasedJob> leasedJobs = new HashMap<>();

    long instanceKey;
    int listenerCount;
    boolean migratesInstances;

    ObservedEngine(long seed, int workLimit) {
      client = new TestClient(new MemoryCluster(seed));
      client.cluster.workLimit = workLimit;
      client.cluster.missProbability = 0.02;
    }

    /** Lets the last command finish and all leases expire, and then leases every job again. */
    Observation observeInstance() {
      do {
        client.cluster.waitUntil(
            () -> !client.cluster.countRecords().containsKey(RecordKind.STEP_QUEUE_PAGE));
      } while (tryCompleteListeners());
      Response response = client.queryInstance(instanceKey);
      boolean isRunning = response.getStatus() == Response.Status.OK;
      InstanceView view =
          (isRunning ? response : client.sendAndExpectOk(client.createAwaitRequest(instanceKey)))
              .getInstance();
      client.cluster.advanceTime(TestClient.JOB_TIMEOUT_MILLIS + 1);
      client.cluster.waitUntil(() -> !client.cluster.countRecords().containsKey(RecordKind.LEASE));
      List<Job> jobs = new ArrayList<>();
      leasedJobs.clear();
      for (LeasedJob leased : client.activateJobs(ModelWriter.JOB_TYPE)) {
        jobs.add(new Job(leased.getElementId(), parseJson(leased.getVariables())));
        leasedJobs.merge(
            jobs.getLast(),
            leased,
            BinaryOperator.minBy(Comparator.comparingLong(LeasedJob::getElementInstanceKey)));
      }
      return new Observation(
          isRunning,
          parseJson(view.getVariables()),
          jobs,
          isRunning ? listIncidents(view) : List.of());
    }

    /** The completion of one listener can cancel another. */
    private boolean tryCompleteListeners() {
      List<Long> jobKeys =
          client.activateJobs(LISTENER_TYPE).stream()
              .map(job -> job.getLease().getJobKey())
              .sorted()
              .toList();
      if (migratesInstances && !jobKeys.isEmpty()) {
        migrateInstances(instanceKey);
      }
      jobKeys.forEach(key -> client.sendRequest(client.createCompleteRequest(key, "{}")));
      listenerCount += jobKeys.size();
      return !jobKeys.isEmpty();
    }

    void migrateInstances(long processKey) {
      InstanceView view = client.queryInstance(processKey).getInstance();
      client.sendAndExpectOk(new RepairClient(client).createSwapRequest(view));
      view.getActiveElementsList().stream()
          .filter(element -> element.getElementType().equals("process"))
          .forEach(called -> migrateInstances(called.getElementInstanceKey()));
    }

    void throwError(Job job, String code, Map<String, Object> variables) {
      long key = leasedJobs.get(job).getLease().getJobKey();
      ThrowError.Builder command =
          ThrowError.newBuilder()
              .setJobKey(key)
              .setErrorCode(code)
              .setVariables(TestClient.toJson(formatJson(variables)));
      client.sendAndExpectOk(client.startRequestForKey(key).setThrowError(command));
    }

    private List<String> listIncidents(InstanceView view) {
      List<String> elementIds = new ArrayList<>();
      view.getIncidentsList().forEach(incident -> elementIds.add(incident.getElementId()));
      for (ElementView element : view.getActiveElementsList()) {
        if (element.getElementType().equals("process")) {
          elementIds.addAll(
              listIncidents(client.queryInstance(element.getElementInstanceKey()).getInstance()));
        }
      }
      return elementIds;
    }
  }
}
