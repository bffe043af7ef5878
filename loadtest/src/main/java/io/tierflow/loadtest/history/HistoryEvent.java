package io.tierflow.loadtest.history;

import io.tierflow.loadtest.workload.JobId;
import io.tierflow.loadtest.workload.Message;
import io.tierflow.loadtest.workload.Totals;

/**
 * Something that a client sent or received. A call with its retries is one sent event and one
 * answered event. Times are epoch milliseconds on the client's clock, except for job deadlines.
 */
public sealed interface HistoryEvent {
  /** A creation; {@code position} is that of the instance's next message, 0 for a new one. */
  record CreationSent(int instance, int position, long timeMs) implements HistoryEvent {}

  record CreationAnswered(int instance, Answer answer, long instanceKey) implements HistoryEvent {}

  record MessageSent(Message message, long timeMs) implements HistoryEvent {}

  record MessageAnswered(Message message, Answer answer) implements HistoryEvent {}

  /** The answer to a deliberate second publication of an acknowledged message. */
  record DuplicateAnswered(Message message, Answer answer) implements HistoryEvent {}

  record JobReceived(
      JobId job, long jobKey, long instanceKey, long deadlineMs, Totals totals, long timeMs)
      implements HistoryEvent {}

  record FailureSent(JobId job, long timeMs) implements HistoryEvent {}

  record FailureAnswered(JobId job, Answer answer) implements HistoryEvent {}

  record CompletionSent(JobId job, long timeMs) implements HistoryEvent {}

  record CompletionAnswered(JobId job, Answer answer, long timeMs) implements HistoryEvent {}

  /** The answer to cancelling an instance whose last job was completed. */
  record EndProbed(int instance, Answer answer) implements HistoryEvent {}

  /** A job activation ended with a status that the contract does not allow. */
  record ActivationFailed(Answer answer) implements HistoryEvent {}

  /** The last event. If {@code closedAll} is false, only a sample of the instances was closed. */
  record RunEnded(boolean closedAll) implements HistoryEvent {}
}
