package io.tierflow.simulation.cluster;

import io.tierflow.runtime.testing.Scheduler;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;

/**
 * The cache of an NFS client with the defaults of nfs(5). For a minute it repeats that a name is
 * absent, or its size. Opening a file reads that file again, and opening a directory discards the
 * entries of its children. A name is relative to the store's root, which is the empty string.
 */
final class LookupCache {
  static final long DIRECTORY = -1;
  private static final long ABSENT = -2;
  private static final long TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();

  private record Entry(long sizeBytes, long expiryNanos) {}

  private final Scheduler scheduler;
  private final NavigableMap<String, byte[]> contentByName;
  private final Map<String, Map<String, Entry>> entriesByDirectory = new HashMap<>();

  LookupCache(Scheduler scheduler, NavigableMap<String, byte[]> contentByName) {
    this.scheduler = scheduler;
    this.contentByName = contentByName;
  }

  /** Returns {@link #DIRECTORY} for a directory. */
  long getSizeBytes(String name) throws NoSuchFileException {
    if (name.isEmpty()) {
      return DIRECTORY;
    }
    getSizeBytes(getParent(name));
    Entry entry = getSiblings(name).get(name);
    if (entry == null || entry.expiryNanos() <= scheduler.getNowNanos()) {
      entry = refreshEntry(name);
    }
    if (entry.sizeBytes() == ABSENT) {
      throw new NoSuchFileException(name);
    }
    return entry.sizeBytes();
  }

  byte[] readFile(String name) throws NoSuchFileException {
    getSizeBytes(name);
    refreshEntry(name);
    byte[] content = contentByName.get(name);
    if (content == null) {
      throw new NoSuchFileException(name);
    }
    return content;
  }

  void openDirectory(String name) throws NoSuchFileException {
    getSizeBytes(name);
    entriesByDirectory.remove(name);
  }

  /** A client sees its own changes. */
  void invalidatePath(String name) {
    for (String path = name; !path.isEmpty(); path = getParent(path)) {
      getSiblings(path).remove(path);
    }
  }

  private Entry refreshEntry(String name) {
    byte[] content = contentByName.get(name);
    String next = contentByName.ceilingKey(name + "/");
    long sizeBytes = next != null && next.startsWith(name + "/") ? DIRECTORY : ABSENT;
    Entry entry =
        new Entry(
            content == null ? sizeBytes : content.length, scheduler.getNowNanos() + TIMEOUT_NANOS);
    getSiblings(name).put(name, entry);
    return entry;
  }

  private Map<String, Entry> getSiblings(String name) {
    return entriesByDirectory.computeIfAbsent(getParent(name), _ -> new HashMap<>());
  }

  private static String getParent(String name) {
    return name.substring(0, Math.max(0, name.lastIndexOf('/')));
  }
}
