package io.tierflow.bpmn;

import io.tierflow.bpmn.xml.ModelReport;
import java.util.List;
import java.util.Map;

/**
 * The compiled form of one resource. Only {@link ProcessCache} and work in progress may reference
 * it strongly, so that the cache's budget bounds the heap. Thread-safe.
 */
public abstract class CachedResource {
  private final long sizeBytes;
  private final List<String> warnings;
  private final Map<String, Integer> levelByFeature;
  private volatile boolean isUsed;

  CachedResource(long sizeBytes, ModelReport report) {
    warnings = report.getWarnings();
    levelByFeature = report.getLevelByFeature();
    this.sizeBytes =
        sizeBytes + (long) Character.BYTES * warnings.stream().mapToInt(String::length).sum();
  }

  /** Returns an estimate of the heap that the resource occupies. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the parts of a new resource that have no effect. Each names its element. */
  public List<String> getWarnings() {
    return warnings;
  }

  /** Returns the features of the resource that need a feature level, and those levels. */
  public Map<String, Integer> getLevelByFeature() {
    return levelByFeature;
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
