package io.tierflow.history.testing;

import com.fasterxml.jackson.databind.node.TextNode;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.event.Element;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Incident;
import io.tierflow.protocol.event.Instance;
import io.tierflow.protocol.event.Job;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.event.Operation;
import io.tierflow.protocol.event.Tokens;
import io.tierflow.protocol.event.UserTask;
import io.tierflow.protocol.event.Variable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Runs random transactions on random instances, and records the events that events.proto specifies.
 */
public final class RandomEngine {
  public static final long START_MILLIS = 1_800_000_000_000L;

  /** Text that has a meaning in SQL, JSON, patterns or markup, or differs only by case or order. */
  public static final List<String> TEXTS =
      List.of(
          "customs",
          "Customs",
          "customs ",
          "a%b",
          "a_b",
          "a*b",
          "a?b",
          "a!b",
          "a\\b",
          "axb",
          "'; DROP TABLE history_instance; --",
          "\"quoted\"",
          "<b>%s</b>",
          "line\nbreak",
          "Zürich",
          "\uFFFD",
          "😀",
          "a\0b",
          "a\1\1b",
          "123");

  private static final List<String> ELEMENT_IDS = List.of("label", "customs", "wait", "o'clock");
  private static final int[] SLOTS = {0, 1, 77, 16_383};

  private static final class Run {
    long key;
    long rootKey;
    long definitionKey;
    Instance attributes;
    final Map<Long, Element> elements = new LinkedHashMap<>();
    final Map<Long, Job> jobs = new LinkedHashMap<>();
    final Map<Long, Incident> incidents = new LinkedHashMap<>();
    final Map<Long, UserTask> tasks = new LinkedHashMap<>();
    final Map<List<Object>, Variable> variables = new LinkedHashMap<>();
  }

  private final Random random;
  private final List<Level> levels;
  private final List<Run> runs = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();
  private final Map<String, Integer> tokenDeltas = new TreeMap<>();
  private long counter = Keys.FIRST_COUNTER;
  private long checkpoint = 1;
  private long timeMillis = START_MILLIS;
  private boolean isSnapshot;

  /** Each instance has one of {@code levels}. */
  public RandomEngine(long seed, Level... levels) {
    this.random = new Random(seed);
    this.levels = List.of(levels);
  }

  public List<Event> getEvents() {
    return events;
  }

  /** Returns a checkpoint that all events so far, and no later ones, belong to. */
  public long closeCheckpoint() {
    return checkpoint++;
  }

  public long getTimeMillis() {
    return timeMillis;
  }

  /** Continues as a restored cluster does: with other transactions, and with greater numbers. */
  public void divergeRun(long seed) {
    random.setSeed(seed);
    counter += 1 << 20;
    checkpoint += 1000;
    timeMillis += 60_000;
  }

  public void runTransactions(int count) {
    for (int index = 0; index < count; index++) {
      // Equal times test the tie-breakers.
      timeMillis += random.nextInt(3) * 500L;
      if (runs.size() < 3 || random.nextInt(7) == 0) {
        startInstance();
      } else {
        changeInstance(pickItem(runs));
      }
    }
  }

  /** Other transactions run between the snapshots, also on instances that have had none yet. */
  public void takeSnapshots() {
    for (Run run : List.copyOf(runs)) {
      runTransactions(random.nextInt(3));
      if (runs.contains(run)) {
        isSnapshot = true;
        emitInstance(run, Instance.Action.STARTED);
        run.elements
            .values()
            .forEach(element -> tokenDeltas.merge(element.getElementId(), 1, Integer::sum));
        emitTokens(run);
        run.variables.values().forEach(variable -> emitVariable(run, variable));
        emitOpenEntities(run, Element.Action.ACTIVATED);
        isSnapshot = false;
      }
    }
  }

