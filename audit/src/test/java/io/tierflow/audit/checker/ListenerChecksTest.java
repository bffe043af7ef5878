package io.tierflow.audit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Listener;
import io.tierflow.audit.history.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Plants one violation at a time in the history of a listener case. */
class ListenerChecksTest {
  private static final int ACCEPTED_TOKEN = 2;
  private static final int DENIED_TOKEN = 4;

  private final SequentialHistory history = new SequentialHistory();
  private final List<Event.Builder> deliveries = new ArrayList<>();
  private final List<Event.Builder> completions = new ArrayList<>();
  private final Event.Builder acceptance;
  private final Event.Builder denial;
  private final Event.Builder assigneeRead;
  private final Event.Builder migration;
  private final Event.Builder lastRead;

  ListenerChecksTest() {
    history.addEvent(Kind.CREATE_LISTENED_TASK);
    addJob("START", 0);
    addJob("CREATING", 0);
    addJob("ASSIGNING", ACCEPTED_TOKEN);
    addJob("ASSIGNING", ACCEPTED_TOKEN);
    acceptance = history.addEvent(Kind.ASSIGN).setToken(ACCEPTED_TOKEN);
    addJob("ASSIGNING", DENIED_TOKEN);
    denial =
        history
            .addEvent(Kind.ASSIGN)
            .setToken(DENIED_TOKEN)
            .setOutcome(Outcome.REJECTED)
            .setDetail("Reason: 'denied 4'");
    assigneeRead = history.addEvent(Kind.READ_ASSIGNEE).setKey(ACCEPTED_TOKEN);
    addJob("COMPLETING", 0);
    history.addEvent(Kind.COMPLETE_USER_TASK);
    migration = history.addEvent(Kind.MIGRATE);
    addJob("END", 0);
    lastRead = history.addEvent(Kind.READ).setOutcome(Outcome.NOT_FOUND);
  }

  private void addJob(String eventType, int assignee) {
    long jobKey = deliveries.size() + 1L;
    Listener.Builder listener =
        Listener.newBuilder()
            .setEventType(eventType)
            .setAssignee(assignee)
            .setIsDenied(assignee == DENIED_TOKEN);
    deliveries.add(history.addEvent(Kind.DELIVERY).setKey(jobKey).setListener(listener));
    completions.add(history.addEvent(Kind.COMPLETE).setKey(jobKey));
  }

  @Test
  void acceptsRepeatsWithTheFirstOutcome() {
    history.addRepeat(acceptance);
    history.addRepeat(denial);

    assertThat(history.findViolations()).isEmpty();
  }

  @Test
  void reportsAListenerWithTwoJobs() {
    addJob("END", 0);

    assertThat(history.findViolations()).containsExactly(Promise.LISTENER_ORDER);
  }

  @Test
  void reportsAListenerThatOvertakesItsPredecessor() {
    completions.getFirst().setOutcome(Outcome.REFUSED);

    assertThat(history.findViolations()).containsExactly(Promise.LISTENER_ORDER);
  }

  @Test
  void reportsAnAnswerBeforeTheLastListener() {
    acceptance.setEndMicros(completions.get(3).getStartMicros() - 1);

    assertThat(history.findViolations()).containsExactly(Promise.LISTENER_OUTCOME);
  }

  @Test
  void reportsARepeatWithAnotherOutcome() {
    history.addRepeat(denial).setOutcome(Outcome.OK).clearDetail();

    assertThat(history.findViolations()).containsExactly(Promise.LISTENER_OUTCOME);
  }

  @Test
  void reportsADeniedAssignmentThatWasApplied() {
    assigneeRead.setKey(DENIED_TOKEN);

    assertThat(history.findViolations()).containsExactly(Promise.LISTENER_OUTCOME);
  }

  @Test
  void reportsAMigrationThatMissesTheRunningInstance() {
    migration.setOutcome(Outcome.NOT_FOUND);

    assertThat(history.findViolations()).containsExactly(Promise.TRUE_REJECTION);
  }

  @Test
  void reportsASecondLeaseBeforeTheDeadline() {
    history.addRepeat(deliveries.getFirst());

    assertThat(history.findViolations()).containsExactly(Promise.JOB_LEASE);
  }

  @Test
  void reportsAnInstanceThatDoesNotEnd() {
    lastRead.setOutcome(Outcome.OK);

    assertThat(history.findViolations()).containsExactly(Promise.INSTANCE_ENDS);
  }
}
