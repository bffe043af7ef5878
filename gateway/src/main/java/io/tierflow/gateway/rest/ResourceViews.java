package io.tierflow.gateway.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DecisionMetadata;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DecisionRequirementsMetadata;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.Deployment;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.EvaluateDecisionResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.EvaluatedDecision;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.EvaluatedDecisionInput;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.EvaluatedDecisionOutput;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.FormMetadata;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.MatchedDecisionRule;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ProcessMetadata;
import io.tierflow.gateway.deployment.FormQueries;
import java.util.List;

/** The REST bodies of deployments, forms and decisions. The command line prints them too. */
public final class ResourceViews {
  private static final String RESOURCE_NAME = "resourceName";
  private static final String VERSION = "version";
  private static final String GRAPH_ID = "decisionRequirementsId";
  private static final String GRAPH_KEY = "decisionRequirementsKey";

  /** An entry of a deployment has all of these, and all but one are null. */
  private static final List<String> ENTRY_FIELDS =
      List.of(
          "processDefinition", "decisionDefinition", "decisionRequirements", "form", "resource");

  private ResourceViews() {}

  public static ObjectNode describeDeployment(DeployResourceResponse response) {
    ObjectNode view =
        RestViews.createEntity().put("deploymentKey", Long.toString(response.getKey()));
    ArrayNode entries = view.putArray("deployments");
    for (Deployment deployed : response.getDeploymentsList()) {
      ObjectNode entry = entries.addObject();
      ENTRY_FIELDS.forEach(entry::putNull);
      switch (deployed.getMetadataCase()) {
        case PROCESS -> entry.set("processDefinition", describeProcess(deployed.getProcess()));
        case DECISION -> entry.set("decisionDefinition", describeDecision(deployed.getDecision()));
        case DECISIONREQUIREMENTS ->
            entry.set("decisionRequirements", describeGraph(deployed.getDecisionRequirements()));
        case FORM -> entry.set("form", describeForm(deployed.getForm()));
        case METADATA_NOT_SET -> {}
      }
    }
    return view;
  }

  public static JsonNode describeDeletion(long resourceKey) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("resourceKey", Long.toString(resourceKey))
        .putNull("batchOperation");
  }

  public static JsonNode describeEvaluation(EvaluateDecisionResponse response) {
    String evaluationKey = Long.toString(response.getDecisionEvaluationKey());
    ObjectNode view =
        identifyDecision(response.getDecisionId(), response.getDecisionKey())
            .put("decisionDefinitionName", response.getDecisionName())
            .put("decisionDefinitionVersion", response.getDecisionVersion())
            .put(GRAPH_ID, response.getDecisionRequirementsId())
            .put(GRAPH_KEY, Long.toString(response.getDecisionRequirementsKey()))
            .put("decisionEvaluationKey", evaluationKey)
            .put("decisionInstanceKey", evaluationKey)
            .put("output", response.getDecisionOutput())
            .put("failedDecisionDefinitionId", Strings.emptyToNull(response.getFailedDecisionId()))
            .put("failureMessage", Strings.emptyToNull(response.getFailureMessage()));
    ArrayNode decisions = view.putArray("evaluatedDecisions");
    response
        .getEvaluatedDecisionsList()
        .forEach(decision -> decisions.add(describeEvaluatedDecision(decision)));
    return view;
  }

  static JsonNode describeSchema(FormQueries.Form form) {
    return RestViews.createEntity()
        .put("formId", form.definition().getId())
        .put("formKey", Long.toString(form.definition().getKey()))
        .put(VERSION, form.definition().getVersion())
        .put("schema", form.schema());
  }

  private static JsonNode describeProcess(ProcessMetadata process) {
    return RestViews.createEntity()
        .put("processDefinitionId", process.getBpmnProcessId())
        .put("processDefinitionVersion", process.getVersion())
        .put("processDefinitionKey", Long.toString(process.getProcessDefinitionKey()))
        .put(RESOURCE_NAME, process.getResourceName());
  }

  private static JsonNode describeDecision(DecisionMetadata decision) {
    return identifyDecision(decision.getDmnDecisionId(), decision.getDecisionKey())
        .put("name", decision.getDmnDecisionName())
        .put(VERSION, decision.getVersion())
        .put(GRAPH_ID, decision.getDmnDecisionRequirementsId())
        .put(GRAPH_KEY, Long.toString(decision.getDecisionRequirementsKey()));
  }

  private static JsonNode describeGraph(DecisionRequirementsMetadata graph) {
    return RestViews.createEntity()
        .put(GRAPH_ID, graph.getDmnDecisionRequirementsId())
        .put(GRAPH_KEY, Long.toString(graph.getDecisionRequirementsKey()))
        .put("decisionRequirementsName", graph.getDmnDecisionRequirementsName())
        .put(VERSION, graph.getVersion())
        .put(RESOURCE_NAME, graph.getResourceName());
  }

  private static JsonNode describeForm(FormMetadata form) {
    return RestViews.createEntity()
        .put("formId", form.getFormId())
        .put("formKey", Long.toString(form.getFormKey()))
        .put(VERSION, form.getVersion())
        .put(RESOURCE_NAME, form.getResourceName());
  }

  private static JsonNode describeEvaluatedDecision(EvaluatedDecision decision) {
    ObjectNode view =
        identifyDecision(decision.getDecisionId(), decision.getDecisionKey())
            .put("decisionDefinitionName", decision.getDecisionName())
            .put("decisionDefinitionVersion", decision.getDecisionVersion())
            .put("decisionDefinitionType", decision.getDecisionType())
            .put("decisionEvaluationInstanceKey", decision.getDecisionEvaluationInstanceKey())
            .put("output", decision.getDecisionOutput());
    ArrayNode inputs = view.putArray("evaluatedInputs");
    for (EvaluatedDecisionInput input : decision.getEvaluatedInputsList()) {
      inputs
          .addObject()
          .put("inputId", input.getInputId())
          .put("inputName", input.getInputName())
          .put("inputValue", input.getInputValue());
    }
    ArrayNode rules = view.putArray("matchedRules");
    for (MatchedDecisionRule rule : decision.getMatchedRulesList()) {
      ArrayNode outputs = identifyRule(rules.addObject(), rule).putArray("evaluatedOutputs");
      for (EvaluatedDecisionOutput output : rule.getEvaluatedOutputsList()) {
        identifyRule(outputs.addObject(), rule)
            .put("outputId", output.getOutputId())
            .put("outputName", output.getOutputName())
            .put("outputValue", output.getOutputValue());
      }
    }
    return view;
  }

  private static ObjectNode identifyDecision(String id, long key) {
    return RestViews.createEntity()
        .put("decisionDefinitionId", id)
        .put("decisionDefinitionKey", Long.toString(key));
  }

  private static ObjectNode identifyRule(ObjectNode view, MatchedDecisionRule rule) {
    return view.put("ruleId", rule.getRuleId()).put("ruleIndex", rule.getRuleIndex());
  }
}
