package io.tierflow.gateway.call;

/**
 * The tunable limits of a gateway.
 *
 * @param resendTimeoutMillis how long an attempt stays unanswered before the leader is asked about
 *     it
 * @param maxPendingCalls the most calls that are held or in flight
 * @param maxPendingBytes the total size of those calls
 * @param maxJobsPerStream the most unfinished jobs that one stream holds
 * @param maxWorkers the most open job streams and polls
 * @param maxRememberedLeases the most delivered leases, and returned leases, that are remembered
 * @param maxSlowdownMillis how long a partition may serve less than its unchanged demand before the
 *     excess is refused
 */
public record GatewaySettings(
    long resendTimeoutMillis,
    int maxPendingCalls,
    long maxPendingBytes,
    int maxJobsPerStream,
    int maxWorkers,
    int maxRememberedLeases,
    long maxSlowdownMillis) {

  public static GatewaySettings createDefault() {
    return new GatewaySettings(1_000, 80_000, 128 << 20, 64, 50_000, 200_000, 3_000);
  }

  public GatewaySettings withMaxSlowdownMillis(long millis) {
    return new GatewaySettings(
        resendTimeoutMillis,
        maxPendingCalls,
        maxPendingBytes,
        maxJobsPerStream,
        maxWorkers,
        maxRememberedLeases,
        millis);
  }
}
