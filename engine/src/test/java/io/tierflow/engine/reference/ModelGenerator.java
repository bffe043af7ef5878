package io.tierflow.engine.reference;

import io.tierflow.engine.reference.Node.Completion;
import io.tierflow.engine.reference.Node.Flow;
import io.tierflow.engine.reference.Node.Kind;
import io.tierflow.engine.reference.Node.Mapping;
import io.tierflow.engine.reference.Node.Sum;
import io.tierflow.engine.reference.Node.Trigger;
import io.tierflow.engine.reference.Node.TriggerType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;

/** Generates valid, acyclic models of nested blocks. */
public final class ModelGenerator {
  public static final List<String> CODES = List.of("A", "B");

  private static final List<String> NUMBERS = List.of("a", "b", "result");
  private static final List<String> TARGETS = List.of("a", "b", "result", "o.x", "o.y");
  private static final List<String> SOURCES = List.of("", "a", "b", "item", "o.x", "o.y", "o.z");
  private static final int MAX_DEPTH = 3;

  private final Random random;

  /** Scripts complete without a command, so their steps race with those of other tokens. */
  private final int scriptPercent;

  private int nodeCount;
  private int remainingBlockCount;

  private ModelGenerator(Random random) {
    this.random = random;
    this.remainingBlockCount = 8 + random.nextInt(12);
    this.scriptPercent = selectItem(List.of(10, 30, 70));
  }

  public static Node generateProcess(Random random) {
    return new ModelGenerator(random).createContainer(Kind.PROCESS, 0);
  }

  private Node createContainer(Kind kind, int depth) {
    Node container = createNode(kind);
    Node first = addNode(container, Kind.START);
    if (kind == Kind.EVENT_SUB_PROCESS && random.nextInt(3) == 0) {
      first = appendNode(container, first, createEscalation());
    }
    Node last = appendBlocks(container, first, depth);
    appendEnd(container, last);
    int handlerCount =
        kind == Kind.EVENT_SUB_PROCESS || depth >= MAX_DEPTH ? 0 : random.nextInt(5) - depth;
    for (Trigger trigger : createTriggers(handlerCount, true)) {
      Node handler = createContainer(Kind.EVENT_SUB_PROCESS, depth + 1);
      handler.trigger = trigger;
      addMappings(handler);
      container.children.add(handler);
    }
    return container;
  }

  /** Appends a sequence of blocks to {@code previous}, and returns the last node. */
  private Node appendBlocks(Node container, Node previous, int depth) {
    Node last = previous;
    for (int count = (depth == 0 ? 3 : 1) + random.nextInt(2); count > 0; count--) {
      boolean mayNest = remainingBlockCount-- > 0 && depth < MAX_DEPTH;
      last =
          switch (random.nextInt(mayNest ? 12 : 9)) {
            case 0 -> appendNode(container, last, createEscalation());
            case 1 -> appendNode(container, last, createCompensation(container));
            case 2 -> appendNode(container, last, createMessageCatch());
            case 9, 10, 11 -> appendSplit(container, last, depth + 1);
            default -> appendActivity(container, last, mayNest ? depth + 1 : MAX_DEPTH + 1);
          };
      if (remainingBlockCount <= 0 && depth > 0) {
        break;
      }
    }
    return last;
  }

  private Node appendSplit(Node container, Node previous, int depth) {
    Kind kind = selectItem(List.of(Kind.EXCLUSIVE, Kind.PARALLEL, Kind.PARALLEL, Kind.INCLUSIVE));
    Node split = appendNode(container, previous, createNode(kind));
    Node join = addNode(container, kind);
    for (int branch = 0, count = 2 + random.nextInt(2); branch < count; branch++) {
      Node last = appendBlocks(container, split, depth);
      if (branch > 0 && random.nextInt(4) == 0) {
        appendEnd(container, last);
      } else {
        connectNodes(last, join);
      }
    }
    return join;
  }

  /** A boundary event's path either ends, or merges with the activity's own. */
  private Node appendActivity(Node container, Node previous, int depth) {
    Node activity = appendNode(container, previous, createActivity(depth));
    if (random.nextInt(5) < 2) {
      activity.compensationHandler =
          depth < MAX_DEPTH && random.nextBoolean()
              ? createContainer(Kind.SUB_PROCESS, MAX_DEPTH)
              : createActivity(MAX_DEPTH + 1);
      activity.compensationHandler.isForCompensation = true;
      container.children.add(activity.compensationHandler);
    }
    Node inner = activity.kind == Kind.LOOP ? activity.inner : activity;
    boolean catchesEscalations = inner.kind == Kind.SUB_PROCESS || inner.kind == Kind.CALL;
    int eventCount = depth > MAX_DEPTH || inner.kind == Kind.SCRIPT ? 0 : random.nextInt(4) - 1;
    Node last = activity;
    for (Trigger trigger : createTriggers(eventCount, catchesEscalations)) {
      Node event = addNode(container, Kind.BOUNDARY);
      event.trigger = trigger;
      fillMappings(event.outputs);
      activity.boundaryEvents.add(event);
      Node pathEnd = appendBlocks(container, event, depth);
      if (random.nextBoolean()) {
        appendEnd(container, pathEnd);
      } else {
        last = appendNode(container, last, createNode(Kind.EXCLUSIVE));
        connectNodes(pathEnd, last);
      }
    }
    return last;
  }

