package io.tierflow.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tierflow.gateway.grpc.RepairService;
import io.tierflow.gateway.rest.BatchViews;
import io.tierflow.protocol.schema.BatchChange;
import io.tierflow.protocol.schema.BatchMode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "batch",
    description = "Cancels, migrates or modifies many instances, or resolves their incidents.",
    subcommands = BatchCreateCommand.class)
final class BatchCommand {
  private static final String KEY = "batchOperationKey";
  private static final String KEY_DESCRIPTION = "The batch's key.";
  private static final int SHOWN_FAILURE_COUNT = 5;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

  @Command(name = "status", description = "Shows a batch with its first failures, or lists all.")
  int showStatus(
      @Parameters(paramLabel = "KEY", arity = "0..1", description = KEY_DESCRIPTION)
          @Nullable Long key,
      @Option(
              names = "--wait",
              description =
                  "Show the progress until the batch ends. Exits with 1 unless all items succeed.")
          boolean waitsForEnd,
      @Mixin ClientOptions client)
      throws IOException {
    if (key == null) {
      if (waitsForEnd) {
        throw new CommandException("--wait needs the key of a batch");
      }
      JsonNode page = client.runQuery("SearchBatches", PageOptions.createSearch(null, 1_000));
      page.withObjectProperty("page").remove("endCursor");
      client.printPage(page, BatchCommand::formatBatch, "No batches");
    } else if (waitsForEnd) {
      return showOutcome(client, key);
    } else {
      printBatch(client, client.runQuery("GetBatch", key));
    }
    return 0;
  }

  @Command(name = "items", description = "Lists one page of what a batch has handled.")
  void listItems(
      @Parameters(paramLabel = "KEY", description = KEY_DESCRIPTION) long key,
      @Option(names = "--failed", description = "Only the failures.") boolean needsFailure,
      @Mixin PageOptions page,
      @Mixin ClientOptions client)
      throws IOException {
    client.printPage(
        searchItems(client, page.createSearch(), key, needsFailure),
        BatchCommand::formatItem,
        "No items");
  }

  @Command(name = "pause", description = "Suspends a batch, and waits until it has stopped.")
  void pauseBatch(
      @Parameters(paramLabel = "KEY", description = KEY_DESCRIPTION) long key,
      @Mixin ClientOptions client)
      throws IOException {
    setMode(client, key, BatchMode.SUSPEND);
    printBatch(
        client, waitUntil(client, key, batch -> !batch.path("state").asText().equals("ACTIVE")));
  }

  @Command(name = "resume", description = "Continues a suspended batch.")
  void resumeBatch(
      @Parameters(paramLabel = "KEY", description = KEY_DESCRIPTION) long key,
      @Mixin ClientOptions client)
      throws IOException {
    printBatch(client, setMode(client, key, BatchMode.RUN));
  }

  @Command(
      name = "cancel",
      description = "Ends a batch, and waits until it has stopped. What it has done stays.")
  void cancelBatch(
      @Parameters(paramLabel = "KEY", description = KEY_DESCRIPTION) long key,
      @Mixin ClientOptions client)
      throws IOException {
    setMode(client, key, BatchMode.CANCEL);
    printBatch(client, waitUntil(client, key, BatchCommand::hasEnded));
  }

  @Command(
      name = "delete",
      description =
          "Deletes an ended batch and its list of items, which otherwise stay for 7 days.")
  void deleteBatch(
      @Parameters(paramLabel = "KEY", description = KEY_DESCRIPTION) long key,
      @Mixin ClientOptions client) {
    client.printResult(setMode(client, key, BatchMode.DELETE), List.of("Deleted batch " + key));
  }

  /** Waits for the end of the batch, and returns the exit code. */
  static int showOutcome(ClientOptions client, long key) throws IOException {
    JsonNode batch = waitUntil(client, key, BatchCommand::hasEnded);
    printBatch(client, batch);
    return batch.path("state").asText().equals("COMPLETED") ? 0 : 1;
  }

