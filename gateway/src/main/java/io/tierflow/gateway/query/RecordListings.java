package io.tierflow.gateway.query;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.call.Requests;
import io.tierflow.gateway.call.ResultCallback;
import io.tierflow.gateway.routing.CoreContext;
import io.tierflow.gateway.routing.RequestRouter;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.ConfirmHit;
import io.tierflow.protocol.schema.ListRecords;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.UserTaskView;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Lists incidents or user tasks across partitions. A scan covers all slots of its partition from a
 * start key, so the number of calls does not depend on the number of slot ranges. The scan at the
 * first gap may fill the page. Prefetches from other partitions share the size of one more page.
 *
 * <p>A scan can show records of ended elements, or a part of a large step, and then names hits to
 * confirm. A record that ends after the scan may have a replacement that the scan lacks. A scan is
 * therefore used only if it shows no unsettled step, and if each of its records is either still
 * live or was known to have ended before it began. Otherwise it is repeated, until the timeout.
 */
public final class RecordListings {
  private static final int MAX_PARALLEL_SCANS = 16;

  /** Listings interleave, and each can retain megabytes until its page is complete. */
  private static final long MAX_RETAINED_BYTES = 64 << 20;

  private static final long MAX_SMALL_LISTING_BYTES = 32 << 10;

  private static final CallResult OVERLOADED =
      CallResult.createFailure(
          Outcome.OVERLOADED,
          "Too many searches with large pages run on this node; retry later, or lower page.limit");

  private final CoreContext context;
  private final RequestRouter router;

  /** The size of the scans that unfinished listings have received. */
  private long totalRetainedBytes;

  public RecordListings(CoreContext context, RequestRouter router) {
    this.context = context;
    this.router = router;
  }

  public void listRecords(Request request, long timeoutMillis, ResultCallback callback) {
    new Listing(request, context.getNanos() + MILLISECONDS.toNanos(timeoutMillis), callback)
        .startScans();
  }

  private final class Listing {
    private final Request request;
    private final ListRecords query;
    private final long deadlineNanos;
    private final ResultCallback callback;
    private final PageMerger merger;

    /** The first slots of the scans in progress. */
    private final BitSet pendingSlots = new BitSet();

    /** Partitions with a scan that is in progress, has failed or has reached its limit. */
    private final BitSet noPrefetchPartitionIds = new BitSet();

    /** Grows with each answer, so a page that the first partition fills takes one call. */
    private int maxPendingCount = 1;

    private long retainedBytes;
    private boolean isFinished;

    Listing(Request request, long deadlineNanos, ResultCallback callback) {
      this.request = request;
      this.deadlineNanos = deadlineNanos;
      this.callback = callback;
      query = request.hasListIncidents() ? request.getListIncidents() : request.getListUserTasks();
      merger = new PageMerger(query.getStartKey(), query.getLimit());
    }

    void startScans() {
      int slot = Keys.getSlot(merger.getNextKey());
      if (!pendingSlots.get(slot)) {
        startScan(merger.getNextKey(), merger.getRemainingCount(), false);
      }
      int prefetchLimit = Math.ceilDiv(merger.getRemainingCount(), MAX_PARALLEL_SCANS) + 1;
      int endSlot = query.getInstanceKey() == 0 ? merger.getEndSlot() : slot;
      for (slot = merger.findUnscannedSlot(slot + 1);
          slot < endSlot;
          slot = merger.findUnscannedSlot(slot + 1)) {
        if (!noPrefetchPartitionIds.get(router.getPartitionId(slot)) && !pendingSlots.get(slot)) {
          if (pendingSlots.cardinality() >= maxPendingCount) {
            return;
          }
          startScan(Keys.createKey(slot, 0), prefetchLimit, true);
        }
      }
    }

