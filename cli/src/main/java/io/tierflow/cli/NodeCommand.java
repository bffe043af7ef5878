package io.tierflow.cli;

import io.tierflow.node.TrainingRun;
import io.tierflow.node.admin.AdminService;
import io.tierflow.node.status.RunningLeaders;
import io.tierflow.node.status.StopCheck;
import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.ClusterViewRequest;
import io.tierflow.protocol.schema.ConfirmDiskRequest;
import io.tierflow.protocol.schema.ContinueWithoutRequest;
import io.tierflow.protocol.schema.ControlOperation;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "node",
    description = "Runs a node, or changes the cluster's members.",
    subcommands = NodeStartCommand.class)
@SuppressWarnings("NullAway.Init") // picocli injects the spec.
final class NodeCommand {
  private static final long CONFIRM_TIMEOUT_MILLIS = 10_000;
  private static final Duration ELECTION_WAIT = Duration.ofSeconds(15);
  private static final long TRAINING_CALLS_PER_PHASE = 5_000;

  /** The options of an operation on one member. */
  static final class MemberOptions {
    @Option(names = "--id", paramLabel = "N", required = true, description = "The node's id.")
    int nodeId;

    @Option(names = "--wait", description = "Show progress until the operation has ended.")
    boolean waits;

    @Mixin ConnectionOptions connection = new ConnectionOptions();
  }

  /** The option of the operations that take all replicas off a member. */
  static final class ZoneOptions {
    @Option(
        names = "--allow-zone-majority",
        description = "Proceed even if the loss of one zone would then stop a group.")
    boolean allowsZoneMajority;
  }

  @Spec CommandSpec command;

  @Command(
      name = "add",
      description = "Admits a node that was started with the cluster's members, or ends a drain.")
  void addNode(
      @Mixin MemberOptions options,
      @Option(
              names = "--cluster-address",
              paramLabel = "HOST:PORT",
              required = true,
              description = "The node's advertised host and cluster port.")
          String clusterAddress)
      throws InterruptedException {
    submitOperation(
        options,
        Operations.createAddNode(options.nodeId, clusterAddress),
        ControlOperation.Kind.ADD_NODE);
  }

  @Command(
      name = "move",
      description =
          "Records another cluster address for a member that is down. Start the node there afterwards.")
  void moveNode(
      @Option(names = "--id", paramLabel = "N", required = true, description = "The node's id.")
          int nodeId,
      @Option(
              names = "--cluster-address",
              paramLabel = "HOST:PORT",
              required = true,
              description = "The node's new advertised host and cluster port.")
          String clusterAddress,
      @Mixin ConnectionOptions connection) {
    try (AdminClient client = connection.openClient()) {
      client.submitOperation(
          ControlRequest.newBuilder()
              .setMoveNode(Operations.createAddNode(nodeId, clusterAddress).getAddNode()));
    }
    command.commandLine().getOut().println("Start node " + nodeId + " at " + clusterAddress);
  }

  @Command(
      name = "train",
      description =
          "Creates the JVM's AOT cache for this installation, which shortens each node's start. Repeat it after an upgrade.")
  void createAotCache() throws IOException, InterruptedException {
    TrainingRun.trainNodes(TRAINING_CALLS_PER_PHASE);
  }

  @Command(name = "drain", description = "Moves all replicas off a node, which stays a member.")
  void drainNode(@Mixin MemberOptions options, @Mixin ZoneOptions zones)
      throws InterruptedException {
    submitOperation(
        options,
        ControlRequest.newBuilder()
            .setDrainNodeId(options.nodeId)
            .setAllowsZoneMajority(zones.allowsZoneMajority),
        ControlOperation.Kind.DRAIN_NODE);
  }

  @Command(
      name = "remove",
      description = "Drains a node, which may be down, and removes it from the cluster.")
  void removeNode(@Mixin MemberOptions options, @Mixin ZoneOptions zones)
      throws InterruptedException {
    submitOperation(
        options,
        Operations.createRemoveNode(options.nodeId).setAllowsZoneMajority(zones.allowsZoneMajority),
        ControlOperation.Kind.REMOVE_NODE);
  }

