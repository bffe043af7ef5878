package io.tierflow.protocol;

import io.tierflow.protocol.schema.Deployment;
import org.jspecify.annotations.Nullable;

/** Reads the contents that the metadata's deployments omit from the node's disk. Thread-safe. */
@FunctionalInterface
public interface DeploymentReader {
  /**
   * Blocks. {@code sequence} must be in the node's metadata. Returns null if the file is damaged;
   * the node then fetches it again, so the caller should retry later.
   */
  @Nullable Deployment readDeployment(long sequence);
}
