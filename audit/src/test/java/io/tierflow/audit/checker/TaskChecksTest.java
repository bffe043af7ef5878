package io.tierflow.audit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Outcome;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants one violation at a time in the history of a task case. */
class TaskChecksTest {
  private final SequentialHistory history = new SequentialHistory();

  /** Revision 5 is acknowledged. Claim 1 is sent twice, and claim 2 once. */
  @ParameterizedTest
  @CsvSource({
    "9, 5, OK, OK, REJECTED, 1,",
    "9, 6, UNKNOWN, OK, REJECTED, 1,",
    "0, 5, OK, OK, REJECTED, 1, FRESH_SEARCH",
    "9, 4, OK, OK, REJECTED, 1, LATEST_RESOURCE",
    "9, 0, OK, OK, REJECTED, 1, LATEST_RESOURCE",
    "9, 5, OK, OK, OK, 2, ONE_CLAIM",
    "9, 5, OK, REJECTED, REJECTED, 1, ONE_CLAIM",
    "9, 5, UNKNOWN, REJECTED, REJECTED, 1, ONE_CLAIM",
    "9, 5, OK, OK, NOT_FOUND, 1, ONE_CLAIM",
    "9, 5, OK, OK, REJECTED, 2, ONE_CLAIM",
    "9, 5, OK, OK, REJECTED, 0, ONE_CLAIM"
  })
  void checksTask(
      long taskKey,
      long revision,
      Outcome firstClaim,
      Outcome repeatedClaim,
      Outcome otherClaim,
      long assignee,
      @Nullable Promise expected) {
    history.addEvent(Kind.CREATE_TASK);
    history.addEvent(Kind.SEARCH_USER_TASKS).setKey(taskKey);
    history.addEvent(Kind.READ_REVISION).setMinRevision(5).setKey(revision);
    history.addEvent(Kind.CLAIM).setToken(1).setOutcome(firstClaim);
    history.addEvent(Kind.CLAIM).setToken(1).setOutcome(repeatedClaim);
    history.addEvent(Kind.CLAIM).setToken(2).setOutcome(otherClaim);
    history.addEvent(Kind.READ_ASSIGNEE).setKey(assignee);
    history.addEvent(Kind.COMPLETE_USER_TASK);
    history.addEvent(Kind.READ_REVISION).setMinRevision(5).setOutcome(Outcome.NOT_FOUND);

    assertThat(history.findViolations()).isEqualTo(Stream.ofNullable(expected).toList());
  }
}
