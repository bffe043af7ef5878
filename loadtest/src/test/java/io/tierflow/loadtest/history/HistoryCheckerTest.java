package io.tierflow.loadtest.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.tierflow.loadtest.history.HistoryEvent.CompletionAnswered;
import io.tierflow.loadtest.history.HistoryEvent.CompletionSent;
import io.tierflow.loadtest.history.HistoryEvent.CreationAnswered;
import io.tierflow.loadtest.history.HistoryEvent.CreationSent;
import io.tierflow.loadtest.history.HistoryEvent.DuplicateAnswered;
import io.tierflow.loadtest.history.HistoryEvent.EndProbed;
import io.tierflow.loadtest.history.HistoryEvent.FailureSent;
import io.tierflow.loadtest.history.HistoryEvent.JobReceived;
import io.tierflow.loadtest.history.HistoryEvent.MessageAnswered;
import io.tierflow.loadtest.history.HistoryEvent.MessageSent;
import io.tierflow.loadtest.history.HistoryEvent.RunEnded;
import io.tierflow.loadtest.workload.JobId;
import io.tierflow.loadtest.workload.JobType;
import io.tierflow.loadtest.workload.Message;
import io.tierflow.loadtest.workload.MessagePlan;
import io.tierflow.loadtest.workload.Totals;
import io.tierflow.loadtest.workload.Workload;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Feeds the checker the history of one shipment, with and without planted errors. */
class HistoryCheckerTest {
  private static final long TIMEOUT_MS = 30_000;
  private static final long INSTANCE_KEY = 11;
  private static final Answer OK = new Answer(Status.OK, false);
  private static final Answer NOT_FOUND = new Answer(Status.NOT_FOUND, false);
  private static final Answer REFUSED = new Answer(Status.RESOURCE_EXHAUSTED, false);
  private static final JobId LABEL = JobType.PRINT_LABEL.createJobId(0);
  private static final JobId CUSTOMS = JobType.CUSTOMS_CHECK.createJobId(0);
  private static final JobId INVOICE = JobType.SEND_INVOICE.createJobId(0);

  /** The first plan whose first three messages share a stream and trigger no job. */
  private final MessagePlan plan =
      IntStream.iterate(0, seed -> seed + 1)
          .mapToObj(seed -> new MessagePlan(Workload.SHIPMENT, seed, 0))
          .filter(each ->
              IntStream.range(0, 3)
                  .mapToObj(position -> each.getMessage(0, position))
                  .allMatch(message ->
                      !message.notifies() && message.stream() == Message.Stream.TRACKING))
          .findFirst()
          .orElseThrow();

  private final HistoryChecker checker =
      new HistoryChecker(
          plan, TIMEOUT_MS, new InstanceTable(null, 1), String::valueOf, _ -> {}, _ -> {});
  private long nowMs = 1_000_000;

  private void createShipment(Answer answer) {
    checker.checkEvent(new CreationSent(0, 0, nowMs));
    checker.checkEvent(new CreationAnswered(0, answer, INSTANCE_KEY));
  }

  private void receiveJob(JobId job, Totals totals) {
    checker.checkEvent(
        new JobReceived(job, job.ticket(), INSTANCE_KEY, nowMs + TIMEOUT_MS, totals, nowMs));
  }

  private void receiveLabelJob() {
    createShipment(OK);
    receiveJob(LABEL, Totals.ZERO);
  }

  private void completeJob(JobId job, Answer answer) {
    checker.checkEvent(new CompletionSent(job, nowMs));
    checker.checkEvent(new CompletionAnswered(job, answer, nowMs));
  }

  private void publishMessage(int position, Answer answer) {
    checker.checkEvent(new MessageSent(plan.getMessage(0, position), nowMs));
    checker.checkEvent(new MessageAnswered(plan.getMessage(0, position), answer));
  }

  /** Acknowledges messages 0, 1 and 2, while the invoice shows {@code correlatedPositions}. */
  private void runShipment(Integer... correlatedPositions) {
    receiveLabelJob();
    completeJob(LABEL, OK);
    receiveJob(CUSTOMS, Totals.ZERO);
    completeJob(CUSTOMS, OK);
    List.of(0, 1, 2, Message.CLOSE_CUSTOMS, Message.CLOSE)
        .forEach(each -> publishMessage(each, OK));
    Totals totals = plan.computeTotals(0, 0);
    for (int position : correlatedPositions) {
      totals = totals.addMessage(plan.getMessage(0, position));
    }
    receiveJob(INVOICE, plan.addClosingMessages(0, totals, 0));
    completeJob(INVOICE, OK);
    checker.checkEvent(new RunEnded(true));
  }

  private void assertViolations(Violation... expected) {
    assertThat(checker.getVerdict().getViolations().keySet()).isEqualTo(Set.of(expected));
  }

  @Test
  void acceptsACorrectHistory() {
    runShipment(0, 1, 2);
    assertViolations();
    assertThat(checker.getVerdict().getVerifiedMessages()).isEqualTo(5);
    assertThat(checker.getOpenJobCount()).isZero();
  }

