package io.tierflow.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.node.status.StatusDocument;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "status",
    description = "Shows members, leaders, partitions and operations in progress.")
@SuppressWarnings("NullAway.Init") // picocli injects the spec.
final class StatusCommand implements Runnable {
  @Spec CommandSpec command;
  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--json", description = "Print one JSON object.")
  boolean printsJson;

  @Override
  public void run() {
    JsonNode status;
    try (AdminClient client = connection.openClient()) {
      status = StatusDocument.renderJson(client.getClusterView());
    }
    PrintWriter output = command.commandLine().getOut();
    if (printsJson) {
      output.println(status);
    } else {
      printTables(status, output);
    }
    output.flush();
  }

  private static void printTables(JsonNode status, PrintWriter output) {
    JsonNode control = status.path("control");
    output.printf(
        "Control group: leader %s, term %s, replicas %s%n%n",
        control.path("isLeaderRunning").asBoolean()
            ? control.path("leader").asText("none")
            : "none",
        control.path("term").asLong(),
        control.path("replicas"));
    output.printf("%-5s %-24s %-12s %-11s %s%n", "NODE", "ADDRESS", "STATE", "HEALTH", "ZONE");
    for (JsonNode node : status.path("nodes")) {
      output.printf(
          "%-5s %-24s %-12s %-11s %s%n",
          node.path("id"),
          node.path("address").asText(),
          node.path("state").asText(),
          node.path("health").asText(),
          node.path("zone").asText());
    }
    output.printf(
        "%n%-10s %-6s %-14s %-20s %s%n",
        "PARTITION", "SLOTS", "REPLICAS", "RECORDED LEADER", "ENGINES");
    for (JsonNode partition : status.path("partitions")) {
      output.printf(
          "%-10s %-6s %-14s %-20s %s%n",
          partition.path("id"),
          partition.path("slotCount"),
          partition.path("replicas"),
          formatLeader(partition.path("recordedLeader"), partition.path("recordedTerm")),
          partition
              .path("engines")
              .valueStream()
              .map(engine -> formatLeader(engine.path("node"), engine.path("term")))
              .collect(Collectors.joining("; ")));
    }
    status
        .path("operations")
        .forEach(
            operation -> output.printf("%nOperation: %s", operation.path("description").asText()));
    for (JsonNode partition : status.path("partitions")) {
      long offsetMillis = partition.path("timeOffsetMillis").asLong();
      if (offsetMillis != 0) {
        output.printf(
            "%nNote: partition %s measures durations with a time offset of %s, after a clock error",
            partition.path("id"), Duration.ofMillis(offsetMillis));
      }
    }
    status.path("problems").forEach(problem -> output.printf("%nProblem: %s", problem.asText()));
    status.path("warnings").forEach(warning -> output.printf("%nWarning: %s", warning.asText()));
    output.println();
  }

  private static String formatLeader(JsonNode nodeId, JsonNode term) {
    return nodeId.isNull() ? "none" : "node " + nodeId + ", term " + term;
  }
}
