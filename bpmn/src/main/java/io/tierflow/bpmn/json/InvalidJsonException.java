package io.tierflow.bpmn.json;

/** A JSON document is malformed or exceeds a limit. The message never quotes its content. */
public final class InvalidJsonException extends Exception {
  InvalidJsonException(String message) {
    super(message);
  }
}
