package io.tierflow.engine.deployment;

import io.tierflow.bpmn.CompiledResource;
import io.tierflow.bpmn.InvalidModelException;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.engine.api.Installation;
import io.tierflow.engine.api.InstallationException;
import io.tierflow.engine.definition.BindingTable;
import io.tierflow.protocol.DeploymentReader;
import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.Release;
import io.tierflow.protocol.schema.DefinitionDeletion;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Resource;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Does the reading and compiling of an installation, so that its steps need none. Thread-safe. */
public final class InstallationPlanner {

  private final ProcessCache processes;
  private final DeploymentReader reader;
  private final Consumer<StartEventChanges> onPublished;

  /**
   * @param onPublished runs after a step has changed latest versions
   */
  public InstallationPlanner(
      ProcessCache processes, DeploymentReader reader, Consumer<StartEventChanges> onPublished) {
    this.reader = reader;
    this.processes = processes;
    this.onPublished = onPublished;
  }

  /** Blocks. */
  public Installation planInstallation(Deployment summary, long nowMillis)
      throws InstallationException {
    if (summary.hasDeletion() || summary.getDeletedResourceKey() != 0) {
      Installation deletion =
          summary.hasDeletion()
              ? planDeletion(summary.getDeletion(), nowMillis)
              : (_, _) -> Installation.FINISHED;
      return (position, transaction) -> {
        new BindingTable(transaction).applyUpdates(summary.getBindingUpdatesList());
        return deletion.executeStep(position, transaction);
      };
    }
    if (summary.hasReclamation()) {
      return new ReclamationInstallation(summary.getReclamation());
    }
    Deployment deployment = readDeployment(summary.getSequence());
    ResourceInstallation installation = new ResourceInstallation(deployment, onPublished);
    for (Resource resource : deployment.getResourcesList()) {
      installation.addResource(resource, evaluateStartEvents(resource, nowMillis));
    }
    return installation;
  }

  private Installation planDeletion(DefinitionDeletion deletion, long nowMillis)
      throws InstallationException {
    StartEvents restoredEvents = StartEvents.NONE;
    if (deletion.hasRestored()) {
      Deployment deployment = readDeployment(deletion.getRestoredSequence());
      for (Resource resource : deployment.getResourcesList()) {
        int index = resource.getProcessesList().indexOf(deletion.getRestored());
        if (index >= 0) {
          restoredEvents = evaluateStartEvents(resource, nowMillis).get(index);
        }
      }
    }
    return new DeletionInstallation(deletion, restoredEvents, onPublished);
  }

  private Deployment readDeployment(long sequence) throws InstallationException {
    Deployment deployment = reader.readDeployment(sequence);
    if (deployment == null) {
      throw new InstallationException("the leader is replacing its damaged copy of the contents");
    }
    return deployment;
  }

  /** An installation is permanent, and another leader may compile what this one cannot. */
  private List<StartEvents> evaluateStartEvents(Resource resource, long nowMillis)
      throws InstallationException {
    if (resource.getProcessesCount() == 0 || Deployments.isContentRemoved(resource)) {
      return Collections.nCopies(resource.getProcessesCount(), StartEvents.NONE);
    }
    try {
      CompiledResource compiled =
          processes.getOrCompileDeployed(
              resource.getName(),
              resource.getContent().toByteArray(),
              resource.getIndexTables().toByteArray());
      Map<String, StartEvents> eventsByProcessId = new HashMap<>();
      for (ExecutableProcess process : compiled.getProcesses()) {
        eventsByProcessId.put(process.getId(), StartEvents.evaluateEvents(process, nowMillis));
      }
      return resource.getProcessesList().stream()
          .map(process -> eventsByProcessId.getOrDefault(process.getProcessId(), StartEvents.NONE))
          .toList();
    } catch (InvalidModelException e) {
      throw new InstallationException(
          "the leader's release %s cannot compile it; run the release that accepted it. %s"
              .formatted(Release.getVersion(), e.getMessage()));
    }
  }
}
