package io.tierflow.engine.execution.flow;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.expression.LimitExceededException;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.definition.Definition;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.hold.HeldAnswers;
import io.tierflow.engine.schema.InstanceAttributes;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.Response;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts and ends root instances. */
public final class Lifecycle {
  private final FlowContext execution;

  public Lifecycle(FlowContext execution) {
    this.execution = execution;
  }

  /**
   * Creates an instance and schedules its activation.
   *
   * @param eventIndex the start event, or 0 for the one without a trigger
   * @param placementKey a correlation key of this slot, or the empty string
   * @param eventVariables the variables of the start event's message or signal
   */
  public Instance startInstance(
      Definition definition, int eventIndex, String placementKey, ByteString eventVariables) {
    Instance instance = execution.getState().createInstance(definition, placementKey);

    Element root = instance.getRoot();
    execution.getEventRecorder().recordActivation(root);
    root.editDetails().setStartEventIndex(eventIndex).setStartVariables(eventVariables);
    execution.getState().getBudget().chargeBytes(eventVariables.size());
    execution.getInterpreter().scheduleElement(root);
    return instance;
  }

  /** Returns the attributes of a root or called process, without variables and elements. */
  public static InstanceView.Builder describeProcess(Element process) {
    InstanceAttributes.Builder instance = process.getInstance().editAttributes();
    return InstanceView.newBuilder()
        .setInstanceKey(process.getKey())
        .setDefinition(process.getDefinition().metadata())
        .setStartTimeMillis(process.getDetails().getStartTimeMillis())
        .setParentInstanceKey(process.isRoot() ? 0 : process.getParent().getProcess().getKey())
        .setBusinessId(instance.getBusinessId())
        .addAllTags(instance.getTagsList());
  }

  /** Returns the stored outcome of an instance that was created with {@code store_result}. */
  public @Nullable Response findResult(long instanceKey) {
    ByteString key = execution.getState().startKey(RecordKind.RESULT).addLong(instanceKey).build();
    return execution.getState().readRecord(key, Response.parser());
  }

  /** Publishes the end of the instance, whose records may remain for a while. Idempotent. */
  void endInstance(Element root, boolean isCompleted) {
    Instance instance = root.getInstance();
    if (instance.getAttributes().getHoldsStartLock()) {
      execution.releaseStartLock(instance, root.getMessageProcessId());
    }
    execution.getServices().requestRecords().moveCompletions(execution, instance);
    boolean storesResult = instance.getAttributes().getStoreResult();
    instance.editAttributes().clearHoldsStartLock().clearStoreResult();
    if (!storesResult) {
      return;
    }
    long key = root.getKey();
    Response result = isCompleted ? createResult(root) : createCancellation(key);
    Results.putResult(execution, key, result, instance.getAttributes().getHasIdempotentResult());
    HeldAnswers results = execution.getServices().holds().getResults();
    execution.getTransaction().runAfterSuccess(() -> results.releaseOutcome(key, result));
  }

  private static Response createResult(Element root) {
    List<String> names = root.getInstance().getAttributes().getResultVariablesList();
    InstanceView.Builder view = describeProcess(root).setCompleted(true);
    try {
      view.setVariables(
          Records.joinVariables(
              root.getVariables().selectVisible(names).loadAll(Limits.MAX_RETURNED_BYTES)));
    } catch (LimitExceededException e) {
      view.setResultOmissionCause(String.valueOf(e.getMessage()));
    }
    return Response.newBuilder().setKey(root.getKey()).setInstance(view).build();
  }

  private static Response createCancellation(long instanceKey) {
    return Response.newBuilder()
        .setStatus(Response.Status.NOT_FOUND)
        .setKey(instanceKey)
        .setErrorMessage("Process instance " + instanceKey + " was cancelled before it completed")
        .build();
  }
}
