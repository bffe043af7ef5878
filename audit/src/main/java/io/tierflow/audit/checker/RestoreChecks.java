package io.tierflow.audit.checker;

import static io.tierflow.audit.checker.CaseHistory.filterEvents;
import static io.tierflow.audit.checker.CaseHistory.isAcknowledgedBefore;
import static io.tierflow.audit.checker.CaseHistory.mayBeAppliedBefore;

import io.tierflow.audit.history.BackupWindow;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Outcome;
import io.tierflow.audit.history.State;
import io.tierflow.audit.history.Step;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Compares what a restored cluster has of a case with the original recording of that case. */
record RestoreChecks(
    CaseHistory original, CaseHistory restored, BackupWindow backup, Report report) {
  void checkCase() {
    restored.getEvents(Kind.READ_ASSIGNEE).stream()
        .filter(CaseHistory::isAnswer)
        .forEach(this::checkUserTask);
    List<Event> reads = restored.getEvents(Kind.READ);
    if (reads.isEmpty()) {
      return;
    }
    Event firstRead =
        reads.stream()
            .filter(read -> read.getOutcome() != Outcome.UNKNOWN)
            .findFirst()
            .orElse(reads.getLast());
    checkExistence(firstRead);
    if (firstRead.hasState()) {
      checkRestoredState(firstRead);
      checkRepeats(firstRead.getInstanceKey());
      Optional<Event> lastJob = restored.getEvents(Kind.DELIVERY, Step.CLOSE).stream().findFirst();
      addCheck(
          Promise.RESTORE_CONTINUES,
          lastJob.isPresent() && reads.getLast().getOutcome() == Outcome.NOT_FOUND,
          "no end was seen",
          reads.getLast());
      lastJob.ifPresent(this::checkFinalState);
    }
  }

  private void checkUserTask(Event read) {
    List<Event> completions = original.getEvents(Kind.COMPLETE_USER_TASK);
    List<Integer> winners = TaskChecks.findAcknowledgedClaims(original);
    if (isAcknowledgedBefore(completions, backup.startMicros())) {
      addCheck(Promise.BACKUP_COMPLETE, read.getOutcome() == Outcome.NOT_FOUND, "open", read);
    } else if (isAcknowledgedBefore(original.getEvents(Kind.CLAIM), backup.startMicros())
        && !mayBeAppliedBefore(completions, backup.endMicros())) {
      addCheck(
          Promise.BACKUP_COMPLETE,
          winners.contains((int) read.getKey()),
          "the acknowledged claims are " + winners,
          read);
    }
  }

  private void checkExistence(Event read) {
    boolean isAbsent = read.getOutcome() == Outcome.NOT_FOUND;
    if (!mayBeAppliedBefore(original.getCreations(), backup.endMicros())) {
      addCheck(Promise.BACKUP_CONSISTENT, isAbsent, "created after the backup", read);
    } else if (isAcknowledgedBefore(
            original.getEvents(Kind.COMPLETE, Step.CLOSE), backup.startMicros())
        || isAcknowledgedBefore(original.getEvents(Kind.CANCEL), backup.startMicros())) {
      addCheck(Promise.BACKUP_COMPLETE, isAbsent, "ended before the backup", read);
    } else if ((isAcknowledgedBefore(original.getCreations(), backup.startMicros())
            || isAcknowledgedBefore(original.getObservations(), backup.startMicros()))
        && !original.mayHaveEndedBefore(backup.endMicros())) {
      addCheck(Promise.BACKUP_COMPLETE, read.hasState(), "ran throughout the backup", read);
    }
  }

  /** No worker has run yet, so only buffered messages can have changed the state. */
  private void checkRestoredState(Event read) {
    State state = read.getState();
    for (Event event : original.getEvents()) {
      if (CaseHistory.isAcknowledged(event) && event.getEndMicros() < backup.startMicros()) {
        if (event.hasState()) {
          addBackupCheck(StateChecks.isPrefix(event.getState(), state), event);
        } else if (event.getKind() == Kind.COMPLETE) {
          addBackupCheck(state.getCompletionsList().contains(event.getToken()), event);
        } else if (event.getKind() == Kind.SET_VARIABLES) {
          addBackupCheck(state.getRegister() >= event.getToken(), event);
        }
      }
    }
    addCheck(
        Promise.BACKUP_CONSISTENT,
        original.findFinalState().stream().allMatch(end -> StateChecks.isPrefix(state, end))
            && state.getCompletionsList().stream().allMatch(this::wasSentBeforeEnd),
        "not a state of the original instance during the backup",
        read);
  }

  private void checkRepeats(long instanceKey) {
    for (Event attempt : restored.getEvents()) {
      if (attempt.getOperationId() < BackupWindow.FIRST_RESTORED_TOKEN
          && CaseHistory.isAnswer(attempt)) {
        if (attempt.getKind() == Kind.CREATE) {
          addBackupCheck(attempt.getInstanceKey() == instanceKey, attempt);
        } else if (attempt.getKind() == Kind.PUBLISH) {
          addBackupCheck(attempt.getOutcome() == Outcome.ALREADY_EXISTS, attempt);
        }
      }
    }
  }

  private void checkFinalState(Event lastJob) {
    State state = lastJob.getState();
    int jobCount = 1;
    boolean isNewJob = false;
    for (Step loop : List.of(Step.LOCAL, Step.REMOTE)) {
      List<Integer> allTokens = CaseHistory.getMessages(state, loop);
      List<Integer> tokens =
          allTokens.stream().filter(token -> token < BackupWindow.FIRST_RESTORED_TOKEN).toList();
      isNewJob |= tokens.size() < allTokens.size();
      List<Event> messages = original.getEvents(Kind.PUBLISH, loop);
      for (Event message : filterEvents(messages, CaseHistory::isAcknowledged)) {
        if (message.getEndMicros() < backup.startMicros() && message.getShortTtlMillis() == 0) {
          addBackupCheck(tokens.contains(message.getToken()), message);
        }
      }
      addCheck(
          Promise.BACKUP_CONSISTENT,
          original.findFinalState().stream()
                  .allMatch(end -> StateChecks.isPrefix(tokens, CaseHistory.getMessages(end, loop)))
              && tokens.stream().allMatch(this::wasSentBeforeEnd),
          "not the messages of the original instance during the backup",
          lastJob);
      Set<Integer> jobTokens =
          messages.stream()
              .filter(Event::getCreatesJob)
              .map(Event::getToken)
              .collect(Collectors.toSet());
      jobCount += (int) tokens.stream().filter(jobTokens::contains).count();
    }
    addCheck(
        Promise.RESTORE_CONTINUES,
        state.getCompletionsCount() == jobCount,
        "expected " + jobCount + " completions",
        lastJob);
    if (isNewJob) {
      addCheck(
          Promise.RESTORE_CONTINUES,
          original.getEvents(Kind.DELIVERY).stream()
              .noneMatch(job -> job.getKey() == lastJob.getKey()),
          "a new job has a key of the original cluster",
          lastJob);
    }
  }

  private boolean wasSentBeforeEnd(int token) {
    return original.getFirstSendMicros(token) < backup.endMicros();
  }

  private void addBackupCheck(boolean isKept, Event event) {
    addCheck(Promise.BACKUP_COMPLETE, isKept, "its effect is missing", event);
  }

  private void addCheck(Promise promise, boolean isKept, String problem, Event event) {
    report.addCheck(promise, isKept, "backup " + backup.id() + ": " + problem, event);
  }
}
