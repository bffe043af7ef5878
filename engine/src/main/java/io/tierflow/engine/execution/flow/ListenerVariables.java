package io.tierflow.engine.execution.flow;

import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.state.instance.Element;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The variables that a listener's job sees, and that its owner's scope does not have. */
public final class ListenerVariables {
  private ListenerVariables() {}

  /** Returns those of a user task's change, or of a called process's earlier end listeners. */
  public static List<JsonVariable> listPending(Element owner) {
    return Records.splitVariables(
        owner.isProcess()
            ? owner.getDetails().getListenerVariables()
            : owner.getDetails().getTaskTransition().getVariables());
  }

  /** {@code process} gets {@code variables} only after its caller has taken its result. */
  public static void deferVariables(Element process, List<JsonVariable> variables) {
    process.editDetails().setListenerVariables(joinVariables(listPending(process), variables));
  }

  /**
   * Clients address a listener by its owner, so an update of the owner must also reach the values
   * that hide it. A task's change keeps the values that its listeners check, unless one has failed.
   */
  public static void replaceHidingValues(Element listener, List<JsonVariable> updates) {
    Element owner = listener.getParent();
    boolean isTaskChange = owner.getDetails().hasTaskTransition();
    List<JsonVariable> pending = listPending(owner);
    Set<String> pendingNames = pending.stream().map(JsonVariable::name).collect(toSet());
    Map<Boolean, List<JsonVariable>> updatesByIsPending =
        updates.stream()
            .filter(update -> listener.getVariables().findLocal(update.name()) != null)
            .collect(partitioningBy(update -> pendingNames.contains(update.name())));
    listener.getVariables().setLocal(updatesByIsPending.getOrDefault(false, List.of()));
    List<JsonVariable> pendingUpdates = updatesByIsPending.getOrDefault(true, List.of());
    if (pendingUpdates.isEmpty() || (isTaskChange && !listener.hasIncident())) {
      return;
    }
    listener.getVariables().setLocal(pendingUpdates);
    if (isTaskChange) {
      owner
          .editDetails()
          .getTaskTransitionBuilder()
          .setVariables(joinVariables(pending, pendingUpdates));
    } else {
      deferVariables(owner, pendingUpdates);
    }
  }

  private static ByteString joinVariables(List<JsonVariable> earlier, List<JsonVariable> later) {
    Map<String, JsonVariable> variablesByName = new LinkedHashMap<>();
    Stream.concat(earlier.stream(), later.stream())
        .forEach(variable -> variablesByName.put(variable.name(), variable));
    return ByteString.copyFrom(JsonDocuments.joinObject(List.copyOf(variablesByName.values())));
  }
}
