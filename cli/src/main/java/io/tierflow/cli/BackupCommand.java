package io.tierflow.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Empty;
import io.tierflow.loadtest.DurationConverter;
import io.tierflow.protocol.Restores;
import io.tierflow.protocol.schema.ArchiveSettings;
import io.tierflow.protocol.schema.Backup;
import io.tierflow.protocol.schema.BackupSchedule;
import io.tierflow.protocol.schema.BackupSettings;
import io.tierflow.protocol.schema.BackupState;
import io.tierflow.protocol.schema.ControlOperation;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Metadata;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "backup",
    description = "Writes consistent backups while the cluster serves, and manages them.",
    subcommands = {
      StoredBackupCommands.ListCommand.class,
      StoredBackupCommands.VerifyCommand.class,
      StoredBackupCommands.DeleteCommand.class
    })
@SuppressWarnings("NullAway.Init") // picocli injects the spec.
final class BackupCommand {
  static final class TargetOptions {
    @Option(
        names = "--to",
        required = true,
        paramLabel = LocationConverter.LABEL,
        converter = LocationConverter.class,
        description = LocationConverter.DESCRIPTION)
    String location = "";

    @Option(
        names = "--keep",
        paramLabel = "N",
        description =
            "After a backup, delete this cluster's older ones there beyond N in all. Default: keep all.")
    @Nullable Integer keepCount;

    @Option(
        names = "--rate",
        paramLabel = "MIB",
        description =
            "MiB per second that each node copies. Down to 1/8 while requests wait. Default: 24.")
    int mebibytesPerSecond = 24;

    BackupSettings toSettings() {
      if (mebibytesPerSecond < 1 || (keepCount != null && keepCount < 1)) {
        throw new CommandException("--keep and --rate must be at least 1");
      }
      return BackupSettings.newBuilder()
          .setLocation(location)
          .setKeepCount(Objects.requireNonNullElse(keepCount, 0))
          .setBytesPerSecond((long) mebibytesPerSecond << 20)
          .build();
    }
  }

  static final class ArchiveOptions {
    @Option(
        names = "--archive",
        description =
            "Also archive the log there, for a restore to a point in time and for a standby.")
    boolean isEnabled;

    @Option(
        names = "--archive-interval",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "The time between two restorable points, from 250ms to 1m. Default: 1s.")
    @Nullable Duration interval;

    @Option(
        names = "--archive-retention",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description =
            "For how long those points stay restorable, unless --keep deletes their backup. Default: 24h.")
    @Nullable Duration retention;

    @Option(
        names = "--fencing",
        paramLabel = "manual|lease",
        description =
            "With lease, this cluster stops serving after 30 s without the store, so that a standby can take over safely. Default: manual.")
    @Nullable String fencing;

    void addTo(BackupSchedule.Builder schedule) {
      if (fencing != null && !List.of("manual", "lease").contains(fencing)) {
        throw new CommandException(
            "--fencing must be manual or lease, and is '%s'".formatted(fencing));
      }
      if (isEnabled) {
        schedule
            .getArchiveBuilder()
            .setIntervalMillis(
                Objects.requireNonNullElse(interval, Duration.ofSeconds(1)).toMillis())
            .setRetentionMillis(
                Objects.requireNonNullElse(retention, Duration.ofDays(1)).toMillis())
            .setUsesLease("lease".equals(fencing));
      } else if (interval != null || retention != null || fencing != null) {
        throw new CommandException(
            "--archive-interval, --archive-retention and --fencing need --archive");
      }
    }
  }

  @Spec CommandSpec command;

  @Command(
      name = "create",
      sortOptions = false,
      description = "Starts a backup, which holds all that was acknowledged before this command.")
  void createBackup(
      @Mixin TargetOptions target,
      @Option(
              names = "--wait",
              description =
                  "Wait for a running backup, and show progress until this one has ended.")
          boolean waits,
      @Option(names = "--json", description = "Print one JSON object.") boolean printsJson,
      @Mixin ConnectionOptions connection)
      throws InterruptedException {
    ControlRequest.Builder request =
        ControlRequest.newBuilder().setCreateBackup(target.toSettings());
    try (AdminClient client = connection.openClient()) {
      ControlResponse response = client.sendOperation(request);
      while (waits && response.getStatus() == ControlResponse.Status.OVERLOADED) {
        awaitMetadata(client, metadata -> !metadata.getBackups().hasRunning());
        Thread.sleep(Operations.POLL_INTERVAL_MILLIS);
        response = client.sendOperation(request);
      }
      AdminClient.requireSuccess(response);
      Backup backup =
          waits
              ? awaitBackup(client, response.getBackupId(), response.getMetadataIndex())
              : Backup.newBuilder()
                  .setId(response.getBackupId())
                  .setSettings(request.getCreateBackup())
                  .build();
      if (printsJson) {
        printLine(renderBackup(backup));
      }
      if (!backup.getFailure().isEmpty()) {
        throw new CommandException(describeBackup(backup));
      }
      if (!printsJson) {
        printLine(describeBackup(backup));
      }
    }
  }

