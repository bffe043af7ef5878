package io.tierflow.engine.definition;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.CompiledDecisions;
import io.tierflow.bpmn.CompiledResource;
import io.tierflow.bpmn.InvalidModelException;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.bpmn.decision.Decision;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.schema.DefinitionRecord;
import io.tierflow.engine.schema.LatestDefinition;
import io.tierflow.engine.schema.StartSubscription;
import io.tierflow.engine.schema.StartSubscriptions;
import io.tierflow.protocol.schema.BindingSelector;
import io.tierflow.protocol.schema.BindingTarget;
import io.tierflow.protocol.schema.ProcessDefinition;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.runtime.KeyRange;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the definition namespace. */
public final class Definitions {
  /**
   * The resources and definitions: all that a running instance needs, and nothing that starts one.
   */
  public static final KeyRange IMMUTABLE_RANGE =
      new KeyRange(
          RecordKind.RESOURCE.startDefinitionKey().build(),
          RecordKind.DEFINITION.startDefinitionKey().buildRange().end());

  private final Transaction transaction;
  private final DefinitionCache cache;

  public Definitions(Transaction transaction, DefinitionCache cache) {
    this.transaction = transaction;
    this.cache = cache;
  }

  public Definition getDefinition(long definitionKey) {
    Definition definition = findByKey(definitionKey);
    if (definition == null) {
      throw new IllegalStateException("No definition " + definitionKey);
    }
    return definition;
  }

  /** Also finds a deleted definition, which running instances may still use. */
  public @Nullable Definition findByKey(long definitionKey) {
    Definition cached = cache.findDefinition(definitionKey);
    return cached == null ? loadDefinition(definitionKey) : cached;
  }

  /** Returns whether the definition is deleted, and all its pending starts were carried out. */
  public boolean isSealed(long definitionKey) {
    return transaction.get(createNumberKey(RecordKind.SEALED_DEFINITION, definitionKey)) != null;
  }

  /** Returns null for a deleted definition. */
  public @Nullable Definition findUndeletedByKey(long definitionKey) {
    Definition definition = findByKey(definitionKey);
    return definition == null
        ? null
        : findByVersion(definition.getProcessId(), definition.metadata().getVersion());
  }

  public @Nullable Definition findByVersion(String processId, int version) {
    ProcessDefinition metadata =
        Records.readRecord(
            transaction, createVersionKey(processId, version), ProcessDefinition.parser());
    return metadata == null ? null : getDefinition(metadata.getDefinitionKey());
  }

  public @Nullable Definition findLatest(String processId) {
    LatestDefinition latest = readLatest(processId);
    return latest.hasDefinition() ? getDefinition(latest.getDefinition().getDefinitionKey()) : null;
  }

  public BindingTable getBindings() {
    return new BindingTable(transaction);
  }

  public @Nullable Definition findProcess(BindingSelector selector) {
    if (selector.getConditionCase() == BindingSelector.ConditionCase.CONDITION_NOT_SET) {
      return findLatest(selector.getId());
    }
    BindingTarget target = getBindings().findTarget(selector);
    return target == null ? null : findByKey(target.getDefinitionKey());
  }

  public @Nullable Decision findDecision(BindingSelector selector) {
    BindingTarget target = getBindings().findTarget(selector);
    if (target == null) {
      return null;
    }
    ProcessCache processes = cache.processes;
    CompiledDecisions resource =
        transaction.getDecoded(
            createNumberKey(RecordKind.RESOURCE, target.getResourceKey()),
            CompiledDecisions.class,
            bytes -> compileDecisions(processes, Records.parseRecord(Resource.parser(), bytes)));
    resource.markUsed();
    return resource.getGraph().getDecision(selector.getId());
  }

  /** Returns the default instance if the process is not deployed. */
  public LatestDefinition readLatest(String processId) {
    ByteString key = createNameKey(RecordKind.LATEST_VERSION, processId);
    return Objects.requireNonNullElse(
        Records.readRecord(transaction, key, LatestDefinition.parser()),
        LatestDefinition.getDefaultInstance());
  }

