package io.tierflow.gateway.validation;

import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.MigrateProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ModifyProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ModifyProcessInstanceRequest.MoveInstruction;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ModifyProcessInstanceRequest.VariableInstruction;
import io.tierflow.gateway.call.Requests;
import io.tierflow.protocol.schema.Activation;
import io.tierflow.protocol.schema.ElementMove;
import io.tierflow.protocol.schema.ElementSelector;
import io.tierflow.protocol.schema.MigrateInstance;
import io.tierflow.protocol.schema.MigrationPlan;
import io.tierflow.protocol.schema.Modification;
import io.tierflow.protocol.schema.ModifyInstance;
import io.tierflow.protocol.schema.Request;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Validates modifications and migrations, and translates Zeebe's. Throws InvalidRequestException.
 */
public final class RepairRequests {
  public static final int MAX_INSTRUCTION_COUNT = 1_000;
  public static final int MAX_MAPPING_COUNT = 10_000;
  private static final int MAX_PLAN_BYTES = 256 << 10;

  private RepairRequests() {}

  public static Request modifyInstance(ModifyProcessInstanceRequest request) {
    Checks.requireAbsent(Commands.OPERATION_REFERENCE, request.getOperationReference() != 0);
    Modification.Builder modification = Modification.newBuilder();
    for (var activation : request.getActivateInstructionsList()) {
      modification.addActivations(
          createActivation(
              activation.getElementId(),
              activation.getAncestorElementInstanceKey(),
              activation.getVariableInstructionsList()));
    }
    for (var termination : request.getTerminateInstructionsList()) {
      modification.addTerminations(
          createSelector(termination.getElementInstanceKey(), termination.getElementId()));
    }
    for (MoveInstruction move : request.getMoveInstructionsList()) {
      modification
          .addMovesBuilder()
          .setSource(createSelector(move.getSourceElementInstanceKey(), move.getSourceElementId()))
          .setTarget(
              createActivation(
                  move.getTargetElementId(),
                  move.getAncestorElementInstanceKey(),
                  move.getVariableInstructionsList()))
          .setAncestorRule(getAncestorRule(move));
    }
    return modifyInstance(
        ModifyInstance.newBuilder()
            .setInstanceKey(request.getProcessInstanceKey())
            .setModification(modification)
            .build());
  }

  public static Request modifyInstance(ModifyInstance command) {
    checkModification(command.getModification());
    return Requests.addressToSlot(Request.newBuilder().setModifyInstance(command));
  }

  public static Request migrateInstance(MigrateProcessInstanceRequest request) {
    Checks.requireAbsent(Commands.OPERATION_REFERENCE, request.getOperationReference() != 0);
    MigrationPlan.Builder plan =
        MigrationPlan.newBuilder()
            .setTargetDefinitionKey(
                requireTargetKey(request.getMigrationPlan().getTargetProcessDefinitionKey()));
    for (var mapping : request.getMigrationPlan().getMappingInstructionsList()) {
      plan.addMappingsBuilder()
          .setSourceId(mapping.getSourceElementId())
          .setTargetId(Checks.requireName("targetElementId", mapping.getTargetElementId()));
    }
    return migrateInstance(
        MigrateInstance.newBuilder()
            .setInstanceKey(request.getProcessInstanceKey())
            .setPlan(plan)
            .build());
  }

  public static Request migrateInstance(MigrateInstance command) {
    checkPlan(command.getPlan());
    return Requests.addressToSlot(Request.newBuilder().setMigrateInstance(command));
  }

  /** Without a key, a plan would select the latest version, which only the command line offers. */
  public static long requireTargetKey(long key) {
    Checks.requireCondition(key > 0, "targetProcessDefinitionKey must be positive");
    return key;
  }

