package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createJobType;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;

import io.tierflow.protocol.Slots;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A random process of waits, dates, joins and deadlines, with the messages for its waits. Dates,
 * publications and expiries are at least 2 s apart, which exceeds the tolerance between two clocks.
 * Each element that a token passes sets a variable. A separate branch has one idle job per item,
 * until the message "stop".
 */
final class TimedModel {
  static final long END_MILLIS = 200_000;

  /** More than one node of a {@code MinimumTree} holds. */
  private static final int LOOP_SIZE = 36;

  record Publication(String key, long ttlMillis) {}

  private final Map<Long, List<Publication>> publicationsByMillis = new HashMap<>();
  private final Random random;
  private final long startMillis;
  private final UnaryOperator<String> mapKey;
  private final List<Long> unusedMillis = new ArrayList<>();
  private final String xml;
  private int elementCount;
  private int keyCount;

  /** {@code mapKey} gives the correlation key for each key of the model. */
  TimedModel(long seed, long startMillis, UnaryOperator<String> mapKey) {
    this.startMillis = startMillis;
    this.mapKey = mapKey;
    random = new Random(seed);
    IntStream.range(7, 99).forEach(index -> unusedMillis.add(2_000L * index));
    Collections.shuffle(unusedMillis, random);
    StringBuilder body =
        new StringBuilder(connectItems(START, createCatch("delay", createDate(10_000))));
    String lastId = addBlock(body, "delay", 3);
    body.append(connectItems(lastId, createTask("last")));
    String idleJobs =
        createNode(
            "serviceTask",
            "idle",
            createExtensions(createJobType("idle")),
            createLoop(false, "", ""));
    body.append(connectItems("start", idleJobs));
    body.append(createBoundary("stopIdle", "idle", true, createMessage("stop")));
    xml = createProcess("process", body.toString());
  }

  String getXml() {
    return xml;
  }

  List<Publication> listPublications(long elapsedMillis) {
    return publicationsByMillis.getOrDefault(elapsedMillis, List.of());
  }

  boolean publishesToSlotOf(String key) {
    int slot = Slots.getSlotOfCorrelationKey(key);
    return publicationsByMillis.values().stream()
        .flatMap(List::stream)
        .anyMatch(publication -> Slots.getSlotOfCorrelationKey(publication.key()) == slot);
  }

  /** Appends a block behind {@code previousId}, and returns the id of its last element. */
  private String addBlock(StringBuilder body, String previousId, int depth) {
    String id = "e" + elementCount++;
    int kind = depth == 0 || unusedMillis.size() < 30 ? random.nextInt(10) : 7 + random.nextInt(16);
    switch (kind) {
      case 0, 1 ->
          body.append(
              connectItems(
                  previousId,
                  createCatch(id + "Timer", createRandomTimer()),
                  createScript(id, id, "=true")));
      case 2 -> addRace(body, previousId, id);
      case 3 -> body.append(connectItems(previousId, createParallelWaits(id)));
      case 4, 5, 6, 7, 8, 9 -> body.append(connectItems(previousId, createReceiveTask(id)));
      case 10, 11, 12, 13 -> {
        return addBlock(body, addBlock(body, previousId, depth - 1), depth - 1);
      }
      case 14, 15, 16, 17 -> addBranches(body, previousId, id, depth);
      default -> addDeadline(body, previousId, id, depth);
    }
    return id;
  }

  private void addBranches(StringBuilder body, String previousId, String id, int depth) {
    body.append(connectItems(previousId, createNode("parallelGateway", id + "Fork")));
    body.append(createNode(random.nextBoolean() ? "parallelGateway" : "inclusiveGateway", id));
    for (int branch = 0; branch < 2; branch++) {
      String lastId = addBlock(body, id + "Fork", depth - 1);
      body.append(connectItems(lastId, id));
    }
  }

  /** Adds a sub-process with a deadline, which may be only a reminder. */
  private void addDeadline(StringBuilder body, String previousId, String id, int depth) {
    StringBuilder scope = new StringBuilder(createNode("startEvent", id + "Start"));
    addBlock(scope, id + "Start", depth - 1);
    String subProcess = createNode("subProcess", id + "Scope", scope.toString());
    body.append(connectItems(previousId, subProcess, createNode("exclusiveGateway", id)));
    boolean isInterrupting = random.nextInt(4) > 0;
    body.append(
        connectItems(
            createBoundary(id + "Deadline", id + "Scope", isInterrupting, createDate(takeMillis())),
            createScript(id + "Late", id + "IsLate", "=true")));
    if (isInterrupting) {
      body.append(connectItems(id + "Late", id));
    }
  }

  /** Adds a job that the earlier of two dates interrupts. */
  private void addRace(StringBuilder body, String previousId, String id) {
    body.append(connectItems(previousId, createTask(id + "Race")));
    body.append(createNode("exclusiveGateway", id));
    for (String eventId : List.of(id + "First", id + "Second")) {
      body.append(
          connectItems(
              createBoundary(eventId, id + "Race", true, createDate(takeMillis())),
              createScript(eventId + "Won", eventId, "=true"),
              id));
    }
  }

  /** Returns a multi-instance activity that waits for one key per item. */
  private String createParallelWaits(String id) {
    List<Long> times = List.of(takeMillis(), takeMillis(), takeMillis());
    StringJoiner keys = new StringJoiner("&quot;,&quot;", "=[&quot;", "&quot;]");
    for (int item = 1; item <= LOOP_SIZE; item++) {
      String key = mapKey.apply(id + "k" + item);
      keys.add(key);
      addPublication(times.get(random.nextInt(3)), key, MessageClient.HOUR_MILLIS);
    }
    String mappings = createMappings("input key=item", "output last=value");
    String loop = createLoop(false, "", "").replace("=items", keys.toString());
    String collect = createMappings("output " + id + "=true");
    return createNode(
        "subProcess",
        id,
        createExtensions(collect),
        connectItems(
            createNode("startEvent", id + "Start"),
            createNode(
                "receiveTask", id + "Wait messageRef='scan'", createExtensions(mappings), loop)));
  }

  private String createReceiveTask(String id) {
    String key = mapKey.apply("k" + keyCount++);
    for (int count = 0; count < 2; count++) {
      long firstMillis = takeMillis();
      long secondMillis = takeMillis();
      addPublication(
          Math.min(firstMillis, secondMillis), key, Math.abs(firstMillis - secondMillis));
    }
    String mappings = createMappings("input key=\"" + key + "\"", "output " + id + "=value");
    return createNode("receiveTask", id + " messageRef='scan'", createExtensions(mappings));
  }

  private void addPublication(long elapsedMillis, String key, long ttlMillis) {
    publicationsByMillis
        .computeIfAbsent(elapsedMillis, _ -> new ArrayList<>())
        .add(new Publication(key, ttlMillis));
  }

  private String createRandomTimer() {
    return random.nextBoolean() ? createTimer("timeDuration", "PT0S") : createDate(takeMillis());
  }

  private String createDate(long elapsedMillis) {
    return createTimer("timeDate", Instant.ofEpochMilli(startMillis + elapsedMillis).toString());
  }

  private long takeMillis() {
    return unusedMillis.removeLast();
  }
}
