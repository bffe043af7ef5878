package io.tierflow.protocol;

import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.ProcessDefinition;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.protocol.schema.ResourceDefinition;
import org.jspecify.annotations.Nullable;

/** One version of a process, form, decision or decision requirements graph. Thread-safe. */
public final class DeployedDefinition {
  private final ResourceDefinition.Kind kind;
  private final String id;
  private final int version;
  private final long key;
  private final String versionTag;
  private final Deployment deployment;
  private final int resourceIndex;

  /** The next lower version, whether or not it is deleted. */
  final @Nullable DeployedDefinition previous;

  volatile long deletionSequence = Long.MAX_VALUE;

  DeployedDefinition(
      ResourceDefinition definition,
      Deployment deployment,
      int resourceIndex,
      @Nullable DeployedDefinition previous) {
    kind = definition.getKind();
    id = definition.getId();
    version = definition.getVersion();
    key = definition.getKey();
    versionTag = definition.getVersionTag();
    this.deployment = deployment;
    this.resourceIndex = resourceIndex;
    this.previous = previous;
  }

  public ResourceDefinition.Kind getKind() {
    return kind;
  }

  public String getId() {
    return id;
  }

  public int getVersion() {
    return version;
  }

  public long getKey() {
    return key;
  }

  /** Returns the empty string if the definition has no tag. */
  public String getVersionTag() {
    return versionTag;
  }

  /** Returns the summary. {@link DeploymentReader} has the contents, by its sequence. */
  public Deployment getDeployment() {
    return deployment;
  }

  public int getResourceIndex() {
    return resourceIndex;
  }

  /** Returns the summary. */
  public Resource getResource() {
    return deployment.getResources(resourceIndex);
  }

  /** Returns whether the first {@code sequence} entries deploy it and do not delete it. */
  public boolean existsAt(long sequence) {
    return deployment.getSequence() <= sequence && sequence < deletionSequence;
  }

  public boolean isDeleted() {
    return deletionSequence != Long.MAX_VALUE;
  }

  /** The kind must be a process. */
  public ProcessDefinition toProcessDefinition() {
    return ProcessDefinition.newBuilder()
        .setProcessId(id)
        .setVersion(version)
        .setDefinitionKey(key)
        .build();
  }
}
