package io.tierflow.engine;

import static io.tierflow.protocol.schema.Response.Status.FAILED_PRECONDITION;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Batches;
import io.tierflow.protocol.schema.BatchDefinition;
import io.tierflow.protocol.schema.BatchMode;
import io.tierflow.protocol.schema.BatchView;
import io.tierflow.protocol.schema.FilterCondition.Field;
import io.tierflow.protocol.schema.FilterCondition.Operator;
import io.tierflow.protocol.schema.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Batches that a node of the previous release has accepted. */
class BatchUpgradeTest extends BatchFixture {
  /** A gateway of the previous release does not check the filter. */
  @Test
  void levelFourRefusesTheCreationOfABatchWithTwoMeanings() {
    cluster.featureLevel = 4;
    repair.deployProcess(PROCESS, TWO_TASKS);
    BatchDefinition.Builder emptyAlternative = selectProcess(PROCESS);
    emptyAlternative.getFilterBuilder().addAlternativesBuilder();

    for (BatchDefinition.Builder definition :
        List.of(
            selectOtherBusinessIds(),
            select(createCondition(Field.ELEMENT_ID, Operator.IN, "a", PROCESS)),
            emptyAlternative)) {
      Request.Builder request = client.startRequest(Batches.HOME_SLOT);
      request.getChangeBatchBuilder().getCreateBuilder().setDefinition(definition.setCancel(true));
      assertThat(client.sendRequest(request).getStatus()).isEqualTo(FAILED_PRECONDITION);
    }
    assertSelected(select(createCondition(Field.ELEMENT_ID, Operator.IN, "a")));
  }

  @Test
  void uncheckedBatchIsSuspendedUntilItIsResumedAtLevelFive() {
    long instanceKey = deployAndStart("{}", TWO_TASKS);
    long batchKey = createUncheckedBatch();

    cluster.restartPartition(0);
    cluster.waitUntil(() -> getBatch(batchKey).getState() != BatchView.State.ACTIVE);

    assertOutcome(getBatch(batchKey), BatchView.State.SUSPENDED, 0, 0);
    assertThat(client.sendRequest(createModeRequest(batchKey, BatchMode.RUN)).getStatus())
        .isEqualTo(FAILED_PRECONDITION);
    assertThat(client.isRunning(instanceKey)).isTrue();
    cluster.featureLevel = 5;
    client.sendAndExpectOk(createModeRequest(batchKey, BatchMode.RUN));
    assertOutcome(waitForEnd(batchKey), BatchView.State.COMPLETED, 1, 0);
  }

  @Test
  void partitionsDelayAnUncheckedBatchThatItsCoordinatorOrders() {
    long instanceKey = deployAndStart("{}", TWO_TASKS);
    long batchKey = createUncheckedBatch();

    cluster.runFor(15_000);

    assertOutcome(getBatch(batchKey), BatchView.State.ACTIVE, 0, 0);
    assertThat(client.isRunning(instanceKey)).isTrue();
    cluster.featureLevel = 5;
    assertOutcome(waitForEnd(batchKey), BatchView.State.COMPLETED, 1, 0);
  }

  /** In the previous release, this omits the instances without a business id. */
  private static BatchDefinition.Builder selectOtherBusinessIds() {
    return select(createCondition(Field.BUSINESS_ID, Operator.NOT_IN, "a"));
  }

  /** Ends at feature level 4, with a coordinator that orders the batch as an old one would. */
  private long createUncheckedBatch() {
    cluster.featureLevel = 5;
    cluster.lossProbability = 1;
    long batchKey = createBatch(selectOtherBusinessIds().setCancel(true));
    cluster.runFor(500);
    cluster.featureLevel = 4;
    cluster.lossProbability = 0;
    return batchKey;
  }
}
