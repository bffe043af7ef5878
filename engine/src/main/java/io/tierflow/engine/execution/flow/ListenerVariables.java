package io.tierflow.engine.execution.flow;

import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.schema.EarlierValue;
import io.tierflow.engine.state.instance.Element;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Keeps the variables of listeners apart from those of their owners and of a caller. */
public final class ListenerVariables {
  private ListenerVariables() {}

  /** Returns the variables of a user task's change, which the task does not have yet. */
  public static List<JsonVariable> listPending(Element owner) {
    return Records.splitVariables(owner.getDetails().getTaskTransition().getVariables());
  }

  /** Call before an end listener of the called {@code process} sets {@code variables}. */
  public static void recordEarlierValues(Element process, List<JsonVariable> variables) {
    Element call = process.getParent();
    Set<String> recordedNames = mapEarlierValues(call).keySet();
    for (JsonVariable variable : variables) {
      if (!recordedNames.contains(variable.name())) {
        byte[] value = process.getVariables().findLocal(variable.name());
        call.editDetails()
            .addValuesBeforeEndListenersBuilder()
            .setName(variable.name())
            .setValue(value == null ? ByteString.EMPTY : ByteString.copyFrom(value));
      }
    }
  }

  /**
   * Returns the {@code result} of the process of {@code call} as it was before its end listeners.
   */
  public static List<JsonVariable> revertEndListeners(Element call, List<JsonVariable> result) {
    if (call.getDetails().getValuesBeforeEndListenersCount() == 0) {
      return result;
    }
    Map<String, ByteString> earlierValues = mapEarlierValues(call);
    List<JsonVariable> reverted = new ArrayList<>();
    for (JsonVariable variable : result) {
      ByteString earlier = earlierValues.get(variable.name());
      if (earlier == null) {
        reverted.add(variable);
      } else if (!earlier.isEmpty()) {
        reverted.add(new JsonVariable(variable.name(), earlier.toByteArray()));
      }
    }
    return reverted;
  }

  private static Map<String, ByteString> mapEarlierValues(Element call) {
    return call.getDetails().getValuesBeforeEndListenersList().stream()
        .collect(toMap(EarlierValue::getName, EarlierValue::getValue));
  }

  /**
   * Clients address a listener by its owner, so an update of the owner must also reach the values
   * that hide it. A task's change keeps the values that its listeners check, unless one has failed.
   */
  public static void replaceHidingValues(Element listener, List<JsonVariable> updates) {
    Element owner = listener.getParent();
    List<JsonVariable> pending = listPending(owner);
    Set<String> pendingNames = pending.stream().map(JsonVariable::name).collect(toSet());
    Map<Boolean, List<JsonVariable>> updatesByIsPending =
        updates.stream()
            .filter(update -> listener.getVariables().findLocal(update.name()) != null)
            .collect(partitioningBy(update -> pendingNames.contains(update.name())));
    listener.getVariables().setLocal(updatesByIsPending.getOrDefault(false, List.of()));
    List<JsonVariable> pendingUpdates = updatesByIsPending.getOrDefault(true, List.of());
    if (!pendingUpdates.isEmpty() && listener.hasIncident()) {
      listener.getVariables().setLocal(pendingUpdates);
      owner
          .editDetails()
          .getTaskTransitionBuilder()
          .setVariables(joinVariables(pending, pendingUpdates));
    }
  }

  private static ByteString joinVariables(List<JsonVariable> earlier, List<JsonVariable> later) {
    Map<String, JsonVariable> variablesByName = new LinkedHashMap<>();
    Stream.concat(earlier.stream(), later.stream())
        .forEach(variable -> variablesByName.put(variable.name(), variable));
    return Records.joinVariables(List.copyOf(variablesByName.values()));
  }
}
