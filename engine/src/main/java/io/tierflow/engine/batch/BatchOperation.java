package io.tierflow.engine.batch;

import static java.util.Objects.requireNonNull;

import io.tierflow.bpmn.expression.LimitExceededException;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.event.OperationEvents;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Incidents;
import io.tierflow.engine.execution.flow.StepQueue;
import io.tierflow.engine.hold.HeldInputs;
import io.tierflow.engine.query.Rejection;
import io.tierflow.engine.repair.AtomicChange;
import io.tierflow.engine.repair.ElementSearch;
import io.tierflow.engine.repair.MigrationRun;
import io.tierflow.engine.repair.ModificationRun;
import io.tierflow.engine.schema.IncidentRecord;
import io.tierflow.engine.schema.InstanceRef;
import io.tierflow.engine.schema.KeyRecord;
import io.tierflow.engine.state.WorkflowState;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.protocol.Batches;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.UnknownFormatException;
import io.tierflow.protocol.event.Job;
import io.tierflow.protocol.event.Operation;
import io.tierflow.protocol.schema.BatchChange;
import io.tierflow.protocol.schema.BatchDefinition;
import io.tierflow.protocol.schema.BatchItem;
import io.tierflow.protocol.schema.BatchView;
import io.tierflow.protocol.schema.ElementMove;
import io.tierflow.protocol.schema.FilterCondition;
import io.tierflow.protocol.schema.Modification;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which candidates are the items of one batch, and what it does to each. */
final class BatchOperation {
  private final long batchKey;
  private final BatchDefinition definition;
  private final BatchView.Type type;
  private final InstanceMatcher matcher;

  /** The bound of a slot is that of the entry at or before it. */
  private final NavigableMap<Integer, Long> countersByStartSlot = new TreeMap<>();

  /** Empty if the filter names none. */
  private final Set<Long> processKeys = new HashSet<>();

  /** A modification with such ids applies only to the instances that are at one of them. */
  private final Set<String> selectedIds = new HashSet<>();

  /** Only a termination selects the tokens that wait at a join. */
  private final Set<String> terminatedIds = new HashSet<>();

  BatchOperation(long batchKey, BatchChange.Creation creation) {
    this.batchKey = batchKey;
    definition = creation.getDefinition();
    type = getType(definition);
    matcher = new InstanceMatcher(definition.getFilter());
    creation
        .getBoundsList()
        .forEach(bound ->
            bound
                .getSlotsList()
                .forEach(slots -> countersByStartSlot.put(slots.getStart(), bound.getCounter())));
    Batches.findRequiredValues(definition.getFilter(), FilterCondition.Field.INSTANCE_KEY)
        .forEach(key -> processKeys.add(Long.parseLong(key)));
    Modification modification = definition.getModify();
    modification
        .getTerminationsList()
        .forEach(selector -> terminatedIds.add(selector.getElementId()));
    Stream.of(
            modification.getTerminationsList().stream(),
            modification.getSkipsList().stream(),
            modification.getMovesList().stream().map(ElementMove::getSource))
        .flatMap(selectors -> selectors)
        .forEach(selector -> selectedIds.add(selector.getElementId()));
  }

  static BatchView.Type getType(BatchDefinition definition) {
    return switch (definition.getOperationCase()) {
      case CANCEL -> BatchView.Type.CANCEL_PROCESS_INSTANCE;
      case RESOLVE_WITH_RETRIES -> BatchView.Type.RESOLVE_INCIDENT;
      case MIGRATE -> BatchView.Type.MIGRATE_PROCESS_INSTANCE;
      case MODIFY -> BatchView.Type.MODIFY_PROCESS_INSTANCE;
      case OPERATION_NOT_SET -> throw new UnknownFormatException("the operation of a batch");
    };
  }

  long getBatchKey() {
    return batchKey;
  }

  HeldInputs.Effect getEffect() {
    if (definition.getIsDryRun()) {
      return HeldInputs.Effect.NONE;
    }
    return definition.hasCancel() ? HeldInputs.Effect.CANCELLATION : HeldInputs.Effect.CHANGE;
  }

  /**
   * Returns the records after {@code lastKey}, which may be 0, that are older than the batch. Every
   * root and called process has a key record for its whole life.
   */
  KeyRange getCandidateRange(int slot, long lastKey) {
    RecordKind kind = hasIncidentItems() ? RecordKind.INCIDENT : RecordKind.PUBLIC_KEY;
    long endCounter = requireNonNull(countersByStartSlot.floorEntry(slot)).getValue();
    return new KeyRange(
        kind.createKey(Keys.createKey(slot, Keys.getCounter(lastKey) + 1)),
        kind.createKey(Keys.createKey(slot, endCounter)));
  }

  Candidate parseCandidate(KeyValue record) {
    long key = KeyBuilder.readLastLong(record.key());
    if (hasIncidentItems()) {
      IncidentRecord incident = Records.parseRecord(IncidentRecord.parser(), record.value());
      return new Candidate(
          key,
          incident.getInstance(),
          incident.getView().getInstanceKey(),
          incident.getView().getElementInstanceKey());
    }
    KeyRecord keyRecord = Records.parseRecord(KeyRecord.parser(), record.value());
    return new Candidate(
        key,
        keyRecord.hasRef()
            ? keyRecord.getRef()
            : InstanceRef.newBuilder().setInstanceKey(key).build(),
        key,
        key);
  }

