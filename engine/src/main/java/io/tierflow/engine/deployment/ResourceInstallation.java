package io.tierflow.engine.deployment;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.Installation;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.definition.BindingTable;
import io.tierflow.engine.definition.Definitions;
import io.tierflow.engine.schema.DefinitionRecord;
import io.tierflow.protocol.Bindings;
import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.BindingUpdate;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.ProcessDefinition;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.protocol.schema.ResourceDefinition.Kind;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Stores the resources of a deployment, to which nothing refers yet, and then publishes all their
 * definitions in one step. A position is an index into the resources followed by the definitions.
 *
 * <p>A resource whose content is removed is skipped. It keeps its positions, because the next
 * leader's copy of the deployment may still have the content.
 */
final class ResourceInstallation implements Installation {
  private record Publication(LatestVersions.Change change, long resourceKey) {}

  private final List<KeyValue> resources = new ArrayList<>();
  private final List<Publication> publications = new ArrayList<>();
  private final Set<Long> skippedResourceKeys = new HashSet<>();
  private final List<BindingUpdate> bindingUpdates = new ArrayList<>();
  private final Deployment deployment;
  private final Consumer<StartEventChanges> onPublished;

  /** {@code onPublished} receives the result of {@link LatestVersions#applyChanges}. */
  ResourceInstallation(Deployment deployment, Consumer<StartEventChanges> onPublished) {
    this.deployment = deployment;
    this.onPublished = onPublished;
  }

  /** {@code events} has one element for each process of {@code resource}. */
  void addResource(Resource resource, List<StartEvents> events) {
    long resourceKey = Deployments.getResourceKey(resource);
    if (Deployments.isContentRemoved(resource)) {
      skippedResourceKeys.add(resourceKey);
    } else {
      bindingUpdates.addAll(Bindings.bindResource(deployment, resource));
    }
    if (resource.getDefinitionsCount() > 0 && resource.getDefinitions(0).getKind() == Kind.FORM) {
      // Gateways serve forms, so a user task needs only the key.
      return;
    }
    resources.add(
        new KeyValue(
            Definitions.createNumberKey(RecordKind.RESOURCE, resourceKey),
            resource.toByteString()));
    for (int index = 0; index < events.size(); index++) {
      ProcessDefinition definition = resource.getProcesses(index);
      publications.add(
          new Publication(
              new LatestVersions.Change(definition.getProcessId(), definition, events.get(index)),
              resourceKey));
    }
  }

  @Override
  public int executeStep(int position, Transaction transaction) {
    int next = position;
    for (long bytes = 0; next < resources.size() && bytes < Limits.BATCH_BYTES; next++) {
      KeyValue resource = resources.get(next);
      if (!skippedResourceKeys.contains(KeyBuilder.readLastLong(resource.key()))) {
        transaction.put(resource.key(), resource.value());
      }
      bytes += resource.value().size();
    }
    return next > position ? next : publishDefinitions(position - resources.size(), transaction);
  }

  /** Only a deployment of feature level 1 can have more definitions than one step publishes. */
  private int publishDefinitions(int start, Transaction transaction) {
    int end = Math.min(publications.size(), start + Limits.MAX_DEPLOYED_PROCESSES);
    List<Publication> batch =
        publications.subList(start, end).stream()
            .filter(publication -> !skippedResourceKeys.contains(publication.resourceKey()))
            .toList();
    StartEventChanges changes =
        LatestVersions.applyChanges(batch.stream().map(Publication::change).toList(), transaction);
    for (Publication publication : batch) {
      ProcessDefinition definition = requireNonNull(publication.change().definition());
      DefinitionRecord record =
          DefinitionRecord.newBuilder()
              .setDefinition(definition)
              .setResourceKey(publication.resourceKey())
              .setDeploymentSequence(deployment.getBindsResources() ? deployment.getSequence() : 0)
              .build();
      ByteString key =
          Definitions.createNumberKey(RecordKind.DEFINITION, definition.getDefinitionKey());
      transaction.put(key, record.toByteString());
      transaction.put(
          Definitions.createVersionKey(definition.getProcessId(), definition.getVersion()),
          definition.toByteString());
    }
    new BindingTable(transaction).applyUpdates(bindingUpdates);
    transaction.runAfterSuccess(() -> onPublished.accept(changes));
    return end == publications.size() ? FINISHED : resources.size() + end;
  }
}
