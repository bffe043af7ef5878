package io.tierflow.cli;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.EvaluateDecisionRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.EvaluateDecisionResponse;
import io.tierflow.gateway.rest.ResourceViews;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "decision", description = "Evaluates decisions.")
final class DecisionCommand {
  @Command(
      name = "evaluate",
      description = "Prints the result of the latest version. --json adds the matched rules.")
  void evaluateDecision(
      @Parameters(paramLabel = "DECISION_ID", description = "The id in the DMN file.") String id,
      @Mixin VariableOptions variables,
      @Mixin ClientOptions client)
      throws IOException {
    EvaluateDecisionResponse response =
        client.callGateway(
            GatewayGrpc.getEvaluateDecisionMethod(),
            EvaluateDecisionRequest.newBuilder()
                .setDecisionId(id)
                .setVariables(variables.readVariables())
                .build());
    boolean hasFailed = !response.getFailedDecisionId().isEmpty();
    client.printResult(
        ResourceViews.describeEvaluation(response),
        hasFailed ? List.of() : List.of(response.getDecisionOutput()));
    if (hasFailed) {
      throw new CommandException(
          ClientOptions.replaceControlCharacters(response.getFailureMessage()));
    }
  }
}
