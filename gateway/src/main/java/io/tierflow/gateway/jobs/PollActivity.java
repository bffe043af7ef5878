package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tierflow.protocol.schema.WorkerMix;
import java.util.List;

/**
 * The polling workers of a subscription. A worker is polling while its poll is open, while it works
 * on that poll's jobs, and briefly afterwards. Polls that return at once do not count: the clients
 * that send them beside a stream do not bound their work.
 */
final class PollActivity {
  /** Spans the gap between two polls of one worker. */
  private static final long LINGER_NANOS = SECONDS.toNanos(2);

  private final ActiveNames pollers;
  private final ActiveNames exclusivePollers;

  PollActivity(JobHost host) {
    pollers = new ActiveNames(host);
    exclusivePollers = new ActiveNames(host);
  }

  /** {@code difference} counts {@code poll} itself and each of its unfinished jobs. */
  void changeActivity(PollWorker poll, int difference) {
    if (poll.request.isImmediate()) {
      return;
    }
    for (ActiveNames names :
        poll.isExclusive() ? List.of(pollers, exclusivePollers) : List.of(pollers)) {
      names.changeActivity(poll.nameBit, difference);
      names.retainName(poll.nameBit, LINGER_NANOS);
    }
  }

  void describeWorkers(WorkerMix.Builder mix) {
    mix.setPollerNames(pollers.getNames()).setExclusivePollerNames(exclusivePollers.getNames());
  }
}
