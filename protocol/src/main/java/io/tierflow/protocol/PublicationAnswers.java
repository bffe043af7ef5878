package io.tierflow.protocol;

import io.tierflow.protocol.schema.PublishMessage;
import io.tierflow.protocol.schema.RequestOrBuilder;

/**
 * A TTL starts at the answer. The leader and the gateway therefore each replace an answer that has
 * reached them late by a retry, which restarts the TTL.
 */
public final class PublicationAnswers {
  private static final long TOLERANCE_MILLIS = 500;

  /** Above the time of an ordinary commit, or each publication with a short TTL would run twice. */
  private static final long MIN_TOLERANCE_MILLIS = 50;

  private PublicationAnswers() {}

  /** Whether {@code request} is a publication whose TTL a retry restarts. */
  public static boolean hasTimeToLive(RequestOrBuilder request) {
    PublishMessage command = request.getPublishMessage();
    return command.getTimeToLiveMillis() > 0
        && !command.getRequireCorrelation()
        && request.hasRequestId();
  }

  /**
   * The leader and the gateway may each use half of the TTL, so that it outlasts the first answer.
   * A retry's answer may take as long as all earlier attempts together, which is {@code
   * elapsedMillis}. Each replacement thus doubles the limit, and a constant delay costs one retry.
   */
  public static long getMaxDelayMillis(RequestOrBuilder request, long elapsedMillis) {
    long halfMillis =
        Math.min(request.getPublishMessage().getTimeToLiveMillis() / 2, Integer.MAX_VALUE);
    return request.getIsRetry()
        ? Math.max(TOLERANCE_MILLIS, Math.max(halfMillis, elapsedMillis))
        : Math.clamp(halfMillis, MIN_TOLERANCE_MILLIS, TOLERANCE_MILLIS);
  }
}
