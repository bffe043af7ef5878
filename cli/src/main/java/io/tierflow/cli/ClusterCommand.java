package io.tierflow.cli;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import io.tierflow.loadtest.load.LoadRun;
import io.tierflow.node.admin.AdminService;
import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.InitClusterResponse;
import io.tierflow.protocol.schema.Member;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "cluster", description = "Creates a cluster, or ends its waits for an operator.")
@SuppressWarnings("NullAway.Init") // picocli injects the spec.
final class ClusterCommand {
  private static final Duration INIT_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration CONFIRM_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration PROGRESS_DELAY = Duration.ofSeconds(2);
  private static final long POLL_INTERVAL_MILLIS = 100;

  /** The statements of {@code confirm}, of which it needs at least one. */
  static final class Statements {
    @Option(
        names = "--disks",
        description =
            "No disk whose replicas await admission is an old copy. " + DiskConfirmation.RISK)
    boolean confirmsDisks;

    @Option(
        names = "--moved-disks",
        description =
            "As --disks, and each machine that one of them has left has no freshness token for it: the token was deleted, or the machine has rebooted or is gone."
                + " Otherwise an old copy that starts there is trusted, which loses acknowledged data.")
    boolean confirmsMovedDisks;

    @Option(
        names = "--time",
        description =
            "The nodes' system clocks are right. If they are ahead, timers fire and messages expire early.")
    boolean confirmsTime;
  }

  @Spec CommandSpec command;

  @Command(
      name = "init",
      description =
          "Creates the cluster from its running, empty initial members, and waits up to 60 s for them. On an existing cluster it changes nothing. Run it once: erased members that are cut off from their cluster would create a second one.")
  void initCluster(@Mixin ConnectionOptions connection) throws InterruptedException {
    try (AdminClient client = connection.openClient()) {
      command.commandLine().getOut().println(ensureCluster(client, command.commandLine().getErr()));
    }
  }

  @Command(
      name = "confirm",
      description = "States for all running nodes what they cannot verify. See 'tierflow status'.")
  void confirmStatements(
      @ArgGroup(exclusive = false, multiplicity = "1") Statements statements,
      @Mixin ConnectionOptions connection)
      throws InterruptedException {
    try (AdminClient client = connection.openClient()) {
      if (statements.confirmsTime) {
        reportTimes(client, confirmTime(client), command.commandLine().getOut());
      }
      if (statements.confirmsDisks || statements.confirmsMovedDisks) {
        confirmDisks(client, statements.confirmsMovedDisks, command.commandLine().getOut());
      }
      if (statements.confirmsTime) {
        awaitVerifiedTime(client);
      }
    }
  }

  private static void reportTimes(
      AdminClient client, Map<Integer, Instant> timeByNodeId, PrintWriter output) {
    timeByNodeId.forEach((nodeId, time) ->
        output.println("Node %d trusts its clock, which shows %s".formatted(nodeId, time)));
    client.getClusterView().getMetadata().getMembersList().stream()
        .map(Member::getNodeId)
        .filter(nodeId -> !timeByNodeId.containsKey(nodeId))
        .forEach(nodeId ->
            output.println(
                "Node %d has not answered, so its clock is not confirmed".formatted(nodeId)));
  }

  private static void confirmDisks(
      AdminClient client, boolean permitsMovedDisks, PrintWriter output) {
    List<Integer> nodeIds = DiskConfirmation.confirmWaitingDisks(client, permitsMovedDisks);
    output.println(
        nodeIds.isEmpty()
            ? "No replica awaits admission, so no disk was confirmed"
            : "The waiting replicas of nodes %s trust their disks. If one was restored from a copy, acknowledged data can be lost"
                .formatted(nodeIds));
  }

  /** Returns the confirmed time by node id. */
  static Map<Integer, Instant> confirmTime(AdminClient client) {
    Map<Integer, Instant> timeByNodeId = new TreeMap<>();
    client
        .findRunningNodes()
        .forEach((nodeId, address) -> {
          Int64Value millis =
              client.callNode(
                  address,
                  AdminService.CONFIRM_TIME,
                  Empty.getDefaultInstance(),
                  CONFIRM_TIMEOUT.toMillis());
          timeByNodeId.put(nodeId, Instant.ofEpochMilli(millis.getValue()));
        });
    return timeByNodeId;
  }

  private static void awaitVerifiedTime(AdminClient client) throws InterruptedException {
    if (!LoadRun.waitUntil(() -> !hasUnverifiedTime(client.getClusterView()), CONFIRM_TIMEOUT)) {
      throw new CommandException(
          "Some partitions still lack a majority of confirmed clocks. Start their nodes, and repeat the command");
    }
  }

  static boolean hasUnverifiedTime(ClusterView view) {
    return view.getNodesList().stream().anyMatch(node -> node.getUnverifiedTimesCount() > 0);
  }

  /** Returns the result for the operator. */
  private static String ensureCluster(AdminClient client, PrintWriter progress)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    boolean isRequested = false;
    String reportedObstacle = "";
    while (true) {
      InitClusterResponse response;
      try {
        response =
            isRequested
                ? requestCreation(client)
                : InitClusterResponse.newBuilder()
                    .setClusterId(client.getClusterView().getMetadata().getClusterId())
                    .build();
        if (response.getClusterId() != 0) {
          return (isRequested
                  ? "Cluster %016x is initialized"
                  : "Cluster %016x exists already; nothing has changed")
              .formatted(response.getClusterId());
        }
        isRequested = true;
      } catch (AdminClient.NoAnswerException failure) {
        response = InitClusterResponse.newBuilder().setObstacle(failure.getMessage()).build();
      }
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      if (elapsed.compareTo(INIT_TIMEOUT) > 0) {
        throw new CommandException(
            "No cluster was created within %d s: %s"
                .formatted(INIT_TIMEOUT.toSeconds(), response.getObstacle()));
      }
      if (elapsed.compareTo(PROGRESS_DELAY) > 0
          && !response.getObstacle().isEmpty()
          && !response.getObstacle().equals(reportedObstacle)) {
        reportedObstacle = response.getObstacle();
        progress.println("Waiting: " + reportedObstacle);
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  /** The request is safe to repeat, on any node. */
  static InitClusterResponse requestCreation(AdminClient client) {
    return client.queryAnyNode(AdminService.INIT_CLUSTER, Empty.getDefaultInstance()).response();
  }
}
