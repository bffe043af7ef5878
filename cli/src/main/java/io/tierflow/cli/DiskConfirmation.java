package io.tierflow.cli;

import io.tierflow.node.admin.AdminService;
import io.tierflow.node.status.StatusDocument;
import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.ConfirmDiskRequest;
import io.tierflow.protocol.schema.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Tells nodes that their disks are no old copies. Each refuses if it has evidence against that. */
final class DiskConfirmation {
  static final String RISK =
      "If a disk was restored from a copy, this loses acknowledged data. Starting the nodes that are down has no such risk.";

  private static final long TIMEOUT_MILLIS = 10_000;

  private DiskConfirmation() {}

  static void confirmDisk(AdminClient client, String address, ConfirmDiskRequest.Builder request) {
    AdminClient.requireSuccess(
        client.callNode(address, AdminService.CONFIRM_DISK, request.build(), TIMEOUT_MILLIS));
  }

  /** Returns the nodes that it has asked. One node's refusal does not keep the others waiting. */
  static List<Integer> confirmWaitingDisks(AdminClient client, boolean permitsMovedDisks) {
    Map<Integer, String> addressByNodeId = client.findRunningNodes();
    client.getClusterView().getNodesList().stream()
        .filter(DiskConfirmation::isAdmitted)
        .forEach(node -> addressByNodeId.remove(node.getNodeId()));
    List<String> failures = new ArrayList<>();
    addressByNodeId.forEach((nodeId, address) -> {
      try {
        confirmDisk(
            client,
            address,
            ConfirmDiskRequest.newBuilder()
                .setNodeId(nodeId)
                .setIsOnlyForWaitingReplicas(true)
                .setPermitsMovedDisk(permitsMovedDisks));
      } catch (CommandException failure) {
        failures.add("Node %d is not confirmed: %s".formatted(nodeId, failure.getMessage()));
      }
    });
    if (!failures.isEmpty()) {
      throw new CommandException(
          String.join("\n", failures) + "\nAny other waiting disk is confirmed");
    }
    return List.copyOf(addressByNodeId.keySet());
  }

  /** For a command that has not accepted the risk. */
  static void requireAdmitted(ClusterView view, int nodeId) {
    if (view.getNodesList().stream()
        .noneMatch(node -> node.getNodeId() == nodeId && isAdmitted(node))) {
      throw new CommandException(
          "No node can verify this statement. %s To confirm the disk anyway, add --risk-data-loss"
              .formatted(RISK));
    }
  }

  static boolean hasWaitingReplica(ClusterView view) {
    return view.getNodesList().stream()
        .flatMap(node -> node.getReplicasList().stream())
        .anyMatch(StatusDocument::isAwaitingAdmission);
  }

  /** A node that has just started lists no replica yet, or waits for nobody yet. */
  private static boolean isAdmitted(NodeStatus node) {
    return node.getReplicasCount() > 0
        && node.getReplicasList().stream()
            .allMatch(
                replica -> replica.getAdmitted() && !StatusDocument.isAwaitingAdmission(replica));
  }
}
