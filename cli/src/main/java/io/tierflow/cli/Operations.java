package io.tierflow.cli;

import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.ControlOperation;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.Metadata;
import java.io.PrintWriter;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Builds control operations and follows their progress. */
final class Operations {
  static final long POLL_INTERVAL_MILLIS = 500;

  private Operations() {}

  static ControlRequest.Builder createResize(int partitionCount, boolean dryRun) {
    return ControlRequest.newBuilder()
        .setResize(
            ControlRequest.Resize.newBuilder().setPartitionCount(partitionCount).setDryRun(dryRun));
  }

  static ControlRequest.Builder createAddNode(int nodeId, String clusterAddress) {
    return ControlRequest.newBuilder()
        .setAddNode(
            ControlRequest.AddNode.newBuilder()
                .setNodeId(nodeId)
                .setClusterAddress(clusterAddress));
  }

  static ControlRequest.Builder createRemoveNode(int nodeId) {
    return ControlRequest.newBuilder().setRemoveNodeId(nodeId);
  }

  /**
   * Prints progress until the control leader lists no matching operation, and returns the metadata
   * of that time. The operation may have been cancelled.
   */
  static Metadata awaitCompletion(
      AdminClient client, Predicate<ControlOperation> filter, PrintWriter progress)
      throws InterruptedException {
    return awaitView(
            client,
            filter,
            view ->
                view.hasControlStatus()
                    && view.getControlStatus().getOperationsList().stream().noneMatch(filter),
            progress)
        .getMetadata();
  }

  /** Prints the progress of the matching operations until a view meets {@code condition}. */
  static ClusterView awaitView(
      AdminClient client,
      Predicate<ControlOperation> filter,
      Predicate<ClusterView> condition,
      PrintWriter progress)
      throws InterruptedException {
    String lastLine = "";
    while (true) {
      ClusterView view = queryProgress(client);
      if (condition.test(view)) {
        return view;
      }
      String line =
          view.hasControlStatus()
              ? view.getControlStatus().getOperationsList().stream()
                  .filter(filter)
                  .map(ControlOperation::getDescription)
                  .collect(Collectors.joining("; "))
              : "Waiting for the control group";
      if (!line.isEmpty() && !line.equals(lastLine)) {
        progress.println(line);
        lastLine = line;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  private static ClusterView queryProgress(AdminClient client) {
    try {
      return client.getClusterView();
    } catch (CommandException failure) {
      throw new CommandException(
          "The operation was accepted and continues without this command. 'tierflow status' shows its progress, which --wait could not read: "
              + failure.getMessage());
    }
  }
}
