package io.tierflow.control;

import io.tierflow.control.placement.RefusalException;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.ProcessDefinition;
import io.tierflow.protocol.schema.Resource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Assigns sequences, versions and keys to deployments. */
final class DeploymentRegistry {
  /** Every node holds all deployments in memory. */
  static final long MAX_TOTAL_BYTES = 1L << 30;

  private record StoredResource(Deployment deployment, Resource resource) {}

  private final List<Deployment> deployments = new ArrayList<>();
  private final Map<String, ProcessDefinition> latestByProcessId = new HashMap<>();
  private final Map<String, StoredResource> resourceByProcessId = new HashMap<>();
  private final Map<String, StoredResource> resourceByName = new HashMap<>();
  private long lastKey;
  private long totalBytes;

  DeploymentRegistry(List<Deployment> stored) {
    stored.forEach(this::indexDeployment);
  }

  List<Deployment> getDeployments() {
    return deployments;
  }

  /**
   * Returns the definitions, without contents. If every resource has the name and the bytes of the
   * latest version of its processes, these are the existing ones and nothing is added. Otherwise
   * every process in the request gets a new version.
   */
  Deployment addDeployment(Deployment request) throws RefusalException {
    checkResources(request);
    List<StoredResource> duplicates =
        request.getResourcesList().stream()
            .flatMap(resource -> findDuplicate(resource).stream())
            .toList();
    Deployment.Builder result;
    if (duplicates.size() == request.getResourcesCount()) {
      result =
          duplicates.stream()
              .map(StoredResource::deployment)
              .max(Comparator.comparingLong(Deployment::getSequence))
              .orElseThrow()
              .toBuilder()
              .clearResources();
      duplicates.forEach(duplicate -> result.addResources(duplicate.resource()));
    } else {
      result = createVersions(request);
      indexDeployment(result.build());
    }
    result
        .getResourcesBuilderList()
        .forEach(resource -> resource.clearContent().clearIndexTables());
    return result.build();
  }

  private static void checkResources(Deployment request) throws RefusalException {
    if (request.getResourcesCount() == 0) {
      throw new RefusalException("the deployment has no resource");
    }
    Set<String> processIds = new HashSet<>();
    for (Resource resource : request.getResourcesList()) {
      for (ProcessDefinition process : resource.getProcessesList()) {
        if (!processIds.add(process.getProcessId())) {
          throw new RefusalException(
              "the deployment defines the process id '%s' more than once"
                  .formatted(process.getProcessId()));
        }
      }
    }
  }

  private Optional<StoredResource> findDuplicate(Resource resource) {
    StoredResource stored =
        resource.getProcessesCount() == 0
            ? resourceByName.get(resource.getName())
            : resourceByProcessId.get(resource.getProcesses(0).getProcessId());
    return Optional.ofNullable(stored)
        .filter(latest ->
            latest.resource().getName().equals(resource.getName())
                && latest.resource().getContent().equals(resource.getContent()))
        .filter(latest ->
            latest.resource().getProcessesList().stream()
                .allMatch(
                    process -> process.equals(latestByProcessId.get(process.getProcessId()))));
  }

  private Deployment.Builder createVersions(Deployment request) throws RefusalException {
    long key = lastKey + 1;
    Deployment.Builder deployment =
        request.toBuilder().setSequence(deployments.size() + 1L).setDeploymentKey(key);
    for (Resource.Builder resource : deployment.getResourcesBuilderList()) {
      for (ProcessDefinition.Builder process : resource.getProcessesBuilderList()) {
        ProcessDefinition latest =
            latestByProcessId.getOrDefault(
                process.getProcessId(), ProcessDefinition.getDefaultInstance());
        process.setVersion(latest.getVersion() + 1).setDefinitionKey(++key);
      }
    }
    if (key >= Keys.FIRST_COUNTER || totalBytes + request.getSerializedSize() > MAX_TOTAL_BYTES) {
      throw new RefusalException(
          "the cluster holds %d bytes of deployments with %d keys; the limits are %d bytes and %d keys"
              .formatted(totalBytes, lastKey, MAX_TOTAL_BYTES, Keys.FIRST_COUNTER - 1));
    }
    return deployment;
  }

  private void indexDeployment(Deployment deployment) {
    deployments.add(deployment);
    totalBytes += deployment.getSerializedSize();
    lastKey = deployment.getDeploymentKey();
    for (Resource resource : deployment.getResourcesList()) {
      StoredResource stored = new StoredResource(deployment, resource);
      resourceByName.put(resource.getName(), stored);
      for (ProcessDefinition process : resource.getProcessesList()) {
        latestByProcessId.put(process.getProcessId(), process);
        resourceByProcessId.put(process.getProcessId(), stored);
        lastKey = process.getDefinitionKey();
      }
    }
  }
}
