package io.tierflow.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.protocol.schema.ControlOperation;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.ResizePlan;
import io.tierflow.protocol.schema.SlotAssignment;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "resize",
    sortOptions = false,
    description = "Changes the partition count while the cluster serves.")
@SuppressWarnings("NullAway.Init") // picocli injects the spec.
final class ResizeCommand implements Callable<Integer> {
  static final class Action {
    @Option(names = "--partitions", paramLabel = "N", description = "The new partition count.")
    @Nullable Integer partitionCount;

    @Option(names = "--pause", description = "Start no further slot move.")
    boolean pauses;

    @Option(names = "--resume", description = "Continue a paused resize.")
    boolean resumes;

    @Option(
        names = "--cancel",
        description = "End the resize. Moved slots stay with their new owners.")
    boolean cancels;
  }

  @Spec CommandSpec command;

  @ArgGroup(multiplicity = "1")
  Action action = new Action();

  @Option(names = "--dry-run", description = "Print the plan and change nothing.")
  boolean dryRun;

  @Option(names = "--wait", description = "Show progress until the resize has ended.")
  boolean waits;

  @Option(names = "--json", description = "Print one JSON object.")
  boolean printsJson;

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Override
  public Integer call() throws InterruptedException {
    if (dryRun && action.partitionCount == null) {
      throw new ParameterException(command.commandLine(), "--dry-run requires --partitions");
    }
    PrintWriter output = command.commandLine().getOut();
    try (AdminClient client = connection.openClient()) {
      ResizePlan plan = client.submitOperation(createRequest()).getResizePlan();
      if (!printsJson && action.partitionCount != null) {
        printPlan(plan, output);
      }
      if (waits && !dryRun && !action.pauses) {
        Metadata metadata =
            Operations.awaitCompletion(
                client,
                operation -> operation.getKind() == ControlOperation.Kind.RESIZE,
                command.commandLine().getErr());
        if (!action.cancels) {
          checkOutcome(metadata);
        }
      }
      if (printsJson) {
        output.println(action.partitionCount == null ? "{}" : renderPlan(plan));
      } else if (!dryRun) {
        output.println(
            waits && !action.pauses
                ? "The resize has ended"
                : "Accepted. 'tierflow status' shows the progress");
      }
    }
    return 0;
  }

  private ControlRequest.Builder createRequest() {
    if (action.partitionCount != null) {
      return Operations.createResize(action.partitionCount, dryRun);
    }
    ControlRequest.ResizeAction other =
        action.resumes ? ControlRequest.ResizeAction.RESUME : ControlRequest.ResizeAction.CANCEL;
    return ControlRequest.newBuilder()
        .setResizeAction(action.pauses ? ControlRequest.ResizeAction.PAUSE : other);
  }

  private void checkOutcome(Metadata metadata) {
    long owningCount =
        metadata.getSlotMapList().stream().map(SlotAssignment::getPartitionId).distinct().count();
    if (metadata.getLastResizeCancelled()
        || (action.partitionCount != null && owningCount != action.partitionCount)) {
      throw new CommandException(
          "The resize was cancelled or superseded, and the cluster has "
              + owningCount
              + " partitions");
    }
  }

  private void printPlan(ResizePlan plan, PrintWriter output) {
    output.printf(
        "%d to %d partitions: %d slots move, about %d MiB in %d s%n",
        plan.getPartitionCountBefore(),
        plan.getPartitionCountAfter(),
        plan.getMovedSlotCount(),
        plan.getEstimatedBytes() >> 20,
        plan.getEstimatedMillis() / 1000);
    if (dryRun) {
      output.printf(
          "%-10s %-13s %-12s %s%n", "PARTITION", "SLOTS BEFORE", "SLOTS AFTER", "REPLICAS");
      for (ResizePlan.Partition partition : plan.getPartitionsList()) {
        output.printf(
            "%-10d %-13d %-12d %s%n",
            partition.getPartitionId(),
            partition.getSlotCountBefore(),
            partition.getSlotCountAfter(),
            partition.getReplicaNodeIdsList());
      }
    }
  }

  private static String renderPlan(ResizePlan plan) {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("partitionCountBefore", plan.getPartitionCountBefore())
            .put("partitionCountAfter", plan.getPartitionCountAfter())
            .put("movedSlots", plan.getMovedSlotCount())
            .put("estimatedBytes", plan.getEstimatedBytes())
            .put("estimatedMillis", plan.getEstimatedMillis());
    ArrayNode partitions = json.putArray("partitions");
    for (ResizePlan.Partition partition : plan.getPartitionsList()) {
      ObjectNode row =
          partitions
              .addObject()
              .put("id", partition.getPartitionId())
              .put("slotCountBefore", partition.getSlotCountBefore())
              .put("slotCountAfter", partition.getSlotCountAfter());
      partition.getReplicaNodeIdsList().forEach(row.putArray("replicas")::add);
    }
    return json.toString();
  }
}
