package io.tierflow.protocol;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.DeletedResource;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.ProcessDefinition;
import io.tierflow.protocol.schema.Reclamation;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.protocol.schema.ResourceDefinition;
import io.tierflow.protocol.schema.ResourceOrBuilder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Converts a deployment with contents, which stays on disk, to the summary that nodes hold. */
public final class Deployments {
  private Deployments() {}

  /** Returns the definitions of {@code resource} in one form, whatever their kind. */
  public static List<ResourceDefinition> getDefinitions(ResourceOrBuilder resource) {
    List<ResourceDefinition> definitions = new ArrayList<>(resource.getDefinitionsList());
    for (int index = 0; index < resource.getProcessesCount(); index++) {
      ProcessDefinition process = resource.getProcesses(index);
      boolean hasTag = index < resource.getProcessVersionTagsCount();
      definitions.add(
          ResourceDefinition.newBuilder()
              .setKind(ResourceDefinition.Kind.PROCESS)
              .setId(process.getProcessId())
              .setVersion(process.getVersion())
              .setKey(process.getDefinitionKey())
              .setVersionTag(hasTag ? resource.getProcessVersionTags(index) : "")
              .build());
    }
    return definitions;
  }

  /** Returns the key of the first definition, which identifies {@code resource}, or 0. */
  public static long getResourceKey(Resource resource) {
    if (resource.getProcessesCount() > 0) {
      return resource.getProcesses(0).getDefinitionKey();
    }
    return resource.getDefinitionsCount() > 0 ? resource.getDefinitions(0).getKey() : 0;
  }

  /** Returns the name of {@code kind} in messages. */
  public static String describeKind(ResourceDefinition.Kind kind) {
    return kind.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  /** The result shares no memory with the contents. */
  public static Deployment createSummary(Deployment deployment) {
    return summarizeResources(deployment, _ -> true);
  }

  /**
   * Returns {@code deployment} without the contents that {@code reclamation} removes. Those of
   * version 1 of a process stay, because its main key places the idempotent creations of all
   * versions.
   */
  private static Deployment removeContents(Deployment deployment, Reclamation reclamation) {
    Set<Long> removedKeys =
        reclamation.getRemovedList().stream()
            .map(removed -> removed.getDefinitionKeys(0))
            .collect(Collectors.toSet());
    return summarizeResources(
        deployment,
        resource ->
            removedKeys.contains(getResourceKey(resource))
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
