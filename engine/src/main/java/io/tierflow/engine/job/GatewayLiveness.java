package io.tierflow.engine.job;

/** What a leader knows of whether one gateway is alive. All times are monotonic. */
final class GatewayLiveness {
  /**
   * A gateway is sent jobs for this long after its last message. A lease whose push reaches a
   * paused or cut-off gateway must wait for its deadline, so this bounds the number of such jobs.
   */
  private static final long CONTACT_VALIDITY_MILLIS = 10;

  /** Jobs wait this long for a gateway's answer to a ping, and then go to other gateways. */
  private static final long PING_TIMEOUT_MILLIS = 100;

  private static final long PING_REPEAT_MILLIS = 500;
  private static final long NO_PING = Long.MAX_VALUE;

  private long contactMillis;
  private long pingDeadlineMillis = NO_PING;
  private long lastPingMillis;

  void recordContact(long nowMillis) {
    contactMillis = nowMillis;
    pingDeadlineMillis = NO_PING;
  }

  void recordPing(long nowMillis) {
    pingDeadlineMillis = Math.min(pingDeadlineMillis, nowMillis + PING_TIMEOUT_MILLIS);
    lastPingMillis = nowMillis;
  }

  long getSilenceMillis(long nowMillis) {
    return nowMillis - contactMillis;
  }

  /** Returns whether the gateway may be sent a job without a ping. */
  boolean hasRecentContact(long nowMillis) {
    return getSilenceMillis(nowMillis) <= CONTACT_VALIDITY_MILLIS;
  }

  boolean hasUnansweredPing() {
    return pingDeadlineMillis != NO_PING;
  }

  /** Returns whether a ping has timed out, so that nothing should wait for the gateway. */
  boolean isSuspect(long nowMillis) {
    return nowMillis > pingDeadlineMillis;
  }

  boolean isPingRepeatDue(long nowMillis) {
    return nowMillis - lastPingMillis >= PING_REPEAT_MILLIS;
  }
}
