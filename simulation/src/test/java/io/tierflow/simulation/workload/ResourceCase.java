package io.tierflow.simulation.workload;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.ResourceDefinition.Kind;
import java.util.List;

/**
 * Deploys a form and a decision beside a process, and deletes them. Gateways serve both as of the
 * sequence that any partition reports, which must therefore cover each acknowledged change.
 */
final class ResourceCase extends WorkloadCase {
  ResourceCase(Workload workload, String id) {
    super(workload, id);
  }

  @Override
  void start() {
    ControlRequest.Builder request = Commands.deployModels(List.of("versioned"), "").toBuilder();
    ByteString content = ByteString.copyFromUtf8(id);
    Deployment.Builder deployment = request.getDeployBuilder();
    deployment
        .addResourcesBuilder()
        .setContent(content)
        .addDefinitionsBuilder()
        .setKind(Kind.FORM)
        .setId(id);
    var decisions = deployment.addResourcesBuilder().setContent(content);
    decisions.addDefinitionsBuilder().setKind(Kind.DECISION_REQUIREMENTS).setId(id);
    decisions.addDefinitionsBuilder().setKind(Kind.DECISION).setId(id);
    setStep("deploy");
    client.sendControlUntilAnswered(
        request.build(),
        response -> {
          require(
              response.getStatus() == ControlResponse.Status.OK,
              "a valid model is deployed",
              () -> response);
          Deployment deployed = response.getDeployment();
          checkSequence(
              response,
              () -> deleteResource(deployed, 1, () -> deleteResource(deployed, 2, this::end)));
        });
  }

  private void deleteResource(Deployment deployment, int resourceIndex, Runnable next) {
    setStep("delete resource " + resourceIndex);
    long key = deployment.getResources(resourceIndex).getDefinitions(0).getKey();
    client.sendControlUntilAnswered(
        ControlRequest.newBuilder().setDeleteDefinitionKey(key).build(),
        response -> {
          require(
              response.getDeployment().getSequence() > deployment.getSequence(),
              "a deletion follows its deployment",
              () -> response);
          checkSequence(response, next);
        });
  }

  private void checkSequence(ControlResponse acknowledged, Runnable next) {
    setStep("read the sequence");
    client.sendUntilAnswered(
        Request.newBuilder().setGetDeploymentSequence(true).setSlot(random.nextInt(Slots.COUNT)),
        null,
        result -> {
          require(
              result.response().getDeploymentSequence()
                  >= acknowledged.getDeployment().getSequence(),
              "an acknowledged deployment is in every partition",
              () -> acknowledged + " was followed by " + result);
          runAfterThinkTime(next);
        });
  }

  private void end() {
    setStep(null);
  }
}
