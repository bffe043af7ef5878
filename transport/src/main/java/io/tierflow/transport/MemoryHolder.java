package io.tierflow.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes the connections of this process close as soon as it is killed or crashes.
 *
 * <p>Linux frees a process's memory before it closes its sockets, at about 200 ms per GiB, and
 * clients wait that long for answers that will not come. A child process that shares the address
 * space postpones the freeing. It only reads from a pipe whose other end is among the node's
 * descriptors, so it exits, and frees the memory, after they were closed.
 *
 * <p>See journal/killed-gateway-sockets.md.
 */
public final class MemoryHolder {
  /** The number is the same on all architectures. The call exists from Linux 5.9. */
  private static final long SYS_CLOSE_RANGE = 436;

  private static final long CLOSE_RANGE_UNSHARE = 2;
  private static final long MAX_DESCRIPTOR = 0xFFFF_FFFFL;
  private static final long FIRST_NON_STANDARD_DESCRIPTOR = 3;
  private static final int CLONE_VM = 0x100;
  private static final int O_CLOEXEC = 0x80000;
  private static final int SIG_BLOCK = 0;

  /** SIGHUP, SIGINT, SIGQUIT and SIGTERM. Signal N has bit N - 1. */
  private static final long TERMINATION_SIGNAL_BITS = 0b100_0000_0000_0111;

  private static final int SIGNAL_SET_BYTES = 128;
  private static final int STACK_BYTES = 64 << 10;
  private static final int STACK_ALIGNMENT = 16;

  private MemoryHolder() {}

  /** Returns at once. The child process ends with this one. */
  public static void startProcess() {
    Thread.ofPlatform().name("memory-holder").daemon().start(MemoryHolder::cloneAndPark);
  }

  private static void cloneAndPark() {
    try {
      Arena arena = Arena.global();
      int descriptor = createPipe(arena);
      // The child's function takes one argument, and runs no Java code.
      Child child =
          new Child(
              linkFunction(
                  "syscall",
                  FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                  Linker.Option.firstVariadicArg(1)),
              linkFunction(
                  "clone", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, ADDRESS)),
              arena.allocate(STACK_BYTES, STACK_ALIGNMENT).asSlice(STACK_BYTES),
              openStream(descriptor, arena));
      blockTerminationSignals(arena);
      // The JVM crashes without a report if a thread loads a class after losing its descriptors.
      // A dry run with invalid arguments, which has no effect, links all code that follows.
      child.isolateAndClone(descriptor + 1L, 0, 0, MemorySegment.NULL);
      LockSupport.unpark(Thread.currentThread());
      LockSupport.park();
      child.isolateAndClone(
          descriptor + 1L, MAX_DESCRIPTOR, descriptor - 1L, findFunction("fgetc_unlocked"));
    } catch (Throwable failure) {
      throw new IllegalStateException("A native call of the memory holder failed", failure);
    }
    // The child uses this thread's thread-local storage, which must therefore stay allocated.
    while (true) {
      LockSupport.park();
    }
  }

  private record Child(
      MethodHandle syscall, MethodHandle cloner, MemorySegment stackTop, MemorySegment stream) {
    /**
     * Gives this thread a descriptor table of its own, which the child copies. It lacks the
     * descriptors from {@code firstAbove} to {@code lastAbove}, and from 3 to {@code lastBelow}.
     */
    void isolateAndClone(long firstAbove, long lastAbove, long lastBelow, MemorySegment function)
        throws Throwable {
      // Without its own table, the thread would close the node's files.
      if (closeRange(firstAbove, lastAbove, CLOSE_RANGE_UNSHARE) || function.address() == 0) {
        closeRange(FIRST_NON_STANDARD_DESCRIPTOR, lastBelow, 0);
        int _ = (int) cloner.invokeExact(function, stackTop, CLONE_VM, stream);
      }
    }

    private boolean closeRange(long first, long last, long flags) throws Throwable {
      return (long) syscall.invokeExact(SYS_CLOSE_RANGE, first, last, flags) == 0;
    }
  }

  /** Returns the read end. The write end stays open until the process ends. */
  private static int createPipe(Arena arena) throws Throwable {
    MemorySegment descriptors = arena.allocate(JAVA_INT, 2);
    MethodHandle pipe2 = linkFunction("pipe2", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    if ((int) pipe2.invokeExact(descriptors, O_CLOEXEC) != 0) {
      throw new IOException("pipe2 failed");
    }
    return descriptors.get(JAVA_INT, 0);
  }

  /** The stream gets its buffer here, so that the child allocates nothing. */
  private static MemorySegment openStream(int descriptor, Arena arena) throws Throwable {
    MethodHandle fdopen = linkFunction("fdopen", FunctionDescriptor.of(ADDRESS, JAVA_INT, ADDRESS));
    MethodHandle setbuffer =
        linkFunction("setbuffer", FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, JAVA_LONG));
    MemorySegment stream = (MemorySegment) fdopen.invokeExact(descriptor, arena.allocateFrom("r"));
    MemorySegment buffer = arena.allocate(JAVA_LONG, 16);
    setbuffer.invokeExact(stream, buffer, buffer.byteSize());
    return stream;
  }

  /** A signal to the process group would otherwise run the JVM's handler in the child too. */
  private static void blockTerminationSignals(Arena arena) throws Throwable {
    MethodHandle sigmask =
        linkFunction(
            "pthread_sigmask", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));
    MemorySegment signals = arena.allocate(SIGNAL_SET_BYTES, Long.BYTES);
    signals.set(JAVA_LONG, 0, TERMINATION_SIGNAL_BITS);
    int _ = (int) sigmask.invokeExact(SIG_BLOCK, signals, MemorySegment.NULL);
  }

  private static MemorySegment findFunction(String name) {
    return Linker.nativeLinker().defaultLookup().findOrThrow(name);
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    return Linker.nativeLinker().downcallHandle(findFunction(name), signature, options);
  }
}
