package io.tierflow.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.Deployment;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ProcessMetadata;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "deploy", description = "Deploys BPMN files: all of them, or none.")
final class DeployCommand implements Callable<Integer> {
  @Mixin ClientOptions client = new ClientOptions();

  @Parameters(paramLabel = "FILE", arity = "1..*", description = "A BPMN file.")
  List<Path> files = List.of();

  @Override
  public Integer call() throws IOException {
    DeployResourceRequest.Builder request = DeployResourceRequest.newBuilder();
    for (Path file : files) {
      if (!Files.isRegularFile(file)) {
        throw new CommandException(file + " is not a file. Pass the path of a BPMN file");
      }
      request
          .addResourcesBuilder()
          .setName(String.valueOf(file.getFileName()))
          .setContent(ByteString.copyFrom(Files.readAllBytes(file)));
    }
    DeployResourceResponse response =
        client.callGateway(
            GatewayGrpc.getDeployResourceMethod().toBuilder()
                .setFullMethodName(GatewayGrpc.SERVICE_NAME + "/DeployChangedResources")
                .build(),
            request.build());
    ObjectNode json =
        ClientOptions.createObject().put("deploymentKey", Long.toString(response.getKey()));
    ArrayNode deployments = json.putArray("deployments");
    // Scripts for earlier releases read the same objects from "processes".
    ArrayNode processes = json.putArray("processes");
    List<String> lines = new ArrayList<>();
    for (Deployment deployment : response.getDeploymentsList()) {
      ProcessMetadata process = deployment.getProcess();
      ObjectNode definition =
          processes
              .addObject()
              .put("processDefinitionId", process.getBpmnProcessId())
              .put("processDefinitionVersion", process.getVersion())
              .put("processDefinitionKey", Long.toString(process.getProcessDefinitionKey()))
              .put("resourceName", process.getResourceName());
      deployments.addObject().set("processDefinition", definition);
      lines.add(
          "Deployed %s, version %d, from %s"
              .formatted(
                  process.getBpmnProcessId(), process.getVersion(), process.getResourceName()));
    }
    client.printResult(json, lines);
    return 0;
  }
}
