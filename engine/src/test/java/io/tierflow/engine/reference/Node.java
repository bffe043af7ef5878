package io.tierflow.engine.reference;

import java.util.ArrayList;
import java.util.List;

/** A flow node of a generated model. It shares no code with the compiled graph. */
public final class Node {
  enum Kind {
    START,
    END,
    TERMINATE_END,
    ERROR_END,
    ESCALATION_THROW,
    COMPENSATION_THROW,
    MESSAGE_CATCH,
    BOUNDARY,
    EXCLUSIVE,
    PARALLEL,
    INCLUSIVE,
    JOB,
    SCRIPT,
    SUB_PROCESS,
    EVENT_SUB_PROCESS,
    CALL,
    PROCESS,
    /** The body around the instances of {@link #inner}. */
    LOOP
  }

  enum TriggerType {
    MESSAGE,
    ERROR,
    ESCALATION
  }

  /** {@code code} is null to catch every code. A message's name is the id of its node. */
  record Trigger(TriggerType type, String code, boolean isInterrupting) {}

  /** The value at {@code path} plus {@code addend}; only the addend if the path is empty. */
  record Sum(String path, int addend) {}

  record Mapping(Sum source, String target) {}

  /** Taken if the variable {@code oddVariable} is odd; without one, it is the default flow. */
  record Flow(Node source, Node target, String oddVariable) {
    String getId() {
      return source.id + "-" + target.id;
    }
  }

  /** When a loop stops early. */
  enum Completion {
    NEVER,
    HALF_COMPLETED,
    ONE_ACTIVE,
    ODD_OUTPUT
  }

  final String id;
  final Kind kind;
  final List<Flow> incoming = new ArrayList<>();
  final List<Flow> outgoing = new ArrayList<>();
  final List<Mapping> inputs = new ArrayList<>();
  final List<Mapping> outputs = new ArrayList<>();
  final List<Node> boundaryEvents = new ArrayList<>();

  /** Of a container, whose start event is first. */
  final List<Node> children = new ArrayList<>();

  /** The activity of a loop, or the process of a call. */
  Node inner;

  /** Of a boundary event, a catch event or an event sub-process. */
  Trigger trigger;

  /** The code of a throw event. */
  String thrownCode;

  Mapping script;
  Node compensationHandler;
  boolean isForCompensation;

  /** The only activity that a compensation event compensates, or null. */
  Node compensatedActivity;

  int itemCount;
  boolean isSequential;
  Completion completion = Completion.NEVER;
  boolean propagatesChildVariables;

  Node(String id, Kind kind) {
    this.id = id;
    this.kind = kind;
  }

  public String getId() {
    return id;
  }

  /** Returns the variable that collects a loop's outputs. */
  String getOutputCollection() {
    return "results_" + id;
  }

  boolean containsNode(Node node) {
    return equals(node)
        || (inner != null && inner.containsNode(node))
        || children.stream().anyMatch(child -> child.containsNode(node));
  }
}
