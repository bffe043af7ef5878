package io.tierflow.control.deployment;

import static java.util.Objects.requireNonNull;

import io.tierflow.control.placement.RefusalException;
import io.tierflow.protocol.Bindings;
import io.tierflow.protocol.DefinitionCatalog;
import io.tierflow.protocol.DeployedDefinition;
import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.DefinitionDeletion;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.ProcessDefinition;
import io.tierflow.protocol.schema.Reclamation;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.protocol.schema.ResourceDefinition;
import io.tierflow.protocol.schema.ResourceDefinition.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Orders deployments and deletions in one sequence, and assigns versions and keys, none of which is
 * reused. It retains only summaries.
 */
public final class DeploymentRegistry {
  private final DeploymentQuota quota = new DeploymentQuota();
  private final DeletedResources deletedResources = new DeletedResources();
  private final DefinitionCatalog catalog = new DefinitionCatalog();
  private final List<Deployment> unstoredEntries = new ArrayList<>();
  private final List<Deployment> summaries = new ArrayList<>();
  private long lastKey;
  private long lastRemovalSequence;
  private long lastDeletionSequence;

  public DeploymentRegistry(List<Deployment> storedSummaries) {
    storedSummaries.forEach(this::indexEntry);
  }

  public int getEntryCount() {
    return catalog.getEntryCount();
  }

  /** An answer that depends on deletions holds once the partitions have installed this entry. */
  public long getLastDeletionSequence() {
    return lastDeletionSequence;
  }

  /** Returns the last reclamation that removes contents, or 0. */
  public long getLastRemovalSequence() {
    return lastRemovalSequence;
  }

  /** Whether {@code otherSummaries} begin with the summaries of all entries. */
  public boolean isPrefixOf(List<Deployment> otherSummaries) {
    return otherSummaries.size() >= summaries.size()
        && otherSummaries.subList(0, summaries.size()).equals(summaries);
  }

  /** Returns the entries, with contents, that were added since the last call. */
  public List<Deployment> takeUnstoredEntries() {
    List<Deployment> entries = List.copyOf(unstoredEntries);
    unstoredEntries.clear();
    return entries;
  }

  /**
   * Returns the existing definitions if every resource has the name and the bytes of the latest
   * version of its definitions, and otherwise null.
   */
  public @Nullable Deployment findDuplicate(Deployment request) throws RefusalException {
    checkResources(request);
    Deployment.Builder result = Deployment.newBuilder().setSequence(lastDeletionSequence);
    Set<Long> sequences = new HashSet<>();
    for (Resource resource : Deployments.createSummary(request).getResourcesList()) {
      DeployedDefinition latest = findUnchanged(resource);
      if (latest == null) {
        return null;
      }
      Deployment original = latest.getDeployment();
      sequences.add(original.getSequence());
      result
          .setSequence(Math.max(result.getSequence(), original.getSequence()))
          .setDeploymentKey(Math.max(result.getDeploymentKey(), original.getDeploymentKey()))
          .addResources(latest.getResource());
    }
    return request.getBindsResources() && sequences.size() > 1
        ? null
        : createResponse(result.build());
  }

  /** Adds the versions of a request that is no duplicate, and returns its definitions. */
  public Deployment addDeployment(Deployment request) throws RefusalException {
    checkResources(request);
    if (!request.getKeepsUnchangedVersions() || request.getBindsResources()) {
      return addVersions(request);
    }
    List<Resource> resources = Deployments.createSummary(request).getResourcesList();
    Deployment.Builder changed = Deployment.newBuilder();
    for (int index = 0; index < resources.size(); index++) {
      if (findUnchanged(resources.get(index)) == null) {
        changed.addResources(request.getResources(index));
      }
    }
    Deployment.Builder result = addVersions(changed.build()).toBuilder().clearResources();
    resources.forEach(
        summary -> result.addResources(requireNonNull(findUnchanged(summary)).getResource()));
    return createResponse(result.build());
  }

  /** Returns the first definition of {@code summary}, if all its latest versions have its bytes. */
  private @Nullable DeployedDefinition findUnchanged(Resource summary) {
    DeployedDefinition latest = findLatest(Deployments.getDefinitions(summary).getFirst());
    if (latest == null) {
      return null;
    }
    Resource stored = latest.getResource();
    boolean isUnchanged =
        stored.getName().equals(summary.getName())
            && stored.getContentDigest().equals(summary.getContentDigest())
            && Deployments.getDefinitions(stored).stream()
                .allMatch(definition -> {
                  DeployedDefinition other = findLatest(definition);
                  return other != null && other.getKey() == definition.getKey();
                });
    return isUnchanged ? latest : null;
  }

  private @Nullable DeployedDefinition findLatest(ResourceDefinition definition) {
    return catalog.findLatest(definition.getKind(), definition.getId());
  }

  /** Gives every definition a new version. */
  private Deployment addVersions(Deployment request) throws RefusalException {
    long key = lastKey + 1;
    Deployment.Builder builder =
        Deployment.newBuilder()
            .addAllResources(request.getResourcesList())
            .setBindsResources(request.getBindsResources())
            .setSequence(getEntryCount() + 1L)
            .setDeploymentKey(key);
    for (Resource.Builder resource : builder.getResourcesBuilderList()) {
      for (ProcessDefinition.Builder process : resource.getProcessesBuilderList()) {
        int lastVersion = catalog.getLastVersion(Kind.PROCESS, process.getProcessId());
        process.setVersion(lastVersion + 1).setDefinitionKey(++key);
      }
      for (ResourceDefinition.Builder definition : resource.getDefinitionsBuilderList()) {
        int lastVersion = catalog.getLastVersion(definition.getKind(), definition.getId());
        definition.setVersion(lastVersion + 1).setKey(++key);
      }
    }
    if (Keys.getCounter(key) >= Keys.FIRST_COUNTER) {
      throw new RefusalException(
          "deployments have used %d keys; the limit is %d"
              .formatted(Keys.getCounter(lastKey), Keys.FIRST_COUNTER - 1));
    }
    Deployment deployment = builder.build();
    Deployment summary = Deployments.createSummary(deployment);
    quota.checkDeployment(summary);
    indexEntry(summary);
    unstoredEntries.add(deployment);
    return createResponse(summary);
  }

