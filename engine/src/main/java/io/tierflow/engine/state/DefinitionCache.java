package io.tierflow.engine.state;

import io.tierflow.bpmn.ProcessCache;
import io.tierflow.engine.schema.StartSubscription;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What an engine has recently read from the definition namespace, so that a message needs no read
 * of it. A definition never changes; start subscriptions change when a deployment is installed.
 */
public final class DefinitionCache {
  private static final int MAX_ENTRY_COUNT = 512;

  final ProcessCache processes;
  final Map<Long, Definition> definitions = createBoundedMap();
  final Map<String, List<StartSubscription>> messageStarts = createBoundedMap();

  public DefinitionCache(ProcessCache processes) {
    this.processes = processes;
  }

  public void onDeploymentInstalled() {
    messageStarts.clear();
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
