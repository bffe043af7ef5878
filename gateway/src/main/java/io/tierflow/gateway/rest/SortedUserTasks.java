package io.tierflow.gateway.rest;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.UserTaskView;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A page of user tasks by creation date, which the Node.js SDK requests by default. No index has
 * that order, so each page is selected from a complete list of the matching tasks.
 */
final class SortedUserTasks {
  private static final Pattern CURSOR = Pattern.compile("(-?\\d+)_(\\d+)");
  private static final Comparator<UserTaskView> ASCENDING =
      Comparator.comparingLong(UserTaskView::getCreationTimeMillis)
          .thenComparingLong(UserTaskView::getUserTaskKey);

  private final Comparator<UserTaskView> order;
  private final @Nullable UserTaskView previousTask;
  private final int limit;

  /** Takes the fields of {@code sort}, and the cursor. Throws InvalidRequestException. */
  SortedUserTasks(JsonBody sort, JsonBody page, int limit) {
    order = RestParsers.parseIsDescending(sort, "creationDate") ? ASCENDING.reversed() : ASCENDING;
    previousTask = page.hasField("after") ? parseCursor(page.takeString("after")) : null;
    this.limit = limit;
  }

  private static UserTaskView parseCursor(String cursor) {
    Matcher fields = CURSOR.matcher(cursor);
    Checks.requireCondition(fields.matches(), RestQueries.INVALID_CURSOR);
    return UserTaskView.newBuilder()
        .setCreationTimeMillis(Checks.parseLong("page.after", fields.group(1)))
        .setUserTaskKey(Checks.parseLong("page.after", fields.group(2)))
        .build();
  }

  static CallResult checkIsComplete(CallResult list) {
    return !list.response().getPage().hasNextKey()
        ? list
        : CallResult.createFailure(
            Outcome.INVALID_ARGUMENT,
            "A search with sort must match fewer than %d tasks. Set filter.processInstanceKey, or send an empty sort"
                .formatted(RestQueries.MAX_LIMIT));
  }

  JsonNode describePage(Response list) {
    List<UserTaskView> remaining =
        list.getPage().getUserTasksList().stream()
            .filter(task -> previousTask == null || order.compare(task, previousTask) > 0)
            .sorted(order)
            .toList();
    UserTaskView last = remaining.size() > limit ? remaining.get(limit - 1) : null;
    return RestViews.describeItems(
        remaining.stream().limit(limit).map(RestViews::describeUserTask).toList(),
        last != null,
        last == null ? null : last.getCreationTimeMillis() + "_" + last.getUserTaskKey());
  }
}
