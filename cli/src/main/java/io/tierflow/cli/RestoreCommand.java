package io.tierflow.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.protobuf.Empty;
import io.tierflow.loadtest.load.LoadRun;
import io.tierflow.protocol.Restores;
import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.ControlOperation;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.NodeStatus;
import io.tierflow.protocol.schema.Restore;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "restore",
    sortOptions = false,
    description =
        "Loads a backup, or a point in time of the log archive, into a new cluster of any size, which serves nothing until 'restore finish'.")
@SuppressWarnings("NullAway.Init") // picocli injects the spec.
final class RestoreCommand implements Callable<Integer> {
  private static final Duration SERVING_TIMEOUT = Duration.ofSeconds(60);

  @Spec CommandSpec command;

  @Option(
      names = "--from",
      paramLabel = LocationConverter.LABEL,
      converter = LocationConverter.class,
      description = LocationConverter.DESCRIPTION)
  @Nullable String location;

  @Option(names = "--backup", paramLabel = "ID", description = "Default: the newest one.")
  String backupId = "";

  @Option(
      names = "--time",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = TimeConverter.DESCRIPTION)
  long maxCutMillis;

  @Option(names = "--wait", description = "Show progress until the backup is loaded or refused.")
  boolean waits;

  @Option(names = "--json", description = "Print one JSON object.")
  boolean printsJson;

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Override
  public Integer call() throws InterruptedException {
    if (location == null) {
      throw new ParameterException(command.commandLine(), "Missing --from, or 'finish'");
    }
    try (AdminClient client = connection.openClient()) {
      ClusterView view =
          startRestore(
              client,
              ControlRequest.StartRestore.newBuilder()
                  .setLocation(location)
                  .setBackupId(backupId)
                  .setMaxCutMillis(maxCutMillis),
              restore -> !waits || restore.getPhase() == Restore.Phase.LOADED,
              command.commandLine().getErr());
      Restore restore = view.getMetadata().getRestore();
      command.commandLine().getOut().println(printsJson ? renderJson(restore) : describeView(view));
    }
    return 0;
  }

  @Command(
      name = "finish",
      description =
          "Lets the loaded cluster serve. It states that the old cluster is stopped, and that the nodes' clocks are right: the time since the backup fires timers and expires messages.")
  void finishRestore(
      @Option(names = "--json", description = "Print one JSON object.") boolean printsResultJson,
      @Mixin ConnectionOptions finishConnection)
      throws InterruptedException {
    if (!command.commandLine().getParseResult().matchedOptions().isEmpty()) {
      throw new ParameterException(command.commandLine(), "The options must follow 'finish'");
    }
    try (AdminClient client = finishConnection.openClient()) {
      client.submitOperation(
          ControlRequest.newBuilder().setFinishRestore(Empty.getDefaultInstance()));
      Restore restore = awaitServing(client).getMetadata().getRestore();
      command
          .commandLine()
          .getOut()
          .println(
              printsResultJson
                  ? renderJson(restore)
                  : "The cluster serves the state of %s, after a downtime of %d s. It has no backup schedule yet"
                      .formatted(
                          Instant.ofEpochMilli(restore.getCutMillis()),
                          Math.max(0, restore.getFinishMillis() - restore.getCutMillis()) / 1000));
    }
  }

  /**
   * Returns once the point is selected and satisfies {@code condition}. Throws if it is refused.
   */
  static ClusterView startRestore(
      AdminClient client,
      ControlRequest.StartRestore.Builder request,
      Predicate<Restore> condition,
      PrintWriter progress)
      throws InterruptedException {
    // The manifest is read at once, so most refusals need no --wait.
    ClusterView view =
        submitAndAwait(
            client,
            ControlRequest.newBuilder().setStartRestore(request),
            restore ->
                !Restores.isInProgress(restore)
                    || (Restores.isPausing(restore) && condition.test(restore)),
            progress);
    Restore restore = view.getMetadata().getRestore();
    if (restore.getPhase() == Restore.Phase.REFUSED) {
      throw new CommandException(
          "The restore is refused, and nothing has changed: " + restore.getFailure());
    }
    return view;
  }

  static ClusterView submitAndAwait(
      AdminClient client,
      ControlRequest.Builder request,
      Predicate<Restore> condition,
      PrintWriter progress)
      throws InterruptedException {
    long metadataIndex = client.submitOperation(request).getMetadataIndex();
    return Operations.awaitView(
        client,
        operation -> operation.getKind() == ControlOperation.Kind.RESTORE,
        view ->
            view.getMetadata().getIndex() >= metadataIndex
                && condition.test(view.getMetadata().getRestore()),
        progress);
  }

  static ClusterView awaitServing(AdminClient client) throws InterruptedException {
    if (!LoadRun.waitUntil(() -> isServing(client.getClusterView()), SERVING_TIMEOUT)) {
      throw new CommandException(
          "The restore is finished, but some partitions do not serve after %d s. Check 'tierflow status'"
              .formatted(SERVING_TIMEOUT.toSeconds()));
    }
    return client.getClusterView();
  }

  private static boolean isServing(ClusterView view) {
    Set<Integer> servingIds = new HashSet<>();
    view.getNodesList().stream()
        .flatMap(node -> node.getEnginesList().stream())
        .filter(engine -> engine.getSlotCount() > 0)
        .forEach(engine -> servingIds.add(engine.getPartitionId()));
    return view.getMetadata().getRestore().getPhase() == Restore.Phase.FINISHED
        && view.getMetadata().getSlotMapList().stream()
            .allMatch(owner -> servingIds.contains(owner.getPartitionId()));
  }

  private static String describeView(ClusterView view) {
    Restore restore = view.getMetadata().getRestore();
    String name =
        "Backup %s%s, as of %s,"
            .formatted(
                restore.getBackupId(),
                restore.getLastSequence() == 0 ? "" : " with the log archive",
                Instant.ofEpochMilli(restore.getCutMillis()));
    if (restore.getPhase() == Restore.Phase.FINISHED) {
      return name + " is restored";
    }
    if (restore.getPhase() != Restore.Phase.LOADED) {
      return name + " is being restored. The same command with --wait shows the progress";
    }
    LongSummaryStatistics clocks =
        view.getNodesList().stream().mapToLong(NodeStatus::getWallClockMillis).summaryStatistics();
    return "%s is loaded. The nodes' clocks show %s to %s%nIf they are right, and the old cluster is stopped, run 'tierflow restore finish'"
        .formatted(
            name, Instant.ofEpochMilli(clocks.getMin()), Instant.ofEpochMilli(clocks.getMax()));
  }

  private static String renderJson(Restore restore) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("backupId", restore.getBackupId())
        .put("state", restore.getPhase().name())
        .put("time", Instant.ofEpochMilli(restore.getCutMillis()).toString())
        .toString();
  }
}
