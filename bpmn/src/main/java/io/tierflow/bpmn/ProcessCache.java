package io.tierflow.bpmn;

import io.tierflow.bpmn.model.ExecutableProcess;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compiled resources by content, so that the gateway and all partitions of a node share one graph.
 * Thread-safe. Evicts the least recently used resources; a result never depends on the cache's
 * state.
 */
public final class ProcessCache {
  private static final long DEFAULT_MAX_CONTENT_BYTES = 32L * 1024 * 1024;

  private final long maxContentBytes;
  private final Map<CacheKey, CachedResource> resources = new LinkedHashMap<>(16, 0.75f, true);
  private long contentBytes;
  private boolean skipsValidation;

  public ProcessCache() {
    this(DEFAULT_MAX_CONTENT_BYTES);
  }

  ProcessCache(long maxContentBytes) {
    this.maxContentBytes = maxContentBytes;
  }

  /** Returns a cache for models that ship with the product, which need no validation. */
  public static ProcessCache createTrusting() {
    ProcessCache cache = new ProcessCache();
    cache.skipsValidation = true;
    return cache;
  }

  /**
   * Returns the result of {@link BpmnCompiler#compileResource}. Concurrent callers compile a
   * resource once.
   */
  public List<ExecutableProcess> getOrCompile(String resourceName, byte[] content)
      throws InvalidModelException {
    return getProcesses(
        new CacheKey(ByteBuffer.wrap(content.clone()), null),
        () ->
            skipsValidation
                ? BpmnCompiler.compileWithoutValidation(resourceName, content)
                : BpmnCompiler.compileResource(resourceName, content));
  }

  /**
   * Returns the result of {@link BpmnCompiler#compileDeployed}, for resources read from storage.
   * The caller must not modify the arrays afterwards.
   */
  public List<ExecutableProcess> getOrCompileDeployed(
      String resourceName, byte[] content, byte[] indexTables) throws InvalidModelException {
    return getProcesses(
        new CacheKey(ByteBuffer.wrap(content), ByteBuffer.wrap(indexTables)),
        () -> BpmnCompiler.compileDeployed(resourceName, content, indexTables));
  }

  private List<ExecutableProcess> getProcesses(CacheKey key, Compilation compilation)
      throws InvalidModelException {
    try {
      return getOrAddResource(key).getProcesses(compilation);
    } catch (InvalidModelException e) {
      removeResource(key);
      throw e;
    }
  }

  private synchronized CachedResource getOrAddResource(CacheKey key) {
    CachedResource resource = resources.get(key);
    if (resource == null) {
      resource = new CachedResource();
      resources.put(key, resource);
      contentBytes += key.content().capacity();
      while (contentBytes > maxContentBytes) {
        removeResource(resources.keySet().iterator().next());
      }
    }
    return resource;
  }

  private synchronized void removeResource(CacheKey key) {
    if (resources.remove(key) != null) {
      contentBytes -= key.content().capacity();
    }
  }

  /** {@code indexTables} is null for a resource that is not deployed yet. */
  private record CacheKey(ByteBuffer content, @Nullable ByteBuffer indexTables) {}

  private interface Compilation {
    List<ExecutableProcess> compileProcesses() throws InvalidModelException;
  }

  /** Has its own lock, so that a compilation delays only the callers that need its result. */
  private static final class CachedResource {
    private @Nullable List<ExecutableProcess> processes;

    synchronized List<ExecutableProcess> getProcesses(Compilation compilation)
        throws InvalidModelException {
      if (processes == null) {
        processes = compilation.compileProcesses();
      }
      return processes;
    }
  }
}
