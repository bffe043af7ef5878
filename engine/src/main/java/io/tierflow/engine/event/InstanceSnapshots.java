package io.tierflow.engine.event;

import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.schema.InstanceAttributes;
import io.tierflow.engine.schema.InstanceRef;
import io.tierflow.engine.schema.JobRecord;
import io.tierflow.engine.schema.KeyRecord;
import io.tierflow.engine.state.WorkBudget;
import io.tierflow.engine.state.WorkflowState;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.ElementState;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.instance.VariableSelection;
import io.tierflow.protocol.event.Element.Action;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Incident;
import io.tierflow.protocol.event.Job;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.event.UserTask;
import io.tierflow.protocol.event.Variable;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the state of an instance as events, by a walk over its elements in pre-order.
 *
 * <p>The snapshot of a process resets its tokens to 0. A walk that needs several transactions does
 * not stop the instance, so it marks the elements that it has visited with a new key. An element
 * counts in the tokens while it has the mark of its own process, and a new element takes that of
 * its parent. The sums of a called process thus stay right if the walk reaches it late, or never.
 */
public final class InstanceSnapshots {
  /** The values of a scope beyond this size are reported as truncated to nothing. */
  private static final int MAX_SCOPE_BYTES = 4 << 20;

  private final WorkflowState state;
  private final EventRecorder recorder;

  public InstanceSnapshots(WorkflowState state, EventRecorder recorder) {
    this.state = state;
    this.recorder = recorder;
  }

  /** Returns the root instance whose own key a key record has, or null. */
  public static @Nullable InstanceRef findInstance(KeyValue keyRecord) {
    long key = KeyBuilder.readLastLong(keyRecord.key());
    KeyRecord parsed = Records.parseRecord(KeyRecord.parser(), keyRecord.value());
    if (!parsed.hasRef()) {
      return InstanceRef.newBuilder().setInstanceKey(key).build();
    }
    return parsed.getRef().getInstanceKey() == key ? parsed.getRef() : null;
  }

  /**
   * Begins a snapshot, or continues the last one. Returns whether it is complete. It must precede
   * all other changes of the transaction.
   */
  public boolean advanceSnapshot(InstanceRef ref, boolean isFirst) {
    Instance instance = state.findInstance(ref);
    if (instance == null || instance.getElementCount() == 0 || !instance.getRoot().isLive()) {
      return true;
    }
    InstanceAttributes.Builder attributes = instance.editAttributes();
    if (instance.getHistoryLevel() == 0) {
      recorder.assignLevel(instance.getRoot());
    }
    long positionKey = attributes.getSnapshotPositionKey();
    if (instance.getHistoryLevel() == 0 || (!isFirst && positionKey == 0)) {
      return true;
    }
    Element next = isFirst ? instance.getRoot() : findNext(instance.findElement(positionKey));
    List<Element> visited = new ArrayList<>();
    WorkBudget budget = state.getBudget();
    recorder.getPendingEvents().setSnapshot(true);
    do {
      budget.chargeStep();
      if (next != null) {
        if (needsVisit(next, isFirst)) {
          recordElement(next);
          visited.add(next);
        }
        positionKey = next.getKey();
        next = findNext(next);
      }
    } while (next != null && budget.allowsStep());
    recorder.getPendingEvents().setSnapshot(false);
    if (isFirst && (next != null || attributes.getSnapshotKey() != 0)) {
      attributes.setSnapshotKey(state.getTransaction().generateKey());
    }
    if (attributes.getSnapshotKey() != 0) {
      visited.forEach(element -> element.editDetails().setSnapshotKey(attributes.getSnapshotKey()));
    }
    attributes.setSnapshotPositionKey(next == null ? 0 : positionKey);
    return next == null;
  }

  /** A process that has ended gets no reset, so its remaining elements keep their marks. */
  private static boolean needsVisit(Element element, boolean isFirst) {
    long snapshotKey = element.getInstance().getAttributes().getSnapshotKey();
    return (isFirst || element.getDetails().getSnapshotKey() != snapshotKey)
        && element.getProcess().getState() != ElementState.ENDED;
  }

  private static @Nullable Element findNext(@Nullable Element element) {
    Element next = element == null ? null : element.findFirstChild();
    for (Element scope = element;
        next == null && scope != null && !scope.isRoot();
        scope = scope.getParent()) {
      scope.prefetchFollowingElements();
      next = scope.findNextSibling();
    }
    return next;
  }

  /** A terminated element counts until its end is recorded, which its removal does. */
  private void recordElement(Element element) {
    if (element.getState() == ElementState.ENDED) {
      return;
    }
    recorder.recordTransition(
        element, io.tierflow.protocol.event.Instance.Action.STARTED, Action.ACTIVATED, 1);
    if (element.getDetails().hasJob()) {
      JobRecord.State jobState = element.getDetails().getJob().getState();
      boolean hasFailed =
          jobState == JobRecord.State.FAILED || jobState == JobRecord.State.BACKING_OFF;
      recorder.recordJob(element, hasFailed ? Job.State.FAILED : Job.State.CREATED);
    }
    if (element.getDetails().getIncidentKey() != 0) {
      recorder.recordIncident(element, Incident.State.ACTIVE);
    }
    if (element.getDetails().getUserTask()) {
      recorder.recordUserTask(element, UserTask.State.CREATED);
    }
    if (EventRecorder.hasLevel(element, Level.VARIABLES)) {
      recordVariables(element);
    }
  }

  private void recordVariables(Element scope) {
    VariableSelection selection = scope.getVariables().selectLocal();
    Set<String> omittedNames = new LinkedHashSet<>(selection.getNames());
    for (JsonVariable variable : selection.loadFitting(MAX_SCOPE_BYTES)) {
      omittedNames.remove(variable.name());
      recorder.onVariableSet(scope, variable.name(), variable.value());
    }
    for (String name : omittedNames) {
      Variable.Builder variable =
          Variable.newBuilder().setScopeKey(scope.getKey()).setName(name).setIsTruncated(true);
      recorder.getPendingEvents().addEvent(scope, Event.newBuilder().setVariable(variable));
    }
  }
}