  @Test
  void findsALostMessage() {
    runShipment(0, 2);
    assertViolations(Violation.LOST_MESSAGE);
  }

  @Test
  void findsADuplicatedMessage() {
    runShipment(0, 1, 1, 2);
    assertViolations(Violation.DUPLICATED_MESSAGE);
  }

  @Test
  void findsReorderedMessages() {
    runShipment(0, 2, 1);
    assertViolations(Violation.REORDERED_MESSAGE);
  }

  @Test
  void findsAnAcceptedDuplicate() {
    checker.checkEvent(new DuplicateAnswered(plan.getMessage(0, 0), OK));
    assertViolations(Violation.DUPLICATE_ACCEPTED);
  }

  @Test
  void acceptsAlreadyExistsOnlyAfterAnUnknownOutcome() {
    publishMessage(0, new Answer(Status.ALREADY_EXISTS, true));
    publishMessage(1, REFUSED);
    assertViolations();
    publishMessage(1, new Answer(Status.ALREADY_EXISTS, false));
    assertViolations(Violation.REFUSED_BUT_APPLIED);
  }

  @Test
  void findsALostInstance() {
    createShipment(OK);
    checker.checkEvent(new RunEnded(true));
    assertViolations(Violation.LOST_INSTANCE, Violation.INSTANCE_NOT_ENDED);
  }

  @Test
  void findsADuplicatedInstance() {
    receiveLabelJob();
    checker.checkEvent(new JobReceived(LABEL, 99, INSTANCE_KEY + 1, nowMs, Totals.ZERO, nowMs));
    assertViolations(Violation.DUPLICATED_INSTANCE, Violation.UNEXPECTED_JOB);
  }

  @Test
  void findsARefusedCreationThatWasApplied() {
    createShipment(REFUSED);
    receiveJob(LABEL, Totals.ZERO);
    assertViolations(Violation.UNEXPECTED_JOB);
  }

  @Test
  void findsAnInstanceThatSurvivesItsLastJob() {
    checker.checkEvent(new EndProbed(0, NOT_FOUND));
    assertViolations();
    checker.checkEvent(new EndProbed(0, OK));
    assertViolations(Violation.INSTANCE_NOT_ENDED);
  }

  @Test
  void findsAJobThatNeverArrives() {
    receiveLabelJob();
    completeJob(LABEL, OK);
    checker.checkEvent(new RunEnded(false));
    assertViolations(Violation.MISSING_JOB);
  }

  @Test
  void findsAnEarlyLease() {
    receiveLabelJob();
    nowMs += TIMEOUT_MS - 1;
    receiveJob(LABEL, Totals.ZERO);
    assertViolations(Violation.EARLY_LEASE);
  }

  @Test
  void allowsOneEarlyLeasePerFailure() {
    receiveLabelJob();
    checker.checkEvent(new FailureSent(LABEL, nowMs));
    receiveJob(LABEL, Totals.ZERO);
    assertViolations();
    assertThat(checker.getVerdict().getRepeatedJobs()).isZero();
    receiveJob(LABEL, Totals.ZERO);
    assertViolations(Violation.EARLY_LEASE);
  }

  @Test
  void acceptsOneCompletionOfAJobWhoseLeaseExpired() {
    receiveLabelJob();
    nowMs += TIMEOUT_MS;
    receiveJob(LABEL, Totals.ZERO);
    completeJob(LABEL, OK);
    completeJob(LABEL, NOT_FOUND);
    assertViolations();
    assertThat(checker.getVerdict().getTimedOutJobs()).isOne();
    assertThat(checker.getVerdict().getRepeatedJobs()).isOne();
  }

  @Test
  void findsADoubledCompletion() {
    receiveLabelJob();
    nowMs += TIMEOUT_MS;
    receiveJob(LABEL, Totals.ZERO);
    completeJob(LABEL, OK);
    completeJob(LABEL, OK);
    assertViolations(Violation.DOUBLED_COMPLETION);
  }

  @Test
  void findsALostCompletion() {
    receiveLabelJob();
    completeJob(LABEL, OK);
    nowMs += TIMEOUT_MS;
    receiveJob(LABEL, Totals.ZERO);
    assertViolations(Violation.UNEXPECTED_JOB);
  }

  @Test
  void acceptsALateDeliveryOnlyIfItsLeasePrecedesTheCompletion() {
    receiveLabelJob();
    nowMs += TIMEOUT_MS;
    completeJob(LABEL, OK);
    receiveJob(LABEL, Totals.ZERO);
    assertViolations();
    nowMs += TIMEOUT_MS;
    receiveJob(LABEL, Totals.ZERO);
    assertViolations(Violation.UNEXPECTED_JOB);
  }

  @Test
  void acceptsNotFoundOnlyAfterAnUnknownOutcome() {
    receiveLabelJob();
    completeJob(LABEL, new Answer(Status.NOT_FOUND, true));
    receiveJob(CUSTOMS, Totals.ZERO);
    assertViolations();
    completeJob(CUSTOMS, NOT_FOUND);
    assertViolations(Violation.UNEXPECTED_STATUS);
  }
}