  private void startInstance() {
    Run parent = runs.isEmpty() || random.nextInt(5) > 0 ? null : pickItem(runs);
    Run run = new Run();
    run.key =
        createKey(
            parent == null ? Keys.createKey(SLOTS[random.nextInt(SLOTS.length)], 0) : parent.key);
    run.rootKey = parent == null ? run.key : parent.rootKey;
    run.definitionKey = 1 + random.nextInt(4);
    run.attributes =
        Instance.newBuilder()
            .setLevel(pickItem(levels))
            .setStartTimeMillis(timeMillis)
            .setCorrelationKey(pickOptionalText())
            .setBusinessId(pickOptionalText())
            .addAllTags(pickTexts())
            .setParentInstanceKey(parent == null ? 0 : parent.key)
            .setParentElementInstanceKey(parent == null ? 0 : createKey(parent.key))
            .build();
    runs.add(run);
    emitInstance(run, Instance.Action.STARTED);
    setVariable(run, run.key);
    activateElement(run);
    emitTokens(run);
  }

  private void changeInstance(Run run) {
    Element element = run.elements.isEmpty() ? null : pickItem(List.copyOf(run.elements.values()));
    switch (element == null ? 0 : random.nextInt(14)) {
      case 0, 1 -> activateElement(run);
      case 2, 3, 4 -> {
        endElement(run, element, false);
        activateElement(run);
      }
      case 5, 6 -> toggleIncident(run, element);
      case 7 -> updateWork(run, element);
      case 8 -> setVariable(run, random.nextBoolean() ? run.key : element.getKey());
      case 9 -> modifyInstance(run, element);
      case 10 -> migrateInstance(run);
      case 11 -> endElement(run, element, false);
      default -> endInstance(run, random.nextInt(3) == 0);
    }
    emitTokens(run);
  }

  private Element activateElement(Run run) {
    Element element =
        Element.newBuilder()
            .setKey(createKey(run.key))
            .setScopeKey(run.key)
            .setElementId(pickItem(ELEMENT_IDS))
            .setName(pickOptionalText())
            .setType(pickItem(List.of("SERVICE_TASK", "USER_TASK", "MULTI_INSTANCE_BODY")))
            .build();
    run.elements.put(element.getKey(), element);
    tokenDeltas.merge(element.getElementId(), 1, Integer::sum);
    emitElement(run, element, Element.Action.ACTIVATED);
    if (element.getType().equals("SERVICE_TASK")) {
      Job.Builder job =
          Job.newBuilder()
              .setState(Job.State.CREATED)
              .setKey(element.getKey())
              .setElementInstanceKey(element.getKey())
              .setType(pickItem(TEXTS))
              .setRetries(3)
              .putCustomHeaders(pickItem(TEXTS), pickItem(TEXTS));
      run.jobs.put(element.getKey(), job.build());
      emitJob(run, job.build());
    } else if (element.getType().equals("USER_TASK")) {
      UserTask.Builder task =
          UserTask.newBuilder()
              .setState(UserTask.State.CREATED)
              .setKey(createKey(run.key))
              .setElementInstanceKey(element.getKey())
              .setName(element.getName())
              .setCreationTimeMillis(timeMillis)
              .setFormKey(random.nextInt(2))
              .setExternalFormReference(pickOptionalText());
      run.tasks.put(element.getKey(), task.build());
      updateWork(run, element);
    }
    return element;
  }

  private void updateWork(Run run, Element element) {
    if (run.jobs.containsKey(element.getKey())) {
      Job.Builder job =
          run.jobs.get(element.getKey()).toBuilder()
              .setState(pickItem(List.of(Job.State.FAILED, Job.State.FAILED, Job.State.TIMED_OUT)))
              .setRetries(random.nextInt(3))
              .setWorker(pickItem(TEXTS))
              .setDeadlineMillis(timeMillis + 30_000)
              .setErrorCode(pickOptionalText())
              .setErrorMessage(pickOptionalText());
      run.jobs.put(element.getKey(), job.build());
      emitJob(run, job.build());
    } else if (run.tasks.containsKey(element.getKey())) {
      UserTask.Builder task =
          run.tasks.get(element.getKey()).toBuilder()
              .setAssignee(pickOptionalText())
              .clearCandidateGroups()
              .addAllCandidateGroups(pickTexts())
              .clearCandidateUsers()
              .addAllCandidateUsers(pickTexts())
              .setPriority(random.nextInt(4) * 25);
      if (random.nextBoolean()) {
        task.setDueTimeMillis(START_MILLIS + random.nextInt(3))
            .setFollowUpTimeMillis(random.nextInt(2));
      }
      run.tasks.put(element.getKey(), task.build());
      emitTask(run, task.build());
    }
  }

