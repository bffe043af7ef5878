package io.tierflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Batches;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Activation;
import io.tierflow.protocol.schema.BatchChange;
import io.tierflow.protocol.schema.ElementMove;
import io.tierflow.protocol.schema.ElementSelector;
import io.tierflow.protocol.schema.FilterCondition;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.MigrateInstance;
import io.tierflow.protocol.schema.MigrationPlan;
import io.tierflow.protocol.schema.Modification;
import io.tierflow.protocol.schema.ModifyInstance;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.List;
import java.util.regex.Pattern;

/** Builds and sends modifications and migrations. */
final class RepairClient {
  private final TestClient client;

  RepairClient(TestClient client) {
    this.client = client;
  }

  static ElementSelector selectId(String elementId) {
    return ElementSelector.newBuilder().setElementId(elementId).build();
  }

  static ElementSelector selectKey(long key) {
    return ElementSelector.newBuilder().setElementInstanceKey(key).build();
  }

  static Activation.Builder createActivation(String elementId) {
    return Activation.newBuilder().setElementId(elementId);
  }

  static Modification.Builder createMove(String sourceId, String targetId) {
    return Modification.newBuilder()
        .addMoves(
            ElementMove.newBuilder()
                .setSource(selectId(sourceId))
                .setTarget(createActivation(targetId))
                .setAncestorRule(ElementMove.AncestorRule.INFERRED));
  }

  /** Each mapping has the form "source=target". Equal ids map too. */
  static MigrationPlan.Builder createPlan(long targetKey, String... mappings) {
    MigrationPlan.Builder plan =
        MigrationPlan.newBuilder().setTargetDefinitionKey(targetKey).setMapsEqualIds(true);
    for (String mapping : mappings) {
      String[] ids = mapping.split("=", -1);
      plan.addMappingsBuilder().setSourceId(ids[0]).setTargetId(ids[1]);
    }
    return plan;
  }

  /** Returns a model with the same behavior, and other indexes for its elements and variables. */
  static String shiftIndexes(String xml) {
    return Pattern.compile("<process id='([^']*)'[^>]*>")
        .matcher(xml)
        .replaceAll(
            "$0"
                + Models.createScript(
                    "A_$1 isForCompensation='true'", "unused", "=[A, result, o]"));
  }

  Request.Builder createModifyRequest(long instanceKey, Modification.Builder modification) {
    return client
        .startRequestForKey(instanceKey)
        .setModifyInstance(
            ModifyInstance.newBuilder().setInstanceKey(instanceKey).setModification(modification));
  }

  Request.Builder createMigrateRequest(long instanceKey, MigrationPlan.Builder plan) {
    return client
        .startRequestForKey(instanceKey)
        .setMigrateInstance(MigrateInstance.newBuilder().setInstanceKey(instanceKey).setPlan(plan));
  }

  /** Migrates between the last two versions of the process of {@code view}. */
  Request.Builder createSwapRequest(InstanceView view) {
    List<Long> keys = client.getDefinitionKeys(view.getDefinition().getProcessId());
    long targetKey =
        keys.get(keys.size() - (view.getDefinition().getDefinitionKey() == keys.getLast() ? 2 : 1));
    return createMigrateRequest(view.getInstanceKey(), createPlan(targetKey));
  }

  void modifyInstance(long instanceKey, Modification.Builder modification) {
    client.sendAndExpectOk(createModifyRequest(instanceKey, modification));
  }

  /** Deploys a process, and returns its definition key. */
  long deployProcess(String processId, String... parts) {
    client.deployResource(Models.createProcess(processId, parts));
    return client.getDefinitionKeys(processId).getLast();
  }

  void migrateInstance(long instanceKey, long targetKey, String... mappings) {
    client.sendAndExpectOk(createMigrateRequest(instanceKey, createPlan(targetKey, mappings)));
  }

  /** The batch cancels the instances of all slots whose variable {@code name} matches. */
  Request.Builder createCancelBatchRequest(
      String name, FilterCondition.Operator operator, String... values) {
    Request.Builder request = client.startRequest(Batches.HOME_SLOT);
    BatchChange.Creation.Builder creation = request.getChangeBatchBuilder().getCreateBuilder();
    creation
        .addBoundsBuilder()
        .addSlots(Slots.createRange(0, Slots.COUNT))
        .setCounter(client.cluster.nextCounter);
    creation
        .getDefinitionBuilder()
        .setCancel(true)
        .getFilterBuilder()
        .addVariablesBuilder()
        .setField(FilterCondition.Field.VARIABLE)
        .setVariableName(name)
        .setOperator(operator)
        .addAllValues(List.of(values));
    return request;
  }

  long getElementKey(long instanceKey, String elementId) {
    return client.queryInstance(instanceKey).getInstance().getActiveElementsList().stream()
        .filter(element -> element.getElementId().equals(elementId))
        .findFirst()
        .orElseThrow()
        .getElementInstanceKey();
  }

  /** Also asserts that the instance is unchanged, and that no event was written. */
  void assertRejected(
      long instanceKey, Request.Builder request, Response.Status status, String cause) {
    InstanceView before = client.queryInstance(instanceKey).getInstance();
    int pageCount = client.cluster.eventPages.size();

    Response response = client.sendRequest(request);

    assertThat(response.getErrorMessage()).contains(cause);
    assertThat(response.getStatus()).isEqualTo(status);
    assertThat(client.queryInstance(instanceKey).getInstance()).isEqualTo(before);
    assertThat(client.cluster.eventPages).hasSize(pageCount);
  }
}
