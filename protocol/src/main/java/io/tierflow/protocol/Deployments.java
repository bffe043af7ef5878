package io.tierflow.protocol;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.DeletedResource;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Reclamation;
import io.tierflow.protocol.schema.Resource;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Converts a deployment with contents, which stays on disk, to the summary that nodes hold. */
public final class Deployments {
  private Deployments() {}

  /** The result shares no memory with the contents. */
  public static Deployment createSummary(Deployment deployment) {
    return summarizeResources(deployment, _ -> true);
  }

  /**
   * Returns {@code deployment} without the contents that {@code reclamation} removes. Those of a
   * version 1 stay, because its main key places the idempotent creations of all versions.
   */
  private static Deployment removeContents(Deployment deployment, Reclamation reclamation) {
    Set<Long> removedKeys =
        reclamation.getRemovedList().stream()
            .map(removed -> removed.getDefinitionKeys(0))
            .collect(Collectors.toSet());
    return summarizeResources(
        deployment,
        resource ->
            resource.getProcessesCount() > 0
                && removedKeys.contains(resource.getProcesses(0).getDefinitionKey())
                && resource.getProcessesList().stream()
                    .noneMatch(process -> process.getVersion() == 1));
  }

  /** Blocks. Returns the readable deployments that {@code reclamation} changes, as changed. */
  public static List<Deployment> readWithoutRemovedContents(
      DeploymentReader reader, Reclamation reclamation) {
    return reclamation.getRemovedList().stream()
        .map(DeletedResource::getSequence)
        .distinct()
        .flatMap(sequence -> Stream.ofNullable(reader.readDeployment(sequence)))
        .map(deployment -> removeContents(deployment, reclamation))
        .toList();
  }

  public static boolean isContentRemoved(Resource resource) {
    return resource.getContent().isEmpty() && resource.getContentBytes() > 0;
  }

  private static Deployment summarizeResources(
      Deployment deployment, Predicate<Resource> condition) {
    Deployment.Builder result = deployment.toBuilder().clearResources();
    for (Resource resource : deployment.getResourcesList()) {
      result.addResources(condition.test(resource) ? summarizeResource(resource) : resource);
    }
    return result.build();
  }

  private static Resource summarizeResource(Resource resource) {
    ByteString digest =
        resource.getContentDigest().isEmpty()
            ? computeDigest(resource.getContent())
            : ByteString.copyFrom(resource.getContentDigest().toByteArray());
    return resource.toBuilder()
        .clearContent()
        .clearIndexTables()
        .setContentDigest(digest)
        .setContentBytes(
            isContentRemoved(resource) ? resource.getContentBytes() : resource.getContent().size())
        .build();
  }

  public static ByteString computeDigest(ByteString content) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(content.asReadOnlyByteBuffer());
      return ByteString.copyFrom(digest.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The JDK lacks SHA-256", e);
    }
  }
}