  @Command(
      name = "can-stop",
      description =
          "Exits with 0 only if every group keeps its quorum while these nodes are stopped. It changes and reserves nothing.")
  void checkStop(
      @Option(
              names = "--id",
              paramLabel = "N",
              split = ",",
              required = true,
              description = "The ids of the nodes that are to stop together.")
          Set<Integer> nodeIds,
      @Option(names = "--wait", description = "Repeat the check until it passes.") boolean waits,
      @Mixin ConnectionOptions connection)
      throws InterruptedException {
    try (AdminClient client = connection.openClient()) {
      String lastReason = "";
      while (true) {
        ClusterView view = client.getClusterView();
        nodeIds.forEach(nodeId -> requireMember(view, nodeId));
        String reason = String.join(". ", StopCheck.findObstacles(view, nodeIds));
        if (reason.isEmpty()) {
          break;
        }
        if (!waits) {
          throw new CommandException(
              reason + ". Start the nodes that are down, or wait; 'tierflow status' has details");
        }
        if (!reason.equals(lastReason)) {
          command.commandLine().getErr().println(reason);
          lastReason = reason;
        }
        Thread.sleep(Operations.POLL_INTERVAL_MILLIS);
      }
    }
    command.commandLine().getOut().println("Every group keeps its quorum without nodes " + nodeIds);
  }

  @Command(
      name = "continue-without",
      description =
          "States that a node is stopped, so that each group that needs its vote continues with its demoted replicas. If another disk of the group is an old copy, this loses acknowledged data.")
  void continueWithout(
      @Option(
              names = "--id",
              paramLabel = "N",
              split = ",",
              required = true,
              description = "The ids of the stopped nodes.")
          List<Integer> nodeIds,
      @Option(
              names = "--accept-data-loss",
              description =
                  "Serve without a majority of each group's replicas. A write may then be on one disk only, and is lost if the node is merely cut off and continues too.")
          boolean acceptsDataLoss,
      @Mixin ConnectionOptions connection)
      throws InterruptedException {
    try (AdminClient client = connection.openClient()) {
      ClusterView view = client.getClusterView();
      List<Integer> runningIds =
          view.getNodesList().stream().map(NodeStatus::getNodeId).sorted().toList();
      Set<Integer> groupIds = new TreeSet<>();
      for (int nodeId : nodeIds) {
        requireMember(view, nodeId);
        if (runningIds.contains(nodeId)) {
          throw new CommandException("Node " + nodeId + " is running; stop it first");
        }
        groupIds.addAll(RunningLeaders.findGroupsAwaitingNode(view, nodeId));
      }
      String subject = nodeIds.size() == 1 ? "node " + nodeIds.getFirst() : "nodes " + nodeIds;
      if (groupIds.isEmpty()) {
        throw new CommandException(
            "No group can continue without %s: that requires a group without a leader, which has demoted another voter. Nothing has changed; see 'tierflow status'"
                .formatted(subject));
      }
      for (int nodeId : nodeIds) {
        ContinueWithoutRequest request =
            ContinueWithoutRequest.newBuilder()
                .setNodeId(nodeId)
                .setAcceptsDataLoss(acceptsDataLoss)
                .build();
        for (int runningId : runningIds) {
          AdminClient.requireSuccess(
              client.callNode(
                  getGrpcAddress(view, requireMember(view, runningId)),
                  AdminService.CONTINUE_WITHOUT,
                  request,
                  CONFIRM_TIMEOUT_MILLIS));
        }
      }
      if (!acceptsDataLoss) {
        nodeIds.forEach(nodeId ->
            requireMajorities(view, RunningLeaders.findGroupsAwaitingNode(view, nodeId), nodeId));
      }
      List<Integer> leaderlessIds = awaitLeaders(client, List.copyOf(groupIds));
      if (!leaderlessIds.isEmpty()) {
        throw new CommandException(
            "Nodes %s have accepted the stop of %s, but groups %s still have no leader. Do not undo the stop; 'tierflow status' names what else they need"
                .formatted(runningIds, subject, leaderlessIds));
      }
      command.commandLine().getOut().println("Groups " + groupIds + " continue without " + subject);
    }
  }

  @Command(
      name = "confirm-disk",
      description =
          "States that a restarted node's disk is not an old copy, so that its replicas vote while another voter is down. 'cluster confirm --disks' does so for all waiting nodes.")
  void confirmDisk(
      @Option(names = "--id", paramLabel = "N", required = true, description = "The node's id.")
          int nodeId,
      @Option(
              names = "--risk-data-loss",
              description = "Required for a node that waits. " + DiskConfirmation.RISK)
          boolean risksDataLoss,
      @Option(
              names = "--accept-data-loss",
              description =
                  "Instead of --risk-data-loss: continue although the disk is known to be old or empty. A partition whose only replica is lost starts again without its data.")
          boolean acceptsDataLoss,
      @Mixin ConnectionOptions connection) {
    try (AdminClient client = connection.openClient()) {
      AdminClient.Answer<ClusterView> answer =
          client.queryMember(ClusterViewRequest.getDefaultInstance());
      ClusterView view = answer.response();
      Member member = requireMember(view, nodeId);
      if (!risksDataLoss && !acceptsDataLoss) {
        DiskConfirmation.requireAdmitted(view, nodeId);
        command.commandLine().getOut().println("Node " + nodeId + " awaits no confirmation");
        return;
      }
      // The only member has answered itself, possibly through a forwarded port.
      boolean isOnlyMember = view.getMetadata().getMembersCount() == 1;
      DiskConfirmation.confirmDisk(
          client,
          isOnlyMember ? answer.address() : getGrpcAddress(view, member),
          ConfirmDiskRequest.newBuilder().setNodeId(nodeId).setAcceptsDataLoss(acceptsDataLoss));
    }
    command.commandLine().getOut().println("Node " + nodeId + " trusts its disk");
  }

