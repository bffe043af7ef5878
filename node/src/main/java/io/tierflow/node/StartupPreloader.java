package io.tierflow.node;

import com.sun.management.OperatingSystemMXBean;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.runtime.ConcurrentTask;
import io.tierflow.storage.disk.Libc;
import java.lang.invoke.MethodHandles;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.util.concurrent.Executor;
import org.slf4j.LoggerFactory;

/**
 * Initializes the libraries that need no setting, while the command line and the settings are
 * parsed. A restart runs mostly cold code, and would otherwise use one core. See
 * journal/restart-time.md.
 */
public final class StartupPreloader {
  static final Executor THREAD_PER_TASK =
      task -> Thread.ofPlatform().name("startup").daemon().start(task);

  private final ConcurrentTask<?> logging =
      ConcurrentTask.startTask(LoggerFactory::getILoggerFactory, THREAD_PER_TASK);

  private StartupPreloader() {}

  public static StartupPreloader startPreloading() {
    THREAD_PER_TASK.execute(StartupPreloader::initializeLibraries);
    return new StartupPreloader();
  }

  /** A logger that is created earlier would buffer its lines. */
  public void awaitLogging() {
    logging.getResult();
  }

  /** In the order in which the start needs them. None of them has a logger. */
  private static void initializeLibraries() {
    ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    try {
      MethodHandles.lookup().ensureInitialized(Libc.class);
    } catch (IllegalAccessException e) {
      throw new LinkageError("Libc is not public", e);
    }
    new SecureRandom().nextLong();
    var _ = Envelope.getDescriptor();
  }
}
