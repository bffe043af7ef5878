package io.tierflow.engine.definition;

import io.tierflow.bpmn.CompiledResource;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.engine.schema.StartSubscription;
import io.tierflow.protocol.schema.ProcessDefinition;
import java.lang.ref.WeakReference;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an engine has recently read from the definition namespace, so that a message needs no read
 * of it. A definition never changes; start subscriptions change when a deployment is installed.
 */
public final class DefinitionCache {
  /** Holds all definitions that one message can start. */
  private static final int MAX_ENTRY_COUNT = 1_024;

  /** The reference is weak, because the node's {@link ProcessCache} owns the memory budget. */
  private record CachedDefinition(
      ProcessDefinition metadata, WeakReference<CompiledResource> resource, int processIndex) {}

  final ProcessCache processes;
  final Map<String, List<StartSubscription>> messageStarts = createBoundedMap();
  private final Map<Long, CachedDefinition> definitions = createBoundedMap();

  public DefinitionCache(ProcessCache processes) {
    this.processes = processes;
  }

  public void onDeploymentInstalled() {
    messageStarts.clear();
  }

  @Nullable Definition findDefinition(long definitionKey) {
    CachedDefinition cached = definitions.get(definitionKey);
    CompiledResource resource = cached == null ? null : cached.resource().get();
    return cached == null || resource == null ? null : createDefinition(cached, resource);
  }

  Definition addDefinition(ProcessDefinition metadata, CompiledResource resource) {
    CachedDefinition cached =
        new CachedDefinition(
            metadata,
            new WeakReference<>(resource),
            resource.getProcessIndex(metadata.getProcessId()));
    definitions.put(metadata.getDefinitionKey(), cached);
    return createDefinition(cached, resource);
  }

  private static Definition createDefinition(CachedDefinition cached, CompiledResource resource) {
    resource.markUsed();
    return new Definition(cached.metadata(), resource.getProcesses().get(cached.processIndex()));
  }

  private static <K, V> Map<K, V> createBoundedMap() {
    return new LinkedHashMap<>() {
      @Override
      protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
        return size() > MAX_ENTRY_COUNT;
      }
    };
  }
}
