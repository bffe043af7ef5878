package io.tierflow.engine.state.instance;

import io.tierflow.bpmn.expression.LimitExceededException;
import io.tierflow.bpmn.json.JsonDocuments;
import java.util.Map;

/**
 * The part of a scope's variables that is loaded as a whole: all names, and the small values.
 *
 * @param byteCount counts one byte for each character of a name
 */
record ScopeSize(int variableCount, long byteCount) {
  /** Above the size of one request, so that any variable document fits into an empty scope. */
  static final int MAX_BYTES = 5 << 20;

  /** A scope cannot reach a limit with this many variables in its record and as many cold ones. */
  static final int SAFE_COUNT = 1_000;

  static ScopeSize measureVariables(Map<String, byte[]> values) {
    long byteCount = 0;
    for (Map.Entry<String, byte[]> variable : values.entrySet()) {
      byte[] value = variable.getValue();
      byteCount += variable.getKey().length() + (VariableScope.isSmall(value) ? value.length : 0);
    }
    return new ScopeSize(values.size(), byteCount);
  }

  /**
   * Throws LimitExceededException. A scope that version 0.1.0 let grow further may keep its size.
   */
  void checkGrowthFrom(ScopeSize before, Element scope) {
    if (variableCount > Math.max(before.variableCount, JsonDocuments.MAX_VARIABLE_COUNT)) {
      throw new LimitExceededException(
          "%s would have %d variables, and the limit is %d"
              .formatted(scope, variableCount, JsonDocuments.MAX_VARIABLE_COUNT));
    }
    if (byteCount > Math.max(before.byteCount, MAX_BYTES)) {
      throw new LimitExceededException(
          "%s would have %d bytes in variable names and values of up to 1 KiB, and the limit is %d"
              .formatted(scope, byteCount, MAX_BYTES));
    }
  }
}
