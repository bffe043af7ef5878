package io.tierflow.bpmn;

import java.util.List;

/** A resource cannot be deployed. Each problem names the line or the element. */
public final class InvalidModelException extends Exception {
  private final List<String> problems;

  public InvalidModelException(String resourceName, String problem) {
    this(resourceName, List.of(problem));
  }

  public InvalidModelException(String resourceName, List<String> problems) {
    super("Resource '" + resourceName + "' is invalid: " + String.join("; ", problems));
    this.problems = problems;
  }

  /** Returns all causes, without the resource's name. */
  public List<String> getProblems() {
    return problems;
  }
}
