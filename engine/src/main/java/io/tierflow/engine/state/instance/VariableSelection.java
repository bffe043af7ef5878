package io.tierflow.engine.state.instance;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.expression.LimitExceededException;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.engine.api.Transaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Variables that are to leave their scopes together. Their sizes are checked before they are
 * loaded.
 */
public final class VariableSelection {
  /** The most that a step passes from one scope to another, as a call activity does. */
  public static final int MAX_PASSED_BYTES = 8 << 20;

  /** Two quotes, a colon and a comma. */
  private static final int PUNCTUATION_BYTES = 4;

  private final Transaction transaction;

  /** The scope that defines each selected variable. */
  private final Map<String, VariableScope> scopeByName = new LinkedHashMap<>();

  VariableSelection(Transaction transaction) {
    this.transaction = transaction;
  }

  /** Has no effect if an inner scope has added {@code name}. */
  void addVariable(String name, VariableScope scope) {
    scopeByName.putIfAbsent(name, scope);
  }

  public Set<String> getNames() {
    return Collections.unmodifiableSet(scopeByName.keySet());
  }

  /** Returns the key of the element that defines the selected variable {@code name}. */
  public long getScopeKey(String name) {
    return requireNonNull(scopeByName.get(name)).getElementKey();
  }

  public int getVariableCount() {
    return scopeByName.size();
  }

  /**
   * Returns all variables. Throws LimitExceededException if their JSON exceeds {@code maxBytes}.
   */
  public List<JsonVariable> loadAll(int maxBytes) {
    measureUnknownSizes();
    long byteCount = 0;
    for (Map.Entry<String, VariableScope> entry : scopeByName.entrySet()) {
      byteCount += getOverheadBytes(entry.getKey()) + entry.getValue().peekSize(entry.getKey());
    }
    if (byteCount > maxBytes) {
      throw new LimitExceededException(
          "the variables have at least %d bytes, and the limit is %d"
              .formatted(byteCount, maxBytes));
    }
    return loadVariables();
  }

  /**
   * Returns the variables in order, without each that would make their JSON exceed {@code
   * maxBytes}.
   */
  public List<JsonVariable> loadFitting(int maxBytes) {
    measureUnknownSizes();
    long byteCount = 0;
    for (var entries = scopeByName.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<String, VariableScope> entry = entries.next();
      int size = entry.getValue().peekSize(entry.getKey());
      long total = byteCount + getOverheadBytes(entry.getKey()) + size;
      if (total > maxBytes) {
        entries.remove();
      } else {
        byteCount = total;
      }
    }
    return loadVariables();
  }

  /** Loading such values instead could exceed every limit before one is known to fit. */
  private void measureUnknownSizes() {
    List<String> names = new ArrayList<>(0);
    List<ByteString> keys = new ArrayList<>(0);
    scopeByName.forEach((name, scope) -> {
      if (scope.peekSize(name) == LargeVariables.UNKNOWN_SIZE) {
        names.add(name);
        keys.add(scope.createLargeKey(name));
      }
    });
    List<Integer> sizes = keys.isEmpty() ? List.of() : transaction.measureRecords(keys);
    for (int index = 0; index < sizes.size(); index++) {
      String name = names.get(index);
      requireNonNull(scopeByName.get(name)).setMeasuredSize(name, sizes.get(index));
    }
  }

  private List<JsonVariable> loadVariables() {
    long largeBytes = 0;
    for (Map.Entry<String, VariableScope> entry : scopeByName.entrySet()) {
      largeBytes += entry.getValue().getSeparateBytes(entry.getKey());
    }
    if (largeBytes > 0) {
      transaction.reserveMemory(largeBytes);
      scopeByName.forEach((name, scope) -> scope.prefetchLocal(name));
    }
    List<JsonVariable> variables = new ArrayList<>(scopeByName.size());
    for (Map.Entry<String, VariableScope> entry : scopeByName.entrySet()) {
      byte[] value = entry.getValue().loadLocal(entry.getKey());
      transaction.getWorkMeter().addWork(VariableScope.VARIABLE_COST);
      transaction.getWorkMeter().addCopy(value.length);
      variables.add(new JsonVariable(entry.getKey(), value));
    }
    return variables;
  }

  /** Returns an upper bound for the name as JSON, which is exact for printable ASCII. */
  private static int getOverheadBytes(String name) {
    int byteCount = PUNCTUATION_BYTES;
    for (int index = 0; index < name.length(); index++) {
      char unit = name.charAt(index);
      if (unit < ' ') {
        byteCount += "\\u0000".length();
      } else if (unit > '~') {
        byteCount += 3;
      } else {
        byteCount += unit == '"' || unit == '\\' ? 2 : 1;
      }
    }
    return byteCount;
  }
}
