package io.tierflow.control.deployment;

import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.DeletedResource;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Reclamation;
import io.tierflow.protocol.schema.ReferenceScan;
import io.tierflow.protocol.schema.Resource;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The resources whose definitions are all deleted, until a reclamation removes them. */
public final class DeletedResources {
  /**
   * @param deploymentBytes bounds the size of the deployment that a removal rewrites
   * @param changeSequence the entry that has deleted or sealed the resource
   */
  private record Candidate(
      DeletedResource resource, long deploymentBytes, long changeSequence, boolean isSealed) {}

  /** By the first definition key, and therefore in the order of their deployments. */
  private final NavigableMap<Long, Candidate> candidates = new TreeMap<>();

  private long lastChangeSequence;

  public boolean isEmpty() {
    return candidates.isEmpty();
  }

  /** Returns the last entry that has deleted or sealed a resource. */
  public long getLastChangeSequence() {
    return lastChangeSequence;
  }

  void addResource(Deployment summary, Resource resource, long deletionSequence) {
    DeletedResource.Builder deleted =
        DeletedResource.newBuilder().setSequence(summary.getSequence());
    resource
        .getProcessesList()
        .forEach(process -> deleted.addDefinitionKeys(process.getDefinitionKey()));
    if (resource.getProcessesCount() == 0) {
      deleted.addDefinitionKeys(Deployments.getResourceKey(resource));
    }
    long deploymentBytes = summary.getSerializedSize() + DeploymentQuota.getContentBytes(summary);
    putCandidate(new Candidate(deleted.build(), deploymentBytes, deletionSequence, false));
  }

  void applyReclamation(Reclamation reclamation, long sequence) {
    for (DeletedResource sealed : reclamation.getSealedList()) {
      Candidate candidate = candidates.get(sealed.getDefinitionKeys(0));
      if (candidate != null) {
        putCandidate(new Candidate(sealed, candidate.deploymentBytes(), sequence, true));
      }
    }
    reclamation
        .getRemovedList()
        .forEach(removed -> candidates.remove(removed.getDefinitionKeys(0)));
  }

  /**
   * Returns the next bounded part of what a finished {@code scan} permits, or null. It never splits
   * the resources of a deployment, so that no two pending entries rewrite the same one.
   */
  public @Nullable Reclamation planReclamation(ReferenceScan scan, Set<Long> referencedKeys) {
    Reclamation.Builder reclamation = Reclamation.newBuilder().setScanId(scan.getId());
    long lastSequence = 0;
    long lastRewrittenSequence = 0;
    long rewrittenBytes = 0;
    int keyCount = 0;
    for (Candidate candidate : candidates.values()) {
      DeletedResource resource = candidate.resource();
      if (resource.getSequence() != lastSequence
          && (rewrittenBytes >= Limits.BATCH_BYTES || keyCount >= Limits.MAX_DEPLOYED_PROCESSES)) {
        break;
      }
      if (candidate.changeSequence() > scan.getDeploymentSequence()
          || resource.getDefinitionKeysList().stream().anyMatch(referencedKeys::contains)) {
        continue;
      }
      lastSequence = resource.getSequence();
      keyCount += resource.getDefinitionKeysCount();
      if (candidate.isSealed()) {
        reclamation.addRemoved(resource);
        rewrittenBytes += lastSequence == lastRewrittenSequence ? 0 : candidate.deploymentBytes();
        lastRewrittenSequence = lastSequence;
      } else {
        reclamation.addSealed(resource);
      }
    }
    return keyCount == 0 ? null : reclamation.build();
  }

  private void putCandidate(Candidate candidate) {
    candidates.put(candidate.resource().getDefinitionKeys(0), candidate);
    lastChangeSequence = candidate.changeSequence();
  }
}
