package io.tierflow.protocol;

import static java.util.Objects.requireNonNull;

import io.tierflow.protocol.schema.BindingSelector;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.ResourceDefinition;
import io.tierflow.protocol.schema.ResourceDefinition.Kind;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The definitions of a growing prefix of the deployment sequence. Each kind has its own ids.
 * Thread-safe; lookups take no lock.
 *
 * <p>A lookup with a {@code sequence} considers only that many entries, which the catalog must
 * have. Its result is therefore the same on every node and at any later time.
 */
public final class DefinitionCatalog {
  private record Name(Kind kind, String id) {}

  private record Versions(
      DeployedDefinition first,
      DeployedDefinition last,
      NavigableMap<Integer, DeployedDefinition> undeleted) {}

  private final Map<Long, DeployedDefinition> definitionsByKey = new ConcurrentHashMap<>();
  private final Map<Name, Versions> versionsByName = new ConcurrentHashMap<>();
  private volatile int entryCount;

  public int getEntryCount() {
    return entryCount;
  }

  /** Adds those of a prefix of the sequence that the catalog lacks. */
  public void addEntries(List<Deployment> summaries) {
    if (entryCount < summaries.size()) {
      synchronized (this) {
        while (entryCount < summaries.size()) {
          addEntry(summaries.get(entryCount));
        }
      }
    }
  }

  /** Adds the next entry of the sequence. */
  public synchronized void addEntry(Deployment summary) {
    long sequence = entryCount + 1L;
    if (summary.hasDeletion()) {
      markDeleted(summary.getDeletion().getDefinition().getDefinitionKey(), sequence);
    }
    if (summary.getDeletedResourceKey() != 0) {
      requireNonNull(findByKey(summary.getDeletedResourceKey()))
          .getResource()
          .getDefinitionsList()
          .forEach(definition -> markDeleted(definition.getKey(), sequence));
    }
    for (int index = 0; index < summary.getResourcesCount(); index++) {
      for (ResourceDefinition definition :
          Deployments.getDefinitions(summary.getResources(index))) {
        addDefinition(definition, summary, index);
      }
    }
    entryCount = (int) sequence;
  }

  /** Returns a live view, with the deleted ones and in no order. */
  public Collection<DeployedDefinition> getDefinitions() {
    return Collections.unmodifiableCollection(definitionsByKey.values());
  }

  /** Also finds a deleted definition. */
  public @Nullable DeployedDefinition findByKey(long key) {
    return definitionsByKey.get(key);
  }

  /** Returns version 1, also after its deletion. */
  public @Nullable DeployedDefinition findFirstVersion(Kind kind, String id) {
    Versions versions = versionsByName.get(new Name(kind, id));
    return versions == null ? null : versions.first();
  }

  /** Returns the highest version ever deployed, or 0. */
  public int getLastVersion(Kind kind, String id) {
    Versions versions = versionsByName.get(new Name(kind, id));
    return versions == null ? 0 : versions.last().getVersion();
  }

  /** Returns the highest undeleted version. */
  public @Nullable DeployedDefinition findLatest(Kind kind, String id) {
    return findHighestVersion(kind, id, Integer.MAX_VALUE);
  }

  /** Returns the highest undeleted version that does not exceed {@code maxVersion}. */
  public @Nullable DeployedDefinition findHighestVersion(Kind kind, String id, int maxVersion) {
    Versions versions = versionsByName.get(new Name(kind, id));
    Map.Entry<Integer, DeployedDefinition> highest =
        versions == null ? null : versions.undeleted().floorEntry(maxVersion);
    return highest == null ? null : highest.getValue();
  }

  /** Resolves a binding. */
  public @Nullable DeployedDefinition findSelected(BindingSelector selector, long sequence) {
    return findNewest(selector, found -> found.existsAt(sequence));
  }

  /** Resolves a binding as if the definition with {@code excludedKey} were deleted now. */
  @Nullable DeployedDefinition findSelectedWithout(BindingSelector selector, long excludedKey) {
    return findNewest(selector, found -> !found.isDeleted() && found.getKey() != excludedKey);
  }

  /** Takes time in proportion to the number of higher versions. */
  private @Nullable DeployedDefinition findNewest(
      BindingSelector selector, Predicate<DeployedDefinition> exists) {
    Versions versions = versionsByName.get(new Name(selector.getKind(), selector.getId()));
    DeployedDefinition candidate = versions == null ? null : versions.last();
    while (candidate != null && !(exists.test(candidate) && meetsCondition(candidate, selector))) {
      candidate = candidate.previous;
    }
    return candidate;
  }

  private static boolean meetsCondition(DeployedDefinition definition, BindingSelector selector) {
    return switch (selector.getConditionCase()) {
      case CONDITION_NOT_SET -> true;
      case VERSION_TAG -> definition.getVersionTag().equals(selector.getVersionTag());
      case DEPLOYMENT_SEQUENCE ->
          definition.getDeployment().getSequence() == selector.getDeploymentSequence();
    };
  }

  private void addDefinition(ResourceDefinition definition, Deployment summary, int resourceIndex) {
    Name name = new Name(definition.getKind(), definition.getId());
    Versions earlier = versionsByName.get(name);
    DeployedDefinition added =
        new DeployedDefinition(
            definition, summary, resourceIndex, earlier == null ? null : earlier.last());
    Versions versions =
        earlier == null
            ? new Versions(added, added, new ConcurrentSkipListMap<>())
            : new Versions(earlier.first(), added, earlier.undeleted());
    versions.undeleted().put(added.getVersion(), added);
    versionsByName.put(name, versions);
    definitionsByKey.put(added.getKey(), added);
  }

  private void markDeleted(long key, long sequence) {
    DeployedDefinition deleted = requireNonNull(findByKey(key));
    deleted.deletionSequence = sequence;
    requireNonNull(versionsByName.get(new Name(deleted.getKind(), deleted.getId())))
        .undeleted()
        .remove(deleted.getVersion());
  }
}
