package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createTask;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.event.EventDescriptions;
import io.tierflow.protocol.Batches;
import io.tierflow.protocol.Wildcards;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.BatchView;
import io.tierflow.protocol.schema.FilterCondition;
import io.tierflow.protocol.schema.Request;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A batch must apply a pattern to the text that a search has: that of the variable's event. */
class BatchPatternTest extends EngineFixture {
  @Test
  void escapesDoNotCountTowardTheRecordedPartOfAValue() {
    String escape = "\\" + "u0436";
    byte[] json = ("\"" + escape.repeat(1_400) + "\"").getBytes(UTF_8);
    byte[] longJson = ("\"" + escape.repeat(20_000) + "\"").getBytes(UTF_8);

    assertThat(EventDescriptions.describeValue(json).getValue())
        .isEqualTo("\"" + Character.toString(0x436).repeat(1_400) + "\"");
    assertThat(EventDescriptions.describeValue(json).getIsTruncated()).isFalse();
    assertThat(EventDescriptions.describeValue(longJson).getIsTruncated()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "8000, *suffix*, 1, 0",
    "9000, *suffix*, 0, 1",
    "9000, *a, 0, 1",
    "9000, *aa*, 1, 0",
    "9000, *other*, 0, 0"
  })
  void changesOnlyWhatASearchAndTheWholeValueSelect(
      int prefixLength, String pattern, int completedCount, int failedCount) {
    cluster.historyLevel = Level.VARIABLES;
    EventReplay replay = new EventReplay(cluster);
    long key =
        deployAndStart(
            "{'text':'" + "a".repeat(prefixLength) + "suffix'}",
            connectItems(START, createTask("work")));
    boolean isFoundBySearch =
        replay.readEvents().stream()
            .anyMatch(event -> new Wildcards(pattern).test(event.getVariable().getValue()));
    Request.Builder request =
        new RepairClient(client)
            .createCancelBatchRequest("text", FilterCondition.Operator.LIKE, pattern);

    long batchKey = client.sendAndExpectOk(request).getBatchAnswer().getBatches(0).getBatchKey();
    cluster.runFor(30_000);

    Request.Builder query = client.startRequest(Batches.HOME_SLOT);
    query.getQueryBatchBuilder().setGetBatch(batchKey);
    BatchView batch = client.sendAndExpectOk(query).getBatchAnswer().getBatches(0);
    assertThat(batch.getCompletedCount()).isEqualTo(completedCount);
    assertThat(batch.getFailedCount()).isEqualTo(failedCount);
    assertThat(!client.isRunning(key))
        .as("cancellation by the batch")
        .isEqualTo(isFoundBySearch && failedCount == 0);
  }
}
