package io.tierflow.bpmn.xml;

/** A problem in a model, before the resource name is added. */
public final class ModelException extends Exception {
  public ModelException(String message) {
    super(message);
  }
}
