package io.tierflow.engine.repair;

import io.tierflow.bpmn.model.BpmnElement;
import io.tierflow.engine.definition.Definition;
import io.tierflow.engine.event.OperationEvents;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.query.Rejection;
import io.tierflow.engine.schema.FiredEvent;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.protocol.event.Operation;
import io.tierflow.protocol.schema.MigrationPlan;
import java.util.ArrayList;
import java.util.List;

/** One migration of one process instance. It must run within {@link AtomicChange}. */
public final class MigrationRun {
  private final FlowContext execution;
  private final Element process;

  public MigrationRun(FlowContext execution, Element process) {
    this.execution = execution;
    this.process = process;
  }

  /** {@code batchKey} is 0 for a request. */
  public void applyPlan(MigrationPlan plan, long batchKey) throws Rejection, StepFailure {
    Definition source = process.getDefinition();
    Definition target =
        ElementMapping.getTarget(
            execution.getState().getDefinitions(), plan, source.getProcessId());
    ElementMapping mapping = new ElementMapping(source, target, plan);
    Operation.Builder operation =
        Operation.newBuilder()
            .setType(Operation.Type.MIGRATION)
            .setBatchKey(batchKey)
            .setTargetDefinitionKey(target.getKey());
    List<ElementMigration> migrations = new ArrayList<>();
    List<Element> elements = listElementsAfterRemovals();
    // A scope looks up in its cold record each variable that only the target reads.
    boolean readsNewVariables =
        target.process().getIndexTable().variableNames().stream()
            .anyMatch(name -> source.process().getReferencedVariableIndex(name) < 0);
    new ElementSearch(process)
        .prefetchRecords(elements, element -> readsNewVariables || Skips.hasResult(element));
    new UnrecordedCompletions().checkNewHandlers(process, elements, mapping);
    // The target can order the activities in another way.
    UnrecordedCompletions.markDisplacedTokens(execution, process);
    RepairBudget budget = new RepairBudget(execution.getTransaction());
    for (Element element : elements) {
      ElementMigration migration = new ElementMigration(execution, element, mapping, budget);
      migrations.add(migration);
      String targetId = migration.targetNode.getId();
      if (!element.getPublicElement().isProcess() && !targetId.equals(element.getNode().getId())) {
        operation.putRenamedElementIds(element.getNode().getId(), targetId);
      }
    }
    OperationEvents events =
        new OperationEvents(execution.getState(), execution.getEventRecorder());
    events.recordOperation(process, operation);
    if (!target.getProcessId().equals(process.getMessageProcessId())) {
      process.editDetails().setMessageProcessId(process.getMessageProcessId());
    }
    migrateFiredEvents(source, target, mapping);
    for (ElementMigration migration : migrations) {
      migration.migrateState(target);
      events.recordMigration(migration.element, migration.sourceNode);
    }
    // A new wait evaluates variables of the enclosing scopes, and may take over a closed one.
    for (ElementMigration migration : migrations) {
      migration.openNewWaits();
    }
  }

  /** An element that awaits its removal has an index of the source, so it must go first. */
  private List<Element> listElementsAfterRemovals() throws Rejection {
    List<Element> elements = new ElementSearch(process).listElements(_ -> true);
    for (Element scope : elements) {
      Element child = scope.isLive() ? scope.findFirstChild() : null;
      if (child != null && !child.isLive()) {
        execution.getInterpreter().finishRemoval(scope);
      }
    }
    elements.removeIf(Element::isRemoved);
    if (!elements.stream().allMatch(Element::isLive)) {
      throw AtomicChange.createInvalidState(
          "a termination that an earlier release began has not finished. Try again");
    }
    return elements;
  }

  /** An event that has fired at the present logical time must not do so again in the target. */
  private void migrateFiredEvents(Definition source, Definition target, ElementMapping mapping) {
    Instance instance = process.getInstance();
    for (FiredEvent fired : List.copyOf(instance.getAttributes().getFiredEventsList())) {
      BpmnElement mapped =
          fired.getDefinitionKey() == source.getKey()
              ? mapping.findTarget(source.getNode(fired.getEventIndex()))
              : null;
      if (mapped != null) {
        FiredEvent migrated =
            FiredEvent.newBuilder()
                .setDefinitionKey(target.getKey())
                .setEventIndex(mapped.getIndex())
                .build();
        if (!instance.getAttributes().getFiredEventsList().contains(migrated)) {
          instance.editAttributes().addFiredEvents(migrated);
        }
      }
    }
  }
}
