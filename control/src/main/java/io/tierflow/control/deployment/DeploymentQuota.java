package io.tierflow.control.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierflow.control.placement.RefusalException;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Resource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The limits on all deployments together. Its arguments are summaries. */
final class DeploymentQuota {
  /** Of the resources with an undeleted definition. Every replica stores them on disk. */
  static final long MAX_CONTENT_BYTES = 1L << 30;

  /** Every node holds the summaries on its heap, also those of deleted definitions. */
  static final long MAX_SUMMARY_BYTES = 96 << 20;

  /** One transaction starts them all. */
  static final int MAX_PROCESSES_PER_START_NAME = 1_000;

  /** Of all names together, so that any installation step can rewrite their records. */
  static final long MAX_SUBSCRIPTION_BYTES = 4 << 20;

  private static final int SUBSCRIPTION_OVERHEAD_BYTES = 16;

  /** The objects of one message in a summary, and its entries in the indexes over summaries. */
  private static final int OBJECT_OVERHEAD_BYTES = 256;

  private static final int START_NAME_OVERHEAD_BYTES = 160;

  /** Counts every undeleted version, because a deletion can make it the latest again. */
  private final Map<Long, Map<String, Integer>> versionCountsByStartName = new HashMap<>();

  private long contentBytes;
  private long summaryBytes;
  private long subscriptionBytes;

  void checkDeployment(Deployment deployment) throws RefusalException {
    long addedBytes = getContentBytes(deployment);
    if (contentBytes + addedBytes > MAX_CONTENT_BYTES) {
      throw new RefusalException(
          ("the deployment has %d bytes and the deployed resources have %d; the limit for their sum"
                  + " is %d (1 GiB). Delete old versions with DeleteResource")
              .formatted(addedBytes, contentBytes, MAX_CONTENT_BYTES));
    }
    if (summaryBytes + estimateSummaryBytes(deployment) > MAX_SUMMARY_BYTES) {
      throw new RefusalException(
          "the ids and names of all versions ever deployed take %d bytes; the limit is %d"
              .formatted(summaryBytes, MAX_SUMMARY_BYTES));
    }
    checkStartNames(deployment);
  }

  void addDeployment(Deployment deployment) {
    contentBytes += getContentBytes(deployment);
    summaryBytes += estimateSummaryBytes(deployment);
    for (Resource resource : deployment.getResourcesList()) {
      resource.getStartNamesList().forEach(name -> addVersionCount(resource, name, 1));
    }
  }

  void releaseDefinition(Resource resource, String processId) {
    for (Resource.StartName name : resource.getStartNamesList()) {
      if (getProcessId(resource, name).equals(processId)) {
        addVersionCount(resource, name, -1);
      }
    }
  }

  void releaseResource(Resource resource) {
    contentBytes -= resource.getContentBytes();
  }

  private void checkStartNames(Deployment deployment) throws RefusalException {
    Map<Long, Set<String>> addedIdsByName = new HashMap<>();
    long totalBytes = subscriptionBytes;
    for (Resource resource : deployment.getResourcesList()) {
      for (Resource.StartName name : resource.getStartNamesList()) {
        String processId = getProcessId(resource, name);
        Set<String> existingIds =
            versionCountsByStartName.getOrDefault(name.getHash(), Map.of()).keySet();
        Set<String> addedIds = addedIdsByName.computeIfAbsent(name.getHash(), _ -> new HashSet<>());
        if (!existingIds.contains(processId) && addedIds.add(processId)) {
          totalBytes += getSubscriptionBytes(processId);
          if (existingIds.size() + addedIds.size() > MAX_PROCESSES_PER_START_NAME) {
            throw new RefusalException(
                "process '%s' exceeds the limit of %d processes that one message or signal starts"
                    .formatted(processId, MAX_PROCESSES_PER_START_NAME));
          }
        }
      }
    }
    if (totalBytes > MAX_SUBSCRIPTION_BYTES) {
      throw new RefusalException(
          "the message and signal start events of all processes would take %d bytes; the limit is %d"
              .formatted(totalBytes, MAX_SUBSCRIPTION_BYTES));
    }
  }

  private void addVersionCount(Resource resource, Resource.StartName name, int delta) {
    Map<String, Integer> counts =
        versionCountsByStartName.computeIfAbsent(name.getHash(), _ -> HashMap.newHashMap(1));
    String processId = getProcessId(resource, name);
    int sizeBefore = counts.size();
    counts.merge(processId, delta, Integer::sum);
    counts.remove(processId, 0);
    subscriptionBytes += (counts.size() - sizeBefore) * getSubscriptionBytes(processId);
    versionCountsByStartName.remove(name.getHash(), Map.of());
  }

  private static long getSubscriptionBytes(String processId) {
    return (long) SUBSCRIPTION_OVERHEAD_BYTES + processId.getBytes(UTF_8).length;
  }

  private static String getProcessId(Resource resource, Resource.StartName name) {
    return resource.getProcesses(name.getProcessIndex()).getProcessId();
  }

  static long getContentBytes(Deployment deployment) {
    return deployment.getResourcesList().stream().mapToLong(Resource::getContentBytes).sum();
  }

  private static long estimateSummaryBytes(Deployment deployment) {
    List<Resource> resources = deployment.getResourcesList();
    long objectCount =
        1L
            + resources.size()
            + resources.stream().mapToLong(Resource::getProcessesCount).sum()
            + 2 * resources.stream().mapToLong(Resource::getDefinitionsCount).sum();
    return 2L * deployment.getSerializedSize()
        + objectCount * OBJECT_OVERHEAD_BYTES
        + resources.stream().mapToLong(Resource::getStartNamesCount).sum()
            * START_NAME_OVERHEAD_BYTES;
  }
}
