package io.tierflow.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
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
 * <p>Whatever kills both processes, such as the OOM killer, leaves only the {@link Sentinel}s. See
 * journal/killed-gateway-sockets.md.
 */
public final class MemoryHolder {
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
      cloneProcess();
    } catch (Throwable failure) {
      throw new IllegalStateException("A native call of the memory holder failed", failure);
    }
    // The child uses this thread's thread-local storage, which must therefore stay allocated.
    while (true) {
      LockSupport.park();
    }
  }

  private static void cloneProcess() throws Throwable {
    Arena arena = Arena.global();
    MemorySegment pipe = arena.allocate(JAVA_INT, 2);
    MethodHandle pipe2 =
        Libc.linkFunction("pipe2", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    if ((int) pipe2.invokeExact(pipe, O_CLOEXEC) != 0) {
      return;
    }
    int readDescriptor = pipe.get(JAVA_INT, 0);
    MemorySegment stream = openStream(readDescriptor, arena);
    blockTerminationSignals(arena);
    // The child's function takes one argument, and runs no Java code.
    MemorySegment function = Libc.findFunction("fgetc_unlocked");
    MemorySegment stackTop = arena.allocate(STACK_BYTES, STACK_ALIGNMENT).asSlice(STACK_BYTES);
    MethodHandle clone =
        Libc.linkFunction(
            "clone", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, ADDRESS));
    // The child copies this thread's descriptors, and must have no socket and no write end.
    if (Libc.isolateDescriptor(readDescriptor)) {
      int _ = (int) clone.invokeExact(function, stackTop, CLONE_VM, stream);
    }
  }

  /** The stream gets its buffer here, so that the child allocates nothing. */
  private static MemorySegment openStream(int descriptor, Arena arena) throws Throwable {
    MethodHandle fdopen =
        Libc.linkFunction("fdopen", FunctionDescriptor.of(ADDRESS, JAVA_INT, ADDRESS));
    MethodHandle setbuffer =
        Libc.linkFunction("setbuffer", FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, JAVA_LONG));
    MemorySegment stream = (MemorySegment) fdopen.invokeExact(descriptor, arena.allocateFrom("r"));
    MemorySegment buffer = arena.allocate(JAVA_LONG, 16);
    setbuffer.invokeExact(stream, buffer, buffer.byteSize());
    return stream;
  }

  /** A signal to the process group would otherwise run the JVM's handler in the child too. */
  private static void blockTerminationSignals(Arena arena) throws Throwable {
    MethodHandle sigmask =
        Libc.linkFunction(
            "pthread_sigmask", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));
    MemorySegment signals = arena.allocate(SIGNAL_SET_BYTES, Long.BYTES);
    signals.set(JAVA_LONG, 0, TERMINATION_SIGNAL_BITS);
    int _ = (int) sigmask.invokeExact(SIG_BLOCK, signals, MemorySegment.NULL);
  }
}
