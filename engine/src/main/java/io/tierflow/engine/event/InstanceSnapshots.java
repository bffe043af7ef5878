package io.tierflow.engine.event;

import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.schema.InstanceAttributes;
import io.tierflow.engine.schema.InstanceRef;
import io.tierflow.engine.schema.KeyRecord;
import io.tierflow.engine.state.WorkBudget;
import io.tierflow.engine.state.WorkflowState;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.ElementState;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.instance.VariableSelection;
import io.tierflow.protocol.event.Element.Action;
import io.tierflow.protocol.event.Incident;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.event.UserTask;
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
  /** The variables of a scope beyond this size follow in the next transaction. */
  private static final int MAX_SCOPE_BYTES = 4 << 20;

  /**
   * What the next transaction of a snapshot does. It is not stored, because a snapshot whose task
   * is lost begins again.
   *
   * @param variableNames the variables of {@code scopeKey} that precede the rest of the walk
   */
  public record Progress(boolean isFirst, long scopeKey, List<String> variableNames) {
    public static final Progress START = new Progress(true, 0, List.of());
    private static final Progress WALK = new Progress(false, 0, List.of());
  }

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
   * Begins a snapshot, or continues the last one. Returns null if it is complete. It must precede
   * all other changes of the transaction.
   */
  public @Nullable Progress advanceSnapshot(InstanceRef ref, Progress progress) {
    Instance instance = state.findInstance(ref);
    if (instance == null || instance.getElementCount() == 0 || !instance.getRoot().isLive()) {
      return null;
    }
    if (progress.variableNames().isEmpty()) {
      return advanceWalk(instance, progress.isFirst());
    }
    Element scope = instance.findElement(progress.scopeKey());
    if (scope == null || scope.getState() == ElementState.ENDED) {
      return Progress.WALK;
    }
    recorder.getPendingEvents().setSnapshot(true);
    Progress remaining =
        recordVariables(scope, scope.getVariables().selectVisible(progress.variableNames()));
    recorder.getPendingEvents().setSnapshot(false);
    return remaining;
  }

  private @Nullable Progress advanceWalk(Instance instance, boolean isFirst) {
    InstanceAttributes.Builder attributes = instance.editAttributes();
    if (instance.getHistoryLevel() == 0) {
      recorder.assignLevel(instance.getRoot());
    }
    long positionKey = attributes.getSnapshotPositionKey();
    if (instance.getHistoryLevel() == 0 || (!isFirst && positionKey == 0)) {
      return null;
    }
    Element next = isFirst ? instance.getRoot() : findNext(instance.findElement(positionKey));
    List<Element> visited = new ArrayList<>();
    Progress remaining = Progress.WALK;
    WorkBudget budget = state.getBudget();
    recorder.getPendingEvents().setSnapshot(true);
    do {
      budget.chargeStep();
      if (next != null) {
        if (needsVisit(next, isFirst)) {
          remaining = recordElement(next);
          visited.add(next);
        }
        positionKey = next.getKey();
        next = findNext(next);
      }
    } while (next != null && remaining.variableNames().isEmpty() && budget.allowsStep());
    recorder.getPendingEvents().setSnapshot(false);
    if (isFirst && (next != null || attributes.getSnapshotKey() != 0)) {
      attributes.setSnapshotKey(state.getTransaction().generateKey());
    }
    if (attributes.getSnapshotKey() != 0) {
      visited.forEach(element -> element.editDetails().setSnapshotKey(attributes.getSnapshotKey()));
    }
    attributes.setSnapshotPositionKey(next == null ? 0 : positionKey);
    return next == null && remaining.variableNames().isEmpty() ? null : remaining;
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
  private Progress recordElement(Element element) {
    if (element.getState() == ElementState.ENDED) {
      return Progress.WALK;
    }
    recorder.recordTransition(
        element, io.tierflow.protocol.event.Instance.Action.STARTED, Action.ACTIVATED, 1);
    if (element.getDetails().hasJob() && EventRecorder.hasJobEvents(element)) {
      recorder.addJobEvent(element, EventDescriptions.findLastJobChange(element));
    }
    if (element.getDetails().getIncidentKey() != 0) {
      recorder.recordIncident(element, Incident.State.ACTIVE);
    }
    if (element.getDetails().getUserTask()) {
      recorder.recordUserTask(element, UserTask.State.CREATED);
    }
    return EventRecorder.hasLevel(element, Level.VARIABLES)
        ? recordVariables(element, element.getVariables().selectLocal())
        : Progress.WALK;
  }

  private Progress recordVariables(Element scope, VariableSelection selection) {
    Set<String> remainingNames = new LinkedHashSet<>(selection.getNames());
    List<JsonVariable> variables = selection.loadFitting(MAX_SCOPE_BYTES);
    if (variables.isEmpty() && !remainingNames.isEmpty()) {
      // Each value alone exceeds MAX_SCOPE_BYTES.
      List<String> firstName = List.of(remainingNames.iterator().next());
      variables = scope.getVariables().selectVisible(firstName).loadAll(Integer.MAX_VALUE);
    }
    for (JsonVariable variable : variables) {
      remainingNames.remove(variable.name());
      recorder.onVariableSet(scope, variable.name(), variable.value());
    }
    return new Progress(false, scope.getKey(), List.copyOf(remainingNames));
  }
}
