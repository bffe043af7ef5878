package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.protocol.schema.JobSubscription;
import io.tierflow.protocol.schema.LeasedJob;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The workers that have one selection, and the jobs that are briefly held for them. */
final class Subscription {
  /** A job without a worker waits this long for a poller's next call, and is then returned. */
  private static final long HOLD_NANOS = MILLISECONDS.toNanos(25);

  /** A sole poll that is not full waits this long for the jobs of other partitions. */
  private static final long GATHER_NANOS = MILLISECONDS.toNanos(50);

  /** Standing credit outlasts its capacity by this much, to span the gap between polls. */
  private static final long LINGER_NANOS = MILLISECONDS.toNanos(10);

  /** Below the 4 MiB that gRPC clients accept by default. A larger job is sent alone. */
  private static final int MAX_RESPONSE_BYTES = 3 << 20;

  /** Covers the job type, the worker name and the field names of a REST response. */
  private static final int JOB_OVERHEAD_BYTES = 2500;

  private static final long NO_EXCESS = -1;

  private record HeldJob(
      LeasedJob job, LeaseLedger.Entry entry, PartitionLink link, long receivedNanos) {}

  final long id;
  final JobSelection selection;

  /** The first demand that includes this subscription. */
  final long firstSequence;

  private final JobHost host;
  private final JobBroker broker;
  private final LeaseLedger ledger;
  private final JobSubscription description;
  private final JobHost.EarliestTimer deadlineTimer;
  private final Set<Worker> workers = new LinkedHashSet<>();

  /** The workers that have capacity, in round-robin order. */
  private final SequencedSet<Worker> available = new LinkedHashSet<>();

  /** Polls that end as soon as no backlog is left, oldest first. */
  private final SequencedSet<PollWorker> immediatePolls = new LinkedHashSet<>();

  private final Deque<HeldJob> heldJobs = new ArrayDeque<>();
  private long totalCapacity;
  private long excessSinceNanos = NO_EXCESS;
  private long lastUsedNanos;

  Subscription(
      JobHost host,
      JobBroker broker,
      LeaseLedger ledger,
      long id,
      JobSelection selection,
      long firstSequence) {
    this.host = host;
    this.broker = broker;
    this.ledger = ledger;
    this.id = id;
    this.selection = selection;
    this.firstSequence = firstSequence;
    description =
        JobSubscription.newBuilder()
            .setSubscriptionId(id)
            .setJobType(selection.jobType())
            .setTimeoutMillis(selection.timeoutMillis())
            .addAllFetchVariables(selection.fetchVariables())
            .build();
    deadlineTimer = host.createTimer(() -> broker.markChanged(this));
  }

  JobSubscription createJobSubscription(long issueLimit) {
    return description.toBuilder().setIssueLimit(issueLimit).build();
  }

  boolean isUnusedSince(long cutoffNanos) {
    return workers.isEmpty() && heldJobs.isEmpty() && lastUsedNanos <= cutoffNanos;
  }

  void addWorker(Worker worker) {
    workers.add(worker);
    broker.countWorkers(1);
    updateCapacity(worker);
  }

  void addImmediatePoll(PollWorker poll) {
    immediatePolls.add(poll);
  }

  void removeWorker(Worker worker) {
    workers.remove(worker);
    if (worker instanceof PollWorker poll) {
      immediatePolls.remove(poll);
    }
    broker.countWorkers(-1);
    lastUsedNanos = host.getNanos();
    updateCapacity(worker);
  }

  void updateCapacity(Worker worker) {
    int capacity = worker.getCapacity();
    if (capacity == worker.countedCapacity) {
      return;
    }
    totalCapacity += capacity - worker.countedCapacity;
    worker.countedCapacity = capacity;
    if (capacity > 0) {
      available.add(worker);
    } else {
      available.remove(worker);
    }
    broker.markChanged(this);
  }

  void holdJob(LeasedJob job, LeaseLedger.Entry entry, PartitionLink link) {
    heldJobs.add(new HeldJob(job, entry, link, host.getNanos()));
  }

  /** Passes held jobs to workers, returns those held too long, and ends immediate polls. */
  void dispatchJobs() {
    while (!heldJobs.isEmpty() && !available.isEmpty()) {
      Worker worker = available.getFirst();
      available.addLast(worker);
      if (!worker.takeJobs()) {
        deadlineTimer.runWithin(GATHER_NANOS - getOldestHoldNanos());
        return;
      }
    }
    while (!heldJobs.isEmpty() && getOldestHoldNanos() >= HOLD_NANOS) {
      ledger.returnLease(heldJobs.remove().job().getLease());
    }
    if (!heldJobs.isEmpty()) {
      deadlineTimer.runWithin(HOLD_NANOS - getOldestHoldNanos());
    }
    while (!immediatePolls.isEmpty()
        && !broker.mayHaveBacklog(this, immediatePolls.getFirst().requiredSequence)) {
      immediatePolls.getFirst().answerPoll();
    }
  }

  private long getOldestHoldNanos() {
    return host.getNanos() - heldJobs.getFirst().receivedNanos();
  }

  boolean shouldGatherJobs(int maxJobs, long requiredSequence) {
    return available.size() == 1
        && heldJobs.size() < maxJobs
        && getOldestHoldNanos() < GATHER_NANOS
        && broker.mayHaveBacklog(this, requiredSequence);
  }

  /** Removes held jobs for one response, and drops those whose deadline has passed. */
  List<LeasedJob> takeHeldJobs(int maxJobs, @Nullable StreamWorker stream) {
    List<LeasedJob> jobs = new ArrayList<>();
    long sizeBytes = 0;
    while (jobs.size() < maxJobs && !heldJobs.isEmpty()) {
      sizeBytes += heldJobs.getFirst().job().getSerializedSize() + JOB_OVERHEAD_BYTES;
      if (sizeBytes > MAX_RESPONSE_BYTES && !jobs.isEmpty()) {
        break;
      }
      HeldJob held = heldJobs.remove();
      if (held.entry().deadlineMillis <= held.link().getPartitionTimeMillis()) {
        // The estimate may be ahead of the partition, which then still has a valid lease.
        ledger.returnLease(held.job().getLease());
      } else {
        jobs.add(held.job());
        if (stream != null) {
          stream.addLease(held.entry());
        }
      }
    }
    broker.deliveredJobCount += jobs.size();
    return jobs;
  }

  void allocateCredit(List<JobSession.Credit> credits) {
    long nowNanos = host.getNanos();
    boolean mayKeepExcess =
        excessSinceNanos == NO_EXCESS || nowNanos - excessSinceNanos < LINGER_NANOS;
    long capacity = Math.max(0, totalCapacity - heldJobs.size());
    if (!CreditAllocator.allocateCredit(credits, capacity, mayKeepExcess)) {
      excessSinceNanos = NO_EXCESS;
      return;
    }
    if (excessSinceNanos == NO_EXCESS) {
      excessSinceNanos = nowNanos;
    }
    deadlineTimer.runWithin(excessSinceNanos + LINGER_NANOS - nowNanos);
  }

  void shutDown() {
    List.copyOf(workers).forEach(Worker::shutDown);
    heldJobs.forEach(held -> ledger.returnLease(held.job().getLease()));
    heldJobs.clear();
  }
}
