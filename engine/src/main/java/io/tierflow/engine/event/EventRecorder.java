package io.tierflow.engine.event;

import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.model.Listener;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.schema.InstanceAttributesOrBuilder;
import io.tierflow.engine.schema.JobChange;
import io.tierflow.engine.state.WorkflowState;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.ElementState;
import io.tierflow.engine.state.instance.VariableListener;
import io.tierflow.protocol.event.Element.Action;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Incident;
import io.tierflow.protocol.event.Instance;
import io.tierflow.protocol.event.Job;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.event.Operation;
import io.tierflow.protocol.event.UserTask;

/**
 * Turns the changes of one run of a transaction into events, as far as each instance's level asks
 * for them. At the level INSTANCES, a token that returns to its element builds and writes nothing.
 */
public final class EventRecorder implements VariableListener {
  private final WorkflowState state;
  private final EngineHost host;
  private final PendingEvents pending;
  private final EventDescriptions descriptions;
  private final LoopTokens loopTokens;

  /** A job that has ended by its worker's result, so that its deletion is no cancellation. */
  private long finishedJobKey;

  public EventRecorder(WorkflowState state, EngineHost host, LegacyUserTasks legacyUserTasks) {
    this.state = state;
    this.host = host;
    this.pending = new PendingEvents(state, host);
    this.descriptions = new EventDescriptions(state, legacyUserTasks);
    this.loopTokens = new LoopTokens(state, pending);
  }

  /** Call it for each new element, before it gets variables. */
  public void recordActivation(Element element) {
    InstanceAttributesOrBuilder attributes = element.getInstance().getAttributes();
    if (element.isRoot()) {
      assignLevel(element);
    } else if (attributes.getSnapshotKey() != 0) {
      element.editDetails().setSnapshotKey(element.getParent().getDetails().getSnapshotKey());
    }
    recordTransition(
        element, Instance.Action.STARTED, Action.ACTIVATED, isCounted(element) ? 1 : 0);
  }

  /** Has no effect for an element whose state already says that it has ended. */
  public void recordEnd(Element element, boolean isCompleted) {
    if (element.getState() != ElementState.ENDED) {
      recordTransition(
          element,
          isCompleted ? Instance.Action.COMPLETED : Instance.Action.TERMINATED,
          isCompleted ? Action.COMPLETED : Action.TERMINATED,
          isCounted(element) ? -1 : 0);
    }
  }

  /** Call it before the record of {@code element} is removed. */
  public void recordRemoval(Element element) {
    InstanceAttributesOrBuilder attributes = element.getInstance().getAttributes();
    if (attributes.getSnapshotPositionKey() == element.getKey()) {
      Element previous = element.findPreviousSibling();
      element
          .getInstance()
          .editAttributes()
          .setSnapshotPositionKey(
              element.isRoot() ? 0 : (previous == null ? element.getParent() : previous).getKey());
    }
  }

  /** Call it while the element has its job, with the retries that follow from the change. */
  public void recordJob(Element element, Job.State jobState) {
    recordJob(element, jobState, "", "");
  }

  public void recordJob(Element element, Job.State jobState, String errorCode, String message) {
    if (hasLevel(element, Level.ELEMENTS)
        && (jobState != Job.State.CANCELED || element.getKey() != finishedJobKey)) {
      boolean isFinished = jobState == Job.State.COMPLETED || jobState == Job.State.ERROR_THROWN;
      finishedJobKey = isFinished ? element.getKey() : finishedJobKey;
      JobChange change = descriptions.describeJobChange(element, jobState, errorCode, message);
      addJobEvent(element, change);
      if (!isFinished && jobState != Job.State.CREATED && jobState != Job.State.CANCELED) {
        storeJobChange(element, change);
      }
    }
  }

  /** A migration ends no lease, and a job that has failed remains so. */
  void recordJobMigration(Element element) {
    if (hasJobEvents(element)) {
      JobChange last = EventDescriptions.findLastJobChange(element);
      JobChange migration = last.toBuilder().setState(Job.State.MIGRATED_VALUE).build();
      addJobEvent(element, migration);
      storeJobChange(element, last.getState() == Job.State.FAILED_VALUE ? last : migration);
    }
  }

  void addJobEvent(Element element, JobChange change) {
    pending.addEvent(
        element, Event.newBuilder().setJob(EventDescriptions.describeJob(element, change)));
  }

