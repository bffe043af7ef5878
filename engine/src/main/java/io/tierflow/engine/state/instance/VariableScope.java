package io.tierflow.engine.state.instance;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.expression.DetachedEvaluation;
import io.tierflow.bpmn.expression.InstanceContext;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.RecordSection;
import io.tierflow.engine.codec.RecordWriter;
import io.tierflow.engine.schema.ElementDetails;
import io.tierflow.engine.schema.LoopRecord;
import io.tierflow.engine.state.SlotRecords;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The local variables of one element, and the lookup through its ancestors up to the process.
 *
 * <p>A variable is stored in the element's record, unless its value is large, which gets a record
 * of its own, or no expression reads it. The latter kind moves to the scope's cold record once it
 * exceeds a small write buffer. If that replaces a cold value, the variable is volatile: it stays
 * inline while steps keep writing it, so that a payload which each message replaces costs no cold
 * read or write.
 *
 * <p>The output collection of a multi-instance body is a read-only variable of that body. A write
 * to it ends there, so that an instance which returns its stale copy loses no sibling's output.
 */
public final class VariableScope implements VariableLookup {
  private static final int MAX_INLINE_VALUE_BYTES = 1_024;
  private static final int MAX_BUFFERED_COLD_BYTES = 320;

  /** The buffer of an instance that waits for messages. See journal/bytes-per-message.md. */
  private static final int MAX_IDLE_COLD_BYTES = 128;

  /** Rewriting this much with each step costs about as much as a read and a put. */
  private static final int MAX_VOLATILE_BYTES = 2_048;

  private static final int MAX_VOLATILE_IDLE_COUNT = 4;

  /** The work of decoding, setting or copying one variable, beyond that of its bytes. */
  static final int VARIABLE_COST = 8;

  private final Element element;
  private final StoredElement stored;
  private final SlotRecords state;
  private final VariableTable values;
  private final boolean isLoopBody;

  /** The large variables whose records a change has made obsolete. */
  private List<String> replacedLargeNames = List.of();

  private @Nullable VariableTable coldValues;
  private @Nullable LargeVariables largeVariables;
  private boolean isChanged;
  private long writtenBytes;

  VariableScope(Element element, StoredElement stored) {
    this.stored = stored;
    this.element = element;
    this.state = element.getInstance().getState();
    this.isLoopBody = element.getNode() instanceof MultiInstanceBody;
    this.values = unpackVariables(stored.variables);
  }

  @Override
  public byte @Nullable [] getVariable(String name) {
    for (VariableScope scope = this; scope != null; scope = scope.findOuterScope()) {
      byte[] inlineValue = scope.values.findValue(name);
      if (isSmall(inlineValue) && !scope.isLoopBody) {
        return inlineValue;
      }
      if (inlineValue != null || scope.definesSeparately(name)) {
        return loadCharged(scope, name);
      }
    }
    return name.equals(InstanceContext.NAME)
        ? InstanceContext.encodeContext(
            element.getProcess().getKey(), element.getInstance().getAttributes().getBusinessId())
        : null;
  }

  private byte[] loadCharged(VariableScope scope, String name) {
    int size = scope.peekSize(name);
    if (size == LargeVariables.UNKNOWN_SIZE) {
      size = scope.loadLocal(name).length;
    }
    if (size > MAX_INLINE_VALUE_BYTES) {
      state.getBudget().chargeStepVariable(scope.element.getKey(), name, size);
    }
    return scope.loadLocal(name);
  }

  @Override
  public void chargeCost(long cost) {
    state.getBudget().chargeStepCost(cost);
  }

  @Override
  public DetachedEvaluation.Result runDetached(DetachedEvaluation evaluation) {
    DetachedEvaluation.Result result =
        state
            .getTransaction()
            .computeInBackground(evaluation, DetachedEvaluation.Result.class, evaluation::run);
    state.getBudget().chargeBackgroundCost(result.getCost());
    return result;
  }

  /** Derives the bits from a new key and the time, so that a simulation is repeatable. */
  @Override
  public long nextRandomLong() {
    element.getInstance().markNondeterministic();
    Transaction transaction = state.getTransaction();
    // The time is mixed first, or its bits could cancel those in which two keys differ.
    long timeBits = new SplittableRandom(transaction.getTimeMillis()).nextLong();
    return new SplittableRandom(transaction.generateKey() ^ timeBits).nextLong();
  }

  @Override
  public void recordClockRead() {
    element.getInstance().markNondeterministic();
  }

  public byte @Nullable [] findLocal(String name) {
    if (name.equals(findOutputCollectionName())) {
      return new LoopCollection(element, RecordKind.LOOP_OUTPUT).readJson();
    }
    byte[] value = values.findValue(name);
    if (value == null) {
      return mayBeCold(name) ? getColdValues().findValue(name) : null;
    }
    return LargeVariables.isReference(value) ? getLargeVariables().loadValue(name, value) : value;
  }

