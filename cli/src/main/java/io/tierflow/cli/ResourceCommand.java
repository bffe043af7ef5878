package io.tierflow.cli;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeleteResourceRequest;
import io.tierflow.gateway.rest.ResourceViews;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "resource", description = "Deletes deployed resources.")
final class ResourceCommand {
  @Command(
      name = "delete",
      description = "Deletes one version of a process, a form, or a DMN file with its decisions.")
  void deleteResource(
      @Parameters(
              paramLabel = "KEY",
              description = "The key of a process, a form or the decision requirements of a file.")
          long key,
      @Mixin ClientOptions client) {
    client.callGateway(
        GatewayGrpc.getDeleteResourceMethod(),
        DeleteResourceRequest.newBuilder().setResourceKey(key).build());
    client.printResult(ResourceViews.describeDeletion(key), List.of("Deleted resource " + key));
  }
}
