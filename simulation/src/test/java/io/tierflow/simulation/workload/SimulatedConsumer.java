package io.tierflow.simulation.workload;

import io.tierflow.gateway.event.EventBatch;
import io.tierflow.gateway.event.EventReader;
import io.tierflow.protocol.EventPages;
import io.tierflow.protocol.event.AcknowledgeRequest;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Gap;
import io.tierflow.protocol.event.Instance;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.HistoryOperation;
import io.tierflow.protocol.schema.PagePosition;
import io.tierflow.protocol.schema.StoredPage;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.cluster.SimulatedCluster;
import io.tierflow.simulation.invariant.CommittedEvents;
import io.tierflow.simulation.invariant.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Reads events through any node, changes its node now and then, and resumes from its cursor. */
public final class SimulatedConsumer {
  private static final Duration TIMEOUT = Duration.ofSeconds(120);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(15);

  /** A page, and the checkpoint up to which the stream had claimed to be complete before it. */
  private record Delivery(StoredPage page, long cursorCheckpoint) {}

  /** The pages after {@code after} and up to {@code until} may be missing. */
  private record Omission(long after, long until) {}

  /**
   * The instances that had a snapshot or an end when the gap at {@code checkpoint} was repaired.
   */
  private record Repair(long checkpoint, Set<Long> instanceKeys) {}

  private final SimulatedCluster cluster;
  private final String name;
  private final RandomGenerator random;
  private final Map<PagePosition, Delivery> deliveries = new HashMap<>();
  private final List<Gap> gaps = new ArrayList<>();
  private final List<Omission> omissions = new ArrayList<>();
  private final List<Repair> repairs = new ArrayList<>();
  private @Nullable Repair pendingRepair;
  private @Nullable Stream stream;
  private Cursor cursor = Cursor.getDefaultInstance();
  private final Map<Integer, String> lastEventIdBySlot = new TreeMap<>();
  private boolean storesCursor = true;
  private long resolvedTimeMillis;
  private boolean isPaused;
  private boolean restartsAtRandom = true;

  public SimulatedConsumer(SimulatedCluster cluster, String name, Duration startDelay) {
    this.cluster = cluster;
    this.name = name;
    random = cluster.getScheduler().getRandom().split();
    cluster.getScheduler().schedule(startDelay, this::checkStream);
  }

