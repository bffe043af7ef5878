package io.tierflow.audit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.audit.history.BatchItem;
import io.tierflow.audit.history.Deduplication;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Outcome;
import io.tierflow.audit.history.Step;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants one violation at a time in the history of a batch case. */
class BatchChecksTest {
  private static final String INITIAL_ITEM = "1 1 1";

  private final SequentialHistory history = new SequentialHistory();

  /** An item is its visit count, definition key and incident key. An ended one has zeros. */
  private static BatchItem parseItem(String text) {
    List<Integer> fields = Stream.of(text.split(" ")).map(Integer::valueOf).toList();
    return BatchItem.newBuilder()
        .setVisitCount(fields.get(0))
        .setDefinitionKey(fields.get(1))
        .setIncidentKey(fields.get(2))
        .build();
  }

  private void addRead(long instanceKey, String item) {
    history
        .addEvent(Kind.READ_BATCH_ITEM)
        .setInstanceKey(instanceKey)
        .setBatchItem(parseItem(item));
  }

  /** Instance 1 begins before the batch, and instance 2 after it. A migration's target is 2. */
  private Event.Builder addCreations(Step type) {
    history.addEvent(Kind.CREATE_BATCH_ITEM);
    addRead(1, INITIAL_ITEM);
    Event.Builder creation =
        history
            .addEvent(Kind.CREATE_BATCH)
            .setStep(type)
            .setDeduplication(Deduplication.IDEMPOTENCY_KEY)
            .setBatchItem(parseItem("0 2 0"));
    addRead(2, INITIAL_ITEM);
    return creation;
  }

  private void addStop(String state, int completedCount, String earlierItem, String laterItem) {
    history.addEvent(Kind.READ_BATCH).setDetail(state).setCompletedCount(completedCount);
    addRead(1, earlierItem);
    addRead(2, laterItem);
  }

  @ParameterizedTest
  @CsvSource({
    "BATCH_MODIFY, COMPLETED, 1, 2 1 2, 1 1 1,",
    "BATCH_MODIFY, COMPLETED, 1, 3 1 3, 1 1 1, BATCH_ONCE",
    "BATCH_MODIFY, COMPLETED, 0, 1 1 1, 1 1 1, BATCH_ONCE",
    "BATCH_MODIFY, COMPLETED, 1, 2 1 2, 2 1 2, BATCH_ONCE",
    "BATCH_MODIFY, COMPLETED, 2, 2 1 2, 1 1 1, BATCH_COUNTS",
    "BATCH_MODIFY, PARTIALLY_COMPLETED, 1, 2 1 2, 1 1 1, BATCH_ONCE",
    "BATCH_MIGRATE, COMPLETED, 1, 1 2 1, 1 1 1,",
    "BATCH_MIGRATE, COMPLETED, 1, 1 2 2, 1 1 1, BATCH_ONCE",
    "BATCH_RESOLVE, COMPLETED, 1, 1 1 2, 1 1 1,",
    "BATCH_RESOLVE, COMPLETED, 1, 1 1 0, 1 1 1, BATCH_ONCE",
    "BATCH_CANCEL, COMPLETED, 1, 0 0 0, 1 1 1,",
    "BATCH_CANCEL, COMPLETED, 1, 0 0 0, 0 0 0, BATCH_ONCE"
  })
  void checksEndedBatch(
      Step type,
      String state,
      int completedCount,
      String earlierItem,
      String laterItem,
      @Nullable Promise expected) {
    addCreations(type);
    addStop(state, completedCount, earlierItem, laterItem);

    assertThat(history.findViolations()).isEqualTo(Stream.ofNullable(expected).toList());
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1 1 1, OK,",
    "1, 2 1 2, OK,",
    "0, 2 1 2, OK, BATCH_COUNTS",
    "0, 1 1 1, REJECTED, TRUE_REJECTION"
  })
  void checksSuspendedBatch(
      int completedCount, String item, Outcome resumption, @Nullable Promise expected) {
    addCreations(Step.BATCH_MODIFY);
    addStop("SUSPENDED", completedCount, item, INITIAL_ITEM);
    history.addEvent(Kind.RESUME_BATCH).setOutcome(resumption);
    addStop("COMPLETED", 1, "2 1 2", INITIAL_ITEM);

    assertThat(history.findViolations()).isEqualTo(Stream.ofNullable(expected).toList());
  }

  @Test
  void reportsASecondBatchForOneIdempotencyKey() {
    Event.Builder creation = addCreations(Step.BATCH_MODIFY);
    addStop("COMPLETED", 1, "2 1 2", INITIAL_ITEM);
    history.addRepeat(creation).setKey(2);

    assertThat(history.findViolations()).containsExactly(Promise.IDEMPOTENCY);
  }
}
