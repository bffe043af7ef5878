package io.tierflow.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.protocol.Restores;
import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.ControlOperation;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.protocol.schema.Standby;
import java.io.PrintWriter;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "standby",
    description = "Lets a new cluster follow another one's log archive, and take over.")
@SuppressWarnings("NullAway.Init") // picocli injects the spec.
final class StandbyCommand {
  private static final long MAX_CAUGHT_UP_LAG_MILLIS = 3_000;

  @Spec CommandSpec command;

  @Command(
      name = "start",
      sortOptions = false,
      description =
          "Makes a new cluster of any size a standby. It serves nothing until 'standby promote'.")
  void startStandby(
      @Option(
              names = "--from",
              required = true,
              paramLabel = LocationConverter.LABEL,
              converter = LocationConverter.class,
              description = LocationConverter.DESCRIPTION)
          String location,
      @Option(
              names = "--backup",
              paramLabel = "ID",
              defaultValue = "",
              description =
                  "The backup to begin with, which names the primary. Default: the newest one.")
          String backupId,
      @Option(names = "--wait", description = "Show progress until the standby has caught up.")
          boolean waits,
      @Option(names = "--json", description = "Print one JSON object.") boolean printsJson,
      @Mixin ConnectionOptions connection)
      throws InterruptedException {
    try (AdminClient client = connection.openClient()) {
      ClusterView view =
          RestoreCommand.startRestore(
              client,
              ControlRequest.StartRestore.newBuilder()
                  .setLocation(location)
                  .setBackupId(backupId)
                  .setIsStandby(true),
              restore -> !waits || hasCaughtUp(restore),
              command.commandLine().getErr());
      printState(view, printsJson);
    }
  }

  @Command(
      name = "promote",
      sortOptions = false,
      description = {
        "Fences the primary for good, and lets the standby serve.",
        "It waits until the primary has stopped serving, which loses nothing, or until its lease has ended."
      })
  void promoteStandby(
      @Option(
              names = "--planned",
              description = "Lose nothing: wait for the primary even after its lease.")
          boolean isPlanned,
      @Option(
              names = "--primary-stopped",
              description =
                  "Do not wait. It states that no client or worker reaches the primary any more. What the archive lacks is lost.")
          boolean isPrimaryStopped,
      @Option(names = "--json", description = "Print one JSON object.") boolean printsJson,
      @Mixin ConnectionOptions connection)
      throws InterruptedException {
    if (isPlanned && isPrimaryStopped) {
      throw new CommandException("--planned and --primary-stopped exclude each other");
    }
    Standby.Promotion waiting = isPlanned ? Standby.Promotion.PLANNED : Standby.Promotion.FENCED;
    try (AdminClient client = connection.openClient()) {
      Restore restore =
          RestoreCommand.submitAndAwait(
                  client,
                  ControlRequest.newBuilder()
                      .setPromoteStandby(
                          isPrimaryStopped ? Standby.Promotion.PRIMARY_STOPPED : waiting),
                  current ->
                      !Restores.isInProgress(current)
                          || !current.getStandby().getRefusal().isEmpty(),
                  command.commandLine().getErr())
              .getMetadata()
              .getRestore();
      if (restore.getPhase() != Restore.Phase.FINISHED) {
        throw new CommandException(
            "The promotion is refused: "
                + restore.getStandby().getRefusal()
                + restore.getFailure());
      }
      printState(RestoreCommand.awaitServing(client), printsJson);
    }
  }

  @Command(name = "status", description = "Shows which state of the primary the standby has.")
  void printStatus(
      @Option(names = "--json", description = "Print one JSON object.") boolean printsJson,
      @Mixin ConnectionOptions connection) {
    try (AdminClient client = connection.openClient()) {
      ClusterView view = client.getMemberView(command.commandLine().getErr());
      Restore restore = view.getMetadata().getRestore();
      if (!restore.hasStandby() || restore.getPhase() == Restore.Phase.REFUSED) {
        throw new CommandException("The cluster is no standby. See 'tierflow standby start'");
      }
      printState(view, printsJson);
    }
  }

  /** The point advances while it is being loaded, so the two are rarely equal. */
  private static boolean hasCaughtUp(Restore restore) {
    return restore.getCutMillis() - restore.getStandby().getLoadedMillis()
        <= MAX_CAUGHT_UP_LAG_MILLIS;
  }

  private void printState(ClusterView view, boolean printsJson) {
    Restore restore = view.getMetadata().getRestore();
    Standby standby = restore.getStandby();
    boolean isPromoted = restore.getPhase() == Restore.Phase.FINISHED;
    long stateMillis = isPromoted ? restore.getCutMillis() : standby.getLoadedMillis();
    String progress =
        view.getControlStatus().getOperationsList().stream()
            .filter(operation -> operation.getKind() == ControlOperation.Kind.RESTORE)
            .map(ControlOperation::getDescription)
            .findFirst()
            .orElse("standby: the control group does not answer");
    PrintWriter output = command.commandLine().getOut();
    if (printsJson) {
      ObjectNode json =
          JsonNodeFactory.instance.objectNode().put("location", restore.getLocation());
      if (stateMillis != 0) {
        json.put("time", Instant.ofEpochMilli(stateMillis).toString());
      }
      output.println(
          isPromoted
              ? json.put("state", "PROMOTED").put("lossless", standby.getIsSealed())
              : json.put("state", getStateName(standby)).put("description", progress));
    } else if (!isPromoted) {
      output.println(progress);
    } else if (standby.getIsSealed()) {
      output.println("The cluster serves, with all that the primary has acknowledged");
    } else {
      output.printf(
          "The cluster serves the primary's state of %s. Later work is lost%n",
          Instant.ofEpochMilli(stateMillis));
    }
  }

  private static String getStateName(Standby standby) {
    if (standby.getPromotion() != Standby.Promotion.NONE) {
      return "PROMOTING";
    }
    return standby.getLoadedMillis() == 0 ? "LOADING" : "FOLLOWING";
  }
}
