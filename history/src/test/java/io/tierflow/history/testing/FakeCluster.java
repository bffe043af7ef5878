package io.tierflow.history.testing;

import io.tierflow.history.stream.EventSource;
import io.tierflow.history.stream.PermanentFailureException;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.event.AcknowledgeRequest;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Gap;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.event.ReadResponse;
import io.tierflow.protocol.event.Resolved;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/**
 * Serves the events of a {@link RandomEngine}. Each stream interleaves the slots differently, and
 * its cursor lags behind the events that it has sent, so a new stream repeats some.
 */
public final class FakeCluster implements EventSource {
  private final RandomEngine engine;
  private final Random random;
  private final Map<String, Cursor> acknowledgedCursors = new HashMap<>();
  private long clusterId = 1;
  private long lastCheckpoint;
  private long expiredCheckpoint;
  private long snapshotCheckpoint;

  /** The checkpoint with which the last snapshots are complete. */
  private long snapshotEndCheckpoint;

  private long restoredCheckpoint = -1;
  private int breakPercent;

  public FakeCluster(long seed, Level... levels) {
    this.engine = new RandomEngine(seed, levels);
    this.random = new Random(seed);
  }

  /** Returns all events, also expired ones. */
  public synchronized List<Event> getEvents() {
    return List.copyOf(engine.getEvents());
  }

  public synchronized long getTimeMillis() {
    return engine.getTimeMillis();
  }

  public synchronized Cursor getLastCursor() {
    return createCursor(lastCheckpoint);
  }

  public synchronized Cursor getAcknowledgedCursor(String consumer) {
    return acknowledgedCursors.getOrDefault(consumer, Cursor.getDefaultInstance());
  }

  /** A stream fails with this probability before each response. */
  public synchronized void setBreakPercent(int percent) {
    breakPercent = percent;
  }

  public synchronized void runCheckpoints(int count) {
    for (int index = 0; index < count; index++) {
      engine.runTransactions(25);
      lastCheckpoint = engine.closeCheckpoint();
    }
  }

  public synchronized void expireEvents() {
    expiredCheckpoint = lastCheckpoint;
  }

  public synchronized void takeSnapshots() {
    snapshotCheckpoint = lastCheckpoint;
    engine.takeSnapshots();
    lastCheckpoint = engine.closeCheckpoint();
    snapshotEndCheckpoint = lastCheckpoint;
  }

  /** Becomes a cluster that was restored at the last checkpoint from one with the same seed. */
  public synchronized void finishRestore() {
    restoredCheckpoint = lastCheckpoint;
    clusterId++;
    engine.divergeRun(random.nextLong());
    lastCheckpoint = engine.closeCheckpoint();
    expireEvents();
  }

  @Override
  public synchronized FakeStream openStream(ReadRequest request) {
    Cursor after =
        request.hasAfter() ? request.getAfter() : getAcknowledgedCursor(request.getConsumer());
    Gap.Builder gap = Gap.newBuilder().setCursor(createCursor(expiredCheckpoint));
    if (after.getClusterId() == 0) {
      gap.setCause(Gap.Cause.NEW_CONSUMER);
    } else if (after.getClusterId() != clusterId && restoredCheckpoint < 0) {
      throw new PermanentFailureException("The cursor is from another cluster");
    } else if (after.getClusterId() != clusterId) {
      gap.setCause(Gap.Cause.RESTORED).setRestoredCheckpoint(restoredCheckpoint);
    } else if (!after.equals(createCursor(after.getCheckpoint()))) {
      throw new PermanentFailureException("The sink has not stored the whole cursor: " + after);
    } else if (after.getCheckpoint() < expiredCheckpoint) {
      gap.setCause(Gap.Cause.EXPIRED);
    } else {
      return new FakeStream(after.getCheckpoint(), null);
    }
    return new FakeStream(expiredCheckpoint, gap.build());
  }

  @Override
  public synchronized void sendAcknowledgement(AcknowledgeRequest request) {
    acknowledgedCursors.merge(
        request.getConsumer(),
        request.getCursor(),
        (stored, sent) -> stored.getCheckpoint() > sent.getCheckpoint() ? stored : sent);
  }

  private Cursor createCursor(long checkpoint) {
    return Cursor.newBuilder()
        .setClusterId(clusterId)
        .setTimelineId(-clusterId)
        .setCheckpoint(checkpoint)
        .build();
  }

  /** One call of Read. */
  public final class FakeStream implements EventStream {
    private final long startCheckpoint;
    private final Map<Integer, Deque<Event>> unsentBySlot = new TreeMap<>();
    private int queuedCount;
    private boolean hasFailed;
    private Gap gap;

    private FakeStream(long startCheckpoint, Gap gap) {
      this.startCheckpoint = startCheckpoint;
      this.gap = gap;
    }

    @Override
    public ReadResponse pollResponse(Duration timeout) throws IOException, InterruptedException {
      ReadResponse response;
      synchronized (FakeCluster.this) {
        hasFailed |= random.nextInt(100) < breakPercent;
        if (hasFailed) {
          throw new IOException("The gateway has failed");
        }
        response = createResponse();
      }
      if (response.getEventsCount() == 0) {
        Thread.sleep(1);
      }
      return response;
    }

    /** Returns the next response at once. */
    public ReadResponse createResponse() {
      for (Event event : engine.getEvents().subList(queuedCount, engine.getEvents().size())) {
        if (event.getCheckpoint() > startCheckpoint) {
          unsentBySlot
              .computeIfAbsent(Keys.getSlot(event.getInstanceKey()), _ -> new ArrayDeque<>())
              .add(event);
        }
      }
      queuedCount = engine.getEvents().size();
      ReadResponse.Builder response = ReadResponse.newBuilder();
      if (gap != null) {
        response.setGap(gap);
        gap = null;
      }
      for (int count = random.nextInt(40); count > 0 && !unsentBySlot.isEmpty(); count--) {
        List<Deque<Event>> queues = new ArrayList<>(unsentBySlot.values());
        response.addEvents(queues.get(random.nextInt(queues.size())).poll());
        unsentBySlot.values().removeIf(Deque::isEmpty);
      }
      if (unsentBySlot.isEmpty() || random.nextBoolean()) {
        response.setResolved(createResolved());
      }
      return response.build();
    }

    private Resolved createResolved() {
      long checkpoint = lastCheckpoint;
      long timeMillis = engine.getTimeMillis();
      for (Deque<Event> queue : unsentBySlot.values()) {
        checkpoint = Math.min(checkpoint, queue.peek().getCheckpoint() - 1);
        timeMillis = Math.min(timeMillis, queue.peek().getTimeMillis());
      }
      return Resolved.newBuilder()
          .setCursor(createCursor(checkpoint))
          .setTimeMillis(timeMillis)
          .setSnapshotCheckpoint(checkpoint >= snapshotEndCheckpoint ? snapshotCheckpoint : 0)
          .build();
    }

    @Override
    public void close() {}
  }
}
