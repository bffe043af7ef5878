package io.tierflow.gateway.query;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.call.ResultCallback;
import io.tierflow.gateway.routing.CoreContext;
import io.tierflow.gateway.routing.DeadlineTimer;
import io.tierflow.gateway.routing.RequestRouter;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.ListRecords;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Bounds the bytes of the instance views that are on their way to this gateway. A query is tiny and
 * its answer can have megabytes, so a burst of them would fill the connection that also carries
 * heartbeats. A query first asks for a small view only. Few at a time are repeated without that
 * limit.
 */
public final class InstanceQueries {
  private static final int MAX_SMALL_VIEW_BYTES = 32 << 10;
  private static final int MAX_RUNNING_COUNT = 2;
  private static final int MAX_WAITING_COUNT = 4_096;

  /** One is enough, but a list may first have to pass incidents of ended elements. */
  private static final int INCIDENT_PAGE_SIZE = 64;

  private static final CallResult OVERLOADED =
      CallResult.createFailure(
          Outcome.OVERLOADED, "Too many queries of large instances wait on this node; retry later");

  private record LargeQuery(
      long number, Request request, long deadlineNanos, ResultCallback callback) {}

  private final CoreContext context;
  private final RequestRouter router;
  private final RecordListings listings;
  private final SequencedMap<LargeQuery, EventLoop.Timer> timeoutByWaitingQuery =
      new LinkedHashMap<>();
  private final List<LargeQuery> runningQueries = new ArrayList<>();
  private final DeadlineTimer startTimer;
  private long lastNumber;

  public InstanceQueries(CoreContext context, RequestRouter router, RecordListings listings) {
    this.listings = listings;
    this.context = context;
    this.router = router;
    startTimer = new DeadlineTimer(context, this::startQueries);
  }

  public void submitQuery(Request request, long timeoutMillis, ResultCallback callback) {
    long deadlineNanos =
        context.getNanos() + MILLISECONDS.toNanos(Math.min(timeoutMillis, Limits.MAX_RETRY_MILLIS));
    readView(
        request,
        deadlineNanos,
        callback.deriveCallback(result -> {
          InstanceView view = result.response().getInstance();
          if (view.getMayOmitElements() && view.getIncidentsCount() == 0) {
            findOmittedIncident(request, deadlineNanos, callback);
          } else {
            callback.accept(result);
          }
        }));
  }

  /**
   * A view has an incident whenever its instance has one. It is read again after the list, which is
   * also empty if the instance has ended.
   */
  private void findOmittedIncident(Request request, long deadlineNanos, ResultCallback callback) {
    long key = request.getGetInstance().getInstanceKey();
    ListRecords.Builder list =
        ListRecords.newBuilder().setInstanceKey(key).setStartKey(key).setLimit(INCIDENT_PAGE_SIZE);
    listings.listRecords(
        Request.newBuilder().setListIncidents(list).build(),
        getRemainingMillis(deadlineNanos),
        callback.deriveCallback(listed -> {
          if (listed.isOk()) {
            List<IncidentView> incidents =
                listed.response().getPage().getIncidentsList().stream().limit(1).toList();
            readView(
                request,
                deadlineNanos,
                callback.deriveCallback(
                    result -> callback.accept(addIncidents(result, incidents))));
          } else {
            callback.accept(listed);
          }
        }));
  }

  private static CallResult addIncidents(CallResult result, List<IncidentView> incidents) {
    InstanceView view = result.response().getInstance();
    if (!view.getMayOmitElements() || view.getIncidentsCount() > 0) {
      return result;
    }
    Response.Builder response = result.response().toBuilder();
    response.getInstanceBuilder().addAllIncidents(incidents);
    return new CallResult(result.outcome(), response.build());
  }

  private long getRemainingMillis(long deadlineNanos) {
    return NANOSECONDS.toMillis(deadlineNanos - context.getNanos());
  }

  private void readView(Request request, long deadlineNanos, ResultCallback callback) {
    Request.Builder small = request.toBuilder();
    small.getGetInstanceBuilder().setMaxBytes(MAX_SMALL_VIEW_BYTES);
    router.submitCall(
        small.build(),
        getRemainingMillis(deadlineNanos),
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

  private boolean hasLeader(LargeQuery query) {
    return router.isServing(query.request().getSlot());
  }

  /**
   * Queries without a leader must not block other partitions' queries. A running one does not count
   * against the limit, and a waiting one awaits the leader as a small query.
   */
  private void startQueries() {
    while (!timeoutByWaitingQuery.isEmpty()) {
      if (runningQueries.stream().filter(this::hasLeader).count() >= MAX_RUNNING_COUNT) {
        startTimer.runWithin(RequestRouter.TICK_NANOS);
        return;
      }
      Map.Entry<LargeQuery, EventLoop.Timer> first = timeoutByWaitingQuery.pollFirstEntry();
      LargeQuery query = first.getKey();
      first.getValue().cancel();
      if (!hasLeader(query)) {
        readView(query.request(), query.deadlineNanos(), query.callback());
        continue;
      }
      runningQueries.add(query);
      router.submitCall(
          query.request(),
          getRemainingMillis(query.deadlineNanos()),
          query
              .callback()
              .deriveCallback(result -> {
                runningQueries.remove(query);
                startQueries();
                query.callback().accept(result);
              }));
    }
  }
}
