package io.tierflow.cli;

import static io.tierflow.cli.ClientOptions.INSTANCE_KEY;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CancelProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceWithResultRequest;
import io.tierflow.gateway.grpc.RepairService;
import io.tierflow.loadtest.DurationConverter;
import io.tierflow.protocol.schema.MigrateInstance;
import io.tierflow.protocol.schema.ModifyInstance;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "instance",
    description = "Creates, shows, finds, repairs or cancels process instances.",
    subcommands = {InstanceListCommand.class, InstanceHistoryCommand.class})
final class InstanceCommand {
  @Command(name = "create", description = "Starts an instance and prints its key.")
  void createInstance(
      @Parameters(paramLabel = "PROCESS_ID", description = "The id of a deployed process.")
          String processId,
      @Option(
              names = "--process-version",
              paramLabel = "N",
              defaultValue = "-1",
              description = "Default: the latest version.")
          int version,
      @Option(
              names = "--wait",
              paramLabel = "DURATION",
              converter = DurationConverter.class,
              description = "Wait at most this long, such as 30s, and print the final variables.")
          @Nullable Duration resultTimeout,
      @Option(
              names = "--start-at",
              paramLabel = "ID",
              description = "Start at this element instead of the start event.")
          @Nullable List<String> startElementIds,
      @Mixin VariableOptions variables,
      @Mixin ClientOptions client)
      throws IOException {
    CreateProcessInstanceRequest.Builder request =
        CreateProcessInstanceRequest.newBuilder()
            .setBpmnProcessId(processId)
            .setVersion(version)
            .setVariables(variables.readVariables());
    requireNonNullElse(startElementIds, List.<String>of())
        .forEach(id -> request.addStartInstructionsBuilder().setElementId(id));
    if (resultTimeout == null) {
      var created =
          client.callGateway(GatewayGrpc.getCreateProcessInstanceMethod(), request.build());
      client.printResult(
          describeKey(created.getProcessInstanceKey()),
          List.of("Created instance " + created.getProcessInstanceKey()));
      return;
    }
    var result =
        client.callGateway(
            GatewayGrpc.getCreateProcessInstanceWithResultMethod(),
            CreateProcessInstanceWithResultRequest.newBuilder()
                .setRequest(request)
                .setRequestTimeout(resultTimeout.toMillis())
                .build(),
            resultTimeout.toMillis() + ClientOptions.CALL_TIMEOUT_MILLIS);
    client.printResult(
        describeKey(result.getProcessInstanceKey())
            .set("variables", ClientOptions.parseJson(result.getVariables())),
        List.of(
            "Instance " + result.getProcessInstanceKey() + " completed",
            "Variables: " + result.getVariables()));
  }

  @Command(
      name = "get",
      description =
          "Shows an instance. For a running one, also its variables, active elements and incidents.")
  void getInstance(
      @Parameters(paramLabel = "KEY", description = "The instance's key.") long instanceKey,
      @Mixin ClientOptions client)
      throws IOException {
    JsonNode instance = client.runQuery("GetInstance", instanceKey);
    if (instance.path("endDate").isTextual()) {
      client.printResult(instance, List.of(InstanceListCommand.formatInstance(instance)));
      return;
    }
    List<String> lines = new ArrayList<>();
    lines.add(
        "Instance %d of %s, version %s, started %s"
            .formatted(
                instanceKey,
                instance.path("processDefinitionId").asText(),
                instance.path("processDefinitionVersion"),
                instance.path("startDate").asText()));
    lines.add("Variables: " + instance.path("variables"));
    for (JsonNode element : instance.path("activeElements")) {
      lines.add(
          "Active: %s (%s), key %s%s"
              .formatted(
                  element.path("elementId").asText(),
                  element.path("type").asText(),
                  element.path("elementInstanceKey").asText(),
                  element.path("variables").isEmpty() ? "" : ", " + element.path("variables")));
    }
    instance.path("incidents").forEach(each -> lines.add(IncidentCommand.formatIncident(each)));
    client.printResult(instance, lines);
    if (instance.path("omitsVariables").asBoolean()) {
      client.printNote("Variables beyond 4 MiB in total are omitted");
    }
    if (instance.path("mayOmitElements").asBoolean()) {
      client.printNote("Only the first 200 active elements are listed");
    }
  }

  @Command(name = "find", description = "Prints the keys of the instances for a correlation key.")
  void findInstances(
      @Parameters(paramLabel = "CORRELATION_KEY", description = "Such as a shipment's id.")
          String correlationKey,
      @Option(
              names = "--limit",
              paramLabel = "N",
              defaultValue = "100",
              description = "At most 1000. Default: ${DEFAULT-VALUE}.")
          int limit,
      @Mixin ClientOptions client)
      throws IOException {
    ObjectNode search = ClientOptions.createObject();
    search.putObject("filter").put("correlationKey", correlationKey);
    search.putObject("page").put("limit", limit);
    JsonNode page = client.runQuery("SearchInstances", search);
    client.printResult(
        page,
        page.path("items").valueStream().map(item -> item.path(INSTANCE_KEY).asText()).toList());
    if (page.at("/page/hasMoreTotalItems").asBoolean()) {
      client.printNote("More instances match than --limit (%d) allows".formatted(limit));
    }
  }

  @Command(name = "cancel", description = "Cancels an instance and the instances that it called.")
  void cancelInstance(
      @Parameters(paramLabel = "KEY", description = "The instance's key.") long instanceKey,
      @Mixin ClientOptions client) {
    client.callGateway(
        GatewayGrpc.getCancelProcessInstanceMethod(),
        CancelProcessInstanceRequest.newBuilder().setProcessInstanceKey(instanceKey).build());
    client.printResult(describeKey(instanceKey), List.of("Cancelled instance " + instanceKey));
  }

  @Command(
      name = "modify",
      description = "Skips, moves, activates and terminates elements in one atomic step.")
  void modifyInstance(
      @Parameters(paramLabel = "KEY", description = "The instance's key.") long instanceKey,
      @Mixin ModificationOptions modification,
      @Mixin ClientOptions client)
      throws IOException {
    client.callGateway(
        RepairService.MODIFY_INSTANCE,
        ModifyInstance.newBuilder()
            .setInstanceKey(instanceKey)
            .setModification(modification.createModification())
            .build());
    client.printResult(describeKey(instanceKey), List.of("Modified instance " + instanceKey));
  }

  @Command(
      name = "migrate",
      description = "Continues an instance in another version of its process.")
  void migrateInstance(
      @Parameters(paramLabel = "KEY", description = "The instance's key.") long instanceKey,
      @Mixin MigrationOptions migration,
      @Mixin ClientOptions client) {
    client.callGateway(
        RepairService.MIGRATE_INSTANCE,
        MigrateInstance.newBuilder()
            .setInstanceKey(instanceKey)
            .setPlan(migration.createPlan())
            .build());
    client.printResult(describeKey(instanceKey), List.of("Migrated instance " + instanceKey));
  }

  private static ObjectNode describeKey(long instanceKey) {
    return ClientOptions.createObject().put(INSTANCE_KEY, Long.toString(instanceKey));
  }
}
