package io.tierflow.bpmn;

/** A resource cannot be deployed. The message names the resource and the line or the element. */
public final class InvalidModelException extends Exception {
  public InvalidModelException(String resourceName, String problem) {
    super("Resource '" + resourceName + "' is invalid: " + problem);
  }
}
