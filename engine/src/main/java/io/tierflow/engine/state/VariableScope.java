package io.tierflow.engine.state;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.engine.Transaction;
import io.tierflow.engine.schema.ColdVariables;
import io.tierflow.engine.schema.ElementRecord;
import io.tierflow.engine.schema.Variable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The local variables of one element, and the lookup through its ancestors up to the process.
 *
 * <p>A variable is stored in the element's record, unless its value is large, which gets a record
 * of its own, or no expression reads it. The latter kind moves to the scope's cold record once it
 * exceeds a small write buffer, so that a payload which each message replaces costs no cold write.
 */
public final class VariableScope implements VariableLookup {
  private static final int MAX_INLINE_VALUE_BYTES = 1_024;
  private static final int MAX_BUFFERED_COLD_BYTES = 320;

  private final Element element;
  private final WorkflowState state;

  /** An empty value stands for a large one that is stored and unchanged. */
  private final Map<String, ByteString> values = new LinkedHashMap<>();

  private @Nullable Map<String, ByteString> coldValues;
  private boolean isChanged;

  VariableScope(Element element) {
    this.element = element;
    this.state = element.getInstance().getState();
    for (Variable variable : element.getRecord().getVariablesList()) {
      values.put(variable.getName(), variable.getValue());
    }
  }

  @Override
  public byte @Nullable [] getVariable(String name) {
    for (VariableScope scope = this; scope != null; scope = scope.findOuterScope()) {
      byte[] value = scope.findLocal(name);
      if (value != null) {
        return value;
      }
    }
    return null;
  }

  /** Derives the bits from a new key and the time, so that a simulation is repeatable. */
  @Override
  public long nextRandomLong() {
    Transaction transaction = state.getTransaction();
    long seed = transaction.generateKey() ^ Long.reverse(transaction.getTimeMillis());
    return new SplittableRandom(seed).nextLong();
  }

  public byte @Nullable [] findLocal(String name) {
    ByteString value = values.get(name);
    if (value == null && mayBeCold(name)) {
      value = getColdValues().get(name);
    } else if (value != null && value.isEmpty()) {
      value = requireNonNull(state.getTransaction().get(createLargeKey(name)));
      state.getBudget().chargeBytes(value.size());
    }
    return value == null ? null : value.toByteArray();
  }

  public void setLocal(String name, byte[] value) {
    state.getBudget().chargeBytes(value.length);
    values.put(name, UnsafeByteOperations.unsafeWrap(value));
    isChanged = true;
  }

  public void setLocal(Collection<JsonVariable> variables) {
    variables.forEach(variable -> setLocal(variable.name(), variable.value()));
  }

  /** Reverts the creation of a variable in this transaction. */
  public void removeLocal(String name) {
    values.remove(name);
  }

  /** Sets each variable in the nearest scope that defines it, or else in the process. */
  public void merge(Collection<JsonVariable> variables) {
    for (JsonVariable variable : variables) {
      VariableScope scope = this;
      while (!scope.element.isProcess() && !scope.defines(variable.name())) {
        scope = scope.element.getParent().getVariables();
      }
      scope.setLocal(variable.name(), variable.value());
    }
  }

  public List<JsonVariable> collectLocal() {
    Set<String> names = new LinkedHashSet<>();
    addLocalNames(names);
    return collect(names);
  }

  /** Returns the visible variables among {@code selectedNames}, or all if that is empty. */
  public List<JsonVariable> collectVisible(List<String> selectedNames) {
    Set<String> names = new LinkedHashSet<>(selectedNames);
    if (names.isEmpty()) {
      for (VariableScope scope = this; scope != null; scope = scope.findOuterScope()) {
        scope.addLocalNames(names);
      }
    }
    return collect(names);
  }

