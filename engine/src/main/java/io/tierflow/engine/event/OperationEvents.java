package io.tierflow.engine.event;

import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.Listener;
import io.tierflow.engine.state.WorkflowState;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.protocol.event.Element.Action;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Incident;
import io.tierflow.protocol.event.Instance;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.event.Operation;
import io.tierflow.protocol.event.UserTask;
import java.util.List;

/** The events of the operations that have details, or that belong to a batch. */
public final class OperationEvents {
  private final WorkflowState state;
  private final EventRecorder recorder;

  public OperationEvents(WorkflowState state, EventRecorder recorder) {
    this.state = state;
    this.recorder = recorder;
  }

  /** Call it before the operation changes the process instance of {@code element}. */
  public void recordOperation(Element element, Operation.Builder operation) {
    if (!EventRecorder.hasLevel(element, Level.INSTANCES)) {
      return;
    }
    List<String> activatedIds =
        EventDescriptions.limitTexts(operation.getActivatedElementIdsList());
    List<String> terminatedIds =
        EventDescriptions.limitTexts(operation.getTerminatedElementIdsList());
    operation
        .setKey(state.getTransaction().generateKey())
        .clearActivatedElementIds()
        .addAllActivatedElementIds(activatedIds)
        .clearTerminatedElementIds()
        .addAllTerminatedElementIds(terminatedIds);
    recorder.getPendingEvents().addEvent(element, Event.newBuilder().setOperation(operation));
  }

  /** Call it for each migrated element, after its parent, once its records have migrated. */
  public void recordMigration(Element element, FlowNode sourceNode) {
    recorder.recordTransition(element, Instance.Action.MIGRATED, Action.MIGRATED, 0);
    if (EventRecorder.hasLevel(element, Level.INSTANCES)
        && !element.isProcess()
        && !(sourceNode instanceof Listener)
        && LoopTokens.hasToken(element)
        && !sourceNode.getId().equals(element.getNode().getId())
        && EventRecorder.isCounted(element)) {
      recorder.getPendingEvents().addTokens(element.getProcess(), sourceNode, -1);
      recorder.getPendingEvents().addTokens(element, 1);
    }
    if (element.getDetails().hasJob()) {
      recorder.recordJobMigration(element);
    }
    if (element.hasIncident()) {
      recorder.recordIncident(element, Incident.State.ACTIVE);
    }
    if (element.getDetails().getUserTask()) {
      recorder.recordUserTask(element, UserTask.State.CREATED);
    }
  }
}