  /**
   * Returns the start events that wait for {@code name}; {@code kind} selects message or signal.
   */
  public List<StartSubscription> readStartSubscriptions(RecordKind kind, String name) {
    StartSubscriptions record =
        Records.readRecord(transaction, createNameKey(kind, name), StartSubscriptions.parser());
    return record == null ? List.of() : record.getSubscriptionsList();
  }

  public List<StartSubscription> getMessageStarts(String name) {
    List<StartSubscription> starts = cache.messageStarts.get(name);
    if (starts == null) {
      starts = readStartSubscriptions(RecordKind.MESSAGE_START, name);
      cache.messageStarts.put(name, starts);
    }
    return starts;
  }

  /**
   * Loads the definitions of {@code starts}. Each missing one restarts the transaction, which is
   * cheap only before the first instance has started.
   */
  public void loadDefinitions(List<StartSubscription> starts) {
    for (StartSubscription start : starts) {
      if (cache.findDefinition(start.getDefinitionKey()) == null) {
        transaction.prefetchKey(createNumberKey(RecordKind.DEFINITION, start.getDefinitionKey()));
      }
    }
    for (StartSubscription start : starts) {
      getDefinition(start.getDefinitionKey());
    }
  }

  /** Returns whether both definitions have the same bytes and element indexes. */
  public boolean hasSameResource(long firstKey, long secondKey) {
    Resource first = findResource(firstKey);
    Resource second = findResource(secondKey);
    return first != null
        && second != null
        && first.getContent().equals(second.getContent())
        && getElementIds(firstKey).equals(getElementIds(secondKey));
  }

  /** Release 0.1.0 stored no index tables, so only the compiled process has them. */
  private List<String> getElementIds(long definitionKey) {
    return getDefinition(definitionKey).process().getIndexTable().elementIds();
  }

  private @Nullable Resource findResource(long definitionKey) {
    ByteString key = createNumberKey(RecordKind.DEFINITION, definitionKey);
    DefinitionRecord record = Records.readRecord(transaction, key, DefinitionRecord.parser());
    return record == null
        ? null
        : Records.readRecord(
            transaction,
            createNumberKey(RecordKind.RESOURCE, record.getResourceKey()),
            Resource.parser());
  }

  public static ByteString createNameKey(RecordKind kind, String name) {
    return kind.startDefinitionKey().addString(name).build();
  }

  public static ByteString createNumberKey(RecordKind kind, long number) {
    return kind.startDefinitionKey().addLong(number).build();
  }

  public static ByteString createVersionKey(String processId, int version) {
    return RecordKind.VERSION.startDefinitionKey().addString(processId).addLong(version).build();
  }

  /** Compiles a resource that the gateway has accepted. */
  private static CompiledResource compileResource(ProcessCache processes, Resource resource) {
    try {
      return processes.getOrCompileDeployed(
          resource.getName(),
          resource.getContent().toByteArray(),
          resource.getIndexTables().toByteArray());
    } catch (InvalidModelException e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
  }

  private static CompiledDecisions compileDecisions(ProcessCache processes, Resource resource) {
    try {
      return processes.getOrCompileDecisions(
          resource.getName(), resource.getContent().toByteArray());
    } catch (InvalidModelException e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
  }

  private @Nullable Definition loadDefinition(long definitionKey) {
    ByteString key = createNumberKey(RecordKind.DEFINITION, definitionKey);
    DefinitionRecord record = Records.readRecord(transaction, key, DefinitionRecord.parser());
    if (record == null) {
      return null;
    }
    ProcessCache processes = cache.processes;
    CompiledResource resource =
        transaction.getDecoded(
            createNumberKey(RecordKind.RESOURCE, record.getResourceKey()),
            CompiledResource.class,
            bytes -> compileResource(processes, Records.parseRecord(Resource.parser(), bytes)));
    return cache.addDefinition(record.getDefinition(), resource);
  }
}
