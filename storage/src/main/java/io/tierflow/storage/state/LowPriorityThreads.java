package io.tierflow.storage.state;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;

/** Threads that yield the CPU to requests. The JVM ignores a thread's own priority on Linux. */
final class LowPriorityThreads {
  private static final int PRIO_PROCESS = 0;
  private static final int CALLING_THREAD = 0;
  private static final int HIGHEST_NICE_VALUE = 19;

  private LowPriorityThreads() {}

  static ThreadFactory createFactory(String namePrefix) {
    ThreadFactory factory = Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
    MethodHandle setPriority = findSetPriority();
    return task ->
        factory.newThread(() -> {
          try {
            var _ = (int) setPriority.invokeExact(PRIO_PROCESS, CALLING_THREAD, HIGHEST_NICE_VALUE);
          } catch (Throwable e) {
            throw new IllegalStateException("Cannot call setpriority", e);
          }
          task.run();
        });
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findSetPriority() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("setpriority"),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
  }
}
