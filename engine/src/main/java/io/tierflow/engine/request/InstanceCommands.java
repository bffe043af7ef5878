package io.tierflow.engine.request;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.expression.LimitExceededException;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.model.Listener;
import io.tierflow.engine.api.GatewayId;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.definition.Definition;
import io.tierflow.engine.definition.Definitions;
import io.tierflow.engine.execution.MessageContext;
import io.tierflow.engine.execution.flow.Incidents;
import io.tierflow.engine.execution.flow.Lifecycle;
import io.tierflow.engine.execution.flow.ListenerVariables;
import io.tierflow.engine.execution.message.MainKeys;
import io.tierflow.engine.hold.GatewayCall;
import io.tierflow.engine.hold.HeldAnswers;
import io.tierflow.engine.query.Rejection;
import io.tierflow.engine.repair.AtomicChange;
import io.tierflow.engine.repair.ModificationRun;
import io.tierflow.engine.schema.IncidentRecord;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.protocol.event.Operation;
import io.tierflow.protocol.schema.AwaitResult;
import io.tierflow.protocol.schema.CancelInstance;
import io.tierflow.protocol.schema.CreateInstance;
import io.tierflow.protocol.schema.ResolveIncident;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.SetVariables;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The commands that create or change a process instance, other than those of job workers. */
final class InstanceCommands {
  private static final String INSTANCE = "process instance";

  private final MessageContext execution;

  InstanceCommands(MessageContext execution) {
    this.execution = execution;
  }

  Response createInstance(CreateInstance command, boolean hasIdempotencyKey) throws Rejection {
    Definition definition = getDefinition(command);
    if (definition.process().getNoneStartEvent() == null
        && command.getStartElementIdsCount() == 0) {
      throw Rejection.createInvalidState(
          "create an instance of",
          "process definition",
          definition.getKey(),
          "it has no none start event");
    }
    Instance instance =
        command.getStartElementIdsCount() == 0
            ? startInstance(command, definition)
            : startAtElements(command, definition);
    Element root = instance.getRoot();
    execution.runUntilIdle();
    if (command.getStoreResult() && !root.isLive()) {
      return requireNonNull(execution.getLifecycle().findResult(root.getKey()));
    }
    if (command.getStoreResult() && hasIdempotencyKey) {
      instance.editAttributes().setHasIdempotentResult(true);
    }
    return Response.newBuilder()
        .setKey(root.getKey())
        .setInstance(Lifecycle.describeProcess(root))
        .build();
  }

  /** Returns the stored response of a creation, or a rejection if no result can follow it. */
  Response checkResultIsStored(Response creation) {
    long key = creation.getKey();
    if (creation.getStatus() != Response.Status.OK
        || creation.getInstance().getCompleted()
        || isResultPending(key)
        || execution.getLifecycle().findResult(key) != null) {
      return creation;
    }
    return new Rejection(
            Response.Status.ALREADY_EXISTS,
            "An earlier call with this idempotency-key created process instance %d, whose result is not stored"
                .formatted(key))
        .toResponse();
  }

  /** A terminated task stores the outcome only when it is removed. */
  private boolean isTransitionPending(AwaitResult command) {
    Instance instance = execution.getState().findInstanceOfKey(command.getInstanceKey());
    Element task = instance == null ? null : instance.findElement(command.getInstanceKey());
    return task != null
        && task.getDetails().getTaskTransition().getPendingKey() == command.getPendingKey();
  }

  private boolean isResultPending(long instanceKey) {
    Instance instance = execution.getState().findInstanceOfKey(instanceKey);
    return instance != null
        && instance.getKey() == instanceKey
        && instance.getAttributes().getStoreResult();
  }

  /** Returns null if the call now waits for the instance to end, or for task listeners. */
  @Nullable Response awaitResult(GatewayId gateway, long callId, AwaitResult command)
      throws Rejection {
    long key = command.getPendingKey() == 0 ? command.getInstanceKey() : command.getPendingKey();
    if (!(command.getPendingKey() == 0 ? isResultPending(key) : isTransitionPending(command))) {
      Response result = execution.getLifecycle().findResult(key);
      if (result == null) {
        throw Rejection.createNotFound("await the result of", INSTANCE, key);
      }
      return result;
    }
    HeldAnswers results = execution.getServices().holds().getResults();
    if (results.isFull()) {
      throw new Rejection(Response.Status.OVERLOADED, "Too many calls wait for a result");
    }
    GatewayCall call = new GatewayCall(gateway, callId);
    execution.getTransaction().runAfterSuccess(() -> results.awaitOutcome(call, key));
    return null;
  }

