package io.tierflow.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.runtime.WallClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The clocks of Linux. */
final class SystemClocks implements WallClock.Source {
  /** Starts with the seconds since boot, including suspensions. */
  private static final Path UPTIME_FILE = Path.of("/proc/uptime");

  @Override
  public long getSystemMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getSuspendedMillis() {
    try {
      double uptimeSeconds = Double.parseDouble(Files.readString(UPTIME_FILE).split(" ", -1)[0]);
      return Math.round(uptimeSeconds * 1000) - NANOSECONDS.toMillis(System.nanoTime());
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot read " + UPTIME_FILE, failure);
    }
  }
}