  public void setLocal(String name, byte[] value) {
    if (name.equals(findOutputCollectionName())) {
      return;
    }
    state.getBudget().chargeWork(VARIABLE_COST);
    state.getBudget().chargeVariableWrite(name, value);
    byte[] previous = values.putValue(name, value);
    if (previous != null && LargeVariables.isReference(previous)) {
      replacedLargeNames = replacedLargeNames.isEmpty() ? new ArrayList<>() : replacedLargeNames;
      replacedLargeNames.add(name);
    }
    writtenBytes += value.length;
    isChanged = true;
    if (!Arrays.equals(previous, value)) {
      element.getInstance().recordVariableChange(element, name);
    }
    VariableListener listener = element.getInstance().getVariableListener();
    if (listener != null) {
      listener.onVariableSet(element, name, value);
    }
  }

  /** Throws LimitExceededException, and sets nothing, if the scope would become too large. */
  public void setLocal(Collection<JsonVariable> variables) {
    checkRoomFor(variables);
    for (JsonVariable variable : variables) {
      setLocal(variable.name(), variable.value());
    }
  }

  /** Reverts the creation of a variable in this transaction. */
  public void removeLocal(String name) {
    values.putValue(name, null);
    VariableListener listener = element.getInstance().getVariableListener();
    if (listener != null) {
      listener.onVariableReverted(element, name);
    }
  }

  /**
   * Sets each variable in the nearest scope that defines it, or else in the process. Throws
   * LimitExceededException, and sets nothing, if a scope would become too large.
   */
  public void mergeVariables(Collection<JsonVariable> variables) {
    for (VariableScope scope = this;
        scope != null && !variables.isEmpty();
        scope = scope.findOuterScope()) {
      if (scope.mayReachLimit(variables.size())) {
        VariableScope target = scope;
        scope.checkRoomFor(
            variables.stream()
                .filter(variable -> target.equals(findMergeTarget(variable.name())))
                .toList());
      }
    }
    for (JsonVariable variable : variables) {
      findMergeTarget(variable.name()).setLocal(variable.name(), variable.value());
    }
  }

  /** Applies a client's update, which is local to this scope or merged from it. */
  public void updateVariables(List<JsonVariable> variables, boolean isLocal) {
    if (isLocal) {
      setLocal(variables);
    } else {
      mergeVariables(variables);
    }
  }

  /**
   * Re-encodes the names for {@code target}, and copies the cold variables that it reads. Their
   * cold values stay, hidden like those of volatile variables.
   */
  void migrateTo(ExecutableProcess target) {
    for (String name :
        stored.hasColdVariables ? target.getIndexTable().variableNames() : List.<String>of()) {
      byte[] value =
          !isReferenced(name) && values.findValue(name) == null
              ? getColdValues().findValue(name)
              : null;
      if (value != null) {
        values.putValue(name, value);
      }
    }
    coldValues = null;
    values.migrateTo(target);
    isChanged |= values.getEndIndex() > 0;
  }

  long getElementKey() {
    return element.getKey();
  }

  public VariableSelection selectLocal() {
    VariableSelection selection = new VariableSelection(state.getTransaction());
    addLocalVariables(selection);
    return selection;
  }

  /** Selects the visible variables among {@code names}, or all if that is empty. */
  public VariableSelection selectVisible(List<String> names) {
    VariableSelection selection = new VariableSelection(state.getTransaction());
    for (VariableScope scope = this;
        scope != null && names.isEmpty();
        scope = scope.findOuterScope()) {
      scope.addLocalVariables(selection);
    }
    for (String name : names) {
      VariableScope scope = findDefiningScope(name);
      if (scope != null) {
        selection.addVariable(name, scope);
      }
    }
    return selection;
  }

  /**
   * Returns the size of a variable of this scope without loading a large value, if that is
   * possible.
   */
  int peekSize(String name) {
    if (name.equals(findOutputCollectionName())) {
      LoopRecord loop = element.getDetails().getLoop();
      return (int) loop.getOutputBytes()
          + "null,".length() * (loop.getItemCount() - loop.getCompletedCount());
    }
    byte[] value = values.findValue(name);
    return LargeVariables.getSize(
        value == null ? requireNonNull(getColdValues().findValue(name)) : value);
  }

  /** Returns the key of a large variable's own record. */
  ByteString createLargeKey(String name) {
    return getLargeVariables().createKey(name);
  }

  /** Adds {@code size} to a reference without one. Only another change of the scope stores it. */
  void setMeasuredSize(String name, int size) {
    values.putValue(name, LargeVariables.createReference(size));
  }

