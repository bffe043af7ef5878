package io.tierflow.protocol;

import io.tierflow.protocol.schema.BindingSelector;
import io.tierflow.protocol.schema.BindingTarget;
import io.tierflow.protocol.schema.BindingUpdate;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.protocol.schema.ResourceDefinition;
import io.tierflow.protocol.schema.ResourceDefinition.Kind;
import java.util.ArrayList;
import java.util.List;

/**
 * Derives the changes of the partitions' table from selectors to definitions. After each entry of
 * the deployment sequence, that table agrees with {@link DefinitionCatalog#findSelected}.
 */
public final class Bindings {
  private Bindings() {}

  /** Returns the updates for a resource of {@code deployment}, whose versions are the highest. */
  public static List<BindingUpdate> bindResource(Deployment deployment, Resource resource) {
    List<BindingUpdate> updates = new ArrayList<>();
    for (ResourceDefinition definition : Deployments.getDefinitions(resource)) {
      BindingTarget target = createTarget(definition.getKey(), resource);
      for (BindingSelector selector : listSelectors(deployment, definition)) {
        updates.add(BindingUpdate.newBuilder().setSelector(selector).setTarget(target).build());
      }
    }
    return updates;
  }

  /** Returns the updates for the next entry of {@code catalog}, which deletes {@code deleted}. */
  public static List<BindingUpdate> unbindDefinition(
      DefinitionCatalog catalog, DeployedDefinition deleted) {
    List<BindingUpdate> updates = new ArrayList<>();
    for (ResourceDefinition definition : Deployments.getDefinitions(deleted.getResource())) {
      // A decision is deleted with its graph, and a process alone.
      if (definition.getKind() == Kind.PROCESS && definition.getKey() != deleted.getKey()) {
        continue;
      }
      for (BindingSelector selector : listSelectors(deleted.getDeployment(), definition)) {
        BindingUpdate.Builder update = BindingUpdate.newBuilder().setSelector(selector);
        DeployedDefinition next = catalog.findSelectedWithout(selector, definition.getKey());
        if (next != null) {
          update.setTarget(createTarget(next.getKey(), next.getResource()));
        }
        updates.add(update.build());
      }
    }
    return updates;
  }

  /** Omits the latest version of a process, which a partition stores with its start events. */
  private static List<BindingSelector> listSelectors(
      Deployment deployment, ResourceDefinition definition) {
    List<BindingSelector> selectors = new ArrayList<>();
    if (definition.getKind() == Kind.DECISION_REQUIREMENTS) {
      return selectors;
    }
    BindingSelector.Builder selector =
        BindingSelector.newBuilder().setKind(definition.getKind()).setId(definition.getId());
    if (definition.getKind() != Kind.PROCESS) {
      selectors.add(selector.build());
    }
    if (!definition.getVersionTag().isEmpty()) {
      selectors.add(selector.setVersionTag(definition.getVersionTag()).build());
    }
    if (deployment.getBindsResources()) {
      selectors.add(selector.setDeploymentSequence(deployment.getSequence()).build());
    }
    return selectors;
  }

  private static BindingTarget createTarget(long definitionKey, Resource resource) {
    return BindingTarget.newBuilder()
        .setDefinitionKey(definitionKey)
        .setResourceKey(Deployments.getResourceKey(resource))
        .build();
  }

  /** Returns the condition of {@code selector} as the end of a clause, or the empty string. */
  public static String describeCondition(BindingSelector selector) {
    return switch (selector.getConditionCase()) {
      case CONDITION_NOT_SET -> "";
      case DEPLOYMENT_SEQUENCE -> " in the deployment of the process";
      case VERSION_TAG -> " with the version tag '" + selector.getVersionTag() + "'";
    };
  }
}
