package io.tierflow.engine.query;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.expression.LimitExceededException;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.flow.Incidents;
import io.tierflow.engine.execution.flow.Lifecycle;
import io.tierflow.engine.execution.flow.UserTasks;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.instance.VariableSelection;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.engine.state.message.Mailbox;
import io.tierflow.engine.state.message.StartLock;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.ConfirmHit;
import io.tierflow.protocol.schema.GetInstance;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.UserTaskProperties;
import java.util.List;

/** Describes a running instance with its variables, and a bounded number of its elements. */
public final class InstanceQuery {
  private static final int MAX_ELEMENT_COUNT = 200;

  private final FlowContext execution;
  private int variableBytes;
  private int maxBytes;
  private boolean exceedsMaxBytes;
  private boolean omitsVariables;

  public InstanceQuery(FlowContext execution) {
    this.execution = execution;
  }

  public Response getInstance(GetInstance query) throws Rejection {
    Element process = execution.getState().findLiveElement(query.getInstanceKey());
    if (process == null || !process.isProcess()) {
      throw Rejection.createNotFound("get", "process instance", query.getInstanceKey());
    }
    maxBytes = query.getMaxBytes();
    omitsVariables = false;
    return Response.newBuilder()
        .setKey(process.getKey())
        .setInstance(describeWithinMaximum(process))
        .build();
  }

  private InstanceView describeWithinMaximum(Element process) {
    InstanceView.Builder builder =
        Lifecycle.describeProcess(process).setVariables(joinLocalVariables(process));
    addIncident(builder, process);
    addChildren(builder, process);
    if (!process.isRoot()) {
      process.getParent().indexKey();
    }
    InstanceView view =
        builder
            .setMayOmitElements(builder.getActiveElementsCount() == MAX_ELEMENT_COUNT)
            .setOmitsVariables(omitsVariables)
            .setProcessName(process.getDefinition().process().getName())
            .setVersionTag(process.getDefinition().process().getVersionTag())
            .setRootInstanceKey(process.getInstance().getKey())
            .setParentElementInstanceKey(process.isRoot() ? 0 : process.getParent().getKey())
            .build();
    return maxBytes != 0 && (exceedsMaxBytes || view.getSerializedSize() > maxBytes)
        ? InstanceView.newBuilder().setExceedsMaxBytes(true).build()
        : view;
  }

  /** A called instance is listed as an element, and its own elements are not. */
  private void addChildren(InstanceView.Builder view, Element scope) {
    for (Element child :
        scope.listLiveChildren(MAX_ELEMENT_COUNT - view.getActiveElementsCount())) {
      if (view.getActiveElementsCount() == MAX_ELEMENT_COUNT || exceedsMaxBytes) {
        return;
      }
      child.indexKey();
      view.addActiveElementsBuilder()
          .setElementInstanceKey(child.getKey())
          .setElementId(child.getNode().getId())
          .setElementType(child.getNode().getTypeName())
          .setLocalVariables(child.isProcess() ? ByteString.EMPTY : joinLocalVariables(child))
          .setJobKey(child.getDetails().hasJob() ? child.getKey() : 0);
      addIncident(view, child);
      if (!child.isProcess()) {
        addChildren(view, child);
      }
    }
  }

  private void addIncident(InstanceView.Builder view, Element element) {
    long incidentKey = element.getDetails().getIncidentKey();
    if (incidentKey != 0) {
      view.addIncidents(
          Incidents.describeIncident(
              requireNonNull(execution.getIncidents().findIncident(incidentKey))));
    }
  }

  /** Omits the variables that would make the response exceed the payload limit. */
  private ByteString joinLocalVariables(Element element) {
    VariableSelection selection = element.getVariables().selectLocal();
    int variableCount = selection.getVariableCount();
    try {
      List<JsonVariable> loaded =
          maxBytes == 0
              ? selection.loadFitting(Limits.MAX_PAYLOAD_BYTES - variableBytes)
              : selection.loadAll(maxBytes - variableBytes);
      omitsVariables |= loaded.size() < variableCount;
      ByteString variables = Records.joinVariables(loaded);
      variableBytes += variables.size();
      return variables;
    } catch (LimitExceededException e) {
      exceedsMaxBytes = true;
      return ByteString.EMPTY;
    }
  }

  public Response confirmHit(ConfirmHit hit) throws Rejection {
    if (hit.getReadsAttributes()) {
      return readAttributes(hit.getKey());
    }
    Element element = execution.getState().findLiveElement(hit.getKey());
    if (element == null
        || (hit.hasCorrelationKey() && !hasCorrelationKey(element, hit))
        || (hit.getIncidentKey() != 0
            && element.findIncidentHolder(hit.getIncidentKey()) == null)) {
      throw Rejection.createNotFound("confirm", "element instance", hit.getKey());
    }
    return Response.getDefaultInstance();
  }

  /**
   * The instance may be unsettled, so the response must not depend on whether the task is live.
   * {@code taskKey} resolves until the step that ends the task is settled.
   */
  private Response readAttributes(long taskKey) throws Rejection {
    Instance instance = execution.getState().findInstanceOfKey(taskKey);
    UserTaskProperties properties =
        instance == null
            ? null
            : UserTasks.restoreProperties(execution.getState(), instance, taskKey);
    if (instance == null || properties == null) {
      throw Rejection.createNotFound("confirm", "element instance", taskKey);
    }
    Response.Builder response = Response.newBuilder().setUserTaskProperties(properties);
    response
        .getInstanceBuilder()
        .setRootInstanceKey(instance.getKey())
        .addAllTags(instance.getAttributes().getTagsList());
    return response.build();
  }

  /** Such an instance is a hit to confirm only if it becomes the holder after the search. */
  private boolean isNamedByStartLock(Element root) {
    Mailbox mailbox = execution.getState().getMailbox(root.getInstance().getPlacementKey());
    StartLock lock = mailbox.findStartLock(root.getMessageProcessId());
    return lock != null
        && (lock.getHolderKey() == root.getKey()
            || (lock.isInTransition() && root.getInstance().getAttributes().getHoldsStartLock()));
  }

  /** The process may have replaced the subscriptions of the hit by others with the same key. */
  private boolean hasCorrelationKey(Element process, ConfirmHit hit) {
    Instance instance = process.getInstance();
    if (process.isRoot() && instance.getPlacementKey().equals(hit.getCorrelationKey())) {
      return !isNamedByStartLock(process);
    }
    // Reading a spilled subscription adds it to the loaded ones.
    hit.getSubscriptionKeysList().forEach(instance::findSubscription);
    return instance.getLoadedSubscriptions().stream()
        .filter(subscription -> subscription.getCorrelationKey().equals(hit.getCorrelationKey()))
        .filter(subscription -> !Channel.isAnnouncement(subscription.getName()))
        .map(subscription -> requireNonNull(instance.findElement(subscription.getElementKey())))
        .anyMatch(owner -> owner.isLive() && owner.getProcess().equals(process));
  }
}
