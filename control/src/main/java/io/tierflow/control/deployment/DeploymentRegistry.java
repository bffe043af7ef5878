package io.tierflow.control.deployment;

import static java.util.Objects.requireNonNull;

import io.tierflow.control.placement.RefusalException;
import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.DefinitionDeletion;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.ProcessDefinition;
import io.tierflow.protocol.schema.Reclamation;
import io.tierflow.protocol.schema.Resource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Orders deployments and deletions in one sequence, and assigns versions and keys, none of which is
 * reused. It retains only summaries.
 */
public final class DeploymentRegistry {
  private record Definition(Deployment deployment, Resource resource, ProcessDefinition process) {}

  private final DeploymentQuota quota = new DeploymentQuota();
  private final DeletedResources deletedResources = new DeletedResources();
  private final Map<Long, Definition> undeletedByKey = new HashMap<>();
  private final Map<String, NavigableMap<Integer, Definition>> undeletedByProcessId =
      new HashMap<>();
  private final Map<String, Integer> lastVersionByProcessId = new HashMap<>();
  private final List<Deployment> unstoredEntries = new ArrayList<>();
  private int entryCount;
  private long lastKey;
  private long lastDeletionSequence;

  public DeploymentRegistry(List<Deployment> storedSummaries) {
    storedSummaries.forEach(this::indexEntry);
  }

  public int getEntryCount() {
    return entryCount;
  }

  /** An answer that depends on deletions holds once the partitions have installed this entry. */
  public long getLastDeletionSequence() {
    return lastDeletionSequence;
  }

  /** Returns the entries, with contents, that were added since the last call. */
  public List<Deployment> takeUnstoredEntries() {
    List<Deployment> entries = List.copyOf(unstoredEntries);
    unstoredEntries.clear();
    return entries;
  }

  /**
   * Returns the existing definitions if every resource has the name and the bytes of the latest
   * version of its processes, and otherwise null.
   */
  public @Nullable Deployment findDuplicate(Deployment request) throws RefusalException {
    checkResources(request);
    Deployment.Builder result = Deployment.newBuilder().setSequence(lastDeletionSequence);
    for (Resource resource : Deployments.createSummary(request).getResourcesList()) {
      Definition latest = findUnchanged(resource);
      if (latest == null) {
        return null;
      }
      Deployment original = latest.deployment();
      result
          .setSequence(Math.max(result.getSequence(), original.getSequence()))
          .setDeploymentKey(Math.max(result.getDeploymentKey(), original.getDeploymentKey()))
          .addResources(latest.resource());
    }
    return createResponse(result.build());
  }

  /** Adds the versions of a request that is no duplicate, and returns its definitions. */
  public Deployment addDeployment(Deployment request) throws RefusalException {
    checkResources(request);
    if (!request.getKeepsUnchangedVersions()) {
      return addVersions(request);
    }
    List<Resource> summaries = Deployments.createSummary(request).getResourcesList();
    Deployment.Builder changed = request.toBuilder().clearKeepsUnchangedVersions().clearResources();
    for (int index = 0; index < summaries.size(); index++) {
      if (findUnchanged(summaries.get(index)) == null) {
        changed.addResources(request.getResources(index));
      }
    }
    Deployment.Builder result = addVersions(changed.build()).toBuilder().clearResources();
    summaries.forEach(
        summary -> result.addResources(requireNonNull(findUnchanged(summary)).resource()));
    return createResponse(result.build());
  }

  /** Returns the first latest definition of {@code summary}, if that has its name and bytes. */
  private @Nullable Definition findUnchanged(Resource summary) {
    Definition latest = findLatest(summary.getProcesses(0).getProcessId());
    return latest != null && isDuplicate(summary, latest.resource()) ? latest : null;
  }

  /** Gives every process a new version. */
  private Deployment addVersions(Deployment request) throws RefusalException {
    long key = lastKey + 1;
    Deployment.Builder builder =
        request.toBuilder()
            .clearDeletion()
            .clearReclamation()
            .setSequence(entryCount + 1L)
            .setDeploymentKey(key);
    for (Resource.Builder resource : builder.getResourcesBuilderList()) {
      for (ProcessDefinition.Builder process : resource.getProcessesBuilderList()) {
        int lastVersion = lastVersionByProcessId.getOrDefault(process.getProcessId(), 0);
        process.setVersion(lastVersion + 1).setDefinitionKey(++key);
      }
    }
    if (key >= Keys.FIRST_COUNTER) {
      throw new RefusalException(
          "deployments have used %d keys; the limit is %d"
              .formatted(lastKey, Keys.FIRST_COUNTER - 1));
    }
    Deployment deployment = builder.build();
    Deployment summary = Deployments.createSummary(deployment);
    quota.checkDeployment(summary);
    indexEntry(summary);
    unstoredEntries.add(deployment);
    return createResponse(summary);
  }

