package io.tierflow.engine.job;

/** What a leader knows of whether one gateway is alive. All times are monotonic. */
final class GatewayLiveness {
  /**
   * A gateway is sent jobs for this long after its last message. A lease whose push reaches a
   * paused or cut-off gateway must wait for its deadline, so this bounds the number of such jobs.
   */
  private static final long CONTACT_VALIDITY_MILLIS = 10;

  /**
   * Jobs wait this long, plus the last round trip, for a gateway's answer to a ping. They then go
   * to other gateways.
   */
  private static final long PING_TIMEOUT_MILLIS = 100;

  /** A gateway that leaves a ping unanswered for this long counts as failed. */
  static final long FAILURE_TIMEOUT_MILLIS = 3_000;

  private static final long PING_REPEAT_MILLIS = 500;
  private static final long NO_PING = Long.MAX_VALUE;

  private long contactMillis;
  private long unansweredPingMillis = NO_PING;
  private long lastPingMillis;
  private long roundTripMillis;

  void recordContact(long nowMillis) {
    if (hasUnansweredPing() && !hasFailed(nowMillis)) {
      roundTripMillis = getUnansweredMillis(nowMillis);
    }
    contactMillis = nowMillis;
    unansweredPingMillis = NO_PING;
  }

  void recordPing(long nowMillis) {
    unansweredPingMillis = Math.min(unansweredPingMillis, nowMillis);
    lastPingMillis = nowMillis;
  }

  long getSilenceMillis(long nowMillis) {
    return nowMillis - contactMillis;
  }

  /**
   * Returns 0 if no ping is unanswered. Unlike the silence, this omits the time without traffic.
   */
  long getUnansweredMillis(long nowMillis) {
    return hasUnansweredPing() ? nowMillis - unansweredPingMillis : 0;
  }

  /** Returns whether the gateway may be sent a job without a ping. */
  boolean hasRecentContact(long nowMillis) {
    return getSilenceMillis(nowMillis) <= CONTACT_VALIDITY_MILLIS;
  }

  boolean hasUnansweredPing() {
    return unansweredPingMillis != NO_PING;
  }

  /** Returns whether a ping has timed out, so that no job should wait for the gateway. */
  boolean isSuspect(long nowMillis) {
    return getUnansweredMillis(nowMillis) > PING_TIMEOUT_MILLIS + roundTripMillis;
  }

  boolean hasFailed(long nowMillis) {
    return getUnansweredMillis(nowMillis) > FAILURE_TIMEOUT_MILLIS;
  }

  boolean isPingRepeatDue(long nowMillis) {
    return nowMillis - lastPingMillis >= PING_REPEAT_MILLIS;
  }
}