  private static void requireMajorities(ClusterView view, List<Integer> groupIds, int lostNodeId) {
    List<Integer> waitingIds =
        groupIds.stream()
            .filter(groupId -> !RunningLeaders.hasRunningMajority(view, groupId))
            .toList();
    if (!waitingIds.isEmpty()) {
      throw new CommandException(
          "The nodes have accepted that node %d is stopped, but groups %s continue only once a majority of their replicas runs. Start the nodes that 'tierflow status' names or, if they cannot return, repeat the command with --accept-data-loss"
              .formatted(lostNodeId, waitingIds));
    }
  }

  /** Returns the groups that still have no leader at the timeout. */
  private static List<Integer> awaitLeaders(AdminClient client, List<Integer> groupIds)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + ELECTION_WAIT.toNanos();
    while (true) {
      ClusterView view = client.getClusterView();
      List<Integer> leaderlessIds =
          groupIds.stream().filter(groupId -> !RunningLeaders.hasLeader(view, groupId)).toList();
      if (leaderlessIds.isEmpty() || System.nanoTime() > deadlineNanos) {
        return leaderlessIds;
      }
      Thread.sleep(Operations.POLL_INTERVAL_MILLIS);
    }
  }

  /** Call once the operation is no longer listed. */
  private static boolean hasTakenEffect(ControlOperation.Kind kind, @Nullable Member member) {
    return switch (kind) {
      case ADD_NODE -> member != null && member.getIntent() == Member.Intent.SERVE;
      case DRAIN_NODE -> member == null || member.getIntent() != Member.Intent.SERVE;
      case REMOVE_NODE -> member == null;
      default -> throw new IllegalArgumentException(kind + " is not an operation on a node");
    };
  }

  private static Optional<Member> findMember(Metadata metadata, int nodeId) {
    return metadata.getMembersList().stream()
        .filter(member -> member.getNodeId() == nodeId)
        .findFirst();
  }

  private static Member requireMember(ClusterView view, int nodeId) {
    return findMember(view.getMetadata(), nodeId)
        .orElseThrow(() ->
            new CommandException("Node " + nodeId + " is not a member; see 'tierflow status'"));
  }

  /** Prefers the node's own answer: a changed address is recorded only with a control quorum. */
  private static String getGrpcAddress(ClusterView view, Member member) {
    for (NodeStatus status : view.getNodesList()) {
      if (status.getNodeId() == member.getNodeId() && !status.getGrpcAddress().isEmpty()) {
        return status.getGrpcAddress();
      }
    }
    if (member.getGrpcAddress().isEmpty()) {
      throw new CommandException(
          "Node %d has never joined the cluster, so its gRPC address is unknown"
              .formatted(member.getNodeId()));
    }
    return member.getGrpcAddress();
  }

  private void submitOperation(
      MemberOptions options, ControlRequest.Builder request, ControlOperation.Kind kind)
      throws InterruptedException {
    try (AdminClient client = options.connection.openClient()) {
      client.submitOperation(request);
      if (options.waits) {
        // A removal that replaces a drain still moves all replicas away.
        Set<ControlOperation.Kind> kinds =
            kind == ControlOperation.Kind.DRAIN_NODE
                ? Set.of(kind, ControlOperation.Kind.REMOVE_NODE)
                : Set.of(kind);
        Metadata metadata =
            Operations.awaitCompletion(
                client,
                operation ->
                    kinds.contains(operation.getKind()) && operation.getNodeId() == options.nodeId,
                command.commandLine().getErr());
        if (!hasTakenEffect(kind, findMember(metadata, options.nodeId).orElse(null))) {
          throw new CommandException(
              "Another command has cancelled the operation on node %d; see 'tierflow status'"
                  .formatted(options.nodeId));
        }
      }
    }
    command
        .commandLine()
        .getOut()
        .println(options.waits ? "Done" : "Accepted. 'tierflow status' shows the progress");
  }
}