  /** Clients send -1 or 0 for an absent key. */
  public static ElementSelector createSelector(long elementInstanceKey, String elementId) {
    Checks.requireCondition(
        (elementInstanceKey > 0) == elementId.isEmpty(),
        "An instruction must select its element by either an id or an element instance key");
    return elementId.isEmpty()
        ? ElementSelector.newBuilder().setElementInstanceKey(elementInstanceKey).build()
        : ElementSelector.newBuilder().setElementId(elementId).build();
  }

  static List<String> checkStartElementIds(List<String> elementIds) {
    Checks.requireCondition(
        elementIds.size() <= MAX_INSTRUCTION_COUNT,
        "startInstructions is limited to " + MAX_INSTRUCTION_COUNT + " items");
    elementIds.forEach(elementId -> Checks.requireName("elementId", elementId));
    return elementIds;
  }

  static void checkModification(Modification modification) {
    List<Activation> activations = new ArrayList<>(modification.getActivationsList());
    List<ElementSelector> selectors = new ArrayList<>(modification.getTerminationsList());
    selectors.addAll(modification.getSkipsList());
    int instructionCount = activations.size() + selectors.size() + modification.getMovesCount();
    Checks.requireCondition(instructionCount > 0, "A modification needs at least one instruction");
    for (ElementMove move : modification.getMovesList()) {
      activations.add(move.getTarget());
      selectors.add(move.getSource());
    }
    instructionCount += activations.stream().mapToInt(Activation::getVariablesCount).sum();
    Checks.requireCondition(
        instructionCount <= MAX_INSTRUCTION_COUNT,
        "A modification is limited to " + MAX_INSTRUCTION_COUNT + " instructions");
    Checks.checkPayloadSize("The modification", modification.getSerializedSize());
    selectors.forEach(selector -> Checks.checkLength("elementId", selector.getElementId()));
    for (Activation activation : activations) {
      Checks.requireName("elementId", activation.getElementId());
      for (Activation.ScopedVariables variables : activation.getVariablesList()) {
        Checks.checkLength("scopeId", variables.getScopeId());
        Checks.requireCondition(variables.getVariables().isValidUtf8(), "variables is not UTF-8");
        Checks.checkVariables(variables.getVariables());
      }
    }
  }

  static void checkPlan(MigrationPlan plan) {
    Checks.requireCondition(
        plan.getMappingsCount() <= MAX_MAPPING_COUNT && plan.getSerializedSize() <= MAX_PLAN_BYTES,
        "A migration plan is limited to %d mappings and %d bytes"
            .formatted(MAX_MAPPING_COUNT, MAX_PLAN_BYTES));
    Checks.checkLength("The target's process id", plan.getTargetProcessId());
    Set<String> sourceIds = new HashSet<>();
    for (MigrationPlan.Mapping mapping : plan.getMappingsList()) {
      Checks.checkLength("targetElementId", mapping.getTargetId());
      Checks.requireCondition(
          sourceIds.add(Checks.requireName("sourceElementId", mapping.getSourceId())),
          "The element '" + mapping.getSourceId() + "' is the source of several mappings");
    }
  }

  private static ElementMove.AncestorRule getAncestorRule(MoveInstruction move) {
    if (move.getAncestorElementInstanceKey() > 0) {
      return ElementMove.AncestorRule.GIVEN;
    }
    if (move.getUseSourceParentKeyAsAncestorScopeKey()) {
      return ElementMove.AncestorRule.SOURCE_PARENT;
    }
    return move.getInferAncestorScopeFromSourceHierarchy()
        ? ElementMove.AncestorRule.INFERRED
        : ElementMove.AncestorRule.GIVEN;
  }

  private static Activation.Builder createActivation(
      String elementId, long ancestorKey, List<VariableInstruction> instructions) {
    Activation.Builder activation =
        Activation.newBuilder().setElementId(elementId).setAncestorKey(Math.max(0, ancestorKey));
    for (VariableInstruction instruction : instructions) {
      activation
          .addVariablesBuilder()
          .setScopeId(instruction.getScopeId())
          .setVariables(instruction.getVariablesBytes());
    }
    return activation;
  }
}
