package io.tierflow.engine.execution;

/** The causes of incidents. The names are part of the client API. */
public enum ErrorType {
  IO_MAPPING_ERROR,
  CONDITION_ERROR,
  EXTRACT_VALUE_ERROR,
  CALLED_ELEMENT_ERROR,
  CALLED_DECISION_ERROR,
  DECISION_EVALUATION_ERROR,
  UNHANDLED_ERROR_EVENT,
  JOB_NO_RETRIES,
  MESSAGE_SIZE_EXCEEDED,
  UNKNOWN
}
