package io.tierflow.engine.execution.timer;

import io.tierflow.bpmn.model.Binding;
import io.tierflow.bpmn.model.CalledDefinition;
import io.tierflow.bpmn.model.CaughtNames;
import io.tierflow.engine.definition.Definition;
import io.tierflow.engine.definition.Definitions;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.protocol.schema.ResourceDefinition.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the signals that an instance can catch through the processes that it calls. */
final class CalledSignalNames {
  /** Bounds the reads of one transaction. Beyond it, the instance stands for all names. */
  private static final int MAX_DEFINITION_COUNT = 32;

  private final Definitions definitions;
  private final List<Definition> reachedDefinitions = new ArrayList<>();

  CalledSignalNames(Definitions definitions) {
    this.definitions = definitions;
  }

  /**
   * Returns null if a name, a process id or a version tag is computed, or if an element that is not
   * in memory may be a called instance of another version.
   */
  @Nullable CaughtNames findNames(Instance instance, Definition root) {
    if (!instance.areAllElementsLoaded()) {
      return null;
    }
    addDefinition(root);
    for (Element element : instance.getLoadedElements()) {
      if (element.isProcess()) {
        addDefinition(element.getDefinition());
      }
    }
    Set<String> names = new HashSet<>();
    for (int index = 0; index < reachedDefinitions.size(); index++) {
      Definition caller = reachedDefinitions.get(index);
      CaughtNames caught = caller.process().getCaughtSignals();
      if (caught.hasComputedNames()
          || !caught.calls().stream().allMatch(call -> tryAddCalled(caller, call))) {
        return null;
      }
      names.addAll(caught.constantNames());
    }
    return new CaughtNames(Set.copyOf(names), false, List.of());
  }

  private boolean tryAddCalled(Definition caller, CalledDefinition call) {
    String processId = call.id().getConstantString();
    String versionTag =
        call.bindingType() == Binding.Type.VERSION_TAG ? call.versionTag().getConstantString() : "";
    if (processId == null
        || versionTag == null
        || reachedDefinitions.size() >= MAX_DEFINITION_COUNT) {
      return false;
    }
    Binding binding = new Binding(call.bindingType(), versionTag);
    Definition called =
        definitions.findProcess(
            definitions.getBindings().createSelector(caller, Kind.PROCESS, processId, binding));
    if (called != null) {
      addDefinition(called);
    }
    return true;
  }

  private void addDefinition(Definition definition) {
    if (reachedDefinitions.stream().noneMatch(other -> other.getKey() == definition.getKey())) {
      reachedDefinitions.add(definition);
    }
  }
}
