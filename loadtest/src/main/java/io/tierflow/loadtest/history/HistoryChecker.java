package io.tierflow.loadtest.history;

import io.grpc.Status.Code;
import io.tierflow.loadtest.history.HistoryEvent.ActivationFailed;
import io.tierflow.loadtest.history.HistoryEvent.CompletionAnswered;
import io.tierflow.loadtest.history.HistoryEvent.CompletionSent;
import io.tierflow.loadtest.history.HistoryEvent.CreationAnswered;
import io.tierflow.loadtest.history.HistoryEvent.CreationSent;
import io.tierflow.loadtest.history.HistoryEvent.DuplicateAnswered;
import io.tierflow.loadtest.history.HistoryEvent.EndProbed;
import io.tierflow.loadtest.history.HistoryEvent.FailureAnswered;
import io.tierflow.loadtest.history.HistoryEvent.FailureSent;
import io.tierflow.loadtest.history.HistoryEvent.JobReceived;
import io.tierflow.loadtest.history.HistoryEvent.MessageAnswered;
import io.tierflow.loadtest.history.HistoryEvent.MessageSent;
import io.tierflow.loadtest.history.HistoryEvent.RunEnded;
import io.tierflow.loadtest.history.InstanceTable.Field;
import io.tierflow.loadtest.workload.JobId;
import io.tierflow.loadtest.workload.JobType;
import io.tierflow.loadtest.workload.Message;
import io.tierflow.loadtest.workload.MessagePlan;
import io.tierflow.loadtest.workload.Totals;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;

/**
 * Judges a history online, with four bytes per instance and one record per open job.
 *
 * <p>The client must send a shipment's messages in the plan's order, each after the answer to the
 * previous one, and an instance's closing messages after the answers to all its others. The invoice
 * then has to show exactly the acknowledged messages. Not thread-safe.
 */
public final class HistoryChecker {
  private final MessagePlan plan;
  private final IntFunction<String> instanceNames;
  private final InstanceTable instances;
  private final Totals[] depotTotals;
  private final JobChecker jobs;
  private final Verdict verdict = new Verdict();
  private long unansweredCount;

  /**
   * Creates a checker.
   *
   * @param timeoutListener receives, for each job that waited for its timeout, when the wait began
   * @param repetitionListener receives, for each job that ran twice, when its earlier run began
   */
  public HistoryChecker(
      MessagePlan plan,
      long jobTimeoutMs,
      InstanceTable instances,
      IntFunction<String> instanceNames,
      LongConsumer timeoutListener,
      LongConsumer repetitionListener) {
    this.plan = plan;
    this.instanceNames = instanceNames;
    this.instances = instances;
    depotTotals = new Totals[plan.getDepotCount()];
    Arrays.fill(depotTotals, Totals.ZERO);
    jobs =
        new JobChecker(
            jobTimeoutMs,
            new JobChecker.Listener() {
              @Override
              public void onViolation(Violation violation, int instance, String details) {
                reportViolation(violation, instance, details);
              }

              @Override
              public void onOpenCountChange(int instance, int delta) {
                instances.addPendingCount(instance, delta);
              }

              @Override
              public void onRepetition(long sinceMs) {
                verdict.repeatedJobs++;
                repetitionListener.accept(sinceMs);
              }

              @Override
              public void onTimeout(JobId job, long sinceMs) {
                if (job.getType() != JobType.SEND_INVOICE
                    || !instances.hasFlag(job.instance(), InstanceTable.DELAYED)) {
                  instances.setFlag(job.instance(), InstanceTable.DELAYED);
                  verdict.timedOutJobs++;
                  timeoutListener.accept(sinceMs);
                }
              }
            });
  }

  /** Receives a live shipment and the position of its next message. */
  public interface ShipmentConsumer {
    void acceptShipment(int shipment, int position);
  }

  /**
   * Continues with the shipments that earlier runs left in the table, and returns the first unused
   * instance number. A shipment with an unanswered call or an open job is abandoned, because its
   * state is unknown. Depots belong to one run.
   */
  public int restoreShipments(ShipmentConsumer consumer) {
    for (int instance = 0; instance < instances.getSize(); instance++) {
      if (plan.isDepot(instance)) {
        instances.resetEntry(instance, 0);
      } else if (instances.getField(instance, Field.PENDING_COUNT) > 0) {
        instances.resetEntry(instance, InstanceTable.ENDED);
        verdict.abandonedInstances++;
      } else if (isLive(instance)) {
        int count = instances.getField(instance, Field.MESSAGE_COUNT);
        boolean isCustomsClosed = instances.hasFlag(instance, InstanceTable.CUSTOMS_CLOSED);
        verdict.acknowledgedInstances++;
        verdict.acknowledgedMessages +=
            count
                - instances.getField(instance, Field.INITIAL_MESSAGE_COUNT)
                + (isCustomsClosed ? 1 : 0);
        consumer.acceptShipment(
            instance,
            isCustomsClosed || instances.hasFlag(instance, InstanceTable.INITIALLY_CLOSING)
                ? Message.CLOSE
                : plan.getPositionAfter(instance, count));
      }
    }
    return Math.max(instances.getSize(), plan.getDepotCount());
  }