  /** Returns the known size of the variable's own record, or 0. */
  int getSeparateBytes(String name) {
    byte[] value = values.findValue(name);
    return value != null && LargeVariables.isReference(value)
        ? Math.max(0, LargeVariables.getSize(value))
        : 0;
  }

  void prefetchLocal(String name) {
    if (getSeparateBytes(name) > 0) {
      getLargeVariables().prefetchValue(name);
    }
  }

  byte[] loadLocal(String name) {
    return requireNonNull(findLocal(name));
  }

  /** Writes the separate records. Must precede {@link #writeInlineVariables}. */
  void saveVariables() {
    if (!isChanged) {
      return;
    }
    for (int index = 0; index < replacedLargeNames.size(); index++) {
      String name = replacedLargeNames.get(index);
      if (isSmall(values.findValue(name))) {
        getLargeVariables().deleteValue(name);
      }
    }
    int bufferedBytes = 0;
    for (int index = 0; index < values.getEndIndex(); index++) {
      byte[] value = values.getValue(index);
      if (value != null && value.length > MAX_INLINE_VALUE_BYTES) {
        values.setValue(index, getLargeVariables().storeValue(values.getName(index), value));
      } else if (value != null && isBuffered(index)) {
        bufferedBytes += values.getName(index).length() + value.length;
      }
    }
    int volatileBytes =
        bufferedBytes > 0 && stored.hasColdVariables
            ? element
                .getDetails(ElementDetails.VOLATILE_VARIABLE_BYTES_FIELD_NUMBER)
                .getVolatileVariableBytes()
            : 0;
    if (volatileBytes > 0 && countIdleChange(volatileBytes) > MAX_VOLATILE_IDLE_COUNT) {
      flushColdValues(0);
    } else if (bufferedBytes > MAX_BUFFERED_COLD_BYTES + volatileBytes
        || isRewrittenByMessages(bufferedBytes)) {
      flushColdValues(MAX_VOLATILE_BYTES);
    }
  }

  void writeInlineVariables(RecordWriter writer) {
    if (isChanged) {
      values.writeSection(writer);
    } else {
      writer.writeSection(stored.variables);
    }
  }

  void deleteRecords() {
    for (String name : replacedLargeNames) {
      getLargeVariables().deleteValue(name);
    }
    for (int index = 0; index < values.getEndIndex(); index++) {
      byte[] value = values.getValue(index);
      if (value != null && LargeVariables.isReference(value)) {
        getLargeVariables().deleteValue(values.getName(index));
      }
    }
    if (stored.hasColdVariables) {
      state.getTransaction().delete(RecordKind.COLD_VARIABLES.createKey(element.getKey()));
    }
  }

  /**
   * Returns whether each message would rewrite many of {@code bufferedBytes} without changing them.
   * Only the first flush of a scope qualifies, because it needs no read.
   */
  private boolean isRewrittenByMessages(int bufferedBytes) {
    long idleBytes = bufferedBytes - (stored.variables.isEmpty() ? 0 : writtenBytes);
    return idleBytes > MAX_IDLE_COLD_BYTES
        && !stored.hasColdVariables
        && element.isRoot()
        && element.getInstance().getLoadedSubscriptions().stream()
            .anyMatch(Subscription::isForMessages);
  }

  /** Returns the number of consecutive changes that wrote far less than {@code volatileBytes}. */
  private int countIdleChange(int volatileBytes) {
    int previousCount = element.getDetails().getVolatileIdleCount();
    int idleCount = writtenBytes < volatileBytes / 4 ? previousCount + 1 : 0;
    if (idleCount != previousCount) {
      element.editDetails().setVolatileIdleCount(idleCount);
    }
    return idleCount;
  }

  /** Keeps up to {@code maxVolatileBytes} inline of the values that replace a different one. */
  private void flushColdValues(int maxVolatileBytes) {
    VariableTable cold = getColdValues();
    int volatileBytes = 0;
    boolean isColdChanged = false;
    for (int index = 0; index < values.getEndIndex(); index++) {
      if (!isBuffered(index)) {
        continue;
      }
      String name = values.getName(index);
      byte[] value = requireNonNull(values.getValue(index));
      byte[] previous = cold.findValue(name);
      boolean isUnchanged = Arrays.equals(previous, value);
      int sizeBytes = name.length() + value.length;
      if (previous != null && !isUnchanged && volatileBytes + sizeBytes <= maxVolatileBytes) {
        volatileBytes += sizeBytes;
      } else {
        values.setValue(index, null);
        cold.putValue(name, value);
        isColdChanged |= !isUnchanged;
      }
    }
    if (volatileBytes != element.getDetails().getVolatileVariableBytes()) {
      element.editDetails().setVolatileVariableBytes(volatileBytes).clearVolatileIdleCount();
    }
    if (isColdChanged) {
      putColdValues(cold);
    }
  }

