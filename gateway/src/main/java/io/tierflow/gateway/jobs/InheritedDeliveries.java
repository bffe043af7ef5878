package io.tierflow.gateway.jobs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.gateway.jobs.JobHost.CommandResult;
import io.tierflow.protocol.schema.Lease;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The deliveries that the node's previous process could not confirm during its shutdown, as when
 * all nodes stop together. Each confirmation is repeated until its partition answers.
 */
final class InheritedDeliveries {
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(100);

  private final JobHost host;
  private final Set<Lease> unconfirmedLeases = new LinkedHashSet<>();
  private final Deque<Lease> queue = new ArrayDeque<>();
  private int runningCount;
  private boolean isStopped;

  InheritedDeliveries(JobHost host) {
    this.host = host;
  }

  void addLeases(List<Lease> leases) {
    unconfirmedLeases.addAll(leases);
    queue.addAll(leases);
    sendConfirmations();
  }

  Collection<Lease> getUnconfirmedLeases() {
    return unconfirmedLeases;
  }

  void stopSending() {
    isStopped = true;
  }

  private void sendConfirmations() {
    while (!isStopped && runningCount < Deliveries.MAX_RUNNING_CHECKS && !queue.isEmpty()) {
      Lease lease = queue.removeFirst();
      runningCount++;
      Deliveries.checkLease(host, lease, true, result -> handleResult(lease, result));
    }
  }

  private void handleResult(Lease lease, CommandResult result) {
    runningCount--;
    if (result == CommandResult.INCONCLUSIVE) {
      host.scheduleTask(RETRY_NANOS, () -> addLeases(List.of(lease)));
    } else {
      unconfirmedLeases.remove(lease);
      sendConfirmations();
    }
  }
}