  private void storeJobChange(Element element, JobChange change) {
    if (state.getTransaction().getFeatureLevel() >= 5) {
      element.editDetails().getJobBuilder().setLastChange(change);
    }
  }

  /** Call it while the element has its incident and that has its record. */
  public void recordIncident(Element element, Incident.State incidentState) {
    if (hasLevel(element, Level.INSTANCES)) {
      pending.addEvent(
          element,
          Event.newBuilder().setIncident(descriptions.describeIncident(element, incidentState)));
    }
  }

  /** Call it while the element's user task has its record. CREATED stands for any open state. */
  public void recordUserTask(Element element, UserTask.State taskState) {
    if (hasLevel(element, Level.INSTANCES)) {
      pending.addEvent(
          element,
          Event.newBuilder().setUserTask(descriptions.describeUserTask(element, taskState)));
    }
  }

  /** Call it before the operation changes the process instance of {@code element}. */
  public void recordOperation(Element element, Operation.Type type) {
    if (hasLevel(element, Level.INSTANCES)) {
      Operation.Builder operation =
          Operation.newBuilder().setType(type).setKey(state.getTransaction().generateKey());
      pending.addEvent(element, Event.newBuilder().setOperation(operation));
    }
  }

  @Override
  public void onVariableSet(Element scope, String name, byte[] value) {
    if (hasLevel(scope, Level.VARIABLES) && isRecordedVariable(scope, name)) {
      pending.addEvent(
          scope,
          Event.newBuilder().setVariable(EventDescriptions.describeVariable(scope, name, value)));
    }
  }

  /** For a variable that an earlier transaction has set to null. */
  public void recordVariableRemoval(Element scope, String name) {
    if (hasLevel(scope, Level.VARIABLES) && state.getTransaction().getFeatureLevel() >= 5) {
      var variable = EventDescriptions.describeVariable(scope, name, JsonDocuments.encodeNull());
      pending.addEvent(scope, Event.newBuilder().setVariable(variable.setIsRemoved(true)));
    }
  }

  @Override
  public void onVariableReverted(Element scope, String name) {
    pending.removeLastVariable(scope.getKey(), name);
  }

  /** Call it once, after the last step and before the state is saved. */
  public void writePages() {
    loopTokens.updateTokens();
    pending.writePages();
  }

  PendingEvents getPendingEvents() {
    return pending;
  }

  void assignLevel(Element root) {
    root.getInstance()
        .setHistoryLevel(host.getHistoryLevel(root.getDefinition().getProcessId()).getNumber());
  }

  void recordTransition(
      Element element, Instance.Action instanceAction, Action action, int tokenDelta) {
    if (!hasLevel(element, Level.INSTANCES) || element.getNode() instanceof Listener) {
      return;
    }
    if (element.isProcess()) {
      if (instanceAction == Instance.Action.STARTED && !element.isRoot()) {
        element.getParent().indexKey();
      }
      pending.addEvent(
          element, Event.newBuilder().setInstance(Instance.newBuilder().setAction(instanceAction)));
      return;
    }
    loopTokens.trackElement(element, action);
    if (tokenDelta != 0 && LoopTokens.hasToken(element)) {
      pending.addTokens(element, tokenDelta);
    }
    if (hasLevel(element, Level.ELEMENTS)) {
      if (action == Action.ACTIVATED) {
        element.indexKey();
      }
      pending.addEvent(
          element,
          Event.newBuilder().setElement(EventDescriptions.describeElement(element, action)));
    }
  }

  /** A loop's output collection is recorded once, in the scope that gets it at the loop's end. */
  public static boolean isRecordedVariable(Element scope, String name) {
    return scope.getNode() instanceof MultiInstanceBody body
        ? !name.equals(body.getLoop().outputCollection())
        : !(scope.getNode() instanceof Listener);
  }

  public static boolean hasJobEvents(Element element) {
    return hasLevel(element, Level.ELEMENTS);
  }

  static boolean hasLevel(Element element, Level level) {
    return element.getInstance().getHistoryLevel() >= level.getNumber();
  }

  /** Returns whether the Tokens of its process include {@code element}. See InstanceSnapshots. */
  static boolean isCounted(Element element) {
    return element.getInstance().getAttributes().getSnapshotKey() == 0
        || element.getDetails().getSnapshotKey()
            == element.getProcess().getDetails().getSnapshotKey();
  }
}
