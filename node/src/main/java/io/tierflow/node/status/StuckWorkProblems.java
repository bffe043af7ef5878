package io.tierflow.node.status;

import io.tierflow.protocol.Restores;
import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.NodeStatus;
import io.tierflow.protocol.schema.Restore;
import java.util.ArrayList;
import java.util.List;

/** Finds background work that keeps failing or does not advance, and that raises no incident. */
public final class StuckWorkProblems {
  /** The watermark normally lags by 10 to 20 seconds. */
  private static final long MAX_WATERMARK_LAG_MILLIS = 120_000;

  private StuckWorkProblems() {}

  public static List<String> findProblems(ClusterView view) {
    List<String> problems = new ArrayList<>();
    List<NodeStatus.Engine> engines =
        view.getNodesList().stream().flatMap(node -> node.getEnginesList().stream()).toList();
    for (NodeStatus.Engine engine : engines) {
      if (!engine.getRecentFailure().isEmpty()) {
        problems.add(
            "Background work of partition %d fails, and is repeated (%s). See its leader's log"
                .formatted(engine.getPartitionId(), engine.getRecentFailure()));
      }
    }
    long watermarkMillis = view.getMetadata().getPurgeWatermarkMillis();
    long nowMillis = ClockProblems.getMedianMillis(view.getNodesList());
    // Right after a full stop the watermark is as old as the stop.
    long lagMillis =
        view.getNodesList().stream()
            .mapToLong(
                node -> Math.min(nowMillis - watermarkMillis, node.getTraffic().getUptimeMillis()))
            .max()
            .orElse(0);
    // A restore resets the watermark, which advances again after the finish.
    Restore restore = view.getMetadata().getRestore();
    if (lagMillis > MAX_WATERMARK_LAG_MILLIS
        && !Restores.isPausing(restore)
        && Math.abs(nowMillis - restore.getFinishMillis()) > MAX_WATERMARK_LAG_MILLIS) {
      List<Integer> holderIds =
          engines.stream()
              .filter(engine ->
                  engine.getPurgeBoundMillis() < watermarkMillis + MAX_WATERMARK_LAG_MILLIS / 2)
              .map(NodeStatus.Engine::getPartitionId)
              .sorted()
              .toList();
      problems.add(
          "The purge watermark has not advanced for %d s, so expired messages stay on disk%s"
              .formatted(
                  lagMillis / 1_000,
                  holderIds.isEmpty()
                      ? ""
                      : ". Partitions " + holderIds + " wait for a timer or for another slot"));
    }
    return problems;
  }
}
