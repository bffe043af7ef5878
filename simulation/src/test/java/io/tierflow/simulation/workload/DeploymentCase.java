package io.tierflow.simulation.workload;

import io.tierflow.protocol.schema.ControlResponse;
import java.util.List;

/** Deploys a new version. After the acknowledgement every partition starts it or a later one. */
final class DeploymentCase extends WorkloadCase {
  DeploymentCase(Workload workload, String id) {
    super(workload, id);
  }

  @Override
  void start() {
    setStep("deploy");
    // Few revisions, so that the compiled models are shared between seeds.
    String revision = "revision-" + random.nextInt(8);
    client.sendControlUntilAnswered(
        Commands.deployModels(List.of("versioned"), revision),
        response -> {
          require(
              response.getStatus() == ControlResponse.Status.OK,
              "a valid model is deployed",
              () -> response);
          createInstances(response.getDeployment().getResources(0).getProcesses(0).getVersion(), 3);
        });
  }

  private void createInstances(int minVersion, int remainingCount) {
    if (remainingCount == 0) {
      setStep(null);
      return;
    }
    setStep("create version " + minVersion);
    client.sendUntilAnswered(
        Commands.createInstance("versioned", Commands.createVariables(id)),
        id + "-" + remainingCount,
        result -> {
          require(
              result.response().getInstance().getDefinition().getVersion() >= minVersion,
              "an acknowledged deployment is in every partition",
              () -> "version " + minVersion + " was deployed, got " + result);
          createInstances(minVersion, remainingCount - 1);
        });
  }
}
