package io.tierflow.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.LoggerFactory;

/**
 * Rotates variants by the wall clock while the file {@code trial.file} exists, and logs counters
 * for each window. An empty file selects {@link #VARIANTS}.
 */
public final class Trial {
  private static final long WINDOW_MILLIS = 6_000;
  private static final long SETTLE_MILLIS = 1_500;
  private static final List<String> VARIANTS =
      List.of(
          "base=1",
          "full=55",
          "contended=0",
          "full=55 contended=0 round=8000",
          "round=8000",
          "full=55 contended=0",
          "full=55 contended=0 round=16000",
          "full=55 contended=0 round=4000",
          "full=55 min=2000",
          "full=55 contended=0 min=1000 round=8000 commit=10000");

  public static volatile double fullUtilization = 0.95;
  public static volatile long contendedNanos = 4_000_000;
  public static volatile long busyNanos = 500_000;
  public static volatile long minNanos;
  public static volatile long roundNanos;
  public static volatile long commitNanos;
  public static volatile long holdNanos = 10_000_000;
  public static volatile int rtoMicros = 200_000;

  private static final Map<String, LongAdder> COUNTERS = new ConcurrentHashMap<>();

  private Trial() {}

  public static void addCount(String name, long count) {
    COUNTERS.computeIfAbsent(name, _ -> new LongAdder()).add(count);
  }

  public static void start() {
    Thread.ofPlatform().name("trial").daemon().start(Trial::runWindows);
  }

  private static void runWindows() {
    Path file = Path.of(System.getProperty("trial.file", "/dev/shm/tierflow-trial"));
    while (true) {
      try {
        long index = (System.currentTimeMillis() + 100) / WINDOW_MILLIS;
        List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of("off=1");
        lines = lines.isEmpty() ? VARIANTS : lines;
        String variant = lines.get((int) (index % lines.size()));
        applyVariant(variant);
        Thread.sleep(Math.max(0, index * WINDOW_MILLIS + SETTLE_MILLIS - System.currentTimeMillis()));
        Map<String, Long> start = readCounters();
        Thread.sleep(Math.max(0, (index + 1) * WINDOW_MILLIS - System.currentTimeMillis()));
        StringBuilder text = new StringBuilder();
        readCounters().forEach((name, value) -> {
          long change = value - start.getOrDefault(name, 0L);
          if (change != 0) {
            text.append(' ').append(name).append('=').append(change);
          }
        });
        LoggerFactory.getLogger(Trial.class).info("TRIAL {} [{}]{}", index, variant, text);
      } catch (IOException | InterruptedException | RuntimeException e) {
        LoggerFactory.getLogger(Trial.class).warn("TRIAL failed", e);
        java.util.concurrent.locks.LockSupport.parkNanos(1_000_000_000);
      }
    }
  }

  private static void applyVariant(String variant) {
    Map<String, Long> values = new HashMap<>();
    for (String pair : variant.trim().split("\\s+")) {
      values.put(pair.split("=")[0], Long.parseLong(pair.split("=")[1]));
    }
    fullUtilization = values.getOrDefault("full", 95L) / 100.0;
    contendedNanos = 1000 * values.getOrDefault("contended", 4000L);
    busyNanos = 1000 * values.getOrDefault("busy", 500L);
    minNanos = 1000 * values.getOrDefault("min", 0L);
    roundNanos = 1000 * values.getOrDefault("round", 0L);
    commitNanos = 1000 * values.getOrDefault("commit", 0L);
    holdNanos = 1000 * values.getOrDefault("hold", 10_000L);
    rtoMicros = values.getOrDefault("rto", 200_000L).intValue();
  }

  private static Map<String, Long> readCounters() throws IOException {
    Map<String, Long> values = new TreeMap<>();
    COUNTERS.forEach((name, adder) -> values.put(name, adder.sum()));
    values.put("nanos", System.nanoTime());
    values.put("jvm", ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos());
    String[] cpu = Files.readAllLines(Path.of("/proc/stat")).getFirst().split("\\s+");
    String[] names = {"user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"};
    for (int index = 0; index < names.length; index++) {
      values.put("cpu." + names[index], Long.parseLong(cpu[index + 1]));
    }
    for (String file : List.of("/proc/net/snmp", "/proc/net/netstat")) {
      List<String> lines = Files.readAllLines(Path.of(file));
      for (int row = 0; row + 1 < lines.size(); row += 2) {
        String[] keys = lines.get(row).split(" ");
        String[] counts = lines.get(row + 1).split(" ");
        for (int index = 1; index < keys.length; index++) {
          if (keys[index].matches(
              "InSegs|OutSegs|RetransSegs|RcvbufErrors|OutDatagrams|TCPTimeouts|TCPLossProbes|TCPOrigDataSent|DelayedACKs|TCPDSACKRecv")) {
            values.put(keys[0] + keys[index], Long.parseLong(counts[index]));
          }
        }
      }
    }
    return values;
  }
}