    /** The page may not need a prefetch, so its failure is ignored. */
    private void startScan(long startKey, int limit, boolean isPrefetch) {
      int slot = Keys.getSlot(startKey);
      int partitionId = router.getPartitionId(slot);
      pendingSlots.set(slot);
      noPrefetchPartitionIds.set(partitionId);
      ResultCallback scanCallback =
          callback.deriveCallback(result -> {
            if (isFinished) {
              return;
            }
            pendingSlots.clear(slot);
            if (result.isOk()) {
              Page scan = result.response().getPage();
              retainedBytes += scan.getSerializedSize();
              totalRetainedBytes += scan.getSerializedSize();
              merger.addScan(startKey, scan, !isPrefetch);
              maxPendingCount = Math.min(MAX_PARALLEL_SCANS, maxPendingCount + 1);
              if (merger.findUnscannedSlot(slot) > slot
                  && scan.getIncidentsCount() + scan.getUserTasksCount() < limit) {
                noPrefetchPartitionIds.clear(partitionId);
              }
            }
            if (merger.isComplete()) {
              Response response = Response.newBuilder().setPage(merger.buildPage()).build();
              finishListing(new CallResult(Outcome.OK, response));
            } else if (exceedsMemoryLimit()) {
              finishListing(OVERLOADED);
            } else if (result.isOk() || isPrefetch) {
              startScans();
            } else {
              finishListing(result);
            }
          });
      new Scan(createRequest(startKey, limit), deadlineNanos, () -> isFinished, scanCallback)
          .scanPartition();
    }

    private Request createRequest(long startKey, int limit) {
      Request.Builder scan = request.toBuilder();
      (scan.hasListIncidents() ? scan.getListIncidentsBuilder() : scan.getListUserTasksBuilder())
          .setStartKey(startKey)
          .setLimit(limit)
          .setSkipsUnownedSlots(query.getInstanceKey() == 0);
      return Requests.addressToSlot(scan);
    }

    /** A small listing, and one that alone retains records, always continues. */
    private boolean exceedsMemoryLimit() {
      return totalRetainedBytes > Math.max(MAX_RETAINED_BYTES, retainedBytes)
          && retainedBytes > MAX_SMALL_LISTING_BYTES;
    }

    private void finishListing(CallResult result) {
      isFinished = true;
      totalRetainedBytes -= retainedBytes;
      // The callbacks of pending prefetches still refer to the merger.
      merger.clearRecords();
      callback.accept(result);
    }
  }

  /** Repeats one request until its result is confirmed or no longer needed. */
  private final class Scan {
    private final Request request;
    private final long deadlineNanos;
    private final BooleanSupplier isObsolete;
    private final ResultCallback callback;

    /** The records of the previous scan, and their instances, that have ended. */
    private Set<Long> endedKeys = Set.of();

    /** For tasks of formats 1 to 3. A repeated scan reads only those of its new tasks. */
    private final Map<Long, Response> attributesByTaskKey = new HashMap<>();

    Scan(Request request, long deadlineNanos, BooleanSupplier isObsolete, ResultCallback callback) {
      this.request = request;
      this.deadlineNanos = deadlineNanos;
      this.isObsolete = isObsolete;
      this.callback = callback;
    }

    void scanPartition() {
      router.submitCall(
          request,
          NANOSECONDS.toMillis(deadlineNanos - context.getNanos()),
          callback.deriveCallback(result -> {
            if (!result.isOk()) {
              callback.accept(result);
            } else if (!isObsolete.getAsBoolean()) {
              confirmScan(result.response().getPage());
            }
          }));
    }

    private void confirmScan(Page scan) {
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
        } else if (hit.getReadsAttributes()) {
          if (!attributesByTaskKey.containsKey(key)) {
            unconfirmedKeys.add(key);
            unconfirmed.addUnconfirmedHits(hit);
          }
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
          this::recordAttributes,
          refutedKeys -> {
            if (scan.getUnconfirmedHitsList().stream().noneMatch(ConfirmHit::getIsUnsettled)
                && refutedKeys.stream().noneMatch(unconfirmedKeys::contains)) {
              Page page = addAttributes(HitConfirmation.removeItems(scan, knownEndedKeys));
              callback.accept(
                  new CallResult(Outcome.OK, Response.newBuilder().setPage(page).build()));
            } else {
              knownEndedKeys.addAll(refutedKeys);
              endedKeys = knownEndedKeys;
              scanPartition();
            }
          });
    }

    private void recordAttributes(ConfirmHit hit, Response response) {
      if (hit.getReadsAttributes()) {
        attributesByTaskKey.put(hit.getKey(), response);
      }
    }

    private Page addAttributes(Page scan) {
      Page.Builder page = scan.toBuilder();
      for (UserTaskView.Builder task : page.getUserTasksBuilderList()) {
        Response attributes = attributesByTaskKey.get(task.getUserTaskKey());
        if (attributes != null) {
          task.setRootInstanceKey(attributes.getInstance().getRootInstanceKey())
              .clearTags()
              .addAllTags(attributes.getInstance().getTagsList())
              .setProperties(attributes.getUserTaskProperties());
        }
      }
      return page.build();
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
