package io.tierflow.bpmn;

import java.util.List;

/**
 * The compiled form of one resource. Only {@link ProcessCache} and work in progress may reference
 * it strongly, so that the cache's budget bounds the heap. Thread-safe.
 */
public abstract class CachedResource {
  private final long sizeBytes;
  private final List<String> warnings;
  private volatile boolean isUsed;

  CachedResource(long sizeBytes, List<String> warnings) {
    this.sizeBytes =
        sizeBytes + (long) Character.BYTES * warnings.stream().mapToInt(String::length).sum();
    this.warnings = warnings;
  }

  /** Returns an estimate of the heap that the resource occupies. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the parts of a new resource that have no effect. Each names its element. */
  public List<String> getWarnings() {
    return warnings;
  }

  /** Defers the eviction of a resource that instances or evaluations use. */
  public void markUsed() {
    if (!isUsed) {
      isUsed = true;
    }
  }

  /** Returns whether {@link #markUsed} was called since the previous call of this method. */
  boolean takeUsedMark() {
    boolean wasUsed = isUsed;
    isUsed = false;
    return wasUsed;
  }
}
