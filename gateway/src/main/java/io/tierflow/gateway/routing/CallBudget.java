package io.tierflow.gateway.routing;

import io.tierflow.gateway.call.GatewaySettings;

/** The calls and bytes that are pending in the whole gateway, or for one partition. */
final class CallBudget {
  /** A partition may hold this multiple of the free budget, so it can never take all of it. */
  private static final int PARTITION_FACTOR = 2;

  int callCount;
  long sizeBytes;

  void addCall(Call call) {
    callCount++;
    sizeBytes += call.sizeBytes;
  }

  void removeCall(Call call) {
    callCount--;
    sizeBytes -= call.sizeBytes;
  }

  /** Returns whether this gateway-wide budget has room for another call to one partition. */
  boolean hasCapacity(CallBudget partition, Priority priority, GatewaySettings settings) {
    double freeCalls = settings.maxPendingCalls() * priority.share - callCount;
    double freeBytes = (double) settings.maxPendingBytes() * priority.share - (double) sizeBytes;
    return partition.callCount < PARTITION_FACTOR * freeCalls
        && (double) partition.sizeBytes < PARTITION_FACTOR * freeBytes;
  }
}
