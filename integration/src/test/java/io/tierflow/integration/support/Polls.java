package io.tierflow.integration.support;

import io.camunda.client.api.command.ActivateJobsCommandStep1.ActivateJobsCommandStep3;
import io.camunda.client.api.command.ClientStatusException;
import io.camunda.client.api.response.ActivatedJob;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;

/** Sends gRPC polls whose {@code requestTimeout} may end before every partition has answered. */
public final class Polls {
  /** The documented bound is 3 s after a node's failure; the rest is for a loaded machine. */
  private static final Duration MAX_REFUSAL_DURATION = Duration.ofSeconds(10);

  private Polls() {}

  /** Returns the jobs of {@code poll}, and repeats it while it fails with {@code UNAVAILABLE}. */
  public static List<ActivatedJob> pollUntilAnswered(ActivateJobsCommandStep3 poll) {
    long deadlineNanos = System.nanoTime() + MAX_REFUSAL_DURATION.toNanos();
    while (true) {
      try {
        return poll.execute().getJobs();
      } catch (ClientStatusException failure) {
        if (failure.getStatusCode() != Status.Code.UNAVAILABLE
            || System.nanoTime() - deadlineNanos > 0) {
          throw failure;
        }
      }
    }
  }
}
