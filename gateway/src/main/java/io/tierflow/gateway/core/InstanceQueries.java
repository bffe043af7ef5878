package io.tierflow.gateway.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Bounds the bytes of the instance views that are on their way to this gateway. A query is tiny and
 * its answer can have megabytes, so a burst of them would fill the connection that also carries
 * heartbeats. A query first asks for a small view only. Few at a time are repeated without that
 * limit.
 */
final class InstanceQueries {
  private static final int MAX_SMALL_VIEW_BYTES = 32 << 10;
  private static final int MAX_RUNNING_COUNT = 2;
  private static final int MAX_WAITING_COUNT = 4_096;
  private static final CallResult OVERLOADED =
      CallResult.createFailure(
          Outcome.OVERLOADED, "Too many queries of large instances wait on this node; retry later");

  private record LargeQuery(
      long number, Request request, long deadlineNanos, ResultCallback callback) {}

  private final CoreContext context;
  private final RequestRouter router;
  private final SequencedMap<LargeQuery, EventLoop.Timer> timeoutByWaitingQuery =
      new LinkedHashMap<>();
  private int runningCount;
  private long lastNumber;

  InstanceQueries(CoreContext context, RequestRouter router) {
    this.context = context;
    this.router = router;
  }

  void submitQuery(Request request, long timeoutMillis, ResultCallback callback) {
    long deadlineNanos =
        context.getNanos() + MILLISECONDS.toNanos(Math.min(timeoutMillis, Limits.MAX_RETRY_MILLIS));
    Request.Builder small = request.toBuilder();
    small.getGetInstanceBuilder().setMaxBytes(MAX_SMALL_VIEW_BYTES);
    router.submitCall(
        small.build(),
        timeoutMillis,
        callback.deriveCallback(result -> {
          if (!result.response().getInstance().getExceedsMaxBytes()) {
            callback.accept(result);
          } else if (timeoutByWaitingQuery.size() >= MAX_WAITING_COUNT) {
            callback.accept(OVERLOADED);
          } else {
            enqueueQuery(new LargeQuery(++lastNumber, request, deadlineNanos, callback));
          }
        }));
  }

  private void enqueueQuery(LargeQuery query) {
    EventLoop.Timer timeout =
        context.scheduleTask(
            Math.max(0, query.deadlineNanos() - context.getNanos()),
            () -> {
              timeoutByWaitingQuery.remove(query);
              query.callback().accept(OVERLOADED);
            });
    timeoutByWaitingQuery.put(query, timeout);
    startQueries();
  }

  private void startQueries() {
    while (runningCount < MAX_RUNNING_COUNT && !timeoutByWaitingQuery.isEmpty()) {
      Map.Entry<LargeQuery, EventLoop.Timer> first = timeoutByWaitingQuery.pollFirstEntry();
      LargeQuery query = first.getKey();
      first.getValue().cancel();
      runningCount++;
      router.submitCall(
          query.request(),
          NANOSECONDS.toMillis(query.deadlineNanos() - context.getNanos()),
          query
              .callback()
              .deriveCallback(result -> {
                runningCount--;
                startQueries();
                query.callback().accept(result);
              }));
    }
  }
}
