package io.tierflow.gateway.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.protocol.schema.ConfirmHit;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Asks the instance behind each unconfirmed hit of a search, and removes the hits that do not hold.
 * The answer then shows no step whose waits are still being registered.
 */
final class HitConfirmation {
  private static final int MAX_PARALLEL_CALLS = 16;

  private final CoreContext context;
  private final RequestRouter router;
  private final long deadlineNanos;
  private final ResultCallback callback;
  private final Consumer<Set<Long>> completion;
  private final Iterator<ConfirmHit> remainingHits;
  private final Set<Long> refutedKeys = new HashSet<>();
  private int pendingCount;
  private boolean hasFailed;

  private HitConfirmation(
      CoreContext context,
      RequestRouter router,
      long deadlineNanos,
      List<ConfirmHit> hits,
      ResultCallback callback,
      Consumer<Set<Long>> completion) {
    this.context = context;
    this.router = router;
    this.deadlineNanos = deadlineNanos;
    this.callback = callback;
    this.completion = completion;
    remainingHits = hits.iterator();
  }

  /**
   * Passes the keys of the refuted hits to {@code completion}, or a failure to {@code callback}.
   */
  static void confirmHits(
      CoreContext context,
      RequestRouter router,
      long deadlineNanos,
      List<ConfirmHit> hits,
      ResultCallback callback,
      Consumer<Set<Long>> completion) {
    new HitConfirmation(context, router, deadlineNanos, hits, callback, completion).continueCalls();
  }

  static long getRecordKey(ConfirmHit hit) {
    return hit.getIncidentKey() == 0 ? hit.getKey() : hit.getIncidentKey();
  }

  /** Returns a callback for a call that starts now, which confirms the hits of its result first. */
  static ResultCallback wrapCallback(
      CoreContext context, RequestRouter router, long timeoutMillis, ResultCallback callback) {
    long deadlineNanos = context.getNanos() + MILLISECONDS.toNanos(timeoutMillis);
    return callback.deriveCallback(result -> {
      if (result.response().getPage().getUnconfirmedHitsCount() == 0) {
        callback.accept(result);
      } else {
        Page found = result.response().getPage();
        confirmHits(
            context,
            router,
            deadlineNanos,
            found.getUnconfirmedHitsList(),
            callback,
            refutedKeys -> {
              Response response =
                  result.response().toBuilder().setPage(removeItems(found, refutedKeys)).build();
              callback.accept(new CallResult(Outcome.OK, response));
            });
      }
    });
  }

  /** The search has passed overload control, so these calls are exempt. */
  private void continueCalls() {
    for (; pendingCount < MAX_PARALLEL_CALLS && remainingHits.hasNext(); pendingCount++) {
      ConfirmHit hit = remainingHits.next();
      router.startCall(
          Requests.addressToSlot(Request.newBuilder().setConfirmHit(hit)),
          NANOSECONDS.toMillis(deadlineNanos - context.getNanos()),
          result -> recordResult(hit, result));
    }
    if (pendingCount == 0) {
      completion.accept(refutedKeys);
    }
  }

  private void recordResult(ConfirmHit hit, CallResult result) {
    pendingCount--;
    if (hasFailed) {
      return;
    }
    if (result.outcome() == Outcome.NOT_FOUND) {
      refutedKeys.add(getRecordKey(hit));
    } else if (!result.isOk()) {
      hasFailed = true;
      callback.accept(result);
      return;
    }
    continueCalls();
  }

  static Page removeItems(Page found, Set<Long> refutedKeys) {
    Page.Builder page =
        found.toBuilder()
            .clearUnconfirmedHits()
            .clearInstanceKeys()
            .clearIncidents()
            .clearUserTasks();
    found.getInstanceKeysList().stream()
        .filter(key -> !refutedKeys.contains(key))
        .forEach(page::addInstanceKeys);
    found.getIncidentsList().stream()
        .filter(incident -> !refutedKeys.contains(incident.getIncidentKey()))
        .forEach(page::addIncidents);
    found.getUserTasksList().stream()
        .filter(task -> !refutedKeys.contains(task.getElementInstanceKey()))
        .forEach(page::addUserTasks);
    return page.build();
  }
}