  Response cancelInstance(CancelInstance command) throws Rejection {
    long key = command.getInstanceKey();
    Element process = execution.getState().findLiveElement(key);
    if (process == null || !process.isProcess()) {
      throw Rejection.createNotFound("cancel", INSTANCE, key);
    }
    if (!process.isRoot()) {
      throw Rejection.createInvalidState(
          "cancel",
          INSTANCE,
          key,
          "a call activity created it. Cancel the root instance '"
              + process.getInstance().getKey()
              + "' instead");
    }
    execution.getEventRecorder().recordOperation(process, Operation.Type.CANCELLATION);
    execution.getInterpreter().terminateElement(process);
    return Response.getDefaultInstance();
  }

  Response setVariables(SetVariables command, boolean hasIdempotencyKey) throws Rejection {
    Element element = execution.getState().findLiveElement(command.getElementInstanceKey());
    if (element == null) {
      throw Rejection.createNotFound(
          "update the variables of", "element instance", command.getElementInstanceKey());
    }
    Element child = element.findLastLiveChild();
    Element listener = child != null && child.getNode() instanceof Listener ? child : null;
    // The task cannot begin an update until the incident that this corrects is resolved.
    boolean isCorrection = listener != null && listener.hasIncident();
    if (element.getDetails().getUserTask()
        && !isCorrection
        && element.getNode().findListener(Listener.Event.UPDATING) != null) {
      return new UserTaskCommands(execution, hasIdempotencyKey).updateVariables(element, command);
    }
    try {
      List<JsonVariable> variables = Records.splitVariables(command.getVariables());
      element.getVariables().updateVariables(variables, command.getLocal());
      if (listener != null) {
        ListenerVariables.replaceHidingValues(listener, variables);
      }
    } catch (LimitExceededException e) {
      throw new Rejection(Response.Status.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
    }
    execution.getInterpreter().resumeJoins(element);
    return Response.newBuilder().setKey(execution.getTransaction().generateKey()).build();
  }

  Response resolveIncident(ResolveIncident command) throws Rejection {
    long key = command.getIncidentKey();
    IncidentRecord incident = execution.getIncidents().findIncident(key);
    Element shown =
        incident == null
            ? null
            : execution.getState().findLiveElement(incident.getView().getElementInstanceKey());
    Element element = shown == null ? null : shown.findIncidentHolder(key);
    if (element == null) {
      throw Rejection.createNotFound("resolve", "incident", key);
    }
    if (Incidents.hasFailedJob(element) && element.getDetails().getJob().getRetries() <= 0) {
      throw Rejection.createInvalidState(
          "resolve",
          "incident",
          key,
          "the job with key '"
              + element.getKey()
              + "' has no retries left. Update its retries first");
    }
    execution.getEventRecorder().recordOperation(element, Operation.Type.INCIDENT_RESOLUTION);
    execution.getIncidents().resolveIncident(element);
    return Response.getDefaultInstance();
  }

  private Instance startInstance(CreateInstance command, Definition definition) {
    MainKeys mainKeys = new MainKeys(execution);
    boolean isPlacedByOtherVersion =
        command.hasPlacementDefinitionKey()
            && command.getPlacementDefinitionKey() != definition.getKey();
    String placementKey =
        isPlacedByOtherVersion
            ? mainKeys.evaluateKey(definition, command.getVariables())
            : command.getPlacementKey();
    boolean isPlaced = execution.getState().ownsCorrelationKey(placementKey);
    Instance instance =
        execution
            .getLifecycle()
            .startInstance(definition, 0, isPlaced ? placementKey : "", ByteString.EMPTY);
    instance
        .editAttributes()
        .setStoreResult(command.getStoreResult())
        .addAllResultVariables(command.getFetchVariablesList())
        .setBusinessId(command.getBusinessId())
        .addAllTags(command.getTagsList());
    mainKeys.registerInstance(instance, placementKey);
    instance.getRoot().getVariables().setLocal(Records.splitVariables(command.getVariables()));
    return instance;
  }

  private Instance startAtElements(CreateInstance command, Definition definition) throws Rejection {
    return AtomicChange.runChange(
        execution,
        "Expected to create an instance of process '" + definition.getProcessId() + "'",
        () -> {
          Instance instance = startInstance(command, definition);
          new ModificationRun(execution, instance.getRoot())
              .startAtElements(command.getStartElementIdsList());
          return instance;
        });
  }

  private Definition getDefinition(CreateInstance command) throws Rejection {
    Definitions definitions = execution.getState().getDefinitions();
    Definition definition;
    String selector = "process ID '" + command.getProcessId() + "'";
    if (command.getDefinitionKey() != 0) {
      definition = definitions.findUndeletedByKey(command.getDefinitionKey());
      selector = "key '" + command.getDefinitionKey() + "'";
    } else if (command.getVersion() > 0) {
      definition = definitions.findByVersion(command.getProcessId(), command.getVersion());
      selector += " and version '" + command.getVersion() + "'";
    } else {
      definition = definitions.findLatest(command.getProcessId());
    }
    if (definition == null) {
      throw new Rejection(
          Response.Status.NOT_FOUND,
          "Expected to find process definition with " + selector + ", but none found");
    }
    return definition;
  }
}
