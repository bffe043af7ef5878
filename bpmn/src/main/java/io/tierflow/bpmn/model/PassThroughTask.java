package io.tierflow.bpmn.model;

/** A manual or undefined task, which completes at once. */
public final class PassThroughTask extends Activity {
  PassThroughTask(ElementHeader header) {
    super(header);
  }
}
