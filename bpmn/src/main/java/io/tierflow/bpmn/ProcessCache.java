package io.tierflow.bpmn;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compiled resources by the digest of their content, so that all partitions of a node share one
 * graph. Thread-safe. Beyond its byte budget it evicts the oldest resources that are not {@link
 * CachedResource#markUsed in use}; a result never depends on the cache's state.
 */
public final class ProcessCache {
  private static final long DEFAULT_MAX_BYTES = 2 * BpmnCompiler.MAX_COMPILED_BYTES;

  /** {@code tablesDigest} is null except for deployed processes. */
  private record CacheKey(
      Class<?> type, ByteBuffer contentDigest, @Nullable ByteBuffer tablesDigest) {}

  private interface Compiler {
    CachedResource compileResource() throws InvalidModelException;
  }

  private final long maxBytes;
  private final LinkedHashMap<CacheKey, CachedResource> resources = new LinkedHashMap<>();

  /** A lock per resource, so that a compilation delays only the callers that need its result. */
  private final Map<CacheKey, Object> compilationLocks = new HashMap<>();

  private long sizeBytes;
  private boolean skipsValidation;

  public ProcessCache() {
    this(DEFAULT_MAX_BYTES);
  }

  public ProcessCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns a cache for models that ship with the product, which need no validation. */
  public static ProcessCache createTrusting() {
    ProcessCache cache = new ProcessCache();
    cache.skipsValidation = true;
    return cache;
  }

  /** Compiles like {@link BpmnCompiler#compileResource}, once for concurrent callers. */
  public CompiledResource getOrCompile(String resourceName, byte[] content)
      throws InvalidModelException {
    return (CompiledResource)
        getResource(
            new CacheKey(CompiledResource.class, computeDigest(content), null),
            () -> BpmnCompiler.compileNew(resourceName, content, !skipsValidation));
  }

  /** Compiles like {@link BpmnCompiler#compileDeployed}, once for concurrent callers. */
  public CompiledResource getOrCompileDeployed(
      String resourceName, byte[] content, byte[] indexTables) throws InvalidModelException {
    return (CompiledResource)
        getResource(
            new CacheKey(
                CompiledResource.class, computeDigest(content), computeDigest(indexTables)),
            () -> BpmnCompiler.compileDeployed(resourceName, content, indexTables));
  }

  /** Compiles like {@link DmnCompiler#compileResource}, once for concurrent callers. */
  public CompiledDecisions getOrCompileDecisions(String resourceName, byte[] content)
      throws InvalidModelException {
    return (CompiledDecisions)
        getResource(
            new CacheKey(CompiledDecisions.class, computeDigest(content), null),
            () -> DmnCompiler.compileResource(resourceName, content));
  }

  public synchronized long getSizeBytes() {
    return sizeBytes;
  }

  private CachedResource getResource(CacheKey key, Compiler compiler) throws InvalidModelException {
    Object lock = getCompilationLock(key);
    try {
      synchronized (lock) {
        CachedResource resource = findResource(key);
        return resource == null ? addResource(key, compiler.compileResource()) : resource;
      }
    } finally {
      removeCompilationLock(key, lock);
    }
  }

  private synchronized Object getCompilationLock(CacheKey key) {
    return compilationLocks.computeIfAbsent(key, _ -> new Object());
  }

  private synchronized void removeCompilationLock(CacheKey key, Object lock) {
    compilationLocks.remove(key, lock);
  }

  private synchronized @Nullable CachedResource findResource(CacheKey key) {
    return resources.get(key);
  }

  private synchronized CachedResource addResource(CacheKey key, CachedResource resource) {
    CachedResource existing = resources.get(key);
    if (existing != null) {
      return existing;
    }
    // Other threads keep marking, so each resource is spared at most once per call.
    int sparableCount = resources.size();
    while (!resources.isEmpty() && sizeBytes + resource.getSizeBytes() > maxBytes) {
      Map.Entry<CacheKey, CachedResource> oldest = resources.pollFirstEntry();
      if (sparableCount-- > 0 && oldest.getValue().takeUsedMark()) {
        resources.put(oldest.getKey(), oldest.getValue());
      } else {
        sizeBytes -= oldest.getValue().getSizeBytes();
      }
    }
    resources.put(key, resource);
    sizeBytes += resource.getSizeBytes();
    return resource;
  }

  private static ByteBuffer computeDigest(byte[] bytes) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The JDK lacks SHA-256", e);
    }
  }
}
