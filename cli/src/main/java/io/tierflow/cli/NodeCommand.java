package io.tierflow.cli;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Int32Value;
import io.tierflow.node.admin.AdminService;
import io.tierflow.node.warmup.TrainingRun;
import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.ControlOperation;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.NodeStatus;
import java.io.IOException;
import java.util.List;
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
  private static final long TRAINING_CALLS_PER_PHASE = 5_000;

  /** The options of an operation on one member. */
  static final class MemberOptions {
    @Option(names = "--id", paramLabel = "N", required = true, description = "The node's id.")
    int nodeId;

    @Option(names = "--wait", description = "Show progress until the operation has ended.")
    boolean waits;

    @Mixin ConnectionOptions connection = new ConnectionOptions();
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
  void drainNode(@Mixin MemberOptions options) throws InterruptedException {
    submitOperation(
        options,
        ControlRequest.newBuilder().setDrainNodeId(options.nodeId),
        ControlOperation.Kind.DRAIN_NODE);
  }

  @Command(
      name = "remove",
      description = "Drains a node, which may be down, and removes it from the cluster.")
  void removeNode(@Mixin MemberOptions options) throws InterruptedException {
    submitOperation(
        options, Operations.createRemoveNode(options.nodeId), ControlOperation.Kind.REMOVE_NODE);
  }

  @Command(
      name = "continue-without",
      description =
          "States that a node is stopped, so that each group whose only other voter it is continues from the survivor. If the survivor's disk is an old copy, this loses acknowledged data.")
  void continueWithout(
      @Option(
              names = "--id",
              paramLabel = "N",
              required = true,
              description = "The stopped node's id.")
          int nodeId,
      @Mixin ConnectionOptions connection) {
    ClusterView view;
    try (AdminClient client = connection.openClient()) {
      view = client.getClusterView();
    }
    List<Member> members = view.getMetadata().getMembersList();
    List<Integer> runningIds =
        view.getNodesList().stream().map(NodeStatus::getNodeId).sorted().toList();
    if (members.stream().noneMatch(member -> member.getNodeId() == nodeId)) {
      throw new CommandException("Node " + nodeId + " is not a member; see 'tierflow status'");
    }
    if (runningIds.contains(nodeId)) {
      throw new CommandException("Node " + nodeId + " is running; stop it first");
    }
    for (Member member : members) {
      if (runningIds.contains(member.getNodeId())) {
        try (AdminClient client = connection.openClient(List.of(member.getGrpcAddress()))) {
          AdminClient.requireSuccess(
              client.callAnyNode(
                  AdminService.CONTINUE_WITHOUT, Int32Value.of(nodeId), CONFIRM_TIMEOUT_MILLIS));
        }
      }
    }
    command
        .commandLine()
        .getOut()
        .println("Nodes " + runningIds + " continue without node " + nodeId);
  }

  @Command(
      name = "confirm-disk",
      description =
          "States that a restarted node's disk is not an old copy, so that its replicas vote while another voter is down. A false statement can lose acknowledged data.")
  void confirmDisk(
      @Option(names = "--id", paramLabel = "N", required = true, description = "The node's id.")
          int nodeId,
      @Option(
              names = "--accept-data-loss",
              description =
                  "Continue although the disk is known to be old or empty. A partition whose only replica is lost starts again without its data.")
          boolean acceptsDataLoss,
      @Mixin ConnectionOptions connection) {
    String address;
    try (AdminClient client = connection.openClient()) {
      address =
          client.getClusterView().getMetadata().getMembersList().stream()
              .filter(member -> member.getNodeId() == nodeId)
              .findFirst()
              .orElseThrow(() ->
                  new CommandException(
                      "Node " + nodeId + " is not a member; see 'tierflow status'"))
              .getGrpcAddress();
    }
    try (AdminClient client = connection.openClient(List.of(address))) {
      AdminClient.requireSuccess(
          client.callAnyNode(
              AdminService.CONFIRM_DISK, BoolValue.of(acceptsDataLoss), CONFIRM_TIMEOUT_MILLIS));
    }
    command
        .commandLine()
        .getOut()
        .println("Node " + nodeId + " trusts its disk until its next restart");
  }

  private void submitOperation(
      MemberOptions options, ControlRequest.Builder request, ControlOperation.Kind kind)
      throws InterruptedException {
    try (AdminClient client = options.connection.openClient()) {
      client.submitOperation(request);
      if (options.waits) {
        Operations.awaitCompletion(
            client,
            operation -> operation.getKind() == kind && operation.getNodeId() == options.nodeId,
            command.commandLine().getErr());
      }
    }
    command
        .commandLine()
        .getOut()
        .println(options.waits ? "Done" : "Accepted. 'tierflow status' shows the progress");
  }
}
