package io.tierflow.bpmn.model;

import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.VariableLookup;

/** The headers of a user task. */
record UserTaskProperties(String headersJson) {
  String evaluateHeadersJson(VariableLookup lookup, long nowMillis) throws EvaluationException {
    return headersJson;
  }
}
