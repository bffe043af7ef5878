package io.tierflow.audit.checker;

import io.tierflow.audit.history.BatchItem;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Outcome;
import io.tierflow.audit.history.Step;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Compares the instances of batch.bpmn before each batch, and whenever that batch has stopped. */
final class BatchChecks {
  private final CaseHistory history;
  private final Report report;

  /** By instance key: the latest read. An ended instance has the default value. */
  private final Map<Long, BatchItem> items = new HashMap<>();

  /** The value of {@link #items} at the creation of the current batch. */
  private Map<Long, BatchItem> coveredItems = Map.of();

  BatchChecks(CaseHistory history, Report report) {
    this.history = history;
    this.report = report;
  }

  void checkBatches() {
    List<Event> answers = history.findFirstAnswers();
    Event creation = Event.getDefaultInstance();
    for (int index = 0; index < answers.size(); index++) {
      Event answer = answers.get(index);
      List<Event> laterAnswers = answers.subList(index + 1, answers.size());
      if (RejectionChecks.isRejection(answer) && answer.getKind() != Kind.READ_BATCH_ITEM) {
        report.addCheck(Promise.TRUE_REJECTION, isLateSuspension(answer), "rejected", answer);
      } else if (answer.getKind() == Kind.READ_BATCH_ITEM) {
        items.put(answer.getInstanceKey(), answer.getBatchItem());
      } else if (answer.getKind() == Kind.CREATE_BATCH) {
        creation = answer;
        coveredItems = Map.copyOf(items);
        checkEnd(creation, laterAnswers);
      } else if (answer.getKind() == Kind.READ_BATCH && !answer.getDetail().equals("ACTIVE")) {
        checkStop(
            creation,
            answer,
            laterAnswers.stream()
                .takeWhile(read -> read.getKind() == Kind.READ_BATCH_ITEM)
                .toList());
      }
    }
  }

  /** A batch can end before its suspension arrives. */
  private static boolean isLateSuspension(Event rejection) {
    return rejection.getKind() == Kind.SUSPEND_BATCH && rejection.getOutcome() == Outcome.REJECTED;
  }

  private void checkEnd(Event creation, List<Event> laterAnswers) {
    boolean hasCompleted =
        laterAnswers.stream()
            .takeWhile(answer -> answer.getKind() != Kind.CREATE_BATCH)
            .anyMatch(answer ->
                answer.getKind() == Kind.READ_BATCH && answer.getDetail().equals("COMPLETED"));
    report.addCheck(Promise.BATCH_ONCE, hasCompleted, "the batch did not complete", creation);
  }

  private void checkStop(Event creation, Event batch, List<Event> reads) {
    int changedCount = 0;
    for (Event read : reads) {
      BatchItem before = coveredItems.get(read.getInstanceKey());
      BatchItem after = read.getBatchItem();
      boolean isExpected;
      if (before == null) {
        isExpected =
            after.getVisitCount() == 1 && Objects.equals(after, items.get(read.getInstanceKey()));
      } else if (after.equals(before)) {
        // A migration skips the instances that are in its target already.
        isExpected =
            batch.getDetail().equals("SUSPENDED") || isAppliedOnce(creation, before, after);
      } else {
        changedCount++;
        isExpected = isAppliedOnce(creation, before, after);
      }
      report.addCheck(
          Promise.BATCH_ONCE,
          isExpected,
          "after batch %d, which is %s".formatted(creation.getKey(), batch.getDetail()),
          read);
    }
    report.addCheck(
        Promise.BATCH_COUNTS,
        batch.getCompletedCount() == changedCount,
        changedCount + " instances have changed",
        batch);
  }

  private static boolean isAppliedOnce(Event creation, BatchItem before, BatchItem after) {
    if (creation.getStep() == Step.BATCH_CANCEL) {
      return after.equals(BatchItem.getDefaultInstance());
    }
    if (creation.getStep() == Step.BATCH_MIGRATE) {
      return after.equals(before.toBuilder().mergeFrom(creation.getBatchItem()).build());
    }
    int addedVisitCount = creation.getStep() == Step.BATCH_MODIFY ? 1 : 0;
    return after.getVisitCount() == before.getVisitCount() + addedVisitCount
        && after.getDefinitionKey() == before.getDefinitionKey()
        && after.getIncidentKey() != before.getIncidentKey()
        && after.getIncidentKey() != 0;
  }
}
