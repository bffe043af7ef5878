package io.tierflow.transport;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.channel.Channel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import io.tierflow.runtime.FileDescriptors;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * Makes the peers of a killed process learn of that before its clients do. Linux releases the files
 * of a process from the highest descriptor down, and each client's socket takes about 15 µs. See
 * journal/failover-order.md.
 */
final class HighDescriptors {
  static final int FIRST_DESCRIPTOR = FileDescriptors.getFirstHighDescriptor();

  private static final int F_DUPFD_CLOEXEC = 1030;

  @SuppressWarnings("restricted")
  private static final MethodHandle FCNTL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("fcntl"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
              Linker.Option.firstVariadicArg(2));

  private HighDescriptors() {}

  /** Gives {@code channel} a second descriptor, if a high one is free. Call on its loop. */
  static void duplicateUntilClose(Channel channel) {
    int duplicate = duplicateDescriptor(((UnixChannel) channel).fd().intValue());
    if (duplicate >= 0) {
      channel.closeFuture().addListener(_ -> new FileDescriptor(duplicate).close());
    }
  }

  private static int duplicateDescriptor(int descriptor) {
    try {
      return (int) FCNTL.invokeExact(descriptor, F_DUPFD_CLOEXEC, FIRST_DESCRIPTOR);
    } catch (Throwable failure) {
      throw new IllegalStateException("Cannot call fcntl", failure);
    }
  }
}
