package io.tierflow.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.loadtest.load.LoadRun;
import io.tierflow.protocol.schema.ControlRequest;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "upgrade", description = "Follows and ends a rolling upgrade.")
@SuppressWarnings("NullAway.Init") // picocli injects the spec.
final class UpgradeCommand {
  private static final Duration PROPAGATION_TIMEOUT = Duration.ofSeconds(30);

  @Spec CommandSpec command;

  @Command(
      name = "status",
      description = "Shows the cluster's feature level and each node's release.")
  void printStatus(
      @Option(names = "--json", description = "Print one JSON object.") boolean printsJson,
      @Mixin ConnectionOptions connection) {
    UpgradeStatus status;
    try (AdminClient client = connection.openClient()) {
      status = queryStatus(client);
    }
    PrintWriter output = command.commandLine().getOut();
    if (printsJson) {
      output.println(status.renderJson());
    } else {
      printTable(status, output);
    }
    output.flush();
  }

  @Command(
      name = "finalize",
      description =
          "Raises the feature level once all nodes run the new release. It enables that release's features, and cannot be undone: the previous release no longer starts.")
  void finalizeUpgrade(@Mixin ConnectionOptions connection) throws InterruptedException {
    PrintWriter output = command.commandLine().getOut();
    try (AdminClient client = connection.openClient()) {
      UpgradeStatus status = queryStatus(client);
      List<String> obstacles = status.findObstacles();
      if (!obstacles.isEmpty()) {
        throw new CommandException(
            "The upgrade cannot be finalized: " + String.join("; ", obstacles));
      }
      int level = status.getTargetLevel();
      // Without an upgrade in this view, the control group still confirms that it is not outdated.
      client.submitOperation(ControlRequest.newBuilder().setRaiseFeatureLevel(level));
      if (status.isUpgradeInProgress()) {
        awaitLevel(client, level);
        output.println("The feature level is now " + level);
      } else {
        output.println(
            "The feature level is already %d, the highest that the nodes support".formatted(level));
      }
    }
  }

  private static UpgradeStatus queryStatus(AdminClient client) {
    return new UpgradeStatus(client.getMemberView());
  }

  /** A gateway refuses the new features until it has learned the level. */
  private static void awaitLevel(AdminClient client, int level) throws InterruptedException {
    BooleanSupplier haveAllNodesLevel =
        () ->
            client.getClusterView().getNodesList().stream()
                .allMatch(node -> node.getFeatureLevel() >= level);
    if (!LoadRun.waitUntil(haveAllNodesLevel, PROPAGATION_TIMEOUT)) {
      throw new CommandException(
          "The feature level is %d, but some node has not learned it within %d s. Check 'tierflow status'"
              .formatted(level, PROPAGATION_TIMEOUT.toSeconds()));
    }
  }

  private static void printTable(UpgradeStatus status, PrintWriter output) {
    output.printf("Feature level: %d%n%n", status.getFeatureLevel());
    String rowFormat = "%-5s %-10s %-18s %-8s %s%n";
    output.printf(rowFormat, "NODE", "STATE", "RELEASE", "LEVELS", "ZONE");
    for (JsonNode node : status.renderJson().path("nodes")) {
      output.printf(
          rowFormat,
          node.path("id"),
          node.path("state").asText(),
          node.path("release").asText(),
          node.path("minFeatureLevel") + " to " + node.path("maxFeatureLevel"),
          node.path("zone").asText());
    }
    List<String> obstacles = status.findObstacles();
    if (!status.isUpgradeInProgress()) {
      output.printf("%nThere is nothing to finalize%n");
    } else if (obstacles.isEmpty()) {
      output.printf(
          "%n'tierflow upgrade finalize' raises the level to %d. Until then, nodes can return to the previous release%n",
          status.getTargetLevel());
    } else {
      output.printf(
          "%nThe upgrade to level %d cannot be finalized yet:%n", status.getTargetLevel());
      obstacles.forEach(obstacle -> output.println("  " + obstacle));
    }
  }
}
