package io.tierflow.engine.execution.flow;

import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.bpmn.model.EventSubProcess;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.IntermediateCatchEvent;
import io.tierflow.engine.schema.ElementDetails;
import io.tierflow.engine.schema.Repetition;
import io.tierflow.engine.schema.StepQueueRecord;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.runtime.SmallMap;

/**
 * Recognizes a runaway cycle in one run of steps, which lasts until the step queue is empty. No
 * rule can tell whether a cycle ends, so the caller raises an incident, whose resolution begins a
 * new run. A multi-instance is bounded by its collection, and a recursion by its depth. Every count
 * depends on the steps alone, and not on where a transaction ends.
 */
final class Repetitions {
  /** The work limit applies to a cycle that has repeated more often than this. */
  private static final int MAX_COUNT = 1_000;

  /** A cycle whose repetitions all write the same values gets this fraction of the work limit. */
  private static final int UNCHANGED_WORK_DIVISOR = 10;

  /** By scope and node index. Only this transaction's; the scopes store the earlier ones. */
  private final SmallMap<Element, SmallMap<Integer, Repetition.Builder>> countsByScope =
      new SmallMap<>();

  private long runKey;
  private long stepWork;
  private long writeHash;

  Repetitions(StepQueueRecord record) {
    runKey = record.getRunKey();
    stepWork = record.getStepWork();
    writeHash = record.getWriteHash();
  }

  /** Begins a new run. */
  void resetCounts() {
    countsByScope.removeAll();
    runKey = 0;
    stepWork = 0;
    writeHash = 0;
  }

  void addStep(long work, long stepWriteHash) {
    stepWork += work;
    writeHash += stepWriteHash;
  }

  /** Counts an activation of {@code node}, and returns true if it exceeds {@code workLimit}. */
  boolean countActivation(Element scope, FlowNode node, long workLimit) {
    if (!mayEnterCycle(node)) {
      return false;
    }
    Repetition.Builder repetition = getRepetition(scope, node.getIndex());
    boolean isUnchanged = repetition.getCount() > 0 && compareWrites(repetition);
    repetition
        .setCount(repetition.getCount() + 1)
        .setLastWork(stepWork)
        .setLastWriteHash(writeHash);
    return (repetition.getCount() > MAX_COUNT && stepWork - repetition.getStartWork() >= workLimit)
        || (isUnchanged
            && stepWork - repetition.getUnchangedSinceWork() >= workLimit / UNCHANGED_WORK_DIVISOR);
  }

  /**
   * Returns whether the repetition that ends now wrote the same variables as the previous one. The
   * next then starts from the same values, so a costly cycle need not reach {@link #MAX_COUNT}.
   */
  private boolean compareWrites(Repetition.Builder repetition) {
    long hash = writeHash - repetition.getLastWriteHash();
    if (repetition.hasRepetitionHash() && repetition.getRepetitionHash() == hash) {
      return true;
    }
    repetition.setRepetitionHash(hash).setUnchangedSinceWork(repetition.getLastWork());
    return false;
  }

  /** Stores the counts for the run's next transaction. {@code record} has the run's key. */
  void saveCounts(StepQueueRecord.Builder record) {
    record.setStepWork(stepWork).setWriteHash(writeHash);
    for (int index = 0; index < countsByScope.getSize(); index++) {
      ElementDetails.Builder details = countsByScope.getKey(index).editDetails();
      details.setRepetitionRunKey(record.getRunKey()).clearRepetitions();
      countsByScope.getValue(index).listValues().forEach(details::addRepetitions);
    }
  }

  /** Every cycle that a token can reach has such a node. */
  private static boolean mayEnterCycle(FlowNode node) {
    return node.getIncoming().size() > 1
        || node instanceof EventSubProcess
        || (node instanceof IntermediateCatchEvent event
            && event.getDefinition() instanceof EventDefinition.Link);
  }

  private Repetition.Builder getRepetition(Element scope, int nodeIndex) {
    SmallMap<Integer, Repetition.Builder> counts = countsByScope.findValue(scope);
    if (counts == null) {
      counts = loadCounts(scope);
      countsByScope.addEntry(scope, counts);
    }
    Repetition.Builder repetition = counts.findValue(nodeIndex);
    if (repetition == null) {
      repetition = Repetition.newBuilder().setNodeIndex(nodeIndex).setStartWork(stepWork);
      counts.addEntry(nodeIndex, repetition);
    }
    return repetition;
  }

  private SmallMap<Integer, Repetition.Builder> loadCounts(Element scope) {
    SmallMap<Integer, Repetition.Builder> counts = new SmallMap<>();
    if (runKey != 0 && scope.getDetails().getRepetitionRunKey() == runKey) {
      for (Repetition stored : scope.getDetails().getRepetitionsList()) {
        counts.addEntry(stored.getNodeIndex(), stored.toBuilder());
      }
    }
    return counts;
  }
}
