package io.tierflow.protocol;

import io.tierflow.protocol.schema.WorkerMix;

/** What gateways and engines must agree on about the workers of a {@link WorkerMix}. */
public final class WorkerMixes {
  /** The stock Java client's longest pause after an empty poll, plus that poll. */
  private static final long POLL_PAUSE_MILLIS = 80_000;

  private WorkerMixes() {}

  /** Adds the names of {@code mix} to the sets of {@code total}. */
  public static void addNames(WorkerMix.Builder total, WorkerMix mix) {
    total
        .setStreamerNames(total.getStreamerNames() | mix.getStreamerNames())
        .setActiveStreamerNames(total.getActiveStreamerNames() | mix.getActiveStreamerNames())
        .setConcurrentStreamerNames(
            total.getConcurrentStreamerNames() | mix.getConcurrentStreamerNames())
        .setBusyStreamerNames(total.getBusyStreamerNames() | mix.getBusyStreamerNames())
        .setPollerNames(total.getPollerNames() | mix.getPollerNames())
        .setExclusivePollerNames(total.getExclusivePollerNames() | mix.getExclusivePollerNames());
  }

  /** Returns whether a worker that has not polled for {@code idleMillis} may poll again. */
  public static boolean mayPollAgain(long idleMillis, long jobTimeoutMillis) {
    // A busy worker polls again within one job timeout.
    return idleMillis - POLL_PAUSE_MILLIS <= jobTimeoutMillis;
  }
}
