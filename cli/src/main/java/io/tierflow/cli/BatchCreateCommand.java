package io.tierflow.cli;

import io.tierflow.gateway.grpc.RepairService;
import io.tierflow.gateway.rest.BatchViews;
import io.tierflow.protocol.Batches;
import io.tierflow.protocol.schema.BatchDefinition;
import io.tierflow.protocol.schema.BatchView;
import io.tierflow.protocol.schema.FilterCondition;
import io.tierflow.protocol.schema.MigrationPlan;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "create", description = "Starts an operation on all running instances that match.")
final class BatchCreateCommand {
  /** What all kinds of batch share: a picocli mixin. */
  static final class CreationOptions {
    @Mixin BatchFilterOptions filter = new BatchFilterOptions();
    @Mixin ClientOptions client = new ClientOptions();

    @Option(
        names = "--dry-run",
        description = "Change nothing. Count what would succeed and fail, and wait for that.")
    boolean isDryRun;

    @Option(
        names = "--wait",
        description =
            "Show the progress until the batch ends. Exits with 1 unless all items succeed.")
    boolean waitsForEnd;

    int startBatch(BatchDefinition.Builder definition) throws IOException {
      BatchView batch =
          client
              .callGateway(
                  RepairService.CREATE_BATCH,
                  definition.setFilter(filter.createFilter()).setIsDryRun(isDryRun).build())
              .getBatchAnswer()
              .getBatches(0);
      long key = batch.getBatchKey();
      if (!waitsForEnd && !isDryRun) {
        client.printResult(
            BatchViews.describeBatch(batch),
            List.of(
                "Started batch %1$d. Follow it with 'tierflow batch status %1$d'".formatted(key)));
        return 0;
      }
      client.printNote("Started batch " + key);
      return BatchCommand.showOutcome(client, key);
    }
  }

  @Command(name = "cancel", description = "Cancels root instances.")
  int cancelInstances(@Mixin CreationOptions options) throws IOException {
    return options.startBatch(BatchDefinition.newBuilder().setCancel(true));
  }

  @Command(name = "resolve", description = "Resolves incidents, and so retries their steps.")
  int resolveIncidents(
      @Option(
              names = "--retries",
              paramLabel = "N",
              defaultValue = "1",
              description = "For a job without retries left. Default: ${DEFAULT-VALUE}.")
          int retries,
      @Mixin CreationOptions options)
      throws IOException {
    return options.startBatch(BatchDefinition.newBuilder().setResolveWithRetries(retries));
  }

  @Command(name = "migrate", description = "Continues instances in another version.")
  int migrateInstances(@Mixin MigrationOptions migration, @Mixin CreationOptions options)
      throws IOException {
    MigrationPlan.Builder plan = migration.createPlan();
    if (Batches.findRequiredValues(options.filter.createFilter(), FilterCondition.Field.PROCESS_ID)
                .size()
            != 1
        && plan.getTargetProcessId().isEmpty()) {
      throw new CommandException("Name the target's process by --process or --to-process");
    }
    return options.startBatch(BatchDefinition.newBuilder().setMigrate(plan));
  }

  @Command(name = "modify", description = "Skips, moves, activates and terminates elements.")
  int modifyInstances(@Mixin ModificationOptions modification, @Mixin CreationOptions options)
      throws IOException {
    return options.startBatch(
        BatchDefinition.newBuilder().setModify(modification.createModification()));
  }
}
