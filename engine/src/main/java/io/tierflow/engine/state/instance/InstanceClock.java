package io.tierflow.engine.state.instance;

import io.tierflow.engine.schema.FiredEvent;

/**
 * The logical time of an instance: the latest event time among the inputs that it has applied. Each
 * wait begins at that time, so a delay of an input does not change which messages its waits take. A
 * call's event time is its arrival, a timer's is its due time, and a delivery's is its match time.
 * All are slot times. See journal/instance-clock.md.
 */
public final class InstanceClock {
  private final Instance instance;
  private final long nowMillis;

  InstanceClock(Instance instance, long nowMillis) {
    this.instance = instance;
    this.nowMillis = nowMillis;
  }

  /** An instance of record version 3 or earlier has the transaction's time until its next input. */
  public long getMillis() {
    return instance.logicalMillis == 0 ? nowMillis : instance.logicalMillis;
  }

  /** Sets the time of a new instance, before its first step. */
  public void startAt(long eventMillis) {
    instance.logicalMillis = Math.min(eventMillis, nowMillis);
  }

  /** Must precede the steps of each input that changes the instance. */
  public void advanceTo(long eventMillis) {
    long millis = Math.min(eventMillis, nowMillis);
    if (millis > instance.logicalMillis) {
      instance.logicalMillis = millis;
      if (instance.getAttributes().getFiredEventsCount() > 0) {
        instance.editAttributes().clearFiredEvents();
      }
    }
  }

  /** Notes that an event without a time of its own has occurred at the present logical time. */
  public void recordFiring(Element owner, int eventIndex) {
    if (!hasFired(owner, eventIndex)) {
      instance.editAttributes().addFiredEvents(createFiredEvent(owner, eventIndex));
    }
  }

  public boolean hasFired(Element owner, int eventIndex) {
    return instance
        .getAttributes()
        .getFiredEventsList()
        .contains(createFiredEvent(owner, eventIndex));
  }

  private static FiredEvent createFiredEvent(Element owner, int eventIndex) {
    return FiredEvent.newBuilder()
        .setDefinitionKey(owner.getDefinition().getKey())
        .setEventIndex(eventIndex)
        .build();
  }
}
