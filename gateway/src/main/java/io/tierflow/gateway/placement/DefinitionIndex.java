package io.tierflow.gateway.placement;

import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.ProcessDefinition;
import io.tierflow.protocol.schema.Resource;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** The definitions of a growing prefix of the deployments. Thread-safe; lookups take no lock. */
final class DefinitionIndex {
  /** Locates the content: resource {@code resourceIndex} of the deployment {@code sequence}. */
  record Definition(ProcessDefinition process, long sequence, int resourceIndex) {}

  private record Versions(Definition first, NavigableMap<Integer, Definition> undeleted) {}

  private final Map<Long, Definition> definitionsByKey = new ConcurrentHashMap<>();
  private final Map<String, Versions> versionsByProcessId = new ConcurrentHashMap<>();
  private volatile int indexedCount;

  void addDeployments(List<Deployment> summaries) {
    if (indexedCount < summaries.size()) {
      synchronized (this) {
        for (int index = indexedCount; index < summaries.size(); index++) {
          addDeployment(summaries.get(index));
          indexedCount = index + 1;
        }
      }
    }
  }

  /** Also finds a deleted definition. */
  @Nullable Definition findByKey(long definitionKey) {
    return definitionsByKey.get(definitionKey);
  }

  /** Returns version 1, also after its deletion. */
  @Nullable Definition findFirstVersion(String processId) {
    Versions versions = versionsByProcessId.get(processId);
    return versions == null ? null : versions.first();
  }

  /** Returns the undeleted version with this number, or else the latest. */
  @Nullable Definition findVersionOrLatest(String processId, int version) {
    Versions versions = versionsByProcessId.get(processId);
    Map.Entry<Integer, Definition> latest =
        versions == null ? null : versions.undeleted().lastEntry();
    return versions == null || latest == null
        ? null
        : versions.undeleted().getOrDefault(version, latest.getValue());
  }

  private void addDeployment(Deployment summary) {
    ProcessDefinition deleted = summary.getDeletion().getDefinition();
    Versions versions = versionsByProcessId.get(deleted.getProcessId());
    if (summary.hasDeletion() && versions != null) {
      versions.undeleted().remove(deleted.getVersion());
    }
    for (int index = 0; index < summary.getResourcesCount(); index++) {
      Resource resource = summary.getResources(index);
      for (ProcessDefinition process : resource.getProcessesList()) {
        Definition definition = new Definition(process, summary.getSequence(), index);
        versionsByProcessId
            .computeIfAbsent(
                process.getProcessId(),
                _ -> new Versions(definition, new ConcurrentSkipListMap<>()))
            .undeleted()
            .put(process.getVersion(), definition);
        definitionsByKey.put(process.getDefinitionKey(), definition);
      }
    }
  }
}
