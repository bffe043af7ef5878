package io.tierflow.partition.host;

import io.tierflow.protocol.Limits;
import java.util.ArrayDeque;

/**
 * Bounds the deployment contents that the partitions of one event loop hold at a time. All of them
 * install each deployment, so they would otherwise hold one copy each. Requests are served in
 * order.
 */
public final class InstallationBudget {
  private static final long MAX_BYTES = Limits.MAX_PAYLOAD_BYTES;

  /** A share of the budget, which is waiting, granted or closed. */
  public final class Reservation {
    private final long sizeBytes;
    private final Runnable onGranted;
    private boolean isGranted;

    private Reservation(long sizeBytes, Runnable onGranted) {
      this.sizeBytes = sizeBytes;
      this.onGranted = onGranted;
    }

    public void close() {
      if (isGranted) {
        isGranted = false;
        grantedBytes -= sizeBytes;
      } else {
        waiting.remove(this);
      }
      grantReservations();
    }
  }

  private final ArrayDeque<Reservation> waiting = new ArrayDeque<>();
  private long grantedBytes;

  /** {@code onGranted} can run before this returns. */
  public Reservation reserveBytes(long sizeBytes, Runnable onGranted) {
    Reservation reservation = new Reservation(Math.min(sizeBytes, MAX_BYTES), onGranted);
    waiting.add(reservation);
    grantReservations();
    return reservation;
  }

  private void grantReservations() {
    while (!waiting.isEmpty() && grantedBytes + waiting.getFirst().sizeBytes <= MAX_BYTES) {
      Reservation reservation = waiting.remove();
      reservation.isGranted = true;
      grantedBytes += reservation.sizeBytes;
      reservation.onGranted.run();
    }
  }
}
