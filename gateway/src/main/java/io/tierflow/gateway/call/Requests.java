package io.tierflow.gateway.call;

import io.tierflow.gateway.placement.InstancePlacement;
import io.tierflow.protocol.Batches;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.CreateInstance;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.RequestOrBuilder;

/** Addresses commands to slots. Thread-safe. */
public final class Requests {
  private static final int LIST_ITEM_OVERHEAD_BYTES = 64;

  private Requests() {}

  /** Returns what a budget charges for {@code request}, besides a fixed overhead per call. */
  public static int estimateHeapBytes(Request request) {
    return request.getSerializedSize()
        + estimateListOverheadBytes(request.getCreateInstance())
        + LIST_ITEM_OVERHEAD_BYTES * request.getMigrateInstance().getPlan().getMappingsCount();
  }

  /** Returns the memory that the items of lists need beyond their serialized size. */
  public static int estimateListOverheadBytes(CreateInstance creation) {
    return LIST_ITEM_OVERHEAD_BYTES
        * (creation.getFetchVariablesCount()
            + creation.getTagsCount()
            + creation.getStartElementIdsCount());
  }

  /** Sets the slot that the command belongs to. {@link InstancePlacement} addresses creations. */
  public static Request addressToSlot(Request.Builder request) {
    int slot =
        switch (request.getCommandCase()) {
          case PUBLISH_MESSAGE ->
              Slots.getSlotOfCorrelationKey(request.getPublishMessage().getCorrelationKey());
          case FIND_INSTANCES ->
              Slots.getSlotOfCorrelationKey(request.getFindInstances().getCorrelationKey());
          case LIST_MESSAGES ->
              Slots.getSlotOfCorrelationKey(request.getListMessages().getCorrelationKey());
          case BROADCAST_SIGNAL ->
              Slots.getSlotOfCorrelationKey(request.getBroadcastSignal().getName());
          case GET_DEPLOYMENT_SEQUENCE, QUERY_BATCH -> request.getSlot();
          case CHANGE_BATCH -> Batches.HOME_SLOT;
          default -> Keys.getSlot(getTargetKey(request));
        };
    return request.setSlot(slot).build();
  }

  /**
   * Returns whether a client may send {@code request} again after it has timed out, although it may
   * have been applied. Some clients do so by themselves.
   */
  public static boolean isSafeToRepeat(RequestOrBuilder request, long timeoutMillis) {
    return request.getRequestId().getClientSupplied()
        || switch (request.getCommandCase()) {
          // These end their target, or set absolute values of a job.
          case COMPLETE_JOB,
              FAIL_JOB,
              THROW_ERROR,
              UPDATE_JOB,
              CANCEL_INSTANCE,
              RESOLVE_INCIDENT,
              COMPLETE_USER_TASK ->
              true;
          // The id is known only during the TTL, which must outlast this call and its repeat.
          case PUBLISH_MESSAGE ->
              !request.getPublishMessage().getMessageId().isEmpty()
                  && request.getPublishMessage().getTimeToLiveMillis() > 2 * timeoutMillis;
          // A repeated update of variables could undo what the process has written since.
          default -> false;
        };
  }

  public static long getTargetKey(RequestOrBuilder request) {
    return switch (request.getCommandCase()) {
      case COMPLETE_JOB -> request.getCompleteJob().getJobKey();
      case FAIL_JOB -> request.getFailJob().getJobKey();
      case THROW_ERROR -> request.getThrowError().getJobKey();
      case UPDATE_JOB -> request.getUpdateJob().getJobKey();
      case RETURN_JOB -> request.getReturnJob().getJobKey();
      case AWAIT_RESULT -> request.getAwaitResult().getInstanceKey();
      case CANCEL_INSTANCE -> request.getCancelInstance().getInstanceKey();
      case MODIFY_INSTANCE -> request.getModifyInstance().getInstanceKey();
      case MIGRATE_INSTANCE -> request.getMigrateInstance().getInstanceKey();
      case GET_INSTANCE -> request.getGetInstance().getInstanceKey();
      case SET_VARIABLES -> request.getSetVariables().getElementInstanceKey();
      case RESOLVE_INCIDENT -> request.getResolveIncident().getIncidentKey();
      case COMPLETE_USER_TASK -> request.getCompleteUserTask().getUserTaskKey();
      case UPDATE_USER_TASK -> request.getUpdateUserTask().getUserTaskKey();
      case GET_USER_TASK -> request.getGetUserTask().getUserTaskKey();
      case CONFIRM_HIT -> request.getConfirmHit().getKey();
      case LIST_INCIDENTS -> request.getListIncidents().getStartKey();
      case LIST_USER_TASKS -> request.getListUserTasks().getStartKey();
      default ->
          throw new IllegalArgumentException(request.getCommandCase() + " has no target key");
    };
  }
}