  private void toggleIncident(Run run, Element element) {
    if (!resolveIncident(run, element)) {
      Incident incident =
          Incident.newBuilder()
              .setState(Incident.State.ACTIVE)
              .setKey(createKey(run.key))
              .setElementInstanceKey(element.getKey())
              .setJobKey(run.jobs.containsKey(element.getKey()) ? element.getKey() : 0)
              .setErrorType(pickItem(List.of("JOB_NO_RETRIES", "IO_MAPPING_ERROR")))
              .setErrorMessage(pickOptionalText())
              .setCreationTimeMillis(timeMillis)
              .build();
      run.incidents.put(element.getKey(), incident);
      emitIncident(run, incident);
    }
  }

  private boolean resolveIncident(Run run, Element element) {
    Incident incident = run.incidents.remove(element.getKey());
    if (incident != null) {
      emitIncident(run, incident.toBuilder().setState(Incident.State.RESOLVED).build());
    }
    return incident != null;
  }

  private void endElement(Run run, Element element, boolean isTerminated) {
    resolveIncident(run, element);
    Job job = run.jobs.remove(element.getKey());
    if (job != null) {
      emitJob(
          run,
          job.toBuilder()
              .setState(isTerminated ? Job.State.CANCELED : Job.State.COMPLETED)
              .build());
    }
    UserTask task = run.tasks.remove(element.getKey());
    if (task != null) {
      emitTask(
          run,
          task.toBuilder()
              .setState(isTerminated ? UserTask.State.CANCELED : UserTask.State.COMPLETED)
              .build());
    }
    run.elements.remove(element.getKey());
    run.variables.values().removeIf(variable -> variable.getScopeKey() == element.getKey());
    tokenDeltas.merge(element.getElementId(), -1, Integer::sum);
    emitElement(run, element, isTerminated ? Element.Action.TERMINATED : Element.Action.COMPLETED);
  }

  private void endInstance(Run run, boolean isTerminated) {
    runs.remove(run);
    if (isTerminated) {
      // The ends of its elements follow that of a terminated instance.
      emitOperation(run, Operation.newBuilder().setType(Operation.Type.CANCELLATION));
      emitInstance(run, Instance.Action.TERMINATED);
    }
    List.copyOf(run.elements.values()).forEach(element -> endElement(run, element, isTerminated));
    if (!isTerminated) {
      tokenDeltas.clear();
      emitInstance(run, Instance.Action.COMPLETED);
    }
  }

  private void modifyInstance(Run run, Element element) {
    emitOperation(
        run,
        Operation.newBuilder()
            .setType(Operation.Type.MODIFICATION)
            .addTerminatedElementIds(element.getElementId())
            .addActivatedElementIds(pickItem(ELEMENT_IDS)));
    endElement(run, element, true);
    activateElement(run);
  }

  private void migrateInstance(Run run) {
    long targetKey = 1 + random.nextInt(4);
    String sourceId = pickItem(ELEMENT_IDS);
    String targetId = pickItem(ELEMENT_IDS);
    emitOperation(
        run,
        Operation.newBuilder()
            .setType(Operation.Type.MIGRATION)
            .setTargetDefinitionKey(targetKey)
            .putRenamedElementIds(sourceId, targetId));
    run.definitionKey = targetKey;
    emitInstance(run, Instance.Action.MIGRATED);
    for (Element element : List.copyOf(run.elements.values())) {
      if (element.getElementId().equals(sourceId)) {
        run.elements.put(element.getKey(), element.toBuilder().setElementId(targetId).build());
        tokenDeltas.merge(sourceId, -1, Integer::sum);
        tokenDeltas.merge(targetId, 1, Integer::sum);
      }
    }
    emitTokens(run);
    List<Job> failedJobs =
        run.jobs.values().stream().filter(job -> job.getState() == Job.State.FAILED).toList();
    run.jobs.replaceAll((_, job) -> job.toBuilder().setState(Job.State.MIGRATED).build());
    emitOpenEntities(run, Element.Action.MIGRATED);
    failedJobs.forEach(job -> run.jobs.put(job.getKey(), job));
  }