  /** Decides without a read. A called instance is cancelled only with its root. */
  boolean mayIncludeKey(Candidate candidate) {
    return (processKeys.isEmpty()
            || definition.getIncludesCalledInstances()
            || processKeys.contains(candidate.processKey()))
        && (!definition.hasCancel() || candidate.key() == candidate.instance().getInstanceKey());
  }

  /** Returns false only if the candidate is no item. It judges no instance by a part of a step. */
  boolean mayMatch(WorkflowState state, Candidate candidate) {
    Element element = findElement(state, candidate);
    if (element == null) {
      return false;
    }
    Instance instance = element.getInstance();
    boolean isInStep =
        StepQueue.hasStoredSteps(instance)
            || instance.getAttributes().getUndrainedSubscriptionCount() > 0;
    try {
      return isInStep ? matcher.mayMatchInstance(getFilteredProcess(element)) : isMatch(element);
    } catch (Rejection | LimitExceededException undecided) {
      return true;
    }
  }

  /** Returns the outcome, or null if the candidate is no item. */
  BatchItem.@Nullable Builder applyIfMatching(
      FlowContext execution, Candidate candidate, long arrivalMillis) {
    Element element = findElement(execution.getState(), candidate);
    try {
      if (element == null || !isMatch(element)) {
        return null;
      }
    } catch (Rejection | LimitExceededException undecided) {
      return describeFailure(
          candidate, "Expected to evaluate the filter, but " + undecided.getMessage());
    }
    AtomicChange.Change<Boolean> change =
        () -> {
          element.getInstance().getClock().advanceTo(arrivalMillis);
          applyOperation(execution, element);
          return true;
        };
    try {
      if (!definition.getIsDryRun()) {
        AtomicChange.runChange(execution, "Expected to apply the batch", change);
      } else if (definition.hasMigrate() || definition.hasModify()) {
        AtomicChange.testChange(execution, "Expected to apply the batch", change);
      }
      return candidate.describeItem();
    } catch (Rejection rejection) {
      return describeFailure(candidate, String.valueOf(rejection.getMessage()));
    }
  }

  private static BatchItem.Builder describeFailure(Candidate candidate, String message) {
    return candidate.describeItem().setState(BatchItem.State.FAILED).setErrorMessage(message);
  }

  private boolean hasIncidentItems() {
    return type == BatchView.Type.RESOLVE_INCIDENT;
  }

  /** Returns the candidate's process, or the element that still has its incident. */
  private @Nullable Element findElement(WorkflowState state, Candidate candidate) {
    Instance instance = state.findInstance(candidate.instance());
    Element element = instance == null ? null : instance.findElement(candidate.elementKey());
    if (element == null || !element.isLive()) {
      return null;
    }
    return hasIncidentItems()
        ? element.findIncidentHolder(candidate.key())
        : element.isProcess() ? element : null;
  }

  /** Returns the process to which the filter applies: that of {@code element}, or a caller. */
  private Element getFilteredProcess(Element element) {
    Element process = element.getProcess();
    while (definition.getIncludesCalledInstances()
        && !process.isRoot()
        && !processKeys.contains(process.getKey())) {
      process = process.getParent().getProcess();
    }
    return process;
  }

  private boolean isMatch(Element element) throws Rejection {
    if (definition.hasMigrate()
        && element.getDefinition().getKey() == definition.getMigrate().getTargetDefinitionKey()) {
      return false;
    }
    if (!matcher.matchesInstance(
        getFilteredProcess(element), hasIncidentItems() ? element : null)) {
      return false;
    }
    ElementSearch search = new ElementSearch(element);
    for (String elementId : selectedIds) {
      if (element.getDefinition().process().findElement(elementId) instanceof FlowNode node
          && (!search.listInstances(node).isEmpty()
              || (terminatedIds.contains(elementId)
                  && !search.listScopesWithTokensAt(node).isEmpty()))) {
        return true;
      }
    }
    return selectedIds.isEmpty();
  }

  private void applyOperation(FlowContext execution, Element element)
      throws Rejection, StepFailure {
    if (definition.hasMigrate()) {
      new MigrationRun(execution, element).applyPlan(definition.getMigrate(), batchKey);
    } else if (definition.hasModify()) {
      new ModificationRun(execution, element).applyModification(definition.getModify(), batchKey);
    } else if (definition.hasCancel()) {
      recordOperation(execution, element, Operation.Type.CANCELLATION);
      execution.getInterpreter().terminateElement(element);
    } else {
      recordOperation(execution, element, Operation.Type.INCIDENT_RESOLUTION);
      if (Incidents.hasFailedJob(element) && element.getDetails().getJob().getRetries() <= 0) {
        element.editDetails().getJobBuilder().setRetries(definition.getResolveWithRetries());
        execution.getEventRecorder().recordJob(element, Job.State.RETRIES_UPDATED);
      }
      execution.getIncidents().resolveIncident(element);
    }
  }

  private void recordOperation(
      FlowContext execution, Element element, Operation.Type operationType) {
    new OperationEvents(execution.getState(), execution.getEventRecorder())
        .recordOperation(
            element, Operation.newBuilder().setType(operationType).setBatchKey(batchKey));
  }
}
