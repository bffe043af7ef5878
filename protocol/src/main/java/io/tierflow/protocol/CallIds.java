package io.tierflow.protocol;

/**
 * A call id names one attempt of one call of a gateway. Calls are numbered from 1, and a later
 * attempt of a call has a higher id.
 */
public final class CallIds {
  private static final int ATTEMPT_BITS = 20;
  private static final int SAMPLING_INTERVAL = 64;

  private CallIds() {}

  public static long createCallId(long callNumber, long attemptNumber) {
    return callNumber << ATTEMPT_BITS | attemptNumber;
  }

  /** Returns 0 for an id that belongs to no call, such as that of a probe. */
  public static long getCallNumber(long callId) {
    return callId >>> ATTEMPT_BITS;
  }

  /** Returns whether the leader reports the timing of this attempt. That is one call in 64. */
  public static boolean isSampled(long callId) {
    return getCallNumber(callId) % SAMPLING_INTERVAL == SAMPLING_INTERVAL - 1;
  }
}
