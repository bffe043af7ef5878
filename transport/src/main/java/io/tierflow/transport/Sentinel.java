package io.tierflow.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Holds an idle socket so that it closes within a millisecond of the death of this process.
 *
 * <p>Linux closes the shared descriptors of a killed process only after its last thread has freed
 * all memory, which takes about 200 ms per GiB. A sentinel thread has a descriptor table of its
 * own, which is closed when that thread exits. See journal/failover-stall.md.
 *
 * <p>The thread loses all other descriptors, so it must not load a class from a jar, write a log
 * file or wake an event loop. The loop polls its state instead.
 */
final class Sentinel {
  private static final short POLLRDHUP = 0x2000;
  private static final int POLL_TIMEOUT_MILLIS = 1000;

  private final Thread thread;
  private volatile boolean ownsSocket;
  private volatile boolean isStopped;

  /** {@code descriptor} must stay open until {@link #ownsSocket} or the end of the thread. */
  Sentinel(int descriptor) {
    thread = Thread.ofPlatform().name("sentinel").daemon().unstarted(() -> holdSocket(descriptor));
    thread.start();
  }

  /** Once true, closing the shared descriptor leaves the connection open. */
  boolean ownsSocket() {
    return ownsSocket;
  }

  /** False once the peer has closed the connection, or if the kernel refused the private table. */
  boolean isRunning() {
    return thread.isAlive();
  }

  void requestStop() {
    isStopped = true;
  }

  private void holdSocket(int descriptor) {
    try (Arena arena = Arena.ofConfined()) {
      // struct pollfd { int fd; short events; short revents; }
      MemorySegment request = arena.allocate(JAVA_LONG);
      request.set(JAVA_INT, 0, descriptor);
      request.set(JAVA_SHORT, JAVA_INT.byteSize(), POLLRDHUP);
      // This also loads the classes that the thread needs later.
      if (Poll.pollSocket(request, 0) > 0 || !Libc.isolateDescriptor(descriptor)) {
        return;
      }
      ownsSocket = true;
      int readyCount = 0;
      while (readyCount <= 0 && !isStopped) {
        readyCount = Poll.pollSocket(request, POLL_TIMEOUT_MILLIS);
      }
    } catch (Throwable failure) {
      throw new IllegalStateException("A native call of the sentinel failed", failure);
    }
  }

  /** Linked by the first sentinel thread, because linking would stall an event loop. */
  private static final class Poll {
    private static final MethodHandle POLL =
        Libc.linkFunction("poll", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

    static int pollSocket(MemorySegment request, int timeoutMillis) throws Throwable {
      return (int) POLL.invokeExact(request, 1L, timeoutMillis);
    }
  }
}