  private Node createActivity(int depth) {
    Node activity =
        switch (random.nextInt(depth > MAX_DEPTH ? 4 : 8)) {
          case 4, 5, 6 -> createContainer(Kind.SUB_PROCESS, depth);
          case 7 -> createCall(depth);
          default -> random.nextInt(100) < scriptPercent ? createScript() : createNode(Kind.JOB);
        };
    addMappings(activity);
    if (random.nextInt(4) != 0) {
      return activity;
    }
    Node loop = new Node(activity.id, Kind.LOOP);
    loop.inner = activity;
    loop.itemCount = random.nextInt(activity.children.isEmpty() && activity.inner == null ? 5 : 3);
    loop.isSequential = random.nextInt(3) == 0;
    loop.completion = selectItem(List.of(Completion.values()));
    return loop;
  }

  private Node createScript() {
    Node task = createNode(Kind.SCRIPT);
    task.script = new Mapping(createSum(), random.nextBoolean() ? "result" : selectItem(NUMBERS));
    return task;
  }

  private Node createCall(int depth) {
    Node call = createNode(Kind.CALL);
    call.inner = createContainer(Kind.PROCESS, depth);
    call.propagatesChildVariables = random.nextBoolean();
    return call;
  }

  private Node createMessageCatch() {
    Node event = createNode(Kind.MESSAGE_CATCH);
    event.trigger = new Trigger(TriggerType.MESSAGE, null, true);
    fillMappings(event.outputs);
    return event;
  }

  private Node createEscalation() {
    Node event = createNode(Kind.ESCALATION_THROW);
    event.thrownCode = selectItem(CODES);
    return event;
  }

  private Node createCompensation(Node container) {
    Node event = createNode(Kind.COMPENSATION_THROW);
    List<Node> candidates =
        container.children.stream().filter(child -> child.compensationHandler != null).toList();
    if (!candidates.isEmpty() && random.nextInt(3) == 0) {
      event.compensatedActivity = selectItem(candidates);
    }
    return event;
  }

  private void appendEnd(Node container, Node previous) {
    switch (random.nextInt(container.kind == Kind.PROCESS ? 12 : 8)) {
      case 0 -> appendNode(container, previous, createNode(Kind.TERMINATE_END));
      case 1 ->
          appendNode(container, previous, createNode(Kind.ERROR_END)).thrownCode =
              selectItem(CODES);
      case 2, 3 -> appendNode(container, previous, createCompensation(container));
      default -> appendNode(container, previous, createNode(Kind.END));
    }
  }

  /** No two of the triggers catch the same code. */
  private List<Trigger> createTriggers(int count, boolean includesEscalations) {
    List<Trigger> triggers = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      TriggerType type = TriggerType.values()[random.nextInt(includesEscalations ? 3 : 2)];
      String code = selectItem(Arrays.asList("A", "B", null));
      if (type == TriggerType.MESSAGE
          || triggers.stream()
              .noneMatch(other -> other.type() == type && Objects.equals(other.code(), code))) {
        triggers.add(new Trigger(type, code, type == TriggerType.ERROR || random.nextInt(3) == 0));
      }
    }
    return triggers;
  }

  private void addMappings(Node activity) {
    fillMappings(activity.inputs);
    fillMappings(activity.outputs);
  }

  private void fillMappings(List<Mapping> mappings) {
    for (int count = random.nextInt(8) - 4; count > 0; count--) {
      mappings.add(new Mapping(createSum(), selectItem(TARGETS)));
    }
  }

  private Sum createSum() {
    return new Sum(selectItem(SOURCES), random.nextInt(4));
  }

  private Node appendNode(Node container, Node previous, Node node) {
    container.children.add(node);
    connectNodes(previous, node);
    return node;
  }

  private void connectNodes(Node source, Node target) {
    boolean hasCondition =
        (source.kind == Kind.EXCLUSIVE || source.kind == Kind.INCLUSIVE)
            && !source.outgoing.isEmpty();
    Flow flow = new Flow(source, target, hasCondition ? selectItem(NUMBERS) : null);
    source.outgoing.add(flow);
    target.incoming.add(flow);
  }

  private Node addNode(Node container, Kind kind) {
    container.children.add(createNode(kind));
    return container.children.getLast();
  }

  private Node createNode(Kind kind) {
    return new Node("n" + nodeCount++, kind);
  }

  private <T> T selectItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
