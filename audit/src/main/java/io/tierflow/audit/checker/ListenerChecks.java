package io.tierflow.audit.checker;

import static io.tierflow.audit.checker.CaseHistory.filterEvents;
import static io.tierflow.audit.checker.CaseHistory.groupEvents;

import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Listener;
import io.tierflow.audit.history.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Checks the listeners' jobs, and the calls that wait for them, of an instance of listener.bpmn.
 */
record ListenerChecks(CaseHistory history, Report report) {
  private static final int ASSIGNING_LISTENER_COUNT = 2;

  void checkListeners() {
    List<Event> jobs =
        groupEvents(history.getEvents(Kind.DELIVERY), Event::getKey).values().stream()
            .map(List::getFirst)
            .toList();
    checkOrder(jobs);
    int assignee = 0;
    for (Event answer : history.findFirstAnswers()) {
      if (answer.getKind() == Kind.ASSIGN && CaseHistory.isAcknowledged(answer)) {
        assignee = answer.getToken();
      } else if (answer.getKind() == Kind.READ_ASSIGNEE) {
        report.addCheck(
            Promise.LISTENER_OUTCOME,
            CaseHistory.isAcknowledged(answer) && answer.getKey() == assignee,
            "expected the assignee " + assignee,
            answer);
      }
    }
    filterEvents(history.getEvents(), CaseHistory::isAnswer)
        .forEach(answer -> checkAnswer(answer, jobs));
    report.addCheck(
        Promise.INSTANCE_ENDS,
        history.getEvents(Kind.READ).stream()
            .anyMatch(read -> read.getOutcome() == Outcome.NOT_FOUND),
        "no end was seen",
        history.getEvents().getLast());
  }

  /** {@code jobs} has the first delivery of each job. */
  private void checkOrder(List<Event> jobs) {
    List<Listener> expected =
        new ArrayList<>(List.of(createListener("START"), createListener("CREATING")));
    for (Event answer : history.findFirstAnswers()) {
      if (answer.getKind() == Kind.ASSIGN) {
        boolean isDenied = !CaseHistory.isAcknowledged(answer);
        Listener listener =
            createListener("ASSIGNING").toBuilder()
                .setAssignee(answer.getToken())
                .setIsDenied(isDenied)
                .build();
        expected.addAll(Collections.nCopies(isDenied ? 1 : ASSIGNING_LISTENER_COUNT, listener));
      }
    }
    expected.addAll(List.of(createListener("COMPLETING"), createListener("END")));
    report.addCheck(
        Promise.LISTENER_ORDER,
        jobs.stream().map(Event::getListener).toList().equals(expected),
        "the jobs do not match the answers",
        history.getEvents().getFirst());
    for (int index = 1; index < jobs.size(); index++) {
      report.addCheck(
          Promise.LISTENER_ORDER,
          mayHaveCompleted(jobs.get(index - 1), jobs.get(index)),
          "the previous listener still ran",
          jobs.get(index));
    }
  }

  /** Every answer counts, because a repeat waits for the same outcome. */
  private void checkAnswer(Event answer, List<Event> jobs) {
    switch (answer.getKind()) {
      case ASSIGN ->
          checkOutcome(
              answer,
              filterEvents(jobs, job -> job.getListener().getAssignee() == answer.getToken()));
      case COMPLETE_USER_TASK ->
          checkOutcome(answer, filterEvents(jobs, job -> hasEventType(job, "COMPLETING")));
      case READ, MIGRATE -> {
        if (RejectionChecks.isRejection(answer)) {
          boolean mayHaveEnded =
              jobs.stream()
                  .anyMatch(job -> hasEventType(job, "END") && mayHaveCompleted(job, answer));
          report.addCheck(
              Promise.TRUE_REJECTION,
              answer.getOutcome() == Outcome.NOT_FOUND && mayHaveEnded,
              "the instance still ran",
              answer);
        }
      }
      case COMPLETE, FAIL -> new RejectionChecks(history, report).checkRejection(answer);
      default -> {}
    }
  }

  private void checkOutcome(Event answer, List<Event> ownJobs) {
    boolean isExpected =
        !ownJobs.isEmpty()
            && mayHaveCompleted(ownJobs.getLast(), answer)
            && (ownJobs.getLast().getListener().getIsDenied()
                ? answer.getDetail().contains("denied " + answer.getToken())
                : CaseHistory.isAcknowledged(answer));
    report.addCheck(Promise.LISTENER_OUTCOME, isExpected, "not its listeners' outcome", answer);
  }

  private boolean mayHaveCompleted(Event job, Event observation) {
    return CaseHistory.mayBeAppliedBefore(
        filterEvents(history.getEvents(Kind.COMPLETE), event -> event.getKey() == job.getKey()),
        observation.getEndMicros());
  }

  private static boolean hasEventType(Event job, String eventType) {
    return job.getListener().getEventType().equals(eventType);
  }

  private static Listener createListener(String eventType) {
    return Listener.newBuilder().setEventType(eventType).build();
  }
}
