package io.tierflow.simulation.cluster;

import io.tierflow.archive.ArchiveAccess;
import io.tierflow.archive.store.DirectoryStore;
import io.tierflow.archive.store.ObjectStore;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedProcess;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The store behind each location of backups that has no other. It outlives the clusters that use
 * it.
 */
public final class SimulatedArchive implements ObjectStore {
  private final Scheduler scheduler;
  private final NavigableMap<String, byte[]> contentByName;
  private final Map<String, SimulatedArchive> storeByLocation = new HashMap<>();

  /** What the calls reach. */
  private NavigableMap<String, byte[]> mountedContents;

  private boolean cachesReads;
  private long capacityBytes = Long.MAX_VALUE;
  private Predicate<String> isUnavailable = _ -> false;
  private Latency latency = Latency.ofMillis(1, 20);

  /** Each call holds one of them for its latency. */
  private final class Threads implements Executor {
    private final Executor pool;
    private final ArrayDeque<Runnable> waitingCalls = new ArrayDeque<>();
    private int idleCount;

    Threads(Executor pool, int threadCount) {
      this.pool = pool;
      idleCount = threadCount;
    }

    @Override
    public void execute(Runnable call) {
      if (idleCount == 0) {
        waitingCalls.add(call);
        return;
      }
      idleCount--;
      scheduler.schedule(
          latency.sampleNanos(scheduler.getRandom()),
          () -> {
            pool.execute(call);
            idleCount++;
            Optional.ofNullable(waitingCalls.poll()).ifPresent(this::execute);
          });
    }
  }

  /** One process's NFS client. The production code of a directory reads through its cache. */
  private final class CachingClient implements ObjectStore {
    private NavigableMap<String, byte[]> cachedContents = mountedContents;
    private LookupCache cache = new LookupCache(scheduler, cachedContents);

    @Override
    public void putObject(String name, byte[] content) throws IOException {
      cache.invalidatePath(name);
      SimulatedArchive.this.putObject(name, content);
    }

    @Override
    public boolean createObject(String name, byte[] content) throws IOException {
      cache.invalidatePath(name);
      return SimulatedArchive.this.createObject(name, content);
    }

    @Override
    public byte @Nullable [] readObject(String name, int maxBytes) throws IOException {
      return openDirectory().readObject(requireAvailable(name), maxBytes);
    }

    @Override
    public OptionalLong findSizeBytes(String name) throws IOException {
      return openDirectory().findSizeBytes(requireAvailable(name));
    }

    @Override
    public List<String> listObjects(String directory) throws IOException {
      return SimulatedArchive.this.listObjects(directory);
    }

    @Override
    public void deleteObject(String name) throws IOException {
      cache.invalidatePath(name);
      SimulatedArchive.this.deleteObject(name);
    }

    @Override
    public String getLocation(String name) {
      return name;
    }

    @Override
    public void close() {}

    @SuppressWarnings("ReferenceEquality") // Each mount has its own map, and an empty cache.
    private DirectoryStore openDirectory() {
      if (cachedContents != mountedContents) {
        cachedContents = mountedContents;
        cache = new LookupCache(scheduler, cachedContents);
      }
      return new DirectoryStore(new CachingFileSystem(cache).getPath("/"));
    }
  }

  SimulatedArchive(Scheduler scheduler) {
    this(scheduler, new TreeMap<>());
  }

  private SimulatedArchive(Scheduler scheduler, NavigableMap<String, byte[]> contentByName) {
    this.scheduler = scheduler;
    this.contentByName = contentByName;
    mountedContents = contentByName;
  }

  /** Returns the same store with failures and a latency of its own, as from another region. */
  public SimulatedArchive createView() {
    SimulatedArchive view = new SimulatedArchive(scheduler, contentByName);
    view.cachesReads = cachesReads;
    return view;
  }

  /** Returns an empty store, which the clusters that use this one find at {@code location}. */
  public SimulatedArchive addStore(String location) {
    return storeByLocation.computeIfAbsent(location, _ -> new SimulatedArchive(scheduler));
  }

  /** While it is not mounted, the calls reach an empty directory that takes writes. */
  public void setMounted(boolean isMounted) {
    mountedContents = isMounted ? contentByName : new TreeMap<>();
  }

  /** A write fails unless the object fits beside all others, as its temporary file must. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public long getSizeBytes() {
    return mountedContents.values().stream().mapToLong(content -> content.length).sum();
  }

  /** Each call on a name that satisfies {@code condition} fails, until the next one is set. */
  public void failCalls(Predicate<String> condition) {
    isUnavailable = condition;
  }

  /** Applies to each location that a process uses for the first time from now on. */
  public void enableReadCaches() {
    cachesReads = true;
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
        location -> cachesReads ? getStore(location).new CachingClient() : getStore(location),
        (location, purpose) -> getStore(location).new Threads(pool, purpose.getThreadCount()));
  }

  private SimulatedArchive getStore(String location) {
    return storeByLocation.getOrDefault(location, this);
  }

  @Override
  public void putObject(String name, byte[] content) throws IOException {
    mountedContents.put(requireSpace(name, content), content);
  }

  @Override
  public boolean createObject(String name, byte[] content) throws IOException {
    return Arrays.equals(
        mountedContents.computeIfAbsent(requireSpace(name, content), _ -> content), content);
  }

  @Override
  public byte @Nullable [] readObject(String name, int maxBytes) throws IOException {
    byte[] content = mountedContents.get(requireAvailable(name));
    return content == null ? null : Arrays.copyOf(content, Math.min(content.length, maxBytes));
  }

  @Override
  public OptionalLong findSizeBytes(String name) throws IOException {
    byte[] content = mountedContents.get(requireAvailable(name));
    return content == null ? OptionalLong.empty() : OptionalLong.of(content.length);
  }

  @Override
  public List<String> listObjects(String directory) throws IOException {
    String prefix = requireAvailable(directory) + "/";
    return mountedContents.keySet().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  @Override
  public void deleteObject(String name) throws IOException {
    mountedContents.remove(requireAvailable(name));
  }

  @Override
  public String getLocation(String name) {
    return name;
  }

  @Override
  public void close() {}

  private String requireSpace(String name, byte[] content) throws IOException {
    if (capacityBytes != Long.MAX_VALUE && getSizeBytes() + content.length > capacityBytes) {
      throw new IOException(name + ": no space left");
    }
    return requireAvailable(name);
  }

  private String requireAvailable(String name) throws IOException {
    if (isUnavailable.test(name)) {
      throw new IOException(name + " is unavailable");
    }
    return name;
  }
}
