package io.tierflow.gateway.core;

import io.tierflow.bpmn.InvalidModelException;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.Expression;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.json.InvalidJsonException;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.CreateInstance;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.ProcessDefinition;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Resource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the slot of a new instance: that of its main correlation key, so that its messages need
 * one commit. Thread-safe.
 */
public final class InstancePlacement {
  private final ProcessCache processCache;
  private final Map<Long, Optional<Expression>> mainKeyByDefinitionKey = new ConcurrentHashMap<>();
  private volatile DefinitionIndex index = new DefinitionIndex(List.of());

  public InstancePlacement(ProcessCache processCache) {
    this.processCache = processCache;
  }

  /** Returns whether {@link #createRequest} would compile a model, which takes milliseconds. */
  public boolean needsCompilation(
      CreateInstance creation, @Nullable String idempotencyKey, Metadata metadata) {
    Definition definition = findDefinition(creation, idempotencyKey, metadata);
    return definition != null
        && !mainKeyByDefinitionKey.containsKey(definition.process().getDefinitionKey());
  }

  /**
   * Returns the request with its slot and, given {@code idempotencyKey}, its request id.
   *
   * <p>All attempts with one idempotency key must reach one slot, through any gateway and at any
   * time. They are therefore placed by version 1 of the process, and the result is null while
   * {@code metadata} lacks the process.
   */
  public @Nullable Request createRequest(
      CreateInstance creation,
      @Nullable String idempotencyKey,
      Metadata metadata,
      RandomGenerator random) {
    Definition definition = findDefinition(creation, idempotencyKey, metadata);
    if (definition == null && idempotencyKey != null) {
      return null;
    }
    String mainKey = definition == null ? null : evaluateMainKey(definition, creation);
    Request.Builder request = Request.newBuilder().setCreateInstance(creation);
    if (mainKey != null) {
      request.setSlot(Slots.getSlotOfCorrelationKey(mainKey));
      request.getCreateInstanceBuilder().setPlacementKey(mainKey);
    } else if (idempotencyKey != null) {
      request.setSlot(Slots.getSlotOfCorrelationKey(idempotencyKey));
    } else {
      request.setSlot(random.nextInt(Slots.COUNT));
    }
    return IdempotencyKeys.applyKey(request.build(), idempotencyKey);
  }

  private @Nullable Definition findDefinition(
      CreateInstance creation, @Nullable String idempotencyKey, Metadata metadata) {
    DefinitionIndex current = index;
    if (current.deploymentCount < metadata.getDeploymentsCount()) {
      current = new DefinitionIndex(metadata.getDeploymentsList());
      index = current;
    }
    String processId = creation.getProcessId();
    if (creation.getDefinitionKey() != 0) {
      Definition definition = current.byKey.get(creation.getDefinitionKey());
      if (definition == null || idempotencyKey == null) {
        return definition;
      }
      processId = definition.process().getProcessId();
    }
    TreeMap<Integer, Definition> versions = current.byProcessId.get(processId);
    if (versions == null) {
      return null;
    }
    if (idempotencyKey != null) {
      return versions.get(1);
    }
    return versions.getOrDefault(creation.getVersion(), versions.lastEntry().getValue());
  }

  /** Returns null if the process has no main key, or if the start variables do not determine it. */
  private @Nullable String evaluateMainKey(Definition definition, CreateInstance creation) {
    Optional<Expression> expression =
        mainKeyByDefinitionKey.get(definition.process().getDefinitionKey());
    if (expression == null) {
      expression = compileMainKey(definition);
      mainKeyByDefinitionKey.put(definition.process().getDefinitionKey(), expression);
    }
    // A constant key would put every instance of the process in one slot.
    if (expression.isEmpty() || expression.get().getVariableNames().isEmpty()) {
      return null;
    }
    try {
      List<JsonVariable> variables =
          JsonDocuments.splitObject(creation.getVariables().toByteArray());
      // A fixed time keeps the result the same for all attempts.
      return expression.get().evaluateCorrelationKey(VariableLookup.of(variables), 0);
    } catch (InvalidJsonException | EvaluationException e) {
      return null;
    }
  }

  private Optional<Expression> compileMainKey(Definition definition) {
    Resource resource = definition.resource();
    try {
      return processCache
          .getOrCompileDeployed(
              resource.getName(),
              resource.getContent().toByteArray(),
              resource.getIndexTables().toByteArray())
          .stream()
          .filter(process -> process.getId().equals(definition.process().getProcessId()))
          .findFirst()
          .map(ExecutableProcess::getMainCorrelationKey);
    } catch (InvalidModelException e) {
      // The partition reports the invalid model to the client.
      return Optional.empty();
    }
  }

  private record Definition(ProcessDefinition process, Resource resource) {}

  /** The definitions of a prefix of the deployments. Never modified after construction. */
  private static final class DefinitionIndex {
    final int deploymentCount;
    final Map<Long, Definition> byKey = new HashMap<>();
    final Map<String, TreeMap<Integer, Definition>> byProcessId = new HashMap<>();

    DefinitionIndex(List<Deployment> deployments) {
      deploymentCount = deployments.size();
      for (Deployment deployment : deployments) {
        for (Resource resource : deployment.getResourcesList()) {
          for (ProcessDefinition process : resource.getProcessesList()) {
            Definition definition = new Definition(process, resource);
            byKey.putIfAbsent(process.getDefinitionKey(), definition);
            byProcessId
                .computeIfAbsent(process.getProcessId(), processId -> new TreeMap<>())
                .putIfAbsent(process.getVersion(), definition);
          }
        }
      }
    }
  }
}
