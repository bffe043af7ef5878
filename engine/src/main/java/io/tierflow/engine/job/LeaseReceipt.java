package io.tierflow.engine.job;

/** Tells whether a gateway has settled the leases of one event, and of all earlier events. */
final class LeaseReceipt {
  final GatewayRegistration registration;

  /** Set when the event leaves the node or is withdrawn. */
  long eventSequence = Long.MAX_VALUE;

  LeaseReceipt(GatewayRegistration registration) {
    this.registration = registration;
  }

  boolean isSettled() {
    return eventSequence <= registration.settledEventSequence;
  }

  /** Whether a poll that is still gathering may hold one of the leases. */
  boolean isGathered() {
    return registration.gatheredEventSequence != 0
        && registration.gatheredEventSequence <= eventSequence;
  }

  /** The jobs that were sent to a failed gateway count as delivered. */
  boolean mayReturnJob(boolean includesGathered) {
    return (!isSettled() || (includesGathered && isGathered())) && !registration.hasFailed();
  }
}
