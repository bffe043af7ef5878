package io.tierflow.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.runtime.WallClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** The clocks of Linux. */
final class SystemClocks implements WallClock.Source {
  /** Starts with the seconds since boot, including suspensions. */
  private static final Path UPTIME_FILE = Path.of("/proc/uptime");

  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  private final long bootId =
      UUID.fromString(readFile(BOOT_ID_FILE).strip()).getLeastSignificantBits();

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
    double uptimeSeconds = Double.parseDouble(readFile(UPTIME_FILE).split(" ", -1)[0]);
    return Math.round(uptimeSeconds * 1000) - NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public long getBootId() {
    return bootId;
  }

  @Override
  public boolean isSynchronized() {
    return KernelClock.readState().verifiesTime(getSystemMillis());
  }

  private static String readFile(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot read " + file, failure);
    }
  }
}
