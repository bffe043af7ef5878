package io.tierflow.cli;

import static io.tierflow.cli.ClientOptions.INSTANCE_KEY;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ResolveIncidentRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.SetVariablesRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.UpdateJobRetriesRequest;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(name = "incident", description = "Lists or resolves incidents.")
final class IncidentCommand {
  private static final String INCIDENT_KEY = "incidentKey";

  @Command(name = "list", description = "Lists one page of open incidents, in key order.")
  void listIncidents(
      @Option(names = "--instance", paramLabel = "KEY", description = "Only this instance's.")
          @Nullable String instanceKey,
      @Mixin PageOptions page,
      @Mixin ClientOptions client)
      throws IOException {
    client.printPage(
        searchIncidents(client, page.createSearch(), instanceKey),
        IncidentCommand::formatIncident,
        "No open incidents");
  }

  @Command(name = "resolve", description = "Sets any variables, then retries the failed step.")
  void resolveIncident(
      @Parameters(paramLabel = "KEY", description = "The incident's key.") long incidentKey,
      @Option(
              names = "--retries",
              paramLabel = "N",
              defaultValue = "1",
              description = "For a job without retries left. Default: ${DEFAULT-VALUE}.")
          int retries,
      @Mixin VariableOptions variableOptions,
      @Mixin ClientOptions client)
      throws IOException {
    // The node would refuse it only after the variables are set.
    if (retries < 1) {
      throw new ParameterException(
          client.command.commandLine(), "--retries must be at least 1, but is " + retries);
    }
    String variables = variableOptions.readVariables();
    // A cursor is the first key of its page.
    ObjectNode search = PageOptions.createSearch(Long.toString(incidentKey), 1);
    JsonNode incident = searchIncidents(client, search, null).path("items").path(0);
    if (!incident.path(INCIDENT_KEY).asText().equals(Long.toString(incidentKey))) {
      throw new CommandException(
          "No open incident has the key " + incidentKey + "; see 'tierflow incident list'");
    }
    if (!variables.isEmpty()) {
      client.callGateway(
          GatewayGrpc.getSetVariablesMethod(),
          SetVariablesRequest.newBuilder()
              .setElementInstanceKey(incident.path("elementInstanceKey").asLong())
              .setVariables(variables)
              .build());
    }
    if (incident.path("errorType").asText().endsWith("_NO_RETRIES")) {
      client.callGateway(
          GatewayGrpc.getUpdateJobRetriesMethod(),
          UpdateJobRetriesRequest.newBuilder()
              .setJobKey(incident.path("jobKey").asLong())
              .setRetries(retries)
              .build());
    }
    client.callGateway(
        GatewayGrpc.getResolveIncidentMethod(),
        ResolveIncidentRequest.newBuilder().setIncidentKey(incidentKey).build());
    client.printResult(
        ClientOptions.createObject().put(INCIDENT_KEY, Long.toString(incidentKey)),
        List.of("Resolved incident " + incidentKey));
  }

  static String formatIncident(JsonNode incident) {
    return "Incident %s in instance %s, at %s/%s: %s: %s"
        .formatted(
            incident.path(INCIDENT_KEY).asText(),
            incident.path(INSTANCE_KEY).asText(),
            incident.path("processDefinitionId").asText(),
            incident.path("elementId").asText(),
            incident.path("errorType").asText(),
            incident.path("errorMessage").asText().lines().findFirst().orElse(""));
  }

  private static JsonNode searchIncidents(
      ClientOptions client, ObjectNode search, @Nullable String instanceKey) throws IOException {
    search.putObject("filter").put(INSTANCE_KEY, instanceKey);
    return client.runQuery("SearchIncidents", search);
  }
}