  private void setVariable(Run run, long scopeKey) {
    boolean isTruncated = random.nextInt(10) == 0;
    // Values that differ only after the indexed prefix.
    String value = random.nextInt(4) == 0 ? "x".repeat(70) + random.nextInt(2) : pickItem(TEXTS);
    Variable variable =
        Variable.newBuilder()
            .setScopeKey(scopeKey)
            .setName(pickItem(List.of("weight", "route", "a\0b")))
            .setValue(TextNode.valueOf(value).toString())
            .setIsTruncated(isTruncated)
            .build();
    run.variables.put(List.of(scopeKey, variable.getName()), variable);
    emitVariable(run, variable);
  }

  private void emitOpenEntities(Run run, Element.Action action) {
    run.elements.values().forEach(element -> emitElement(run, element, action));
    run.jobs.values().forEach(job -> emitJob(run, job));
    run.incidents.values().forEach(incident -> emitIncident(run, incident));
    run.tasks.values().forEach(task -> emitTask(run, task));
  }

  private void emitInstance(Run run, Instance.Action action) {
    Instance.Builder instance =
        run.attributes.toBuilder()
            .setAction(action)
            .setDefinitionVersion((int) (run.definitionKey + 1) / 2)
            .setProcessName(run.definitionKey == 1 ? "" : TEXTS.get((int) run.definitionKey))
            .setVersionTag(run.definitionKey % 2 == 0 ? "" : "v" + run.definitionKey);
    emitEvent(run, Level.INSTANCES, event -> event.setInstance(instance));
  }

  private void emitTokens(Run run) {
    tokenDeltas.values().removeIf(delta -> delta == 0);
    if (!tokenDeltas.isEmpty()) {
      emitEvent(
          run,
          Level.INSTANCES,
          event -> event.setTokens(Tokens.newBuilder().putAllDeltas(tokenDeltas)));
    }
    tokenDeltas.clear();
  }

  private void emitElement(Run run, Element element, Element.Action action) {
    emitEvent(
        run, Level.ELEMENTS, event -> event.setElement(element.toBuilder().setAction(action)));
  }

  private void emitJob(Run run, Job job) {
    String elementId = run.elements.get(job.getElementInstanceKey()).getElementId();
    emitEvent(run, Level.ELEMENTS, event -> event.setJob(job.toBuilder().setElementId(elementId)));
  }

  private void emitIncident(Run run, Incident incident) {
    String elementId = run.elements.get(incident.getElementInstanceKey()).getElementId();
    emitEvent(
        run,
        Level.INSTANCES,
        event -> event.setIncident(incident.toBuilder().setElementId(elementId)));
  }

  private void emitTask(Run run, UserTask task) {
    String elementId = run.elements.get(task.getElementInstanceKey()).getElementId();
    emitEvent(
        run, Level.INSTANCES, event -> event.setUserTask(task.toBuilder().setElementId(elementId)));
  }

  private void emitVariable(Run run, Variable variable) {
    emitEvent(run, Level.VARIABLES, event -> event.setVariable(variable));
  }

  private void emitOperation(Run run, Operation.Builder operation) {
    operation.setKey(createKey(run.key)).setBatchKey(random.nextInt(3));
    emitEvent(run, Level.INSTANCES, event -> event.setOperation(operation));
  }

  private void emitEvent(Run run, Level level, Consumer<Event.Builder> change) {
    if (run.attributes.getLevelValue() >= level.getNumber()) {
      Event.Builder event =
          Event.newBuilder()
              .setId("%08x-%012x".formatted(checkpoint, counter++))
              .setCheckpoint(checkpoint)
              .setTimeMillis(timeMillis)
              .setInstanceKey(run.key)
              .setRootInstanceKey(run.rootKey)
              .setDefinitionKey(run.definitionKey)
              .setProcessId(run.definitionKey % 2 == 0 ? "depot" : "shipment")
              .setIsSnapshot(isSnapshot);
      change.accept(event);
      events.add(event.build());
    }
  }

  private long createKey(long keyInSameSlot) {
    return Keys.createKey(Keys.getSlot(keyInSameSlot), counter++);
  }

  private <T> T pickItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private String pickOptionalText() {
    return random.nextInt(3) == 0 ? "" : pickItem(TEXTS);
  }

  private List<String> pickTexts() {
    return random
        .ints(random.nextInt(3), 0, 6)
        .distinct()
        .mapToObj(index -> TEXTS.get(index * 3 + 2))
        .toList();
  }
}
