package io.tierflow.integration.client;

import static io.grpc.Status.Code.FAILED_PRECONDITION;
import static io.grpc.Status.Code.NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.api.command.MigrationPlan;
import io.camunda.client.api.search.enums.BatchOperationItemState;
import io.camunda.client.api.search.enums.BatchOperationState;
import io.camunda.client.api.search.enums.BatchOperationType;
import io.camunda.client.api.search.response.BatchOperation;
import io.camunda.client.api.search.response.BatchOperationItems.BatchOperationItem;
import io.tierflow.integration.support.ClusterTest;
import java.time.OffsetDateTime;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batch operations through the stock client, which sends them over REST. */
class BatchContractTest extends ClusterTest {
  @Test
  void modifiesMigratesResolvesAndCancels() {
    deployModel(
        startModel().serviceTask("a", setJobType("a")).serviceTask("b", setJobType("b")).done());
    long firstKey = createInstance("{'n':1}");
    long secondKey = createInstance("{'n':2}");
    long targetKey =
        deployModel(startModel().serviceTask("c", setJobType("c")).done())
            .getProcesses()
            .getFirst()
            .getProcessDefinitionKey();

    awaitBatch(
        client
            .newCreateBatchOperationCommand()
            .modifyProcessInstance()
            .addMoveInstruction("a", "b")
            .filter(filter -> filter.processDefinitionId(processId).variables(Map.of("n", 2)))
            .execute()
            .getBatchOperationKey(),
        1,
        0);
    BatchOperation migration =
        awaitBatch(
            client
                .newCreateBatchOperationCommand()
                .migrateProcessInstance()
                .migrationPlan(
                    MigrationPlan.newBuilder()
                        .withTargetProcessDefinitionKey(targetKey)
                        .addMappingInstruction("b", "c")
                        .build())
                .filter(filter -> filter.processInstanceKey(key -> key.in(firstKey, secondKey)))
                .execute()
                .getBatchOperationKey(),
            1,
            1);

    assertThat(getActiveElementIds(secondKey)).containsExactly("c");
    assertOneItemFailed(migration, firstKey);

    client.newFailCommand(activateJob("a")).retries(0).execute();
    awaitBatch(
        client
            .newCreateBatchOperationCommand()
            .resolveIncident()
            .filter(filter -> filter.processDefinitionId(processId).hasIncident(true))
            .execute()
            .getBatchOperationKey(),
        1,
        0);
    assertThat(activateJob("a").getRetries()).isEqualTo(1);
    awaitBatch(
        client
            .newCreateBatchOperationCommand()
            .processInstanceCancel()
            .filter(filter ->
                filter
                    .processDefinitionId(processId)
                    .startDate(date -> date.gt(OffsetDateTime.parse("2020-01-01T00:00Z"))))
            .execute()
            .getBatchOperationKey(),
        2,
        0);
    assertThat(getInstance(firstKey).isMissingNode()).isTrue();
  }

  private void assertOneItemFailed(BatchOperation migration, long failedKey) {
    String migrationKey = migration.getBatchOperationKey();
    assertThat(migration.getStatus()).isEqualTo(BatchOperationState.PARTIALLY_COMPLETED);
    assertThat(
            client
                .newBatchOperationItemsSearchRequest()
                .filter(filter -> filter.batchOperationKey(migrationKey))
                .execute()
                .items())
        .hasSize(2);
    BatchOperationItem failure =
        client
            .newBatchOperationItemsSearchRequest()
            .filter(filter ->
                filter.batchOperationKey(migrationKey).state(BatchOperationItemState.FAILED))
            .execute()
            .singleItem();
    assertThat(failure.getProcessInstanceKey()).isEqualTo(failedKey);
    assertThat(failure.getErrorMessage()).contains("'a' has no mapping");
    assertThat(
            client
                .newBatchOperationSearchRequest()
                .filter(filter -> filter.operationType(BatchOperationType.MIGRATE_PROCESS_INSTANCE))
                .execute()
                .items())
        .map(BatchOperation::getBatchOperationKey)
        .contains(migrationKey);
    assertRejected(
        FAILED_PRECONDITION, client.newSuspendBatchOperationCommand(migrationKey)::execute);
    assertRejected(
        FAILED_PRECONDITION, client.newResumeBatchOperationCommand(migrationKey)::execute);
    assertRejected(NOT_FOUND, client.newCancelBatchOperationCommand("12345")::execute);
  }

  /** None of these may be taken for a filter that selects everything. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "{'filter':{'processInstanceKey':{'$in':[]}}}",
        "{'filter':{'processDefinitionId':{'$in':[],'$notIn':[]}}}",
        "{'filter':{'hasRetriesLeft':false}}",
        "{'filter':{'$or':[{'unknown':false}]}}",
        "{'filter':{'businessId':{'$gt':'a'}}}",
        "{'filter':{'elementInstanceState':'COMPLETED'}}",
        "{'filter':{'processDefinitionVersion':'one'}}"
      })
  void refusesAFilterThatItCannotApply(String body) {
    assertThat(sendRest("POST", "/process-instances/cancellation", body).statusCode())
        .isEqualTo(400);
  }

  @Test
  void refusesTheResolutionOfAnUnknownInstance() {
    assertThat(sendRest("POST", "/process-instances/12345/incident-resolution", "{}").statusCode())
        .as("resolution of an unknown instance")
        .isEqualTo(404);
  }

  private BatchOperation awaitBatch(String batchKey, int completedCount, int failedCount) {
    waitUntil(() ->
        assertThat(client.newBatchOperationGetRequest(batchKey).execute().getEndDate())
            .isNotNull());
    BatchOperation batch = client.newBatchOperationGetRequest(batchKey).execute();
    assertThat(batch)
        .extracting(
            BatchOperation::getOperationsTotalCount,
            BatchOperation::getOperationsCompletedCount,
            BatchOperation::getOperationsFailedCount)
        .containsExactly(completedCount + failedCount, completedCount, failedCount);
    return batch;
  }
}
