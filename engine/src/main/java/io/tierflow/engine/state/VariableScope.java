package io.tierflow.engine.state;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.engine.Transaction;
import java.util.ArrayList;
import java.util.Collection;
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
 *
 * <p>The output collection of a multi-instance body is a read-only variable of that body. A write
 * to it ends there, so that an instance which returns its stale copy loses no sibling's output.
 */
public final class VariableScope implements VariableLookup {
  private static final int MAX_INLINE_VALUE_BYTES = 1_024;
  private static final int MAX_BUFFERED_COLD_BYTES = 320;

  /** The value of a large variable that is stored and unchanged. */
  private static final byte[] STORED_SEPARATELY = new byte[0];

  private final Element element;
  private final StoredElement stored;
  private final WorkflowState state;
  private final Map<String, byte[]> values;

  /** The large variables whose records a change has made obsolete. */
  private final List<String> replacedLargeNames = new ArrayList<>();

  private @Nullable Map<String, byte[]> coldValues;
  private boolean isChanged;

  VariableScope(Element element, StoredElement stored) {
    this.stored = stored;
    this.element = element;
    this.state = element.getInstance().getState();
    this.values = PackedVariables.unpackVariables(stored.variables, element);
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
    if (name.equals(findOutputCollectionName())) {
      return new LoopCollection(element, RecordKind.LOOP_OUTPUT).readJson();
    }
    byte[] value = values.get(name);
    if (value == null) {
      return mayBeCold(name) ? getColdValues().get(name) : null;
    }
    if (value.length == 0) {
      value = requireNonNull(state.getTransaction().get(createLargeKey(name))).toByteArray();
      state.getBudget().chargeBytes(value.length);
    }
    return value;
  }

  public void setLocal(String name, byte[] value) {
    if (name.equals(findOutputCollectionName())) {
      return;
    }
    state.getBudget().chargeBytes(value.length);
    byte[] previous = values.put(name, value);
    if (previous != null && previous.length == 0) {
      replacedLargeNames.add(name);
    }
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
  public void mergeVariables(Collection<JsonVariable> variables) {
    for (JsonVariable variable : variables) {
      VariableScope scope = this;
      while (!scope.element.isProcess() && !scope.definesVariable(variable.name())) {
        scope = scope.element.getParent().getVariables();
      }
      scope.setLocal(variable.name(), variable.value());
    }
  }

  public List<JsonVariable> collectLocal() {
    Set<String> names = new LinkedHashSet<>();
    addLocalNames(names);
    return collectVariables(names);
  }

  /** Returns the visible variables among {@code selectedNames}, or all if that is empty. */
  public List<JsonVariable> collectVisible(List<String> selectedNames) {
    Set<String> names = new LinkedHashSet<>(selectedNames);
    if (names.isEmpty()) {
      for (VariableScope scope = this; scope != null; scope = scope.findOuterScope()) {
        scope.addLocalNames(names);
      }
    }
    return collectVariables(names);
  }

  void saveVariables() {
    if (!isChanged) {
      return;
    }
    for (String name : replacedLargeNames) {
      if (isSmall(values.get(name))) {
        state.getTransaction().delete(createLargeKey(name));
      }
    }
    int bufferedBytes = 0;
    for (Map.Entry<String, byte[]> entry : values.entrySet()) {
      String name = entry.getKey();
      byte[] value = entry.getValue();
      if (value.length > MAX_INLINE_VALUE_BYTES) {
        state.getTransaction().put(createLargeKey(name), UnsafeByteOperations.unsafeWrap(value));
        entry.setValue(STORED_SEPARATELY);
      } else if (isBuffered(name, value)) {
        bufferedBytes += name.length() + value.length;
      }
    }
    if (bufferedBytes > MAX_BUFFERED_COLD_BYTES) {
      flushColdValues();
    }
    stored.variables = PackedVariables.packVariables(values, element);
  }

  void deleteRecords() {
    replacedLargeNames.forEach(name -> state.getTransaction().delete(createLargeKey(name)));
    values.forEach((name, value) -> {
      if (value.length == 0) {
        state.getTransaction().delete(createLargeKey(name));
      }
    });
    if (stored.hasColdVariables) {
      state.getTransaction().delete(RecordKind.COLD_VARIABLES.createKey(element.getKey()));
    }
  }

  private void flushColdValues() {
    Map<String, byte[]> cold = getColdValues();
    for (String name : List.copyOf(values.keySet())) {
      if (isBuffered(name, values.get(name))) {
        cold.put(name, requireNonNull(values.remove(name)));
      }
    }
    ByteString key = RecordKind.COLD_VARIABLES.createKey(element.getKey());
    state
        .getTransaction()
        .put(key, PackedVariables.packVariables(cold, element).copyToByteString());
    stored.hasColdVariables = true;
  }

  private void addLocalNames(Set<String> names) {
    values.forEach((name, value) -> {
      if (names.add(name) && value.length == 0) {
        state.getTransaction().prefetchKey(createLargeKey(name));
      }
    });
    names.addAll(getColdValues().keySet());
    String outputCollectionName = findOutputCollectionName();
    if (outputCollectionName != null) {
      names.add(outputCollectionName);
    }
  }

  private List<JsonVariable> collectVariables(Set<String> names) {
    List<JsonVariable> variables = new ArrayList<>(names.size());
    for (String name : names) {
      byte[] value = getVariable(name);
      if (value != null) {
        variables.add(new JsonVariable(name, value));
      }
    }
    return variables;
  }

  private Map<String, byte[]> getColdValues() {
    if (coldValues == null) {
      RecordSection packed = RecordSection.EMPTY;
      if (stored.hasColdVariables) {
        ByteString key = RecordKind.COLD_VARIABLES.createKey(element.getKey());
        packed = RecordSection.copyFrom(requireNonNull(state.getTransaction().get(key)));
      }
      coldValues = PackedVariables.unpackVariables(packed, element);
    }
    return coldValues;
  }

  private @Nullable VariableScope findOuterScope() {
    return element.isProcess() ? null : element.getParent().getVariables();
  }

  private boolean definesVariable(String name) {
    return values.containsKey(name)
        || name.equals(findOutputCollectionName())
        || (mayBeCold(name) && getColdValues().containsKey(name));
  }

  /** The variable exists once the body has evaluated its input collection. */
  private @Nullable String findOutputCollectionName() {
    return element.getNode() instanceof MultiInstanceBody body && element.getDetails().hasLoop()
        ? body.getLoop().outputCollection()
        : null;
  }

  private boolean mayBeCold(String name) {
    return stored.hasColdVariables && !isReferenced(name);
  }

  private boolean isReferenced(String name) {
    return element.getDefinition().process().getReferencedVariableIndex(name) >= 0;
  }

  private boolean isBuffered(String name, byte @Nullable [] value) {
    return isSmall(value) && !isReferenced(name);
  }

  private static boolean isSmall(byte @Nullable [] value) {
    return value != null && value.length > 0 && value.length <= MAX_INLINE_VALUE_BYTES;
  }

  private ByteString createLargeKey(String name) {
    return state
        .startKey(RecordKind.LARGE_VARIABLE)
        .addLong(element.getKey())
        .addString(name)
        .build();
  }
}
