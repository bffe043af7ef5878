package io.tierflow.gateway.routing;

import io.tierflow.protocol.Slots;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;

/**
 * Tells the threads that read from clients which calls the core would refuse. Clients that retry
 * can send several times the capacity, so a refusal must cost far less than a call. The public
 * methods are thread-safe; the others belong to the core's loop.
 */
public final class AdmissionGates {
  private static final int MAX_SLOT_DRAWS = 8;

  /** The state of one partition. */
  final class Gate {
    final OldestRefusal oldestRefusal = new OldestRefusal(starvedSlots);

    private final AtomicInteger refusalCount = new AtomicInteger();

    /** Counted down by the admitted calls, so that one read cannot admit thousands. */
    private final AtomicInteger permitCount = new AtomicInteger();

    private volatile Admission admission = Admission.OPEN;

    /** The admitted calls that have not reached the core. */
    private int transitCount;

    private int grantedCount;

    private final BooleanSupplier isUnreachable;

    /** {@code isUnreachable} must be thread-safe. */
    Gate(BooleanSupplier isUnreachable) {
      this.isUnreachable = isUnreachable;
    }

    /** Publishes {@code newAdmission}, less the calls that are still on their way to the core. */
    void setAdmission(Admission newAdmission) {
      if (!newAdmission.isCongested && !admission.isCongested) {
        return;
      }
      congestedCount.addAndGet(
          (newAdmission.isCongested ? 1 : 0) - (admission.isCongested ? 1 : 0));
      overloadedCount.addAndGet(
          (newAdmission.isOverloaded ? 1 : 0) - (admission.isOverloaded ? 1 : 0));
      transitCount = Math.max(0, transitCount + grantedCount - permitCount.get());
      grantedCount = newAdmission.messageCount - transitCount;
      permitCount.set(grantedCount);
      admission = newAdmission;
    }

    void recordArrival() {
      transitCount -= admission.isCongested ? 1 : 0;
    }

    /** Call periodically, because an invalid or cancelled call never arrives. */
    void decayTransitCount() {
      transitCount -= Math.ceilDiv(Math.max(0, transitCount), 4);
    }

    boolean isCongested() {
      return admission.isCongested;
    }

    /** Returns the calls that this gate has refused since the last call of this method. */
    int takeRefusalCount() {
      return refusalCount.get() == 0 ? 0 : refusalCount.getAndSet(0);
    }

    private boolean tryAdmit(int slot, boolean isCreation, long timeoutMillis) {
      Admission current = admission;
      if (!current.isCongested) {
        return true;
      }
      boolean isStarved = !isCreation && oldestRefusal.mayUseReserve(slot);
      int acceptedCount =
          isStarved
              ? current.starvedCount
              : isCreation ? current.creationCount : current.messageCount;
      boolean hasPermit = permitCount.get() > current.messageCount - acceptedCount;
      if (isStarved && !hasPermit) {
        oldestRefusal.recordFullReserve(slot);
      }
      if (hasPermit
          && slot != current.refusedSlot
          && (isStarved || current.waitMillis <= timeoutMillis)) {
        permitCount.decrementAndGet();
        return true;
      }
      if (!isCreation) {
        starvedSlots.recordRefusal(slot);
      }
      refusalCount.incrementAndGet();
      countRefusal();
      return false;
    }
  }

  /**
   * What a partition accepts now.
   *
   * @param isCongested calls wait at the gateway, or did so recently. If false, all is accepted
   * @param messageCount the further calls that it accepts if the last one is a message
   * @param starvedCount the same for a message to a starved slot
   * @param refusedSlot a slot that has more calls than it can serve, or -1
   * @param waitMillis the least time until a new call is answered
   */
  record Admission(
      boolean isCongested,
      boolean isOverloaded,
      int messageCount,
      int creationCount,
      int starvedCount,
      int refusedSlot,
      long waitMillis) {
    static final Admission OPEN = new Admission(false, false, 0, 0, 0, -1, 0);
  }

  final StarvedSlots starvedSlots = new StarvedSlots();

  private final LongAdder refusalCount = new LongAdder();
  private volatile Gate[] gateBySlot = new Gate[0];

  private final AtomicInteger congestedCount = new AtomicInteger();
  private final AtomicInteger overloadedCount = new AtomicInteger();

  /** The partitions that own slots. */
  private volatile int routedCount;

  private volatile boolean isRefusingLargeCalls;

  /** Returns false, and counts a refusal, if a call of this size should not even be parsed. */
  public boolean tryAdmitSize(long sizeBytes) {
    if (sizeBytes < LargeCallQueue.MIN_CALL_BYTES || !isRefusingLargeCalls) {
      return true;
    }
    countRefusal();
    return false;
  }

  /** While false, every call is admitted, so callers need not find its slot. */
  public boolean hasCongestion() {
    return congestedCount.get() > 0;
  }

  /** Returns whether most partitions refuse calls, or did so recently. */
  public boolean isClusterOverloaded() {
    return 2 * overloadedCount.get() > routedCount;
  }

  /**
   * Returns a random slot for a call that any partition can serve, and avoids congested and
   * unreachable ones.
   */
  public int chooseSlot(RandomGenerator random) {
    Gate[] gates = gateBySlot;
    int slot = random.nextInt(Slots.COUNT);
    for (int drawCount = 1;
        drawCount < MAX_SLOT_DRAWS
            && slot < gates.length
            && (gates[slot].admission.isCongested || gates[slot].isUnreachable.getAsBoolean());
        drawCount++) {
      slot = random.nextInt(Slots.COUNT);
    }
    return slot;
  }

  /** Returns false, and counts a refusal, if the core would refuse this message. */
  public boolean tryAdmitMessage(int slot, long timeoutMillis) {
    Gate[] gates = gateBySlot;
    return slot >= gates.length || gates[slot].tryAdmit(slot, false, timeoutMillis);
  }

  /**
   * As {@link #tryAdmitMessage}. Only the variables show the slot of a creation, so the gate of
   * {@code sampleSlot} decides, and only while most partitions are overloaded.
   */
  public boolean tryAdmitCreation(int sampleSlot, long timeoutMillis) {
    Gate[] gates = gateBySlot;
    return sampleSlot >= gates.length
        || !isClusterOverloaded()
        || gates[sampleSlot].tryAdmit(sampleSlot, true, timeoutMillis);
  }

  /** Counts a call that was refused before it reached the core. */
  public void countRefusal() {
    refusalCount.increment();
  }

  void setRefusingLargeCalls(boolean isRefusing) {
    isRefusingLargeCalls = isRefusing;
  }

  public long getRefusalCount() {
    return refusalCount.sum();
  }

  void assignSlots(IntFunction<Gate> getGateOfSlot) {
    Gate[] gates = new Gate[Slots.COUNT];
    Arrays.setAll(gates, getGateOfSlot);
    Set<Gate> routedGates = new HashSet<>();
    for (int slot = 0; slot < gates.length; slot++) {
      if (slot == 0 || !gates[slot].equals(gates[slot - 1])) {
        routedGates.add(gates[slot]);
      }
    }
    routedCount = routedGates.size();
    gateBySlot = gates;
  }
}
