package io.tierflow.engine.execution.flow;

import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.bpmn.model.EventSubProcess;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.IntermediateCatchEvent;
import io.tierflow.engine.schema.ElementDetails;
import io.tierflow.engine.schema.Repetition;
import io.tierflow.engine.schema.StepQueueRecord;
import io.tierflow.engine.state.instance.Element;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Recognizes an endless loop in one run of steps, which lasts until the step queue is empty. Only a
 * cycle can be endless: a multi-instance is bounded by its collection, and a recursion by its
 * depth. Every count depends on the steps alone, and not on where a transaction ends.
 */
final class Repetitions {
  /** A cycle is endless once it has repeated more often than this, and for the following work. */
  private static final int MAX_COUNT = 1_000;

  static final long ENDLESS_LOOP_WORK = 300_000;

  /** By scope and node index. Only this transaction's; the scopes store the earlier ones. */
  private final Map<Element, Map<Integer, Repetition.Builder>> countsByScope =
      new LinkedHashMap<>(2);

  private final long runKey;
  private long stepWork;
  private long writeHash;

  Repetitions(StepQueueRecord record) {
    runKey = record.getRunKey();
    stepWork = record.getStepWork();
    writeHash = record.getWriteHash();
  }

  void addStep(long work, long stepWriteHash) {
    stepWork += work;
    writeHash += stepWriteHash;
  }

  /** Counts an activation of {@code node}, and returns true if that shows an endless loop. */
  boolean countActivation(Element scope, FlowNode node) {
    if (!mayEnterCycle(node)) {
      return false;
    }
    Repetition.Builder repetition =
        countsByScope
            .computeIfAbsent(scope, this::loadCounts)
            .computeIfAbsent(
                node.getIndex(),
                index -> Repetition.newBuilder().setNodeIndex(index).setStartWork(stepWork));
    boolean isUnchanged = repetition.getCount() > 0 && compareWrites(repetition);
    repetition
        .setCount(repetition.getCount() + 1)
        .setLastWork(stepWork)
        .setLastWriteHash(writeHash);
    return (repetition.getCount() > MAX_COUNT
            && stepWork - repetition.getStartWork() >= ENDLESS_LOOP_WORK)
        || (isUnchanged && stepWork - repetition.getUnchangedSinceWork() >= ENDLESS_LOOP_WORK);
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
    countsByScope.forEach((scope, counts) -> {
      ElementDetails.Builder details = scope.editDetails();
      details.setRepetitionRunKey(record.getRunKey()).clearRepetitions();
      counts.values().forEach(details::addRepetitions);
    });
  }

  /** Every cycle that a token can reach has such a node. */
  private static boolean mayEnterCycle(FlowNode node) {
    return node.getIncoming().size() > 1
        || node instanceof EventSubProcess
        || (node instanceof IntermediateCatchEvent event
            && event.getDefinition() instanceof EventDefinition.Link);
  }

  private Map<Integer, Repetition.Builder> loadCounts(Element scope) {
    Map<Integer, Repetition.Builder> counts = new LinkedHashMap<>(2);
    if (runKey != 0 && scope.getDetails().getRepetitionRunKey() == runKey) {
      for (Repetition stored : scope.getDetails().getRepetitionsList()) {
        counts.put(stored.getNodeIndex(), stored.toBuilder());
      }
    }
    return counts;
  }
}