  private boolean isLive(int instance) {
    return instances.hasFlag(instance, InstanceTable.ACKNOWLEDGED)
        && !instances.hasFlag(instance, InstanceTable.ENDED);
  }

  /** Whether {@link #restoreShipments} has excluded the instance from the history. */
  public boolean isAbandoned(int instance) {
    return instances.getField(instance, Field.FLAGS) == InstanceTable.ENDED;
  }

  public Verdict getVerdict() {
    return verdict;
  }

  /** Returns the number of triggered jobs that are not completed yet. */
  public int getOpenJobCount() {
    return jobs.getOpenJobCount();
  }

  public void checkEvent(HistoryEvent event) {
    switch (event) {
      case MessageSent sent -> recordMessage(sent);
      case MessageAnswered answered -> {
        checkMessage(answered.message(), answered.answer());
        instances.addPendingCount(answered.message().instance(), -1);
      }
      case JobReceived received -> checkJob(received);
      case CompletionSent sent -> recordCompletion(sent);
      case CompletionAnswered answered -> {
        checkCompletion(answered);
        instances.addPendingCount(answered.job().instance(), -1);
      }
      case CreationSent sent -> recordCreation(sent);
      case CreationAnswered answered -> {
        checkCreation(answered);
        instances.addPendingCount(answered.instance(), -1);
      }
      case DuplicateAnswered answered -> checkDuplicate(answered.message(), answered.answer());
      case FailureSent sent -> jobs.recordFailure(sent.job(), sent.timeMs());
      case FailureAnswered answered -> jobs.checkFailure(answered.job(), answered.answer());
      case EndProbed probed -> checkEnd(probed.instance(), probed.answer());
      case ActivationFailed failed ->
          verdict.addViolation(
              Violation.UNEXPECTED_STATUS, "job activation returned " + failed.answer());
      case RunEnded ended -> checkRunEnd(ended.closedAll());
    }
  }

  private void recordCreation(CreationSent event) {
    unansweredCount++;
    int instance = event.instance();
    instances.addPendingCount(instance, 1);
    int messageCount = plan.countRegularMessages(instance, event.position());
    instances.setField(instance, Field.INITIAL_MESSAGE_COUNT, messageCount);
    instances.setField(instance, Field.MESSAGE_COUNT, messageCount);
    if (event.position() == Message.CLOSE) {
      instances.setFlag(instance, InstanceTable.INITIALLY_CLOSING);
    }
    if (startsWithJobs(instance)) {
      jobs.expectJob(JobType.PRINT_LABEL.createJobId(instance), event.timeMs());
    }
  }

  private boolean startsWithJobs(int instance) {
    return !plan.isDepot(instance)
        && instances.getField(instance, Field.INITIAL_MESSAGE_COUNT) == 0;
  }

  private void checkCreation(CreationAnswered event) {
    unansweredCount--;
    int instance = event.instance();
    if (event.answer().status().isOk()) {
      verdict.acknowledgedInstances++;
      instances.setFlag(instance, InstanceTable.ACKNOWLEDGED);
      checkInstanceKey(instance, event.instanceKey());
      return;
    }
    if (!event.answer().isRefused()) {
      reportViolation(Violation.UNEXPECTED_STATUS, instance, "creation returned " + event.answer());
    }
    if (startsWithJobs(instance)) {
      jobs.withdrawJob(JobType.PRINT_LABEL.createJobId(instance));
    }
  }

  private void checkInstanceKey(int instance, long instanceKey) {
    if (!instances.recordKey(instance, instanceKey)) {
      reportViolation(
          Violation.DUPLICATED_INSTANCE, instance, "has a second instance key " + instanceKey);
    }
  }

  private void recordMessage(MessageSent event) {
    unansweredCount++;
    instances.addPendingCount(event.message().instance(), 1);
    if (event.message().triggersJob()) {
      jobs.expectJob(event.message().getTriggeredJob(), event.timeMs());
    }
  }

