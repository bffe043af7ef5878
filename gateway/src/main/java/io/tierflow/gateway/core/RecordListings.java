package io.tierflow.gateway.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.protocol.schema.ConfirmHit;
import io.tierflow.protocol.schema.ListRecords;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Lists incidents or user tasks across partitions.
 *
 * <p>A scan can show records of ended elements, or a part of a large step, and then names hits to
 * confirm. A record that ends after the scan may have a replacement that the scan lacks. A scan is
 * therefore used only if it shows no unsettled step, and if each of its records is either still
 * live or was known to have ended before it began. Otherwise it is repeated, until the timeout.
 */
final class RecordListings {
  private final CoreContext context;
  private final RequestRouter router;

  RecordListings(CoreContext context, RequestRouter router) {
    this.context = context;
    this.router = router;
  }

  void listRecords(Request request, long timeoutMillis, ResultCallback callback) {
    new Listing(context.getNanos() + MILLISECONDS.toNanos(timeoutMillis), callback)
        .scanPartition(request);
  }

  private final class Listing {
    private final long deadlineNanos;
    private final ResultCallback callback;
    private final Page.Builder page = Page.newBuilder();

    /** The records of the previous scan, and their instances, that have ended. */
    private Set<Long> endedKeys = Set.of();

    Listing(long deadlineNanos, ResultCallback callback) {
      this.deadlineNanos = deadlineNanos;
      this.callback = callback;
    }

    void scanPartition(Request request) {
      router.submitCall(
          Requests.addressToSlot(request.toBuilder()),
          getRemainingMillis(),
          callback.deriveCallback(result -> {
            if (result.isOk()) {
              confirmScan(request, result.response().getPage());
            } else {
              callback.accept(result);
            }
          }));
    }

    private void confirmScan(Request request, Page scan) {
      Map<Long, Long> instanceKeyByRecordKey = mapRecordsToInstances(scan);
      Set<Long> knownEndedKeys = new HashSet<>();
      Set<Long> unconfirmedKeys = new HashSet<>();
      Set<Long> instanceKeys = new HashSet<>();
      Page.Builder unconfirmed = Page.newBuilder();
      for (ConfirmHit hit : scan.getUnconfirmedHitsList()) {
        long key = HitConfirmation.getRecordKey(hit);
        Long instanceKey = instanceKeyByRecordKey.get(key);
        if (hit.getIsUnsettled()) {
          unconfirmed.addUnconfirmedHits(hit);
        } else if (instanceKey != null && endedKeys.contains(instanceKey)) {
          knownEndedKeys.addAll(List.of(key, instanceKey));
        } else if (instanceKey != null && endedKeys.contains(key)) {
          knownEndedKeys.add(key);
        } else if (instanceKey != null) {
          unconfirmedKeys.add(key);
          unconfirmed.addUnconfirmedHits(hit);
          if (instanceKeys.add(instanceKey)) {
            unconfirmed.addUnconfirmedHitsBuilder().setKey(instanceKey);
          }
        }
      }
      HitConfirmation.confirmHits(
          context,
          router,
          deadlineNanos,
          unconfirmed.getUnconfirmedHitsList(),
          callback,
          refutedKeys -> {
            if (scan.getUnconfirmedHitsList().stream().noneMatch(ConfirmHit::getIsUnsettled)
                && refutedKeys.stream().noneMatch(unconfirmedKeys::contains)) {
              addScan(request, HitConfirmation.removeItems(scan, knownEndedKeys));
            } else {
              knownEndedKeys.addAll(refutedKeys);
              endedKeys = knownEndedKeys;
              scanPartition(request);
            }
          });
    }

    private void addScan(Request request, Page part) {
      page.clearNextKey().mergeFrom(part);
      Request.Builder next = request.toBuilder();
      ListRecords.Builder list =
          next.hasListIncidents() ? next.getListIncidentsBuilder() : next.getListUserTasksBuilder();
      list.setStartKey(part.getNextKey())
          .setLimit(list.getLimit() - part.getIncidentsCount() - part.getUserTasksCount());
      if (part.hasNextKey() && list.getLimit() > 0) {
        scanPartition(next.build());
      } else {
        callback.accept(new CallResult(Outcome.OK, Response.newBuilder().setPage(page).build()));
      }
    }

    private long getRemainingMillis() {
      return NANOSECONDS.toMillis(deadlineNanos - context.getNanos());
    }
  }

  private static Map<Long, Long> mapRecordsToInstances(Page scan) {
    Map<Long, Long> instanceKeyByRecordKey = new HashMap<>();
    scan.getIncidentsList()
        .forEach(item -> instanceKeyByRecordKey.put(item.getIncidentKey(), item.getInstanceKey()));
    scan.getUserTasksList()
        .forEach(item -> instanceKeyByRecordKey.put(item.getUserTaskKey(), item.getInstanceKey()));
    return instanceKeyByRecordKey;
  }
}