  private void putColdValues(VariableTable cold) {
    ByteString key = RecordKind.COLD_VARIABLES.createKey(element.getKey());
    state
        .getTransaction()
        .put(key, cold.packVariables(state.getTransaction().getFeatureLevel()).asByteString());
    stored.hasColdVariables = true;
    if (cold.getVariableCount() > ScopeSize.SAFE_COUNT) {
      element.editDetails().setHasManyColdVariables(true);
    }
  }

  private void addLocalVariables(VariableSelection selection) {
    addVariables(selection, values);
    if (stored.hasColdVariables) {
      addVariables(selection, getColdValues());
    }
    String outputCollectionName = findOutputCollectionName();
    if (outputCollectionName != null) {
      selection.addVariable(outputCollectionName, this);
    }
  }

  private void addVariables(VariableSelection selection, VariableTable table) {
    for (int index = 0; index < table.getEndIndex(); index++) {
      if (table.getValue(index) != null) {
        selection.addVariable(table.getName(index), this);
      }
    }
  }

  /** Decides without a cold read, which the usual message must not need. */
  private boolean mayReachLimit(int addedCount) {
    return values.getVariableCount() + addedCount > ScopeSize.SAFE_COUNT
        || (stored.hasColdVariables
            && element
                .getDetails(ElementDetails.HAS_MANY_COLD_VARIABLES_FIELD_NUMBER)
                .getHasManyColdVariables());
  }

  private void checkRoomFor(Collection<JsonVariable> variables) {
    if (!variables.isEmpty() && mayReachLimit(variables.size())) {
      Map<String, byte[]> all = new HashMap<>();
      getColdValues().copyTo(all);
      values.copyTo(all);
      ScopeSize before = ScopeSize.measureVariables(all);
      variables.forEach(variable -> all.put(variable.name(), variable.value()));
      state.getBudget().chargeWork((long) VARIABLE_COST * all.size());
      ScopeSize.measureVariables(all).checkGrowthFrom(before, element);
    }
  }

  private @Nullable VariableScope findDefiningScope(String name) {
    VariableScope scope = this;
    while (scope != null && !scope.definesVariable(name)) {
      scope = scope.findOuterScope();
    }
    return scope;
  }

  private VariableScope findMergeTarget(String name) {
    VariableScope scope = this;
    while (!scope.element.isProcess() && !scope.definesVariable(name)) {
      scope = requireNonNull(scope.findOuterScope());
    }
    return scope;
  }

  private VariableTable unpackVariables(RecordSection packed) {
    VariableTable unpacked = new VariableTable(packed, element.getDefinition().process());
    state.getBudget().chargeWork((long) VARIABLE_COST * unpacked.getVariableCount());
    return unpacked;
  }

  private VariableTable getColdValues() {
    if (coldValues == null) {
      RecordSection packed = RecordSection.EMPTY;
      if (stored.hasColdVariables) {
        ByteString key = RecordKind.COLD_VARIABLES.createKey(element.getKey());
        packed = RecordSection.of(requireNonNull(state.getTransaction().get(key)));
      }
      coldValues = unpackVariables(packed);
    }
    return coldValues;
  }

  /** Skips the scopes that certainly define no variable, apart from the process. */
  private @Nullable VariableScope findOuterScope() {
    return element.isProcess() ? null : element.getParent().getVisibleVariables();
  }

  public boolean definesVariable(String name) {
    return values.findValue(name) != null || definesSeparately(name);
  }

  /** Returns whether {@code name} is the output collection or a cold variable. */
  private boolean definesSeparately(String name) {
    return name.equals(findOutputCollectionName())
        || (mayBeCold(name) && getColdValues().findValue(name) != null);
  }

  /** The variable exists once the body has evaluated its input collection. */
  private @Nullable String findOutputCollectionName() {
    return isLoopBody && element.getDetails().hasLoop()
        ? ((MultiInstanceBody) element.getNode()).getLoop().outputCollection()
        : null;
  }

  private boolean mayBeCold(String name) {
    return stored.hasColdVariables && !isReferenced(name);
  }

  private boolean isReferenced(String name) {
    return element.getDefinition().process().getReferencedVariableIndex(name) >= 0;
  }

  private boolean isBuffered(int index) {
    return isSmall(values.getValue(index)) && !values.isReferenced(index);
  }

  static boolean isSmall(byte @Nullable [] value) {
    return value != null
        && !LargeVariables.isReference(value)
        && value.length <= MAX_INLINE_VALUE_BYTES;
  }

  private LargeVariables getLargeVariables() {
    if (largeVariables == null) {
      largeVariables = new LargeVariables(state, element.getKey());
    }
    return largeVariables;
  }
}