  void save() {
    if (!isChanged) {
      return;
    }
    ElementRecord.Builder record = element.getRecord();
    for (Variable stored : record.getVariablesList()) {
      if (stored.getValue().isEmpty() && isSmall(values.get(stored.getName()))) {
        state.getTransaction().delete(createLargeKey(stored.getName()));
      }
    }
    flushColdValues();
    record.clearVariables();
    values.forEach((name, value) -> {
      Variable.Builder variable = Variable.newBuilder().setName(name);
      if (isSmall(value)) {
        variable.setValue(value);
      } else if (!value.isEmpty()) {
        state.getTransaction().put(createLargeKey(name), value);
      }
      record.addVariables(variable);
    });
  }

  void deleteRecords() {
    for (Variable stored : element.getRecord().getVariablesList()) {
      if (stored.getValue().isEmpty()) {
        state.getTransaction().delete(createLargeKey(stored.getName()));
      }
    }
    if (element.getRecord().getHasColdVariables()) {
      state.getTransaction().delete(RecordKind.COLD_VARIABLES.createKey(element.getKey()));
    }
  }

  private void flushColdValues() {
    List<String> coldNames = new ArrayList<>();
    int bufferedBytes = 0;
    for (Map.Entry<String, ByteString> entry : values.entrySet()) {
      if (isSmall(entry.getValue()) && !isReferenced(entry.getKey())) {
        coldNames.add(entry.getKey());
        bufferedBytes += entry.getKey().length() + entry.getValue().size();
      }
    }
    if (bufferedBytes <= MAX_BUFFERED_COLD_BYTES) {
      return;
    }
    Map<String, ByteString> cold = getColdValues();
    coldNames.forEach(name -> cold.put(name, requireNonNull(values.remove(name))));
    ColdVariables.Builder record = ColdVariables.newBuilder();
    cold.forEach((name, value) -> record.addVariablesBuilder().setName(name).setValue(value));
    ByteString key = RecordKind.COLD_VARIABLES.createKey(element.getKey());
    state.getTransaction().put(key, record.build().toByteString());
    element.getRecord().setHasColdVariables(true);
  }

  private void addLocalNames(Set<String> names) {
    values.forEach((name, value) -> {
      if (names.add(name) && value.isEmpty()) {
        state.getTransaction().prefetch(createLargeKey(name));
      }
    });
    names.addAll(getColdValues().keySet());
  }

  private List<JsonVariable> collect(Set<String> names) {
    List<JsonVariable> variables = new ArrayList<>(names.size());
    for (String name : names) {
      byte[] value = getVariable(name);
      if (value != null) {
        variables.add(new JsonVariable(name, value));
      }
    }
    return variables;
  }

  private Map<String, ByteString> getColdValues() {
    if (coldValues != null) {
      return coldValues;
    }
    Map<String, ByteString> loaded = new LinkedHashMap<>();
    if (element.getRecord().getHasColdVariables()) {
      ByteString key = RecordKind.COLD_VARIABLES.createKey(element.getKey());
      ColdVariables record = requireNonNull(state.read(key, ColdVariables.parser()));
      record.getVariablesList().forEach(cold -> loaded.put(cold.getName(), cold.getValue()));
    }
    coldValues = loaded;
    return loaded;
  }

  private @Nullable VariableScope findOuterScope() {
    return element.isProcess() ? null : element.getParent().getVariables();
  }

  private boolean defines(String name) {
    return values.containsKey(name) || (mayBeCold(name) && getColdValues().containsKey(name));
  }

  private boolean mayBeCold(String name) {
    return element.getRecord().getHasColdVariables() && !isReferenced(name);
  }

  private boolean isReferenced(String name) {
    return element.getDefinition().process().getReferencedVariableNames().contains(name);
  }

  private static boolean isSmall(@Nullable ByteString value) {
    return value != null && !value.isEmpty() && value.size() <= MAX_INLINE_VALUE_BYTES;
  }

  private ByteString createLargeKey(String name) {
    return state
        .startKey(RecordKind.LARGE_VARIABLE)
        .addLong(element.getKey())
        .addString(name)
        .build();
  }
}
