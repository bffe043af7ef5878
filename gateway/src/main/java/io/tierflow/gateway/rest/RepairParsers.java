package io.tierflow.gateway.rest;

import static io.tierflow.gateway.validation.RepairRequests.MAX_INSTRUCTION_COUNT;

import io.tierflow.gateway.validation.Checks;
import io.tierflow.gateway.validation.InvalidRequestException;
import io.tierflow.gateway.validation.RepairRequests;
import io.tierflow.protocol.schema.Activation;
import io.tierflow.protocol.schema.ElementMove;
import io.tierflow.protocol.schema.ElementSelector;
import io.tierflow.protocol.schema.MigrateInstance;
import io.tierflow.protocol.schema.MigrationPlan;
import io.tierflow.protocol.schema.Modification;
import io.tierflow.protocol.schema.ModifyInstance;
import io.tierflow.protocol.schema.Request;
import java.util.List;

/** Reads the bodies of modifications and migrations. The methods throw InvalidRequestException. */
final class RepairParsers {
  private static final String ANCESTOR_KEY = "ancestorElementInstanceKey";

  private RepairParsers() {}

  static Request parseModification(long instanceKey, JsonBody body) {
    Modification.Builder modification = parseInstructionsWithoutMoves(body);
    for (JsonBody move : body.takeItems("moveInstructions", MAX_INSTRUCTION_COUNT)) {
      modification.addMoves(parseMove(move));
    }
    return RepairRequests.modifyInstance(
        ModifyInstance.newBuilder()
            .setInstanceKey(instanceKey)
            .setModification(modification)
            .build());
  }

  /** The moves of a batch have another form. */
  static Modification.Builder parseInstructionsWithoutMoves(JsonBody body) {
    Modification.Builder modification = Modification.newBuilder();
    for (JsonBody activation : body.takeItems("activateInstructions", MAX_INSTRUCTION_COUNT)) {
      modification.addActivations(
          parseActivation(activation, "elementId")
              .setAncestorKey(Math.max(0, activation.takeLong(ANCESTOR_KEY))));
    }
    return modification
        .addAllTerminations(parseSelectors(body, "terminateInstructions"))
        .addAllSkips(parseSelectors(body, "skipInstructions"));
  }

  static Request parseMigration(long instanceKey, JsonBody body) {
    return RepairRequests.migrateInstance(
        MigrateInstance.newBuilder().setInstanceKey(instanceKey).setPlan(parsePlan(body)).build());
  }

  static MigrationPlan.Builder parsePlan(JsonBody body) {
    MigrationPlan.Builder plan =
        MigrationPlan.newBuilder()
            .setTargetDefinitionKey(
                RepairRequests.requireTargetKey(body.takeLong("targetProcessDefinitionKey")))
            .setMapsEqualIds(body.takeBoolean("mapEqualIds"));
    for (JsonBody mapping :
        body.takeItems("mappingInstructions", RepairRequests.MAX_MAPPING_COUNT)) {
      String targetId = mapping.takeString("targetElementId");
      plan.addMappingsBuilder()
          .setSourceId(mapping.takeString("sourceElementId"))
          .setTargetId(
              plan.getMapsEqualIds() ? targetId : Checks.requireName("targetElementId", targetId));
    }
    return plan;
  }

  private static List<ElementSelector> parseSelectors(JsonBody body, String field) {
    return body.takeItems(field, MAX_INSTRUCTION_COUNT).stream()
        .map(item ->
            RepairRequests.createSelector(
                item.takeLong("elementInstanceKey"), item.takeString("elementId")))
        .toList();
  }

  static Activation.Builder parseActivation(JsonBody instruction, String idField) {
    Activation.Builder activation =
        Activation.newBuilder().setElementId(instruction.takeString(idField));
    for (JsonBody variables :
        instruction.takeItems("variableInstructions", MAX_INSTRUCTION_COUNT)) {
      activation
          .addVariablesBuilder()
          .setScopeId(variables.takeString("scopeId"))
          .setVariables(variables.takeJson("variables"));
    }
    return activation;
  }

  private static ElementMove.Builder parseMove(JsonBody move) {
    JsonBody source = move.takeObject("sourceElementInstruction");
    // The field that is set tells the same.
    source.takeString("sourceType");
    JsonBody ancestor = move.takeObject("ancestorScopeInstruction");
    return ElementMove.newBuilder()
        .setSource(
            RepairRequests.createSelector(
                source.takeLong("sourceElementInstanceKey"), source.takeString("sourceElementId")))
        .setTarget(
            parseActivation(move, "targetElementId")
                .setAncestorKey(Math.max(0, ancestor.takeLong(ANCESTOR_KEY))))
        .setAncestorRule(
            switch (ancestor.takeString("ancestorScopeType")) {
              case "", "direct" -> ElementMove.AncestorRule.GIVEN;
              case "inferred" -> ElementMove.AncestorRule.INFERRED;
              case "sourceParent" -> ElementMove.AncestorRule.SOURCE_PARENT;
              default ->
                  throw new InvalidRequestException(
                      "ancestorScopeType must be direct, inferred or sourceParent");
            });
  }
}
