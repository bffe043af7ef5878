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

  /** The jobs that were sent to a failed gateway count as delivered. */
  boolean mayReturnJob() {
    return !isSettled() && !registration.hasFailed();
  }
}
