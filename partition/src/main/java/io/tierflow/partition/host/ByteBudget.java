package io.tierflow.partition.host;

import java.util.ArrayDeque;

/**
 * Bounds the memory that the partitions of one event loop hold for one purpose, in request order.
 */
public final class ByteBudget {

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
  private final long maxBytes;
  private long grantedBytes;

  ByteBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** {@code onGranted} can run before this returns. */
  public Reservation reserveBytes(long sizeBytes, Runnable onGranted) {
    Reservation reservation = new Reservation(Math.min(sizeBytes, maxBytes), onGranted);
    waiting.add(reservation);
    grantReservations();
    return reservation;
  }

  private void grantReservations() {
    while (!waiting.isEmpty() && grantedBytes + waiting.getFirst().sizeBytes <= maxBytes) {
      Reservation reservation = waiting.remove();
      reservation.isGranted = true;
      grantedBytes += reservation.sizeBytes;
      reservation.onGranted.run();
    }
  }
}
