package io.tierflow.engine.state;

import io.tierflow.bpmn.expression.LimitExceededException;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.engine.Transaction;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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

  /**
   * Returns all variables. Throws LimitExceededException if their JSON exceeds {@code maxBytes}.
   */
  public List<JsonVariable> loadAll(int maxBytes) {
    long byteCount = 0;
    for (Map.Entry<String, VariableScope> entry : scopeByName.entrySet()) {
      byteCount +=
          getOverheadBytes(entry.getKey()) + Math.max(0, entry.getValue().peekSize(entry.getKey()));
    }
    for (Map.Entry<String, VariableScope> entry : scopeByName.entrySet()) {
      if (byteCount <= maxBytes
          && entry.getValue().peekSize(entry.getKey()) == LargeVariables.UNKNOWN_SIZE) {
        byteCount += entry.getValue().loadLocal(entry.getKey()).length;
      }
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
    long byteCount = 0;
    for (var entries = scopeByName.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<String, VariableScope> entry = entries.next();
      int size = entry.getValue().peekSize(entry.getKey());
      if (size == LargeVariables.UNKNOWN_SIZE
          && transaction.getWorkMeter().getReadBytes() < MAX_PASSED_BYTES) {
        size = entry.getValue().loadLocal(entry.getKey()).length;
      }
      long total = byteCount + getOverheadBytes(entry.getKey()) + size;
      if (size == LargeVariables.UNKNOWN_SIZE || total > maxBytes) {
        entries.remove();
      } else {
        byteCount = total;
      }
    }
    return loadVariables();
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
