package io.tierflow.gateway.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.protocol.Batches;
import io.tierflow.protocol.schema.BatchAnswer;
import io.tierflow.protocol.schema.BatchItem;
import io.tierflow.protocol.schema.BatchQuery;
import io.tierflow.protocol.schema.BatchView;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The JSON forms of batch operations and their items. */
public final class BatchViews {
  private static final Pattern CURSOR = Pattern.compile("([01])-(\\d+)");

  private BatchViews() {}

  public static ObjectNode describeCreation(BatchView batch) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("batchOperationKey", Long.toString(batch.getBatchKey()))
        .put("batchOperationType", batch.getType().name());
  }

  /** No list of items exists beforehand, so the total is an estimate until the batch has ended. */
  public static ObjectNode describeBatch(BatchView batch) {
    long doneCount = batch.getCompletedCount() + batch.getFailedCount();
    double progress = (double) batch.getFinishedSlotCount() / batch.getSlotCount();
    boolean hasEnded = Batches.hasEnded(batch);
    ObjectNode view =
        describeCreation(batch)
            .put("state", batch.getState().name())
            .put("startDate", RestViews.formatTime(batch.getStartTimeMillis()))
            .put("endDate", hasEnded ? RestViews.formatTime(batch.getEndTimeMillis()) : null)
            .putNull("actorType")
            .putNull("actorId")
            .put(
                "operationsTotalCount",
                hasEnded || progress == 0
                    ? doneCount
                    : Math.min(Integer.MAX_VALUE, Math.round((double) doneCount / progress)))
            .put("operationsCompletedCount", batch.getCompletedCount())
            .put("operationsFailedCount", batch.getFailedCount())
            .put("dryRun", batch.getIsDryRun())
            .put("progress", progress)
            .put(
                "targetProcessDefinitionKey",
                batch.getTargetDefinitionKey() == 0
                    ? null
                    : Long.toString(batch.getTargetDefinitionKey()));
    view.putArray("errors");
    return view;
  }

  static JsonNode describeItems(BatchQuery.Items query, BatchAnswer answer) {
    BatchView batch = answer.getBatches(0);
    ObjectNode view = JsonNodeFactory.instance.objectNode();
    ArrayNode items = view.putArray("items");
    for (BatchItem item : answer.getItemsList()) {
      items
          .addObject()
          .put("operationType", batch.getType().name())
          .put("batchOperationKey", Long.toString(batch.getBatchKey()))
          .put("itemKey", Long.toString(item.getKey()))
          .put("processInstanceKey", Long.toString(item.getInstanceKey()))
          .put("rootProcessInstanceKey", Long.toString(item.getRootInstanceKey()))
          .put("state", item.getState().name())
          .put("processedDate", RestViews.formatTime(item.getTimeMillis()))
          .put("errorMessage", Strings.emptyToNull(item.getErrorMessage()));
    }
    long stateCount =
        query.getState() == BatchItem.State.FAILED
            ? batch.getFailedCount()
            : batch.getCompletedCount();
    BatchItem last = answer.getLastPosition();
    view.putObject("page")
        .put("totalItems", query.hasState() ? stateCount : stateCount + batch.getFailedCount())
        .put("hasMoreTotalItems", !Batches.hasEnded(batch))
        .putNull("startCursor")
        .put(
            "endCursor",
            answer.hasLastPosition() ? last.getStateValue() + "-" + last.getKey() : null);
    return view;
  }

  /** The empty cursor precedes all items. */
  static BatchItem parseCursor(String cursor) {
    Matcher matcher = CURSOR.matcher(cursor.isEmpty() ? "0-0" : cursor);
    Checks.requireCondition(matcher.matches(), RestQueries.INVALID_CURSOR);
    return BatchItem.newBuilder()
        .setStateValue(Integer.parseInt(matcher.group(1)))
        .setKey(Checks.parseLong("page.after", matcher.group(2)))
        .build();
  }
}
