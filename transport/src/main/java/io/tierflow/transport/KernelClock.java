package io.tierflow.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The kernel's wall clock and its bound on that clock's error, from {@code adjtimex}. */
record KernelClock(long epochSeconds, long maxErrorMicros) {
  /** The tolerance between the clocks of a partition. */
  private static final long MAX_ERROR_MILLIS = 2_000;

  /** The size of {@code struct timex}, and the offsets of two fields, on 64-bit Linux. */
  private static final long TIMEX_BYTES = 208;

  private static final long MAX_ERROR_OFFSET = 24;
  private static final long SECONDS_OFFSET = 72;

  @SuppressWarnings("restricted")
  private static final MethodHandle ADJTIMEX =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("adjtimex"),
              FunctionDescriptor.of(JAVA_INT, ADDRESS));

  /** A sandbox may refuse the call. The time is then 0, which verifies no clock. */
  static KernelClock readState() {
    try (Arena arena = Arena.ofConfined()) {
      // Its field "modes" is 0, so the call changes nothing.
      MemorySegment timex = arena.allocate(TIMEX_BYTES, Long.BYTES);
      int _ = (int) ADJTIMEX.invokeExact(timex);
      return new KernelClock(
          timex.get(JAVA_LONG, SECONDS_OFFSET), timex.get(JAVA_LONG, MAX_ERROR_OFFSET));
    } catch (Throwable failure) {
      throw new IllegalStateException("Cannot call adjtimex", failure);
    }
  }

  /**
   * A boot or a step sets the bound to 16 s, and only a time service lowers it. {@code STA_UNSYNC}
   * would not do: a service also leaves it set to keep the kernel from writing the hardware clock.
   *
   * @param systemMillis the clock as this process reads it, which a preloaded library can shift
   */
  boolean verifiesTime(long systemMillis) {
    return maxErrorMicros <= MAX_ERROR_MILLIS * 1000
        && Math.abs(systemMillis - epochSeconds * 1000) <= MAX_ERROR_MILLIS;
  }
}