  public void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    closeStream();
  }

  public void disableRestarts() {
    restartsAtRandom = false;
  }

  /** Like an export to Kafka that restarts for each stream. */
  public void resumeFromAcknowledgedCursor() {
    storesCursor = false;
  }

  /** Like an export that has lost its state file. */
  public void forgetState() {
    cursor = Cursor.getDefaultInstance();
    lastEventIdBySlot.clear();
  }

  public long getResolvedTimeMillis() {
    return resolvedTimeMillis;
  }

  public Cursor getCursor() {
    return cursor;
  }

  public List<Gap> getGaps() {
    return gaps;
  }

  public int getPageCount() {
    return deliveries.size();
  }

  /** Waits until the consumer has passed the present checkpoint and repaired its last gap. */
  public void finishAndVerify(CommittedEvents committed) {
    disableRestarts();
    long checkpoint = cluster.getNewestMetadata().getCheckpoint();
    cluster.waitUntil(
        "consumer " + name,
        () -> cursor.getCheckpoint() >= checkpoint && pendingRepair == null,
        TIMEOUT);
    Set<PagePosition> unknownPositions = new HashSet<>(deliveries.keySet());
    for (StoredPage page : committed.getPages()) {
      unknownPositions.remove(page.getPosition());
      verifyDelivery(page);
    }
    Violation.require(unknownPositions.isEmpty(), "an event is committed", () -> unknownPositions);
    repairs.forEach(repair -> verifyRepair(repair, committed));
  }

  private void verifyDelivery(StoredPage page) {
    long checkpoint = page.getPosition().getCheckpoint();
    Delivery delivery = deliveries.get(page.getPosition());
    Violation.require(
        delivery == null
            ? checkpoint > cursor.getCheckpoint()
                || omissions.stream()
                    .anyMatch(gap -> gap.after() < checkpoint && checkpoint <= gap.until())
            : delivery.page().equals(page) && delivery.cursorCheckpoint() < checkpoint,
        "every event outside of a gap precedes its cursor",
        () -> "%s: %s as %s, with %s".formatted(name, page.getPosition(), delivery, omissions));
  }

  private void verifyRepair(Repair repair, CommittedEvents committed) {
    Set<Long> runningKeys = new HashSet<>();
    for (StoredPage page : committed.getPages()) {
      for (Event event : EventPages.decodeEvents(page)) {
        if (event.hasInstance() && event.getCheckpoint() <= repair.checkpoint()) {
          if (event.getInstance().getAction() == Instance.Action.STARTED) {
            runningKeys.add(event.getInstanceKey());
          } else {
            runningKeys.remove(event.getInstanceKey());
          }
        }
      }
    }
    runningKeys.removeAll(repair.instanceKeys());
    Violation.require(
        runningKeys.isEmpty(),
        "each instance that ran in a gap has a snapshot or ends",
        () -> name + " lacks " + runningKeys + " after checkpoint " + repair.checkpoint());
  }

  private void checkStream() {
    cluster.getScheduler().schedule(Duration.ofMillis(500), this::checkStream);
    if (stream != null
        && (cluster.getScheduler().getNowNanos() - stream.lastBatchNanos > IDLE_TIMEOUT.toNanos()
            || !cluster.getRunningNodes().contains(stream.node)
            || (restartsAtRandom && random.nextInt(30) == 0))) {
      closeStream();
    }
    RunningNode node = stream == null && !isPaused ? cluster.pickRunningNode() : null;
    if (node != null) {
      stream = new Stream(node);
      node.loop().execute(stream::openReader);
    }
  }

  private ReadRequest createRequest() {
    ReadRequest.Builder request =
        ReadRequest.newBuilder().setConsumer(name).addAllLastEventIds(lastEventIdBySlot.values());
    return (storesCursor ? request.setAfter(cursor) : request.setLastCursor(cursor)).build();
  }

  private void closeStream() {
    Stream closed = stream;
    stream = null;
    if (closed != null) {
      closed.node.loop().execute(() -> closed.reader.close());
    }
  }

  private void applyGap(Gap gap) {
    gaps.add(gap);
    if (gap.getCause() == Gap.Cause.RESTORED) {
      deliveries.keySet().removeIf(page -> page.getCheckpoint() > gap.getRestoredCheckpoint());
      lastEventIdBySlot.clear();
      repairs.removeIf(repair -> repair.checkpoint() > gap.getRestoredCheckpoint());
    }
    omissions.add(new Omission(cursor.getCheckpoint(), gap.getCursor().getCheckpoint()));
    cursor = gap.getCursor();
    pendingRepair = new Repair(cursor.getCheckpoint(), new HashSet<>());
  }

  private void applyPage(StoredPage page) {
    deliveries.putIfAbsent(page.getPosition(), new Delivery(page, cursor.getCheckpoint()));
    for (Event event : EventPages.decodeEvents(page)) {
      lastEventIdBySlot.merge(
          page.getPosition().getSlot(), event.getId(), BinaryOperator.maxBy(String::compareTo));
      if (pendingRepair != null && event.hasInstance()) {
        pendingRepair.instanceKeys().add(event.getInstanceKey());
      }
    }
  }

  private final class Stream implements EventReader.Listener {
    final RunningNode node;
    final Map<Integer, PagePosition> lastPositionBySlot = new HashMap<>();
    final ReadRequest request = createRequest();
    EventReader reader;
    long lastBatchNanos = cluster.getScheduler().getNowNanos();

    Stream(RunningNode node) {
      this.node = node;
    }

    void openReader() {
      reader = node.core().getEventReaders().openReader(request, this);
      reader.requestBatch();
    }

    @Override
    public void onBatch(EventBatch batch) {
      if (stream != this) {
        return;
      }
      lastBatchNanos = cluster.getScheduler().getNowNanos();
      Cursor previousCursor = cursor;
      if (batch.gap() != null) {
        applyGap(batch.gap());
        // A stream repeats what the consumer has discarded.
        lastPositionBySlot.values().removeIf(page -> !deliveries.containsKey(page));
      }
      for (StoredPage page : batch.pages()) {
        PagePosition last =
            lastPositionBySlot.put(page.getPosition().getSlot(), page.getPosition());
        Violation.require(
            last == null || EventPages.ORDER_IN_SLOT.compare(last, page.getPosition()) < 0,
            "the events of a slot are in order",
            () -> last + " precedes " + page.getPosition());
        applyPage(page);
      }
      if (batch.resolved() != null) {
        cursor = batch.resolved().getCursor();
        resolvedTimeMillis = batch.resolved().getTimeMillis();
        if (pendingRepair != null
            && batch.resolved().getSnapshotCheckpoint() >= pendingRepair.checkpoint()) {
          repairs.add(pendingRepair);
          pendingRepair = null;
        }
      }
      if (!cursor.equals(previousCursor)) {
        acknowledgeCursor();
      }
      long delayNanos = random.nextInt(10) == 0 ? random.nextLong(2_000_000_000L) : 0;
      node.loop().schedule(restartsAtRandom ? delayNanos : 0, reader::requestBatch);
    }

    @Override
    public void onFailure(String cause, boolean isPermanent) {
      Violation.require(!isPermanent, "a stream can be resumed", () -> cause);
      if (stream == this) {
        stream = null;
      }
    }

    private void acknowledgeCursor() {
      AcknowledgeRequest.Builder acknowledgement =
          AcknowledgeRequest.newBuilder().setConsumer(name).setCursor(cursor);
      node.core()
          .getControlPlane()
          .submitRequest(
              ControlRequest.newBuilder()
                  .setHistory(HistoryOperation.newBuilder().setAcknowledge(acknowledgement))
                  .build(),
              5_000,
              _ -> {});
    }
  }
}
