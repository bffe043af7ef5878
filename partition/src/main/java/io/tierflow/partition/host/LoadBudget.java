package io.tierflow.partition.host;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Bounds the large records that the parked commands of one event loop load and pin. A command that
 * waits for memory holds none, so no two commands wait for each other. Confined to that loop.
 */
public final class LoadBudget {
  /** One command may exceed it while no other has a reservation. */
  public static final long MAX_BYTES = 24 << 20;

  private record Waiter(long byteCount, Runnable onGranted) {}

  private final Map<CommandResources, Long> reservedBytesByCommand = new HashMap<>();
  private final SequencedMap<CommandResources, Waiter> waiters = new LinkedHashMap<>();
  private long reservedBytes;

  /**
   * Raises the command's reservation to {@code byteCount}. Otherwise returns false, and runs {@code
   * onGranted} when the command has that reservation, which may be before this method returns.
   */
  boolean tryReserve(CommandResources command, long byteCount, Runnable onGranted) {
    long heldBytes = reservedBytesByCommand.getOrDefault(command, 0L);
    if (byteCount <= heldBytes) {
      return true;
    }
    // A command that has started goes on, or else it would repeat its loads after each wait.
    if ((heldBytes > 0 || waiters.isEmpty()) && hasRoom(byteCount, heldBytes)) {
      setReservation(command, byteCount);
      return true;
    }
    waiters.put(command, new Waiter(byteCount, onGranted));
    reservedBytes -= heldBytes;
    reservedBytesByCommand.remove(command);
    grantWaiters();
    return false;
  }

  boolean isWaiting(CommandResources command) {
    return waiters.containsKey(command);
  }

  /** Ends the reservation or the wait of a command that will not run again. */
  void release(CommandResources command) {
    waiters.remove(command);
    Long heldBytes = reservedBytesByCommand.remove(command);
    reservedBytes -= heldBytes == null ? 0 : heldBytes;
    grantWaiters();
  }

  public long getReservedBytes() {
    return reservedBytes;
  }

  private void grantWaiters() {
    while (!waiters.isEmpty() && hasRoom(waiters.firstEntry().getValue().byteCount(), 0)) {
      Map.Entry<CommandResources, Waiter> first = waiters.pollFirstEntry();
      setReservation(first.getKey(), first.getValue().byteCount());
      first.getValue().onGranted().run();
    }
  }

  private boolean hasRoom(long byteCount, long heldBytes) {
    return reservedBytes == heldBytes || reservedBytes - heldBytes + byteCount <= MAX_BYTES;
  }

  private void setReservation(CommandResources command, long byteCount) {
    Long previousBytes = reservedBytesByCommand.put(command, byteCount);
    reservedBytes += byteCount - (previousBytes == null ? 0 : previousBytes);
  }
}
