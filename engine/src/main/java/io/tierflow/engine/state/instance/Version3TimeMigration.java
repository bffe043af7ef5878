package io.tierflow.engine.state.instance;

import io.tierflow.engine.schema.ElementDetails;
import io.tierflow.engine.schema.ElementDetailsOrBuilder;
import io.tierflow.engine.schema.InstanceAttributes;
import io.tierflow.engine.schema.StepQueueRecord;
import io.tierflow.engine.schema.TimerRecord;

/**
 * Converts the times in records of version 3 and earlier, which had no {@link InstanceClock}. A
 * timer's step stored its time in the field that is now {@code logical_millis}.
 */
final class Version3TimeMigration {
  private Version3TimeMigration() {}

  /** Stored steps counted from the start of their run, unless that was an endless loop. */
  static void migrateAttributes(InstanceAttributes.Builder attributes) {
    if (attributes.getStepQueue().getLegacyStartMillis() == 0) {
      return;
    }
    StepQueueRecord.Builder stepQueue = attributes.getStepQueueBuilder();
    if (attributes.getLogicalMillis() == 0 && !stepQueue.getLegacyIsEndless()) {
      attributes.setLogicalMillis(stepQueue.getLegacyStartMillis());
    }
    stepQueue.clearLegacyStartMillis().clearLegacyIsEndless();
  }

  /**
   * Advances the clock of {@code instance} to the times of the earlier inputs that {@code details}
   * names. A step reads an element's details before it begins a wait that those times bounded.
   */
  static ElementDetailsOrBuilder migrateDetails(Instance instance, ElementDetails details) {
    long inputMillis = Math.max(details.getLegacyMinStartMillis(), details.getLegacyMinEndMillis());
    for (int index = 0; index < details.getLegacyJoinArrivalsCount(); index++) {
      inputMillis = Math.max(inputMillis, details.getLegacyJoinArrivals(index).getMillis());
    }
    if (inputMillis == 0 && !hasLateStartedTimer(details)) {
      return details;
    }
    instance.getClock().advanceTo(inputMillis);
    ElementDetails.Builder migrated = details.toBuilder();
    if (instance.getClock().supportsLateSteps()) {
      migrated
          .setTokenMillis(details.getLegacyMinStartMillis())
          .setLatestCompletionMillis(details.getLegacyMinEndMillis());
    }
    for (TimerRecord.Builder timer : migrated.getTimersBuilderList()) {
      if (timer.getLegacyIsStartedLate()) {
        timer.setStartDelayMillis(timer.getOverdueMillis()).clearLegacyIsStartedLate();
      }
    }
    return migrated.clearLegacyMinStartMillis().clearLegacyMinEndMillis().clearLegacyJoinArrivals();
  }

  private static boolean hasLateStartedTimer(ElementDetails details) {
    for (int index = 0; index < details.getTimersCount(); index++) {
      if (details.getTimers(index).getLegacyIsStartedLate()) {
        return true;
      }
    }
    return false;
  }
}