  @Command(name = "cancel", description = "Fails the running backup.")
  void cancelBackup(@Mixin ConnectionOptions connection) {
    submitOperation(
        connection, ControlRequest.newBuilder().setCancelBackup(Empty.getDefaultInstance()));
    printLine("Cancelled. The next backup to its location deletes its files");
  }

  @Command(
      name = "schedule",
      sortOptions = false,
      description =
          "Lets the cluster write a backup now and at an interval. Replaces any schedule.")
  void setSchedule(
      @Mixin TargetOptions target,
      @Option(
              names = "--every",
              required = true,
              paramLabel = "DURATION",
              converter = DurationConverter.class,
              description = "The time between two starts, such as 1h. At least 10s.")
          Duration interval,
      @Mixin ArchiveOptions archive,
      @Option(names = "--wait", description = "Show progress until the first backup has ended.")
          boolean waits,
      @Mixin ConnectionOptions connection)
      throws InterruptedException {
    BackupSchedule.Builder schedule =
        BackupSchedule.newBuilder()
            .setSettings(target.toSettings())
            .setIntervalMillis(Math.max(1, interval.toMillis()));
    archive.addTo(schedule);
    try (AdminClient client = connection.openClient()) {
      Metadata metadata = client.getClusterView().getMetadata();
      BackupState before = metadata.getBackups();
      client.submitOperation(ControlRequest.newBuilder().setScheduleBackups(schedule));
      if (Restores.isInProgress(metadata.getRestore())) {
        printLine("Scheduled. The first backup begins after the promotion or 'restore finish'");
        return;
      }
      printLine(
          before.getSchedule().hasArchive() && !schedule.hasArchive()
              ? "Scheduled without --archive, so the log archive has stopped"
              : "Scheduled. 'tierflow backup status' shows the outcomes");
      if (waits) {
        awaitFirstBackup(client, before, schedule.hasArchive());
      }
    }
  }

  @Command(
      name = "unschedule",
      description = "Removes the schedule, and stops the log archive. A running backup continues.")
  void removeSchedule(@Mixin ConnectionOptions connection) {
    submitOperation(
        connection,
        ControlRequest.newBuilder().setScheduleBackups(BackupSchedule.getDefaultInstance()));
    printLine("The cluster has no schedule");
  }

  @Command(name = "status", description = "Shows the schedule, and the cluster's last backups.")
  void printStatus(
      @Option(names = "--json", description = "Print one JSON object.") boolean printsJson,
      @Mixin ConnectionOptions connection) {
    BackupState state;
    try (AdminClient client = connection.openClient()) {
      state = client.getMemberView(command.commandLine().getErr()).getMetadata().getBackups();
    }
    List<Backup> backups = new ArrayList<>(state.getEndedList());
    if (state.hasRunning()) {
      backups.addFirst(state.getRunning());
    }
    if (printsJson) {
      printLine(renderStatus(state, backups));
      return;
    }
    BackupSchedule schedule = state.getSchedule();
    printLine(
        state.hasSchedule()
            ? "Schedule: every %d s to %s, next at %s"
                .formatted(
                    schedule.getIntervalMillis() / 1000,
                    schedule.getSettings().getLocation(),
                    Instant.ofEpochMilli(schedule.getNextMillis()))
            : "Schedule: none");
    if (schedule.hasArchive()) {
      printLine(describeArchive(state));
    }
    long restorableMillis = state.getRestorableMillis();
    printLine(
        "Newest restorable point: "
            + (restorableMillis == 0 ? "none" : Instant.ofEpochMilli(restorableMillis)));
    backups.forEach(backup -> printLine(describeBackup(backup)));
  }

  private Backup awaitBackup(AdminClient client, String backupId, long metadataIndex)
      throws InterruptedException {
    Metadata last =
        awaitMetadata(
            client,
            metadata ->
                metadata.getIndex() >= metadataIndex
                    && !metadata.getBackups().getRunning().getId().equals(backupId));
    return last.getBackups().getEndedList().stream()
        .filter(backup -> backup.getId().equals(backupId))
        .findFirst()
        .orElseThrow(() ->
            new CommandException(
                "Backup %s has ended. 'tierflow backup list' shows whether it has completed"
                    .formatted(backupId)));
  }

