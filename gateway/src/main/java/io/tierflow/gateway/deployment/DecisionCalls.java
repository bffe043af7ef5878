package io.tierflow.gateway.deployment;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.EvaluateDecisionRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.EvaluateDecisionResponse;
import io.tierflow.bpmn.CompiledDecisions;
import io.tierflow.bpmn.InvalidModelException;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.bpmn.decision.DecisionResult;
import io.tierflow.bpmn.expression.Expression;
import io.tierflow.bpmn.expression.LimitExceededException;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.gateway.api.CallOptions;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.deployment.ResourceReads.Read;
import io.tierflow.gateway.deployment.ResourceReads.ReadFailure;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.protocol.DeployedDefinition;
import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.schema.BindingSelector;
import io.tierflow.protocol.schema.Resource;
import io.tierflow.protocol.schema.ResourceDefinition.Kind;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates decisions for clients, on the node that received the call. An evaluation that proves
 * costly starts again on other threads, so that it delays no cheap one, and decisions take turns
 * there. Nothing is stored.
 */
public final class DecisionCalls {
  private static final int CORES_PER_THREAD = 4;
  private static final long IDLE_THREAD_SECONDS = 10;

  private final ResourceReads reads;
  private final ProcessCache processCache;
  private final Executor cheapPool = createPool("decision-");
  private final RoundRobinQueue costlyQueue = new RoundRobinQueue(createPool("costly-decision-"));

  /** The other half stays available to cheap evaluations and forms. */
  private final Semaphore freeCostlyBytes = new Semaphore(ResourceReads.MAX_PENDING_BYTES / 2);

  /** Saves reading and hashing the resource for as long as {@link #processCache} holds it. */
  private final Cache<Long, CompiledDecisions> compiledByResourceKey =
      CacheBuilder.newBuilder().weakValues().build();

  public DecisionCalls(ResourceReads reads, ProcessCache processCache) {
    this.reads = reads;
    this.processCache = processCache;
  }

  /**
   * Call on an I/O thread; the callbacks run on the same thread. A decision that fails gives a
   * response, and an unknown one NOT_FOUND. Throws InvalidRequestException.
   */
  public void evaluateDecision(
      EvaluateDecisionRequest request,
      CallOptions options,
      Consumer<EvaluateDecisionResponse> callback,
      Consumer<CallResult> onFailure) {
    Checks.checkTenant(request.getTenantId());
    Checks.requireCondition(
        request.getDecisionId().isEmpty() == (request.getDecisionKey() > 0),
        "Exactly one of the decision's id and key must be set");
    Evaluation evaluation =
        new Evaluation(
            Checks.checkLength("The decision's id", request.getDecisionId()),
            request.getDecisionKey(),
            Checks.checkVariables(request.getVariablesBytes()),
            callback);
    reads.startRead(
        request.getSerializedSize(), 0, options, onFailure, cheapPool, evaluation::attemptCheaply);
  }

  /** Its threads end when they are idle, so it needs no shutdown. */
  private static Executor createPool(String namePrefix) {
    int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_THREAD);
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_THREAD_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** One call. While it waits in a queue, it references no compiled resource. */
  private final class Evaluation {
    private final String decisionId;
    private final long decisionKey;
    private final ByteString variables;
    private final Consumer<EvaluateDecisionResponse> callback;

    Evaluation(
        String decisionId,
        long decisionKey,
        ByteString variables,
        Consumer<EvaluateDecisionResponse> callback) {
      this.decisionId = decisionId;
      this.decisionKey = decisionKey;
      this.variables = variables;
      this.callback = callback;
    }

    void attemptCheaply(Read read) throws ReadFailure {
      DeployedDefinition definition = findDefinition(read.sequence);
      CompiledDecisions compiled = compiledByResourceKey.getIfPresent(getResourceKey(definition));
      if (compiled == null) {
        read.continueOn(
            reads.loader,
            _ -> {
              loadResource(definition);
              read.continueOn(cheapPool, this::attemptCheaply);
            });
        return;
      }
      RequestVariables trial = new RequestVariables(variables, Expression.MAX_TRIAL_COST);
      DecisionResult result = computeResult(read, definition, compiled, trial);
      if (trial.remainingCost >= 0) {
        sendResult(read, definition, result);
      } else {
        repeatCostly(read, definition);
      }
    }

    private void repeatCostly(Read read, DeployedDefinition definition) throws ReadFailure {
      if (!freeCostlyBytes.tryAcquire(read.sizeBytes)) {
        throw new ReadFailure(
            Outcome.OVERLOADED,
            "Too many costly evaluations are waiting on this node; retry later");
      }
      read.continueOn(
          task ->
              costlyQueue.submitTask(
                  definition.getKey(),
                  () -> {
                    freeCostlyBytes.release(read.sizeBytes);
                    task.run();
                  }),
          _ -> {
            RequestVariables lookup = new RequestVariables(variables, Long.MAX_VALUE);
            sendResult(
                read,
                definition,
                computeResult(read, definition, loadResource(definition), lookup));
          });
    }

    private DeployedDefinition findDefinition(long sequence) throws ReadFailure {
      DeployedDefinition definition =
          decisionId.isEmpty()
              ? reads.catalog.findByKey(decisionKey)
              : reads.catalog.findSelected(
                  BindingSelector.newBuilder().setKind(Kind.DECISION).setId(decisionId).build(),
                  sequence);
      if (definition == null
          || definition.getKind() != Kind.DECISION
          || !definition.existsAt(sequence)) {
        throw new ReadFailure(
            Outcome.NOT_FOUND,
            decisionId.isEmpty()
                ? "No decision has the key " + decisionKey
                : "No decision has the id '" + decisionId + "'");
      }
      return definition;
    }

    private static DecisionResult computeResult(
        Read read,
        DeployedDefinition definition,
        CompiledDecisions compiled,
        VariableLookup lookup) {
      compiled.markUsed();
      return compiled
          .getGraph()
          .getDecision(definition.getId())
          .traceEvaluation(lookup, read.nowMillis);
    }

    private void sendResult(Read read, DeployedDefinition definition, DecisionResult result) {
      EvaluateDecisionResponse response = DecisionResponses.describeEvaluation(definition, result);
      read.sendReply(response.getSerializedSize(), () -> callback.accept(response));
    }
  }

  private CompiledDecisions loadResource(DeployedDefinition definition)
      throws ReadFailure, InvalidModelException {
    CompiledDecisions compiled = compiledByResourceKey.getIfPresent(getResourceKey(definition));
    if (compiled == null) {
      Resource resource = reads.readResource(definition);
      compiled =
          processCache.getOrCompileDecisions(
              resource.getName(), resource.getContent().toByteArray());
      compiledByResourceKey.put(getResourceKey(definition), compiled);
    }
    return compiled;
  }

  private static long getResourceKey(DeployedDefinition definition) {
    return Deployments.getResourceKey(definition.getResource());
  }

  private static final class RequestVariables implements VariableLookup {
    private final Map<String, byte[]> valuesByName = new HashMap<>();

    /** Negative once the evaluation has been aborted. */
    long remainingCost;

    RequestVariables(ByteString document, long maxCost) {
      remainingCost = maxCost;
      JsonDocuments.splitValidObject(document.toByteArray())
          .forEach(variable -> valuesByName.put(variable.name(), variable.value()));
    }

    @Override
    public byte @Nullable [] getVariable(String name) {
      return valuesByName.get(name);
    }

    @Override
    public void chargeCost(long cost) {
      remainingCost -= cost;
      if (remainingCost < 0) {
        throw new LimitExceededException("it is too costly for this thread");
      }
    }
  }
}
