package io.tierflow.gateway.core;

import io.tierflow.protocol.Slots;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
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
    private final AtomicInteger recentRefusalCount = new AtomicInteger();
    private volatile Admission admission = Admission.OPEN;

    void setAdmission(Admission newAdmission) {
      if (!newAdmission.equals(admission)) {
        congestedCount.addAndGet(
            (newAdmission.isCongested ? 1 : 0) - (admission.isCongested ? 1 : 0));
        admission = newAdmission;
      }
    }

    boolean isCongested() {
      return admission.isCongested;
    }

    /** Returns the calls that this gate has refused since the last call of this method. */
    int takeRefusalCount() {
      return recentRefusalCount.get() == 0 ? 0 : recentRefusalCount.getAndSet(0);
    }

    private boolean countDecision(boolean isAdmitted) {
      if (!isAdmitted) {
        recentRefusalCount.incrementAndGet();
        countRefusal();
      }
      return isAdmitted;
    }
  }

  /**
   * What a partition accepts now.
   *
   * @param isCongested calls wait at the gateway, or did so recently. If false, all is accepted
   * @param waitMillis the least time until a new call is answered
   */
  record Admission(
      boolean isCongested, boolean acceptsMessages, boolean acceptsCreations, long waitMillis) {
    static final Admission OPEN = new Admission(false, true, true, 0);
  }

  private final LongAdder refusalCount = new LongAdder();
  private volatile Gate[] gateBySlot = new Gate[0];

  private final AtomicInteger congestedCount = new AtomicInteger();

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

  /** Returns a random slot for a call that any partition can serve, and avoids congested ones. */
  public int chooseSlot(RandomGenerator random) {
    Gate[] gates = gateBySlot;
    int slot = random.nextInt(Slots.COUNT);
    for (int drawCount = 1;
        drawCount < MAX_SLOT_DRAWS && slot < gates.length && gates[slot].admission.isCongested;
        drawCount++) {
      slot = random.nextInt(Slots.COUNT);
    }
    return slot;
  }

  /** Returns false, and counts a refusal, if the core would refuse this message. */
  public boolean tryAdmitMessage(int slot, long timeoutMillis) {
    Gate[] gates = gateBySlot;
    if (slot >= gates.length) {
      return true;
    }
    Admission admission = gates[slot].admission;
    return gates[slot].countDecision(
        admission.acceptsMessages && admission.waitMillis <= timeoutMillis);
  }

  /**
   * As {@link #tryAdmitMessage}. Only the variables show the slot of a creation, so the gate of
   * {@code sampleSlot} decides, and only while most partitions are congested.
   */
  public boolean tryAdmitCreation(int sampleSlot, long timeoutMillis) {
    Gate[] gates = gateBySlot;
    if (sampleSlot >= gates.length || 2 * congestedCount.get() <= routedCount) {
      return true;
    }
    Admission admission = gates[sampleSlot].admission;
    return gates[sampleSlot].countDecision(
        admission.acceptsCreations && admission.waitMillis <= timeoutMillis);
  }

  /** Counts a call that was refused before it reached the core. */
  public void countRefusal() {
    refusalCount.increment();
  }

  void setRefusingLargeCalls(boolean isRefusing) {
    isRefusingLargeCalls = isRefusing;
  }

  long getRefusalCount() {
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
