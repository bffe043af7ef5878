package io.tierflow.engine.state.instance;

import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.engine.codec.SlotCommandTimes;
import io.tierflow.engine.schema.FiredEvent;
import io.tierflow.engine.schema.InstanceAttributes;

/**
 * The logical time of an instance: the latest event time among the inputs that it has applied. A
 * call's event time is its arrival, a timer's is its due time, and a delivery's is its match time.
 * All are slot times. See journal/instance-clock.md.
 *
 * <p>A delayed delivery can follow an input with a later event time. Its steps are then
 * <em>late</em>: they count from their own event time, so the delay does not change which messages
 * their waits take.
 */
public final class InstanceClock {
  private static final int MIN_FEATURE_LEVEL = 5;

  /**
   * No rule can tell whether a cycle ends, and an endless one must not hold inputs and signals for
   * ever. So an event repeats at most this often at one logical time. Its token may keep an earlier
   * time: see {@link #getTokenDelayMillis}.
   */
  private static final int MAX_REPETITION_COUNT = 50;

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

  /** Returns whether the feature level permits late steps, and the records that they need. */
  public boolean supportsLateSteps() {
    return instance.getState().getTransaction().getFeatureLevel() >= MIN_FEATURE_LEVEL;
  }

  public boolean isStepLate() {
    return instance.getAttributes().getStepMillis() != 0;
  }

  /** Returns the time from which the present steps count. */
  public long getStepMillis() {
    return isStepLate() ? instance.getAttributes().getStepMillis() : getMillis();
  }

  /** Sets the time of a new instance, before its first step. */
  public void startAt(long eventMillis) {
    instance.logicalMillis = Math.min(eventMillis, nowMillis);
  }

  /** Must precede the steps of a call, which follow all earlier inputs. */
  public void advanceTo(long eventMillis) {
    endStep();
    long millis = Math.min(eventMillis, nowMillis);
    if (millis > instance.logicalMillis) {
      instance.logicalMillis = millis;
      if (instance.getAttributes().getFiredEventsCount() > 0) {
        instance.editAttributes().clearFiredEvents();
      }
    }
  }

  /** Must precede the steps of any other input, which count from {@code eventMillis}. */
  public void beginStep(long eventMillis) {
    advanceTo(eventMillis);
    if (eventMillis < instance.logicalMillis && supportsLateSteps()) {
      instance.editAttributes().setStepMillis(eventMillis);
    }
  }

  /**
   * Like {@link #beginStep}, for an event that may have no time of its own. Counts its firing.
   *
   * @param tokenDelayMillis by how much the token's time preceded {@code eventMillis}
   */
  public void beginRepeatableStep(
      long eventMillis, long tokenDelayMillis, Element owner, int eventIndex) {
    // A cycle that has reached the limit advances the clock with each further repetition.
    boolean isAtLimit = isAtRepetitionLimit(owner, eventIndex);
    int unchangedCount =
        hasFired(owner, eventIndex) ? getFiredEvent(owner, eventIndex).getUnchangedCount() : 0;
    advanceTo(eventMillis);
    beginStep(eventMillis - tokenDelayMillis);
    int index = findFiredIndex(owner, eventIndex);
    InstanceAttributes.Builder attributes = instance.editAttributes();
    FiredEvent.Builder fired =
        index < 0
            ? attributes
                .addFiredEventsBuilder()
                .setDefinitionKey(owner.getDefinition().getKey())
                .setEventIndex(eventIndex)
            : attributes.getFiredEventsBuilder(index);
    if (isAtLimit) {
      fired.setRepetitionCount(getMaxRepetitionCount());
    } else if (index >= 0) {
      fired.setRepetitionCount(fired.getRepetitionCount() + 1);
    }
    if (supportsLateSteps()) {
      fired
          .setOwnerKey(owner.getKey())
          .setTokenDelayMillis(tokenDelayMillis)
          .setUnchangedCount(Math.min(unchangedCount + 1, MAX_REPETITION_COUNT));
    }
  }

  /** Notes a new value of a variable in {@code scope}, which may end a cycle inside that scope. */
  void recordVariableChange(Element scope) {
    for (int index = 0; index < instance.getAttributes().getFiredEventsCount(); index++) {
      if (scope.getKey() <= instance.getAttributes().getFiredEventsOrBuilder(index).getOwnerKey()) {
        instance.editAttributes().getFiredEventsBuilder(index).clearUnchangedCount();
      }
    }
  }

  /** Must follow the last step of an input. */
  public void endStep() {
    if (isStepLate()) {
      instance.editAttributes().clearStepMillis();
    }
  }

  public boolean hasFired(Element owner, int eventIndex) {
    return findFiredIndex(owner, eventIndex) >= 0;
  }

  /** Returns whether the event's next firing must advance the clock to the real time. */
  public boolean isAtRepetitionLimit(Element owner, int eventIndex) {
    int index = findFiredIndex(owner, eventIndex);
    return index >= 0
        && instance.getAttributes().getFiredEvents(index).getRepetitionCount()
            >= getMaxRepetitionCount();
  }

  /**
   * Returns by how much the token's time precedes the next firing of an event at its limit. A
   * repetition takes its real duration, unless that reaches the tolerance and so contains a delay.
   * A cycle that changes no variable can be ended only by an input or by the real time, so its
   * token has the real time.
   *
   * @param lagMillis the real time of that firing minus the token's time
   */
  public long getTokenDelayMillis(Element owner, int eventIndex, long lagMillis) {
    FiredEvent fired = getFiredEvent(owner, eventIndex);
    if (repeatsForNextItem(owner, fired.getOwnerKey())) {
      return lagMillis;
    }
    if (!supportsLateSteps() || fired.getUnchangedCount() >= MAX_REPETITION_COUNT) {
      return 0;
    }
    return lagMillis - fired.getTokenDelayMillis() < SlotCommandTimes.TOLERANCE_MILLIS
        ? Math.min(lagMillis, fired.getTokenDelayMillis())
        : lagMillis;
  }

  /**
   * Returns whether an event repeats for a new item of a multi-instance that was active at its last
   * firing, whose element had {@code lastKey}. That can happen only finitely often.
   */
  private static boolean repeatsForNextItem(Element owner, long lastKey) {
    for (Element item = owner; !item.isRoot() && item.getKey() > lastKey; item = item.getParent()) {
      Element parent = item.getParent();
      if (parent.getNode() instanceof MultiInstanceBody && parent.getKey() < lastKey) {
        return true;
      }
    }
    return false;
  }

  private int getMaxRepetitionCount() {
    return supportsLateSteps() ? MAX_REPETITION_COUNT : 0;
  }

  private FiredEvent getFiredEvent(Element owner, int eventIndex) {
    return instance.getAttributes().getFiredEvents(findFiredIndex(owner, eventIndex));
  }

  private int findFiredIndex(Element owner, int eventIndex) {
    for (int index = 0; index < instance.getAttributes().getFiredEventsCount(); index++) {
      FiredEvent fired = instance.getAttributes().getFiredEvents(index);
      if (fired.getEventIndex() == eventIndex
          && fired.getDefinitionKey() == owner.getDefinition().getKey()) {
        return index;
      }
    }
    return -1;
  }
}
