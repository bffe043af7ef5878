package io.tierflow.gateway.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.io.BaseEncoding;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.protocol.schema.ListRecords;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.SearchQuery.Entity;
import io.tierflow.protocol.schema.UserTaskView;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A page of open user tasks by creation date, which the Node.js SDK requests by default. No
 * partition has that order, so each page is selected from a complete list of the matching tasks.
 * The index answers if that list is too long. Both have the same items, order and cursors.
 */
final class SortedUserTasks {
  private static final Pattern CURSOR = Pattern.compile("\\[\"[^\"]*\",(-?\\d+),(\\d+),(\\d+)]");
  private static final Comparator<UserTaskView> ASCENDING =
      Comparator.comparingLong(UserTaskView::getCreationTimeMillis)
          .thenComparingLong(UserTaskView::getInstanceKey)
          .thenComparingLong(UserTaskView::getUserTaskKey);
  private static final String OPEN_STATES =
      "{\"$in\":[\"CREATED\",\"CREATING\",\"ASSIGNING\",\"UPDATING\",\"COMPLETING\"]}";

  private final boolean isDescending;
  private final int limit;
  private final int offset;
  private final @Nullable UserTaskView previousTask;
  private final @Nullable UserTaskView nextTask;

  /** Takes the fields of {@code page}. Throws InvalidRequestException. */
  SortedUserTasks(boolean isDescending, JsonBody page) {
    this.isDescending = isDescending;
    limit = RestQueries.takePageSize(page);
    offset = page.takeInt("from");
    previousTask = takeCursor(page, "after");
    nextTask = takeCursor(page, "before");
    Checks.requireCondition(
        offset >= 0
            && (previousTask == null || nextTask == null)
            && (offset == 0 || (previousTask == null && nextTask == null)),
        "page can have only one of from, after and before, and from cannot be negative");
  }

  private @Nullable UserTaskView takeCursor(JsonBody page, String name) {
    if (!page.hasField(name)) {
      return null;
    }
    String cursor = page.takeString(name);
    String refusal = "page.%s must be a cursor from a search with the same sort".formatted(name);
    Checks.requireCondition(BaseEncoding.base64().canDecode(cursor), refusal);
    Matcher fields = CURSOR.matcher(new String(BaseEncoding.base64().decode(cursor), UTF_8));
    Checks.requireCondition(fields.matches(), refusal);
    UserTaskView task =
        UserTaskView.newBuilder()
            .setCreationTimeMillis(Checks.parseLong("page." + name, fields.group(1)))
            .setInstanceKey(Checks.parseLong("page." + name, fields.group(2)))
            .setUserTaskKey(Checks.parseLong("page." + name, fields.group(3)))
            .build();
    Checks.requireCondition(formatCursor(task).equals(cursor), refusal);
    return task;
  }

  /** This is the format of the index's Ordering. */
  private String formatCursor(UserTaskView task) {
    String values =
        "[\"%1$screationDate%1$sprocessInstanceKey%1$suserTaskKey\",%2$s,%3$s,%4$s]"
            .formatted(
                isDescending ? "-" : "+",
                task.getCreationTimeMillis(),
                task.getInstanceKey(),
                task.getUserTaskKey());
    return BaseEncoding.base64().encode(values.getBytes(UTF_8));
  }

  /** {@code list} reads the tasks that the search in {@code document} matches. */
  JsonQuery createQuery(Request list, byte[] document) {
    JsonBody body = new JsonBody(document);
    ListRecords query = list.getListUserTasks();
    ObjectNode search = JsonNodeFactory.instance.objectNode();
    search
        .putObject("filter")
        .put("processInstanceKey", query.getInstanceKey() == 0 ? null : query.getInstanceKey())
        .putRawValue(
            "state", new RawValue(query.getSkipsTransitions() ? "\"CREATED\"" : OPEN_STATES));
    Stream.of("sort", "page")
        .filter(body::hasField)
        .forEach(
            name -> search.putRawValue(name, new RawValue(body.takeJson(name).toStringUtf8())));
    return IndexQueries.replaceRefusal(
        new JsonQuery(list, SortedUserTasks::checkIsComplete, this::describePage),
        Entity.USER_TASK,
        search.toString().getBytes(UTF_8));
  }

  private static CallResult checkIsComplete(CallResult list) {
    return !list.response().getPage().hasNextKey()
        ? list
        : CallResult.createFailure(
            Outcome.INVALID_ARGUMENT,
            "A search with sort must match fewer than %d tasks. Set filter.processInstanceKey, or send an empty sort"
                .formatted(RestQueries.MAX_LIMIT));
  }

  private JsonNode describePage(Response list) {
    Comparator<UserTaskView> order = isDescending ? ASCENDING.reversed() : ASCENDING;
    List<UserTaskView> remaining =
        list.getPage().getUserTasksList().stream()
            .filter(task -> previousTask == null || order.compare(task, previousTask) > 0)
            .filter(task -> nextTask == null || order.compare(task, nextTask) < 0)
            .sorted(order)
            .toList();
    int skippedCount = nextTask == null ? offset : Math.max(0, remaining.size() - limit);
    List<UserTaskView> tasks = remaining.stream().skip(skippedCount).limit(limit).toList();
    boolean hasNextPage = nextTask != null || remaining.size() - skippedCount > limit;
    JsonNode view =
        RestViews.describeItems(
            tasks.stream().map(RestViews::describeUserTask).toList(),
            list.getPage().getUserTasksCount(),
            false,
            hasNextPage && !tasks.isEmpty() ? formatCursor(tasks.getLast()) : null);
    view.withObjectProperty("page")
        .put("startCursor", tasks.isEmpty() ? null : formatCursor(tasks.getFirst()));
    return view;
  }
}
