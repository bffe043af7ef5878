package io.tierflow.audit.recorder;

import com.google.protobuf.ByteString;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.MigrateProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.MigrateProcessInstanceRequest.MappingInstruction;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.MigrateProcessInstanceRequest.MigrationPlan;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ModifyProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ModifyProcessInstanceRequest.MoveInstruction;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.Resource;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import java.util.List;

/**
 * Modifies and migrates instances of ledger.bpmn in ways that must not change their results, so all
 * checks of a ledger case still apply.
 */
record Repairs(Session session, Caller caller) {
  private static final List<String> MAPPED_IDS =
      List.of(
          "OPEN",
          "localWait",
          "LOCAL",
          "remoteWait",
          "REMOTE",
          "localChoice-join",
          "remoteChoice-join",
          "join",
          "CLOSE");

  /** Returns a version that behaves like the file, with each element in another position. */
  static Resource loadShiftedModel(String fileName, String runId) {
    Resource original = DeploymentDriver.loadModel(fileName, runId, 0);
    String model =
        original
            .getContent()
            .toStringUtf8()
            .replace("<startEvent ", "<task id=\"unused\"/><startEvent ");
    return original.toBuilder().setContent(ByteString.copyFromUtf8(model)).build();
  }

  void repairInstance(int caseId, long instanceKey) {
    boolean isMigration = Session.drawPercent(50);
    caller.executeOperation(
        caller.createOperation(
            Event.newBuilder()
                .setKind(isMigration ? Kind.MIGRATE : Kind.MODIFY)
                .setCaseId(caseId)
                .setInstanceKey(instanceKey),
            isMigration ? createMigration(instanceKey) : createModification(instanceKey)));
  }

  private Operation.Sender createMigration(long instanceKey) {
    MigrationPlan.Builder plan =
        MigrationPlan.newBuilder()
            .setTargetProcessDefinitionKey(session.selectDefinitionKey("ledger"));
    for (String id : MAPPED_IDS) {
      plan.addMappingInstructions(
          MappingInstruction.newBuilder().setSourceElementId(id).setTargetElementId(id));
    }
    var request =
        MigrateProcessInstanceRequest.newBuilder()
            .setProcessInstanceKey(instanceKey)
            .setMigrationPlan(plan)
            .build();
    return (stub, _) -> stub.migrateProcessInstance(request);
  }

  /** Ends one of the two waits, and begins it again. */
  private static Operation.Sender createModification(long instanceKey) {
    String id = Session.drawPercent(30) ? "localWait" : "remoteWait";
    var request =
        ModifyProcessInstanceRequest.newBuilder()
            .setProcessInstanceKey(instanceKey)
            .addMoveInstructions(
                MoveInstruction.newBuilder().setSourceElementId(id).setTargetElementId(id))
            .build();
    return (stub, _) -> stub.modifyProcessInstance(request);
  }
}
