package io.tierflow.control.backup;

import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.DeploymentObject;
import io.tierflow.control.deployment.DeploymentRegistry;
import io.tierflow.protocol.DeploymentReader;
import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Reclamation;
import io.tierflow.protocol.schema.Restore;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;

/** Appends the deployments of a restore's point to the control log, one object per entry. */
final class DeploymentImport {
  private final CoordinatorContext context;
  private final DeploymentRegistry deployments;
  private final ArchiveClient archive;
  private boolean isRunning;

  /** {@code rewritten} are earlier deployments without the contents that {@code entries} remove. */
  private record Batch(List<Deployment> entries, List<Deployment> rewritten) {}

  DeploymentImport(CoordinatorContext context, ArchiveClient archive) {
    this.context = context;
    this.archive = archive;
    deployments = context.deployments();
  }

  void advanceImport(Restore restore) {
    int knownCount = deployments.getEntryCount();
    if (!isRunning && knownCount < restore.getDeploymentCount()) {
      isRunning = true;
      archive.callUntilSuccess(
          repository -> repository.listDeployments(restore, knownCount),
          objects -> importNextObject(objects.iterator()));
    }
  }

  /** The next object is read after the commit of this one. */
  private void importNextObject(Iterator<DeploymentObject> objects) {
    isRunning = objects.hasNext();
    if (!isRunning || archive.isClosed()) {
      return;
    }
    DeploymentObject object = objects.next();
    DeploymentReader reader = context.committedDeployments().get();
    int knownCount = deployments.getEntryCount();
    archive.callUntilSuccess(
        _ -> readBatch(object, knownCount, reader),
        batch -> {
          batch.entries().forEach(deployments::importEntry);
          context.state().editHeader().setDeploymentCount(deployments.getEntryCount());
          context.proposeRewrites().accept(batch.rewritten());
          context.session().confirmLeadership(() -> importNextObject(objects));
        });
  }

  /** Blocks. */
  private static Batch readBatch(DeploymentObject object, int knownCount, DeploymentReader reader)
      throws IOException {
    List<Deployment> entries =
        object.readDeployments().stream()
            .filter(entry -> entry.getSequence() > knownCount)
            .toList();
    Reclamation.Builder removals = Reclamation.newBuilder();
    entries.forEach(entry -> removals.addAllRemoved(entry.getReclamation().getRemovedList()));
    return new Batch(entries, Deployments.readWithoutRemovedContents(reader, removals.build()));
  }
}
