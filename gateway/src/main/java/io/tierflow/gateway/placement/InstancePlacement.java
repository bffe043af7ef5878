package io.tierflow.gateway.placement;

import io.tierflow.bpmn.CompiledResource;
import io.tierflow.bpmn.InvalidModelException;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.Expression;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.json.InvalidJsonException;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.gateway.call.IdempotencyKeys;
import io.tierflow.protocol.ByteRange;
import io.tierflow.protocol.DefinitionCatalog;
import io.tierflow.protocol.DeployedDefinition;
import io.tierflow.protocol.DeploymentReader;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.CreateInstance;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.protocol.schema.ResourceDefinition.Kind;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the slot of a new instance: that of its main correlation key, so that its messages need
 * one commit. Thread-safe.
 */
public final class InstancePlacement {
  private static final long MAX_CACHED_KEY_BYTES = 16 << 20;
  private static final int KEY_OVERHEAD_BYTES = 256;
  private static final int KEY_BYTES_PER_CHARACTER = 128;

  private final ProcessCache processCache;
  private final DeploymentReader deployments;
  private final DefinitionCatalog catalog = new DefinitionCatalog();
  private final Map<Long, Optional<Expression>> mainKeyByDefinitionKey = new ConcurrentHashMap<>();
  private long cachedKeyBytes;

  public InstancePlacement(ProcessCache processCache, DeploymentReader deployments) {
    this.processCache = processCache;
    this.deployments = deployments;
  }

  /** Returns the gateway's one catalog. Whoever reads it first adds the entries that it needs. */
  public DefinitionCatalog getCatalog() {
    return catalog;
  }

  /** Returns whether {@link #createRequest} needs {@link #compileMainKey} first. */
  public boolean needsCompilation(
      CreateInstance creation, @Nullable String idempotencyKey, Metadata metadata) {
    DeployedDefinition definition = findDefinition(creation, idempotencyKey, metadata);
    return definition != null && !mainKeyByDefinitionKey.containsKey(definition.getKey());
  }

  /** Blocks. Has no effect while the node's copy of the model is damaged. */
  public void compileMainKey(
      CreateInstance creation, @Nullable String idempotencyKey, Metadata metadata) {
    DeployedDefinition definition = findDefinition(creation, idempotencyKey, metadata);
    Deployment deployment =
        definition == null
            ? null
            : deployments.readDeployment(definition.getDeployment().getSequence());
    if (definition != null && deployment != null) {
      Resource resource = deployment.getResources(definition.getResourceIndex());
      cacheMainKey(definition.getKey(), findMainKey(resource, definition.getId()));
    }
  }

  /**
   * Returns the request with its slot and, given {@code idempotencyKey}, its request id.
   *
   * <p>All attempts with one idempotency key must reach one slot, through any gateway and at any
   * time. They are therefore placed by version 1 of the process, even after its deletion, and the
   * result is null while {@code metadata} lacks the process or its key is not compiled.
   *
   * @param anySlot chooses the slot of a creation that has neither key
   */
  public @Nullable Request createRequest(
      CreateInstance creation,
      @Nullable String idempotencyKey,
      Metadata metadata,
      IntSupplier anySlot) {
    DeployedDefinition definition = findDefinition(creation, idempotencyKey, metadata);
    Optional<Expression> expression =
        definition == null ? null : mainKeyByDefinitionKey.get(definition.getKey());
    if (expression == null && idempotencyKey != null) {
      return null;
    }
    String mainKey =
        expression == null ? null : evaluateMainKey(expression, creation, idempotencyKey);
    Request.Builder request = Request.newBuilder().setCreateInstance(creation);
    request
        .getCreateInstanceBuilder()
        .setPlacementDefinitionKey(
            definition == null || expression == null ? 0 : definition.getKey());
    if (mainKey != null) {
      request.setSlot(Slots.getSlotOfCorrelationKey(mainKey));
      request.getCreateInstanceBuilder().setPlacementKey(mainKey);
    } else if (idempotencyKey != null) {
      request.setSlot(Slots.getSlotOfCorrelationKey(idempotencyKey));
    } else {
      request.setSlot(anySlot.getAsInt());
    }
    return IdempotencyKeys.applyKey(request.build(), idempotencyKey);
  }

