package io.tierflow.gateway.deployment;

import io.camunda.zeebe.gateway.protocol.GatewayOuterClass;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceResponse;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.protocol.schema.ResourceDefinition;

/** Translates a deployment to Zeebe's response, from which REST derives its own. */
public final class DeploymentResponses {
  private DeploymentResponses() {}

  public static DeployResourceResponse describeDeployment(Deployment deployment) {
    DeployResourceResponse.Builder response =
        DeployResourceResponse.newBuilder()
            .setKey(deployment.getDeploymentKey())
            .setTenantId(Checks.DEFAULT_TENANT);
    for (Resource resource : deployment.getResourcesList()) {
      for (ResourceDefinition definition : Deployments.getDefinitions(resource)) {
        describeDefinition(response.addDeploymentsBuilder(), definition, resource);
      }
    }
    return response.build();
  }

  private static void describeDefinition(
      GatewayOuterClass.Deployment.Builder entry,
      ResourceDefinition definition,
      Resource resource) {
    switch (definition.getKind()) {
      case PROCESS ->
          entry
              .getProcessBuilder()
              .setBpmnProcessId(definition.getId())
              .setVersion(definition.getVersion())
              .setProcessDefinitionKey(definition.getKey())
              .setResourceName(resource.getName())
              .setTenantId(Checks.DEFAULT_TENANT);
      case FORM ->
          entry
              .getFormBuilder()
              .setFormId(definition.getId())
              .setVersion(definition.getVersion())
              .setFormKey(definition.getKey())
              .setResourceName(resource.getName())
              .setTenantId(Checks.DEFAULT_TENANT);
      case DECISION_REQUIREMENTS ->
          entry
              .getDecisionRequirementsBuilder()
              .setDmnDecisionRequirementsId(definition.getId())
              .setDmnDecisionRequirementsName(definition.getName())
              .setVersion(definition.getVersion())
              .setDecisionRequirementsKey(definition.getKey())
              .setResourceName(resource.getName())
              .setTenantId(Checks.DEFAULT_TENANT);
      case DECISION ->
          entry
              .getDecisionBuilder()
              .setDmnDecisionId(definition.getId())
              .setDmnDecisionName(definition.getName())
              .setVersion(definition.getVersion())
              .setDecisionKey(definition.getKey())
              .setDmnDecisionRequirementsId(resource.getDefinitions(0).getId())
              .setDecisionRequirementsKey(resource.getDefinitions(0).getKey())
              .setTenantId(Checks.DEFAULT_TENANT);
      case UNRECOGNIZED ->
          throw new IllegalArgumentException("Unknown kind " + definition.getKindValue());
    }
  }
}
