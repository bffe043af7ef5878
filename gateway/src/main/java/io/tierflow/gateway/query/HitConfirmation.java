package io.tierflow.gateway.query;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.call.Requests;
import io.tierflow.gateway.call.ResultCallback;
import io.tierflow.gateway.routing.CoreContext;
import io.tierflow.gateway.routing.RequestRouter;
import io.tierflow.protocol.schema.ConfirmHit;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Asks the instance behind each unconfirmed hit of a search, and removes the hits that do not hold.
 * The answer then shows no step whose waits are still being registered.
 */
public final class HitConfirmation {
  private static final int MAX_PARALLEL_CALLS = 16;

  private final CoreContext context;
  private final RequestRouter router;
  private final long deadlineNanos;
  private final ResultCallback callback;
  private final BiConsumer<ConfirmHit, Response> confirmationListener;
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
      BiConsumer<ConfirmHit, Response> confirmationListener,
      Consumer<Set<Long>> completion) {
    this.context = context;
    this.router = router;
    this.deadlineNanos = deadlineNanos;
    this.callback = callback;
    this.confirmationListener = confirmationListener;
    this.completion = completion;
    remainingHits = hits.iterator();
  }

  /**
   * Passes the keys of the refuted hits to {@code completion}, or a failure to {@code callback}.
   * Before that, {@code confirmationListener} gets each hit that holds, with its response.
   */
  static void confirmHits(
      CoreContext context,
      RequestRouter router,
      long deadlineNanos,
      List<ConfirmHit> hits,
      ResultCallback callback,
      BiConsumer<ConfirmHit, Response> confirmationListener,
      Consumer<Set<Long>> completion) {
    new HitConfirmation(
            context, router, deadlineNanos, hits, callback, confirmationListener, completion)
        .continueCalls();
  }

  static long getRecordKey(ConfirmHit hit) {
    return hit.getIncidentKey() == 0 ? hit.getKey() : hit.getIncidentKey();
  }

  /**
   * Returns a callback for {@code request}, which confirms the hits of its result first. A search
   * by key continues until further hits have replaced the refuted ones.
   */
  public static ResultCallback wrapCallback(
      CoreContext context,
      RequestRouter router,
      Request request,
      long timeoutMillis,
      ResultCallback callback) {
    long deadlineNanos = context.getNanos() + MILLISECONDS.toNanos(timeoutMillis);
    return callback.deriveCallback(result -> {
      Page found = result.response().getPage();
      if (found.getUnconfirmedHitsCount() == 0) {
        callback.accept(result);
        return;
      }
      confirmHits(
          context,
          router,
          deadlineNanos,
          found.getUnconfirmedHitsList(),
          callback,
          (_, _) -> {},
          refutedKeys -> {
            Page page = removeItems(found, refutedKeys);
            if (page.getHasMoreInstances() && !refutedKeys.isEmpty()) {
              Request next = continueSearch(request, page, refutedKeys);
              long remainingMillis = NANOSECONDS.toMillis(deadlineNanos - context.getNanos());
              router.submitCall(
                  next,
                  remainingMillis,
                  wrapCallback(context, router, next, remainingMillis, callback));
            } else {
              Response response = result.response().toBuilder().setPage(page).build();
              callback.accept(new CallResult(Outcome.OK, response));
            }
          });
    });
  }

  private static Request continueSearch(Request request, Page confirmed, Set<Long> refutedKeys) {
    Request.Builder next = request.toBuilder();
    next.getFindInstancesBuilder()
        .clearConfirmedKeys()
        .addAllConfirmedKeys(confirmed.getInstanceKeysList())
        .addAllRefutedKeys(refutedKeys);
    return next.build();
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
    } else if (result.isOk()) {
      confirmationListener.accept(hit, result.response());
    } else {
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
