package io.tierflow.loadtest.load;

import io.tierflow.loadtest.client.RetryPolicy;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a run that leave its population and its rates unchanged.
 *
 * @param stateDirectory where the population is kept for later runs, if at all
 * @param creationWindow calls in flight while creating or closing the population, or 0 for a
 *     default that grows with the gateways
 * @param usesHotKey whether all depot messages go to one depot
 * @param slotDirectory if present, the report has each partition's share of the messages
 */
public record RunOptions(
    @Nullable Path stateDirectory,
    int creationWindow,
    PublishOptions publishing,
    boolean usesHotKey,
    RetryPolicy retryPolicy,
    @Nullable SlotDirectory slotDirectory) {
  public static final RunOptions DEFAULT =
      new RunOptions(null, 0, PublishOptions.DEFAULT, false, RetryPolicy.DEFAULT, null);

  public RunOptions {
    LoadSettings.requireRange("creation-window", creationWindow, 0, 1_000_000);
  }
}
