package io.tierflow.gateway.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.EvaluateDecisionResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.EvaluatedDecision;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.MatchedDecisionRule;
import io.tierflow.bpmn.decision.DecisionResult;
import io.tierflow.bpmn.decision.DecisionResult.ColumnValue;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.protocol.DeployedDefinition;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.ResourceDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Translates the result of a decision to Zeebe's response, from which REST derives its own. */
final class DecisionResponses {
  private DecisionResponses() {}

  @SuppressWarnings("deprecation") // The Java client requires decisionInstanceKey.
  static EvaluateDecisionResponse describeEvaluation(
      DeployedDefinition requested, DecisionResult result) {
    List<ResourceDefinition> definitions = requested.getResource().getDefinitionsList();
    ResourceDefinition graph = definitions.getFirst();
    Map<String, ResourceDefinition> decisionsById = new HashMap<>();
    definitions
        .subList(1, definitions.size())
        .forEach(decision -> decisionsById.put(decision.getId(), decision));
    // No record has this key, so it needs no commit. It only tells evaluations apart.
    long key = ThreadLocalRandom.current().nextLong(Keys.FIRST_COUNTER, Long.MAX_VALUE);
    EvaluateDecisionResponse.Builder response =
        EvaluateDecisionResponse.newBuilder()
            .setDecisionKey(requested.getKey())
            .setDecisionId(requested.getId())
            .setDecisionName(requireNonNull(decisionsById.get(requested.getId())).getName())
            .setDecisionVersion(requested.getVersion())
            .setDecisionRequirementsId(graph.getId())
            .setDecisionRequirementsKey(graph.getKey())
            .setDecisionOutput(decodeJson(result.outputJson()))
            .setTenantId(Checks.DEFAULT_TENANT)
            .setDecisionInstanceKey(key)
            .setDecisionEvaluationKey(key);
    DecisionResult.Failure failure = result.failure();
    if (failure != null) {
      response.setFailedDecisionId(failure.decisionId()).setFailureMessage(failure.message());
    }
    for (DecisionResult.EvaluatedDecision evaluated : result.evaluatedDecisions()) {
      response.addEvaluatedDecisions(
          describeDecision(requireNonNull(decisionsById.get(evaluated.decisionId())), evaluated)
              .setDecisionEvaluationInstanceKey(
                  key + "-" + (response.getEvaluatedDecisionsCount() + 1)));
    }
    return response.build();
  }

  private static EvaluatedDecision.Builder describeDecision(
      ResourceDefinition definition, DecisionResult.EvaluatedDecision evaluated) {
    EvaluatedDecision.Builder decision =
        EvaluatedDecision.newBuilder()
            .setDecisionKey(definition.getKey())
            .setDecisionId(definition.getId())
            .setDecisionName(definition.getName())
            .setDecisionVersion(definition.getVersion())
            .setDecisionType(evaluated.type().name())
            .setDecisionOutput(decodeJson(evaluated.outputJson()))
            .setTenantId(Checks.DEFAULT_TENANT);
    for (ColumnValue input : evaluated.inputs()) {
      decision
          .addEvaluatedInputsBuilder()
          .setInputId(input.id())
          .setInputName(input.name())
          .setInputValue(decodeJson(input.json()));
    }
    for (DecisionResult.MatchedRule matched : evaluated.matchedRules()) {
      MatchedDecisionRule.Builder rule =
          decision.addMatchedRulesBuilder().setRuleId(matched.id()).setRuleIndex(matched.index());
      for (ColumnValue output : matched.outputs()) {
        rule.addEvaluatedOutputsBuilder()
            .setOutputId(output.id())
            .setOutputName(output.name())
            .setOutputValue(decodeJson(output.json()));
      }
    }
    return decision;
  }

  private static String decodeJson(byte[] json) {
    return new String(json, UTF_8);
  }
}
