package io.tierflow.bpmn.model;

/** A task that waits for a message. */
public final class ReceiveTask extends Activity {
  private final EventDefinition.Message message;

  ReceiveTask(ElementHeader header, EventDefinition.Message message) {
    super(header);
    this.message = message;
  }

  public EventDefinition.Message getMessage() {
    return message;
  }
}
