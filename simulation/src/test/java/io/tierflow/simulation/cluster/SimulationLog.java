package io.tierflow.simulation.cluster;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedProcess;
import io.tierflow.simulation.invariant.Violation;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A Logback appender that prints the simulated time and the node. It also fails the run when
 * production code logs an exception that it has swallowed, such as that of a failed command.
 */
public final class SimulationLog extends UnsynchronizedAppenderBase<ILoggingEvent> {

  private static final ThreadLocal<Scheduler> SCHEDULER = new ThreadLocal<>();
  private static final boolean PRINTING = System.getProperty("simulation.log") != null;

  static void attachScheduler(Scheduler scheduler) {
    SCHEDULER.set(scheduler);
  }

  @Override
  protected void append(ILoggingEvent event) {
    Scheduler scheduler = SCHEDULER.get();
    if (scheduler == null) {
      return;
    }
    if (PRINTING) {
      SimulatedProcess process = scheduler.getCurrentProcess();
      System.out.printf(
          "%10.6f %-3s %-5s %s: %s%n",
          scheduler.getNowNanos() / 1e9,
          process == null ? "" : "n" + process.getNodeId(),
          event.getLevel(),
          event.getLoggerName().substring(event.getLoggerName().lastIndexOf('.') + 1),
          event.getFormattedMessage());
    }
    if (event.getThrowableProxy() instanceof ThrowableProxy proxy
        && !(proxy.getThrowable() instanceof UncheckedIOException
            || proxy.getThrowable() instanceof IOException)) {
      Violation violation = new Violation("no swallowed exception", event.getFormattedMessage());
      violation.initCause(proxy.getThrowable());
      throw violation;
    }
  }
}