  /** With an archive, only a backup that it continues counts. */
  private void awaitFirstBackup(AdminClient client, BackupState before, boolean hasArchive)
      throws InterruptedException {
    Set<String> earlierIds =
        Stream.concat(Stream.of(before.getRunning()), before.getEndedList().stream())
            .map(Backup::getId)
            .collect(Collectors.toSet());
    Backup backup =
        awaitMetadata(
                client,
                metadata -> {
                  BackupState state = metadata.getBackups();
                  return state.getEndedCount() > 0
                      && !earlierIds.contains(state.getEnded(0).getId())
                      && (!hasArchive
                          || state.getArchive().getHasBase()
                          || !state.getEnded(0).getFailure().isEmpty());
                })
            .getBackups()
            .getEnded(0);
    if (!backup.getFailure().isEmpty()) {
      throw new CommandException(describeBackup(backup) + ". The schedule stays");
    }
    printLine(describeBackup(backup));
  }

  private Metadata awaitMetadata(AdminClient client, Predicate<Metadata> condition)
      throws InterruptedException {
    return Operations.awaitView(
            client,
            operation ->
                operation.getKind() == ControlOperation.Kind.BACKUP
                    || operation.getKind() == ControlOperation.Kind.ARCHIVE,
            view -> condition.test(view.getMetadata()),
            command.commandLine().getErr())
        .getMetadata();
  }

  private static void submitOperation(
      ConnectionOptions connection, ControlRequest.Builder request) {
    try (AdminClient client = connection.openClient()) {
      client.submitOperation(request);
    }
  }

  private static String describeBackup(Backup backup) {
    String name = "Backup %s to %s".formatted(backup.getId(), backup.getSettings().getLocation());
    if (!backup.getFailure().isEmpty()) {
      return name + " has failed: " + backup.getFailure();
    }
    return backup.getCutMillis() == 0
        ? name + " is running. 'tierflow status' shows the progress"
        : "%s has completed: %.1f MB, as of %s"
            .formatted(
                name, backup.getSizeBytes() / 1e6, Instant.ofEpochMilli(backup.getCutMillis()));
  }

  private static String describeArchive(BackupState state) {
    ArchiveSettings settings = state.getSchedule().getArchive();
    String gapReason = state.getArchive().getGapReason();
    return "Log archive: %s, every %d ms, kept for %d s, %s fencing%s"
        .formatted(
            getArchiveStateName(state),
            settings.getIntervalMillis(),
            settings.getRetentionMillis() / 1000,
            settings.getUsesLease() ? "lease" : "manual",
            gapReason.isEmpty() ? "" : ". Its last gap: " + gapReason);
  }

  private static String getArchiveStateName(BackupState state) {
    if (state.getSuccessorClusterId() != 0) {
      return "FENCED";
    }
    return state.getArchive().getHasBase() ? "RUNNING" : "AWAITING_BACKUP";
  }

  private static ObjectNode renderBackup(Backup backup) {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("id", backup.getId())
            .put("location", backup.getSettings().getLocation());
    if (!backup.getFailure().isEmpty()) {
      return json.put("state", "FAILED").put("failure", backup.getFailure());
    }
    return backup.getCutMillis() == 0
        ? json.put("state", "RUNNING")
        : json.put("state", "COMPLETED")
            .put("time", Instant.ofEpochMilli(backup.getCutMillis()).toString())
            .put("sizeBytes", backup.getSizeBytes());
  }

  private static ObjectNode renderStatus(BackupState state, List<Backup> backups) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    if (state.hasSchedule()) {
      BackupSchedule schedule = state.getSchedule();
      json.putObject("schedule")
          .put("location", schedule.getSettings().getLocation())
          .put("intervalMillis", schedule.getIntervalMillis())
          .put("keep", schedule.getSettings().getKeepCount())
          .put("next", Instant.ofEpochMilli(schedule.getNextMillis()).toString());
    }
    if (state.getSchedule().hasArchive()) {
      ArchiveSettings settings = state.getSchedule().getArchive();
      json.putObject("archive")
          .put("state", getArchiveStateName(state))
          .put("intervalMillis", settings.getIntervalMillis())
          .put("retentionMillis", settings.getRetentionMillis())
          .put("fencing", settings.getUsesLease() ? "lease" : "manual")
          .put("lastGap", state.getArchive().getGapReason());
    }
    if (state.getRestorableMillis() != 0) {
      json.put("restorableTime", Instant.ofEpochMilli(state.getRestorableMillis()).toString());
    }
    json.putArray("backups").addAll(backups.stream().map(BackupCommand::renderBackup).toList());
    return json;
  }

  private void printLine(Object line) {
    command.commandLine().getOut().println(line);
  }
}
