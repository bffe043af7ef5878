package io.tierflow.bpmn.model;

import org.jspecify.annotations.Nullable;

/**
 * An execution listener or a task listener. It runs as a child of its owner, which is its flow
 * scope and whose id it shares, so its job has a key, a lease and an incident of its own.
 */
public final class Listener extends FlowNode {
  /** The values of {@code eventType}. All but the first two belong to user tasks. */
  public enum Event {
    START,
    END,
    CREATING,
    ASSIGNING,
    UPDATING,
    COMPLETING;

    public boolean isTaskEvent() {
      return this != START && this != END;
    }
  }

  private final Event event;
  private final JobDefinition job;
  @Nullable Listener next;

  Listener(ElementHeader header, Event event, JobDefinition job) {
    super(header);
    this.event = event;
    this.job = job;
  }

  public Event getEvent() {
    return event;
  }

  public JobDefinition getJob() {
    return job;
  }

  /** Returns the owner's following listener for the same event, or null. */
  public @Nullable Listener getNext() {
    return next;
  }
}
