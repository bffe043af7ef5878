package io.tierflow.gateway.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.gateway.validation.Checks;
import java.util.List;
import java.util.function.Function;

/**
 * A page of a list in memory. A cursor is an offset, so a change of the list can shift a later
 * page.
 */
record OffsetPage(int offset, int limit) {
  static OffsetPage parsePage(JsonBody page) {
    int limit = RestQueries.takePageSize(page);
    int from = page.takeInt("from");
    Checks.requireCondition(
        from >= 0
            && (from > 0 ? 1 : 0)
                    + (page.hasField("after") ? 1 : 0)
                    + (page.hasField("before") ? 1 : 0)
                <= 1,
        "page can have only one of from, after and before, and none can be negative");
    if (page.hasField("before")) {
      int end = Math.max(0, page.takeInt("before"));
      return new OffsetPage(Math.max(0, end - limit), Math.min(end, limit));
    }
    long offset = page.hasField("after") ? page.takeInt("after") + 1L : from;
    return new OffsetPage(Math.clamp(offset, 0, Integer.MAX_VALUE), limit);
  }

  <T> JsonNode describePage(List<T> matches, Function<T, JsonNode> describeItem) {
    List<JsonNode> items = matches.stream().skip(offset).limit(limit).map(describeItem).toList();
    ObjectNode view = JsonNodeFactory.instance.objectNode();
    view.putArray("items").addAll(items);
    view.putObject("page")
        .put("totalItems", matches.size())
        .put("hasMoreTotalItems", false)
        .put("startCursor", items.isEmpty() ? null : Integer.toString(offset))
        .put("endCursor", items.isEmpty() ? null : Integer.toString(offset + items.size() - 1));
    return view;
  }
}