  private void checkMessage(Message message, Answer answer) {
    unansweredCount--;
    int instance = message.instance();
    if (answer.isPublished()) {
      verdict.acknowledgedMessages++;
      if (message.position() >= 0 && plan.isDepot(instance)) {
        depotTotals[instance] = depotTotals[instance].addMessage(message);
      } else if (message.position() >= 0) {
        instances.setField(instance, Field.MESSAGE_COUNT, message.position() + 1);
      } else if (message.position() == Message.CLOSE_CUSTOMS) {
        instances.setFlag(instance, InstanceTable.CUSTOMS_CLOSED);
      }
      return;
    }
    if (!answer.isRefused()) {
      // A message id is reused only after a refusal.
      reportViolation(
          answer.hasCode(Code.ALREADY_EXISTS)
              ? Violation.REFUSED_BUT_APPLIED
              : Violation.UNEXPECTED_STATUS,
          instance,
          "unacknowledged message " + message.position() + " returned " + answer);
    }
    if (message.triggersJob()) {
      jobs.withdrawJob(message.getTriggeredJob());
    }
  }

  private void checkDuplicate(Message message, Answer answer) {
    if (answer.hasCode(Code.ALREADY_EXISTS)) {
      verdict.rejectedDuplicates++;
    } else if (!answer.isRefused()) {
      reportViolation(
          answer.status().isOk() ? Violation.DUPLICATE_ACCEPTED : Violation.UNEXPECTED_STATUS,
          message.instance(),
          "the duplicate of message " + message.position() + " returned " + answer);
    }
  }

  private void checkJob(JobReceived event) {
    int instance = event.job().instance();
    checkInstanceKey(instance, event.instanceKey());
    if (jobs.checkDelivery(event) && event.job().getType() == JobType.SEND_INVOICE) {
      checkTotals(instance, computeExpectedTotals(instance), event.totals());
    }
  }

  private Totals computeExpectedTotals(int instance) {
    Totals regular =
        plan.isDepot(instance)
            ? depotTotals[instance]
            : plan.computeTotals(instance, instances.getField(instance, Field.MESSAGE_COUNT));
    return plan.addClosingMessages(instance, regular, 0);
  }

  private void checkTotals(int instance, Totals expected, Totals actual) {
    if (actual.equals(expected)) {
      return;
    }
    Violation violation = Violation.WRONG_RECEIPT_SUM;
    if (actual.count() < expected.count() || actual.customsCount() < expected.customsCount()) {
      violation = Violation.LOST_MESSAGE;
    } else if (actual.count() > expected.count()
        || actual.customsCount() > expected.customsCount()) {
      violation = Violation.DUPLICATED_MESSAGE;
    } else if (actual.checksum() != expected.checksum()
        || actual.customsChecksum() != expected.customsChecksum()) {
      violation = Violation.REORDERED_MESSAGE;
    }
    reportViolation(violation, instance, "invoice shows " + actual + ", expected " + expected);
  }

  private void recordCompletion(CompletionSent event) {
    unansweredCount++;
    instances.addPendingCount(event.job().instance(), 1);
    if (jobs.recordCompletion(event.job()) && event.job().getType() == JobType.PRINT_LABEL) {
      jobs.expectJob(JobType.CUSTOMS_CHECK.createJobId(event.job().instance()), event.timeMs());
    }
  }

  private void checkCompletion(CompletionAnswered event) {
    unansweredCount--;
    if (!jobs.checkCompletion(event)) {
      return;
    }
    verdict.completedJobs++;
    int instance = event.job().instance();
    if (event.job().getType() == JobType.SEND_INVOICE
        && !instances.hasFlag(instance, InstanceTable.ENDED)) {
      instances.setFlag(instance, InstanceTable.ENDED);
      verdict.verifiedInstances++;
      verdict.verifiedMessages += countSentMessages(instance);
    }
  }

  private long countSentMessages(int instance) {
    int closingCount =
        instances.hasFlag(instance, InstanceTable.INITIALLY_CLOSING)
            ? 1
            : -plan.getClosingPosition(instance);
    return closingCount
        + (plan.isDepot(instance)
            ? depotTotals[instance].count()
            : instances.getField(instance, Field.MESSAGE_COUNT)
                - instances.getField(instance, Field.INITIAL_MESSAGE_COUNT));
  }

  private void checkEnd(int instance, Answer answer) {
    if (!answer.hasCode(Code.NOT_FOUND)) {
      reportViolation(
          answer.status().isOk() ? Violation.INSTANCE_NOT_ENDED : Violation.UNEXPECTED_STATUS,
          instance,
          "cancellation after its last job returned " + answer);
    }
  }

  private void checkRunEnd(boolean closedAll) {
    if (unansweredCount > 0) {
      verdict.addViolation(Violation.UNANSWERED_CALL, unansweredCount + " calls have no answer");
    }
    jobs.reportOpenJobs();
    for (int instance = 0; closedAll && instance < instances.getSize(); instance++) {
      if (isLive(instance)) {
        reportViolation(Violation.INSTANCE_NOT_ENDED, instance, "was acknowledged and did not end");
      }
    }
  }

  private void reportViolation(Violation violation, int instance, String details) {
    verdict.addViolation(violation, "instance " + instanceNames.apply(instance) + ": " + details);
  }
}