  private static boolean hasEnded(JsonNode batch) {
    return batch.path("endDate").isTextual();
  }

  private static JsonNode setMode(ClientOptions client, long key, BatchMode mode) {
    BatchChange change = BatchChange.newBuilder().setBatchKey(key).setSetMode(mode).build();
    return BatchViews.describeBatch(
        client.callGateway(RepairService.SET_BATCH_MODE, change).getBatchAnswer().getBatches(0));
  }

  /** The batch outlasts the failure of a node, so the wait does too. */
  private static JsonNode waitUntil(ClientOptions client, long key, Predicate<JsonNode> condition)
      throws IOException {
    JsonNode batch = client.runQuery("GetBatch", key);
    long answerNanos = System.nanoTime();
    long progressNanos = answerNanos;
    while (!condition.test(batch)) {
      if (System.nanoTime() - progressNanos >= PROGRESS_INTERVAL.toNanos()) {
        progressNanos = System.nanoTime();
        client.command.commandLine().getErr().println(formatBatch(batch));
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      try {
        batch = client.runQuery("GetBatch", key);
        answerNanos = System.nanoTime();
      } catch (CommandException e) {
        if (System.nanoTime() - answerNanos
            > Duration.ofMillis(ClientOptions.CALL_TIMEOUT_MILLIS).toNanos()) {
          throw new CommandException(
              "%s. The batch continues; see 'tierflow batch status %d'"
                  .formatted(e.getMessage(), key));
        }
      }
    }
    return batch;
  }

  private static void printBatch(ClientOptions client, JsonNode batch) throws IOException {
    List<String> lines = new ArrayList<>(List.of(formatBatch(batch)));
    long key = batch.path(KEY).asLong();
    long failedCount = batch.path("operationsFailedCount").asLong();
    if (failedCount > 0 && !client.printsJson) {
      searchItems(client, PageOptions.createSearch(null, SHOWN_FAILURE_COUNT), key, true)
          .path("items")
          .forEach(item -> lines.add(formatItem(item)));
      if (failedCount > SHOWN_FAILURE_COUNT) {
        lines.add("For all failures, run 'tierflow batch items %d --failed'".formatted(key));
      }
    }
    client.printResult(batch, lines);
  }

  private static JsonNode searchItems(
      ClientOptions client, ObjectNode search, long key, boolean needsFailure) throws IOException {
    search
        .putObject("filter")
        .put(KEY, Long.toString(key))
        .put("state", needsFailure ? "FAILED" : null);
    return client.runQuery("SearchBatchItems", search);
  }

  private static String formatBatch(JsonNode batch) {
    boolean isDryRun = batch.path("dryRun").asBoolean();
    return "Batch %s, %s%s, %s: %,d %s, %,d %s, %d%% searched, started %s"
        .formatted(
            batch.path(KEY).asText(),
            isDryRun ? "dry run of " : "",
            batch.path("batchOperationType").asText(),
            batch.path("state").asText(),
            batch.path("operationsCompletedCount").asLong(),
            isDryRun ? "would succeed" : "succeeded",
            batch.path("operationsFailedCount").asLong(),
            isDryRun ? "would fail" : "failed",
            (int) (100 * batch.path("progress").asDouble()),
            batch.path("startDate").asText());
  }

  private static String formatItem(JsonNode item) {
    String instanceKey = item.path(ClientOptions.INSTANCE_KEY).asText();
    String itemKey = item.path("itemKey").asText();
    return "%s %s%s"
        .formatted(
            itemKey.equals(instanceKey)
                ? "Instance " + itemKey
                : "Incident " + itemKey + " of instance " + instanceKey,
            item.path("state").asText(),
            item.path("errorMessage").isTextual() ? ": " + item.path("errorMessage").asText() : "");
  }
}
