package io.tierflow.simulation.cluster;

import io.tierflow.archive.ArchiveAccess;
import io.tierflow.archive.store.ObjectStore;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedProcess;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The store behind every location of backups. It outlives the clusters that use it. */
public final class SimulatedArchive implements ObjectStore {
  private final Scheduler scheduler;
  private final NavigableMap<String, byte[]> contentByName;
  private Predicate<String> isUnavailable = _ -> false;
  private Latency latency = Latency.ofMillis(1, 20);

  SimulatedArchive(Scheduler scheduler) {
    this(scheduler, new TreeMap<>());
  }

  private SimulatedArchive(Scheduler scheduler, NavigableMap<String, byte[]> contentByName) {
    this.scheduler = scheduler;
    this.contentByName = contentByName;
  }

  /** Returns the same store with failures and a latency of its own, as from another region. */
  public SimulatedArchive createView() {
    return new SimulatedArchive(scheduler, contentByName);
  }

  /** Each call on a name that satisfies {@code condition} fails, until the next one is set. */
  public void failCalls(Predicate<String> condition) {
    isUnavailable = condition;
  }

  public void setLatency(Latency callLatency) {
    latency = callLatency;
  }

  /** The result is the store's own. */
  public NavigableMap<String, byte[]> getContents() {
    return contentByName;
  }

  ArchiveAccess createAccess(SimulatedProcess process) {
    Executor pool = process.createConcurrentExecutor();
    return new ArchiveAccess(
        _ -> this,
        task ->
            scheduler.schedule(
                latency.sampleNanos(scheduler.getRandom()), () -> pool.execute(task)));
  }

  @Override
  public void putObject(String name, byte[] content) throws IOException {
    contentByName.put(requireAvailable(name), content);
  }

  @Override
  public boolean createObject(String name, byte[] content) throws IOException {
    return Arrays.equals(
        contentByName.computeIfAbsent(requireAvailable(name), _ -> content), content);
  }

  @Override
  public byte @Nullable [] readObject(String name, int maxBytes) throws IOException {
    byte[] content = contentByName.get(requireAvailable(name));
    return content == null ? null : Arrays.copyOf(content, Math.min(content.length, maxBytes));
  }

  @Override
  public OptionalLong findSizeBytes(String name) throws IOException {
    byte[] content = contentByName.get(requireAvailable(name));
    return content == null ? OptionalLong.empty() : OptionalLong.of(content.length);
  }

  @Override
  public List<String> listObjects(String directory) throws IOException {
    String prefix = requireAvailable(directory) + "/";
    return contentByName.keySet().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  @Override
  public void deleteObject(String name) throws IOException {
    contentByName.remove(requireAvailable(name));
  }

  @Override
  public String getLocation(String name) {
    return name;
  }

  @Override
  public void close() {}

  private String requireAvailable(String name) throws IOException {
    if (isUnavailable.test(name)) {
      throw new IOException(name + " is unavailable");
    }
    return name;
  }
}
