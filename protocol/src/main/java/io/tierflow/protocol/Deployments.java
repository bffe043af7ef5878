package io.tierflow.protocol;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Resource;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Converts a deployment with contents, which stays on disk, to the summary that nodes hold. */
public final class Deployments {
  private Deployments() {}

  /** The result shares no memory with the contents. */
  public static Deployment createSummary(Deployment deployment) {
    Deployment.Builder summary = deployment.toBuilder().clearResources();
    for (Resource resource : deployment.getResourcesList()) {
      ByteString digest =
          resource.getContentDigest().isEmpty()
              ? computeDigest(resource.getContent())
              : ByteString.copyFrom(resource.getContentDigest().toByteArray());
      summary.addResources(
          resource.toBuilder()
              .clearContent()
              .clearIndexTables()
              .setContentDigest(digest)
              .setContentBytes(resource.getContent().size()));
    }
    return summary.build();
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
