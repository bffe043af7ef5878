package io.tierflow.transport;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Calls of the C library. Linking takes long enough to stall an event loop, so no loop may. */
final class Libc {
  /** The number is the same on all architectures. The call exists from Linux 5.9. */
  private static final long SYS_CLOSE_RANGE = 436;

  private static final long CLOSE_RANGE_UNSHARE = 2;
  private static final long MAX_DESCRIPTOR = 0xFFFF_FFFFL;
  private static final int FIRST_NON_STANDARD_DESCRIPTOR = 3;
  private static final MethodHandle SYSCALL =
      linkFunction(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));

  private Libc() {}

  /**
   * Gives the calling thread a descriptor table of its own, with only the standard streams and
   * {@code descriptor}. The thread can then load no class from a jar, write no log file and wake no
   * event loop. Returns false if the kernel refuses.
   */
  static boolean isolateDescriptor(int descriptor) throws Throwable {
    if (!closeRange(descriptor + 1L, MAX_DESCRIPTOR, CLOSE_RANGE_UNSHARE)) {
      return false;
    }
    closeRange(FIRST_NON_STANDARD_DESCRIPTOR, descriptor - 1L, 0);
    return true;
  }

  private static boolean closeRange(long first, long last, long flags) throws Throwable {
    return (long) SYSCALL.invokeExact(SYS_CLOSE_RANGE, first, last, flags) == 0;
  }

  static MemorySegment findFunction(String name) {
    return Linker.nativeLinker().defaultLookup().findOrThrow(name);
  }

  @SuppressWarnings("restricted")
  static MethodHandle linkFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    return Linker.nativeLinker().downcallHandle(findFunction(name), signature, options);
  }
}
