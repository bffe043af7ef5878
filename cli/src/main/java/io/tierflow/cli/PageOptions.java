package io.tierflow.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select one page of a list. */
final class PageOptions {
  @Option(
      names = "--limit",
      paramLabel = "N",
      defaultValue = "100",
      description = "The page size, at most 1000. Default: ${DEFAULT-VALUE}.")
  private int limit;

  @Option(names = "--after", paramLabel = "CURSOR", description = "From the previous page.")
  private @Nullable String cursor;

  /** Returns a search request for this page, without a filter. */
  ObjectNode createSearch() {
    return createSearch(cursor, limit);
  }

  static ObjectNode createSearch(@Nullable String cursor, int limit) {
    ObjectNode search = ClientOptions.createObject();
    search.putObject("page").put("after", cursor).put("limit", limit);
    return search;
  }
}