  /** Returns false if no undeleted definition has {@code definitionKey}. */
  public boolean deleteDefinition(long definitionKey) {
    Definition deleted = undeletedByKey.get(definitionKey);
    if (deleted == null) {
      return false;
    }
    DefinitionDeletion.Builder deletion =
        DefinitionDeletion.newBuilder().setDefinition(deleted.process());
    NavigableMap<Integer, Definition> versions = getVersions(deleted.process().getProcessId());
    int version = deleted.process().getVersion();
    if (versions.lastKey() == version && versions.size() > 1) {
      Definition restored = versions.lowerEntry(version).getValue();
      deletion
          .setRestored(restored.process())
          .setRestoredSequence(restored.deployment().getSequence());
    }
    appendEntry(Deployment.newBuilder().setDeletion(deletion));
    return true;
  }

  public DeletedResources getDeletedResources() {
    return deletedResources;
  }

  public void addReclamation(Reclamation reclamation) {
    appendEntry(Deployment.newBuilder().setReclamation(reclamation));
  }

  private void appendEntry(Deployment.Builder builder) {
    Deployment entry = builder.setSequence(entryCount + 1L).build();
    indexEntry(entry);
    unstoredEntries.add(entry);
  }

  private static void checkResources(Deployment request) throws RefusalException {
    if (request.getResourcesCount() == 0) {
      throw new RefusalException("the deployment has no resource");
    }
    Set<String> processIds = new HashSet<>();
    for (Resource resource : request.getResourcesList()) {
      if (resource.getProcessesCount() == 0) {
        throw new RefusalException(
            "resource '%s' has no executable process".formatted(resource.getName()));
      }
      for (ProcessDefinition process : resource.getProcessesList()) {
        if (!processIds.add(process.getProcessId())) {
          throw new RefusalException(
              "the deployment defines the process id '%s' more than once"
                  .formatted(process.getProcessId()));
        }
      }
    }
  }

  /** The call log stores each response, so it has only what clients receive. */
  private static Deployment createResponse(Deployment summary) {
    Deployment.Builder response = summary.toBuilder();
    response
        .getResourcesBuilderList()
        .forEach(resource -> resource.clearContentDigest().clearStartNames());
    return response.build();
  }

  private boolean isDuplicate(Resource resource, Resource stored) {
    return stored.getName().equals(resource.getName())
        && stored.getContentDigest().equals(resource.getContentDigest())
        && stored.getProcessesList().stream()
            .allMatch(process -> {
              Definition latest = findLatest(process.getProcessId());
              return latest != null && latest.process().equals(process);
            });
  }

  private @Nullable Definition findLatest(String processId) {
    NavigableMap<Integer, Definition> versions = undeletedByProcessId.get(processId);
    return versions == null || versions.isEmpty() ? null : versions.lastEntry().getValue();
  }

  private NavigableMap<Integer, Definition> getVersions(String processId) {
    return undeletedByProcessId.computeIfAbsent(processId, _ -> new TreeMap<>());
  }

  private void indexEntry(Deployment summary) {
    entryCount++;
    quota.addDeployment(summary);
    if (summary.hasDeletion()) {
      lastDeletionSequence = summary.getSequence();
      removeDefinition(summary.getDeletion().getDefinition());
    }
    deletedResources.applyReclamation(summary.getReclamation(), summary.getSequence());
    lastKey = Math.max(lastKey, summary.getDeploymentKey());
    for (Resource resource : summary.getResourcesList()) {
      for (ProcessDefinition process : resource.getProcessesList()) {
        Definition definition = new Definition(summary, resource, process);
        undeletedByKey.put(process.getDefinitionKey(), definition);
        getVersions(process.getProcessId()).put(process.getVersion(), definition);
        lastVersionByProcessId.put(process.getProcessId(), process.getVersion());
        lastKey = process.getDefinitionKey();
      }
    }
  }

  private void removeDefinition(ProcessDefinition process) {
    Definition removed = requireNonNull(undeletedByKey.remove(process.getDefinitionKey()));
    Resource resource = removed.resource();
    getVersions(process.getProcessId()).remove(process.getVersion());
    quota.releaseDefinition(resource, process.getProcessId());
    if (resource.getProcessesList().stream()
        .noneMatch(sibling -> undeletedByKey.containsKey(sibling.getDefinitionKey()))) {
      quota.releaseResource(resource);
      deletedResources.addResource(removed.deployment(), resource, lastDeletionSequence);
    }
  }
}