  private @Nullable DeployedDefinition findDefinition(
      CreateInstance creation, @Nullable String idempotencyKey, Metadata metadata) {
    catalog.addEntries(metadata.getDeploymentsList());
    String processId = creation.getProcessId();
    if (creation.getDefinitionKey() != 0) {
      DeployedDefinition definition = catalog.findByKey(creation.getDefinitionKey());
      if (definition == null || definition.getKind() != Kind.PROCESS) {
        return null;
      }
      if (idempotencyKey == null) {
        return definition;
      }
      processId = definition.getId();
    }
    return idempotencyKey == null
        ? findVersionOrLatest(processId, creation.getVersion())
        : catalog.findFirstVersion(Kind.PROCESS, processId);
  }

  /** Returns the undeleted version with this number, or else the latest. */
  private @Nullable DeployedDefinition findVersionOrLatest(String processId, int version) {
    DeployedDefinition selected = catalog.findHighestVersion(Kind.PROCESS, processId, version);
    return selected != null && selected.getVersion() == version
        ? selected
        : catalog.findLatest(Kind.PROCESS, processId);
  }

  /** Returns null if the process has no main key, or if the start variables do not determine it. */
  private static @Nullable String evaluateMainKey(
      Optional<Expression> expression, CreateInstance creation, @Nullable String idempotencyKey) {
    // A constant key would put every instance of the process in one slot.
    if (expression.isEmpty() || expression.get().getVariableNames().isEmpty()) {
      return null;
    }
    try {
      List<JsonVariable> variables =
          JsonDocuments.splitObject(ByteRange.of(creation.getVariables()).toArray());
      VariableLookup base =
          idempotencyKey == null ? VariableLookup.EMPTY : new SeededLookup(idempotencyKey);
      // A fixed time and seeded random bits keep the result the same for all attempts.
      return expression.get().evaluateCorrelationKey(base.withOverlay(variables), 0);
    } catch (InvalidJsonException | EvaluationException e) {
      return null;
    }
  }

  /** Has no variables. The algorithms of its seed and its bits are the same in every JDK. */
  private static final class SeededLookup implements VariableLookup {
    private final Random random;

    SeededLookup(String idempotencyKey) {
      random = new Random(idempotencyKey.hashCode());
    }

    @Override
    public byte @Nullable [] getVariable(String name) {
      return null;
    }

    @Override
    public long nextRandomLong() {
      return random.nextLong();
    }
  }

  private Optional<Expression> findMainKey(Resource resource, String processId) {
    try {
      CompiledResource compiled =
          processCache.getOrCompileDeployed(
              resource.getName(),
              resource.getContent().toByteArray(),
              resource.getIndexTables().toByteArray());
      return Optional.ofNullable(
          compiled.getProcesses().get(compiled.getProcessIndex(processId)).getMainCorrelationKey());
    } catch (InvalidModelException e) {
      // The partition reports the invalid model to the client.
      return Optional.empty();
    }
  }

  /** The budget holds thousands of ordinary keys, so it is enough to start over beyond it. */
  private synchronized void cacheMainKey(long definitionKey, Optional<Expression> mainKey) {
    long sizeBytes =
        KEY_OVERHEAD_BYTES
            + (long) KEY_BYTES_PER_CHARACTER * mainKey.map(key -> key.getText().length()).orElse(0);
    if (cachedKeyBytes + sizeBytes > MAX_CACHED_KEY_BYTES) {
      mainKeyByDefinitionKey.clear();
      cachedKeyBytes = 0;
    }
    mainKeyByDefinitionKey.put(definitionKey, mainKey);
    cachedKeyBytes += sizeBytes;
  }
}