  /**
   * Returns false if no undeleted process, form or decision requirements graph has {@code key}. A
   * decision is deleted only with its graph.
   */
  public boolean deleteDefinition(long key) {
    DeployedDefinition deleted = catalog.findByKey(key);
    if (deleted == null || deleted.isDeleted() || deleted.getKind() == Kind.DECISION) {
      return false;
    }
    Deployment.Builder entry =
        Deployment.newBuilder().addAllBindingUpdates(Bindings.unbindDefinition(catalog, deleted));
    appendEntry(
        deleted.getKind() == Kind.PROCESS
            ? entry.setDeletion(createDeletion(deleted))
            : entry.setDeletedResourceKey(key));
    return true;
  }

  private DefinitionDeletion createDeletion(DeployedDefinition process) {
    DefinitionDeletion.Builder deletion =
        DefinitionDeletion.newBuilder().setDefinition(process.toProcessDefinition());
    DeployedDefinition restored =
        catalog.findHighestVersion(Kind.PROCESS, process.getId(), process.getVersion() - 1);
    if (restored != null && process.equals(catalog.findLatest(Kind.PROCESS, process.getId()))) {
      deletion
          .setRestored(restored.toProcessDefinition())
          .setRestoredSequence(restored.getDeployment().getSequence());
    }
    return deletion.build();
  }

  /** Appends the next entry of a backup, with its keys and versions. */
  public void importEntry(Deployment entry) {
    indexEntry(Deployments.createSummary(entry));
    unstoredEntries.add(entry);
  }

  /** Returns the last key that the first {@code entryCount} entries have assigned, or 0. */
  public long getLastKeyAt(long entryCount) {
    return catalog.getDefinitions().stream()
        .filter(definition -> definition.getDeployment().getSequence() <= entryCount)
        .mapToLong(DeployedDefinition::getKey)
        .max()
        .orElse(0);
  }

  public void skipKeysUpTo(long key) {
    lastKey = Math.max(lastKey, key);
  }

  public DeletedResources getDeletedResources() {
    return deletedResources;
  }

  public void addReclamation(Reclamation reclamation) {
    appendEntry(Deployment.newBuilder().setReclamation(reclamation));
  }

  private void appendEntry(Deployment.Builder builder) {
    Deployment entry = builder.setSequence(getEntryCount() + 1L).build();
    indexEntry(entry);
    unstoredEntries.add(entry);
  }

  private static void checkResources(Deployment request) throws RefusalException {
    if (request.getResourcesCount() == 0) {
      throw new RefusalException("the deployment has no resource");
    }
    Set<String> descriptions = new HashSet<>();
    for (Resource resource : request.getResourcesList()) {
      List<ResourceDefinition> definitions = Deployments.getDefinitions(resource);
      if (definitions.isEmpty()) {
        throw new RefusalException(
            "resource '%s' has no executable process".formatted(resource.getName()));
      }
      for (ResourceDefinition definition : definitions) {
        String description =
            Deployments.describeKind(definition.getKind()) + " id '" + definition.getId() + "'";
        if (!descriptions.add(description)) {
          throw new RefusalException(
              "the deployment defines the %s more than once".formatted(description));
        }
      }
    }
  }

  /** The call log stores each response, so it has only what clients receive. */
  private static Deployment createResponse(Deployment summary) {
    Deployment.Builder response = summary.toBuilder().clearBindsResources();
    response
        .getResourcesBuilderList()
        .forEach(resource -> resource.clearContentDigest().clearStartNames());
    return response.build();
  }

  private void indexEntry(Deployment summary) {
    summaries.add(summary);
    if (summary.getReclamation().getRemovedCount() > 0) {
      lastRemovalSequence = summary.getSequence();
    }
    catalog.addEntry(summary);
    quota.addDeployment(summary);
    if (summary.hasDeletion()) {
      releaseDefinition(summary.getDeletion().getDefinition().getDefinitionKey(), summary);
    } else if (summary.getDeletedResourceKey() != 0) {
      releaseDefinition(summary.getDeletedResourceKey(), summary);
    }
    deletedResources.applyReclamation(summary.getReclamation(), summary.getSequence());
    lastKey = Math.max(lastKey, summary.getDeploymentKey());
    for (Resource resource : summary.getResourcesList()) {
      Deployments.getDefinitions(resource).forEach(definition -> lastKey = definition.getKey());
    }
  }

  private void releaseDefinition(long key, Deployment deletion) {
    lastDeletionSequence = deletion.getSequence();
    DeployedDefinition deleted = requireNonNull(catalog.findByKey(key));
    Resource resource = deleted.getResource();
    quota.releaseDefinition(resource, deleted.getId());
    if (resource.getProcessesList().stream()
        .allMatch(
            sibling -> requireNonNull(catalog.findByKey(sibling.getDefinitionKey())).isDeleted())) {
      quota.releaseResource(resource);
      deletedResources.addResource(deleted.getDeployment(), resource, lastDeletionSequence);
    }
  }
}
