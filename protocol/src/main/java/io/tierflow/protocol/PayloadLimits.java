package io.tierflow.protocol;

/** Compares values of {@code JobSubscription.max_payload_bytes}. */
public final class PayloadLimits {
  public static final int UNLIMITED = 0;

  private PayloadLimits() {}

  /** Returns whether {@code limitBytes} admits every job that {@code otherLimitBytes} admits. */
  public static boolean coversLimit(int limitBytes, int otherLimitBytes) {
    return limitBytes == UNLIMITED
        || (otherLimitBytes != UNLIMITED && otherLimitBytes <= limitBytes);
  }
}
