package io.tierflow.simulation.workload;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.schema.Lease;
import io.tierflow.protocol.schema.Response;
import io.tierflow.simulation.invariant.Violation;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The clients' checkers accept correct histories and reject defective ones. */
@Tag("simulation")
class HistoryTest {
  private static final long JOB_KEY = 7;

  private final JobHistory jobs = new JobHistory();

  @Test
  void rejectsLostRepeatedReorderedAndRefusedWrites() {
    WriteHistory history = new WriteHistory("case");
    history.recordResult(1, createResult(Outcome.OK));
    history.recordResult(2, createResult(Outcome.UNKNOWN));
    history.recordResult(3, createResult(Outcome.UNAVAILABLE));
    history.recordResult(4, createResult(Outcome.OK));
    history.verifyApplied(List.of(1, 4));
    history.verifyApplied(List.of(1, 4, 2));

    for (List<Integer> applied :
        List.of(
            List.of(1), List.of(4, 1), List.of(1, 1, 4), List.of(1, 2, 2, 4), List.of(1, 3, 4))) {
      assertThatThrownBy(() -> history.verifyApplied(applied)).isInstanceOf(Violation.class);
    }
  }

  @Test
  void rejectsLeaseThatStartsBeforeThePreviousDeadline() {
    jobs.recordDelivery(createLease(1, 1_000), 1_000);
    jobs.recordDelivery(createLease(2, 2_000), 1_000);
    jobs.recordFailure(JOB_KEY);
    jobs.recordDelivery(createLease(3, 2_500), 1_000);

    assertThatThrownBy(() -> jobs.recordDelivery(createLease(4, 3_499), 1_000))
        .hasMessageContaining("before its deadline");
  }

  @Test
  void rejectsSecondCompletionAndWrongWinner() {
    jobs.recordDelivery(createLease(1, 1_000), 1_000);
    int winner = jobs.beginCompletion(JOB_KEY);
    int loser = jobs.beginCompletion(JOB_KEY);
    jobs.endCompletion(JOB_KEY, winner, createResult(Outcome.OK));
    jobs.verifyReceipts(JOB_KEY, List.of(winner));

    assertThatThrownBy(() -> jobs.verifyReceipts(JOB_KEY, List.of(loser)))
        .isInstanceOf(Violation.class);
    assertThatThrownBy(() -> jobs.endCompletion(JOB_KEY, loser, createResult(Outcome.OK)))
        .hasMessageContaining("completes once");
  }

  private static Lease createLease(long leaseId, long deadlineMillis) {
    return Lease.newBuilder()
        .setJobKey(JOB_KEY)
        .setLeaseId(leaseId)
        .setDeadlineMillis(deadlineMillis)
        .build();
  }

  private static CallResult createResult(Outcome outcome) {
    return new CallResult(outcome, Response.getDefaultInstance());
  }
}
