package io.tierflow.gateway.rest;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.gateway.api.CallOptions;
import io.tierflow.gateway.api.ClientApi;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.protocol.schema.ListRecords;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * One page of the engine's open incidents or user tasks, in key order, and their number. No
 * partition has that number, so both an offset and a count read the keys that they cover.
 */
final class OpenRecordSearch {
  /** Beyond this, {@code totalItems} is a lower bound, which {@code hasMoreTotalItems} reports. */
  private static final int MAX_COUNT = 10_000;

  /** A page needs only its own partitions, so it does not wait longer for the count. */
  private static final long COUNT_TIMEOUT_MILLIS = 2_000;

  private static final long END_KEY = -1;

  private final Function<ListRecords.Builder, Request> requestFactory;
  private final ListRecords query;
  private final int limit;
  private final int offset;
  private final long cursor;

  /** The number of records that have been read without a gap from the first one. */
  private int count;

  private boolean isCountExact;

  /** Takes the fields of {@code page}. Throws InvalidRequestException. */
  OpenRecordSearch(
      Function<ListRecords.Builder, Request> requestFactory, ListRecords query, JsonBody page) {
    this.requestFactory = requestFactory;
    this.query = query;
    limit = RestQueries.takePageSize(page);
    offset = page.takeInt("from");
    cursor = page.takeLong("after");
    Checks.requireCondition(cursor >= 0, RestQueries.INVALID_CURSOR);
    Checks.requireCondition(
        offset >= 0 && offset <= (cursor == 0 ? MAX_COUNT : 0),
        "page.from must be from 0 to %d, and 0 beside page.after".formatted(MAX_COUNT));
  }

  /** The result must be submitted only once. */
  JsonQuery createQuery() {
    return new JsonQuery(
        (api, options, callback) ->
            countRecords(
                api,
                options,
                query.getStartKey(),
                offset,
                callback,
                startKey -> readPage(api, options, startKey, callback)),
        this::describePage);
  }

  private void readPage(
      ClientApi api, CallOptions options, long startKey, Consumer<CallResult> callback) {
    if (startKey == END_KEY) {
      isCountExact = true;
      callback.accept(new CallResult(Outcome.OK, Response.getDefaultInstance()));
      return;
    }
    ListRecords.Builder list =
        query.toBuilder().setStartKey(Math.max(startKey, cursor)).setLimit(limit);
    api.listRecords(
        requestFactory.apply(list),
        options,
        result -> {
          if (!result.isOk()) {
            callback.accept(result);
            return;
          }
          // The position of a cursor is unknown, so its count begins at the first record.
          long nextKey = cursor == 0 ? addPage(result.response().getPage()) : startKey;
          countRecords(
              api,
              options.withTimeoutMillis(Math.min(COUNT_TIMEOUT_MILLIS, options.timeoutMillis())),
              nextKey,
              MAX_COUNT,
              _ -> callback.accept(result),
              endKey -> {
                isCountExact = endKey == END_KEY;
                callback.accept(result);
              });
        });
  }

  /** Reads keys until {@link #count} is {@code maxCount}, and passes the next key or END_KEY. */
  private void countRecords(
      ClientApi api,
      CallOptions options,
      long startKey,
      int maxCount,
      Consumer<CallResult> onFailure,
      LongConsumer onCounted) {
    if (startKey == END_KEY || count >= maxCount) {
      onCounted.accept(startKey);
      return;
    }
    boolean omitsDetails = api.getMetadata().getFeatureLevel() >= 5;
    ListRecords.Builder list =
        query.toBuilder()
            .setStartKey(startKey)
            .setOmitsDetails(omitsDetails)
            .setLimit(Math.min(maxCount - count, omitsDetails ? MAX_COUNT : RestQueries.MAX_LIMIT));
    api.listRecords(
        requestFactory.apply(list),
        options,
        result -> {
          if (result.isOk()) {
            long nextKey = addPage(result.response().getPage());
            countRecords(api, options, nextKey, maxCount, onFailure, onCounted);
          } else {
            onFailure.accept(result);
          }
        });
  }

  private long addPage(Page page) {
    count += countItems(page);
    return page.hasNextKey() ? page.getNextKey() : END_KEY;
  }

  private static int countItems(Page page) {
    return page.getIncidentsCount() + page.getUserTasksCount();
  }

  private JsonNode describePage(Response response) {
    Page page = response.getPage();
    return RestViews.describePage(page, Math.max(count, countItems(page)), !isCountExact);
  }
}
