package io.tierflow.partition;

import com.google.protobuf.ByteString;
import io.tierflow.partition.index.IndexBounds;
import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.raft.api.GroupClocks;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.raft.store.StoreRecords;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.WallClock;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** A leader session whose entries commit after 1 ms and apply after 10 ms, unless it is held. */
class FakeSession implements LeaderSession {
  final SimulatedKeyValueStore store;
  long applyDelayNanos = 10_000_000;

  private final int groupId;
  private final long term;
  private final EventLoop loop;
  private final ArrayDeque<Runnable> uncommittedSteps = new ArrayDeque<>();
  private final ArrayDeque<MutationBatch> unappliedBatches = new ArrayDeque<>();
  private Listener listener;
  private long lastIndex;
  private long commitIndex;
  private long appliedIndex;
  private IndexBounds indexBounds;
  private boolean held;
  private boolean ended;

  FakeSession(int groupId, long term, SimulatedKeyValueStore store, EventLoop loop) {
    this.groupId = groupId;
    this.term = term;
    this.store = store;
    this.loop = loop;
  }

  void start(PartitionHost host) {
    indexBounds = host.getIndexTracker().trackStore(groupId, store);
    listener = host.onSessionStarted(this);
  }

  long getLastIndex() {
    return lastIndex;
  }

  void setHeld(boolean held) {
    this.held = held;
    loop.execute(this::commitSteps);
  }

  /** Keeps the committed entries and drops the others. */
  void endSession() {
    ended = true;
    store.write(List.copyOf(unappliedBatches));
    listener.onSessionEnded("test");
  }

  @Override
  public int getGroupId() {
    return groupId;
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public KeyValueStore getStore() {
    return store;
  }

  @Override
  public boolean isAcceptingProposals() {
    return !ended;
  }

  @Override
  public long proposeSerializedEntry(ByteString serialized) {
    MutationBatch batch = StoreRecords.parseBatch(serialized);
    confirmLeadership(() -> {
      commitIndex++;
      unappliedBatches.add(batch);
      loop.schedule(applyDelayNanos, this::applyBatch);
    });
    return ++lastIndex;
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    uncommittedSteps.add(callback);
    loop.schedule(1_000_000, this::commitSteps);
  }

  @Override
  public long getCommitIndex() {
    return commitIndex;
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }

  /** It keeps no log. */
  @Override
  public long getFirstIndex() {
    return lastIndex + 1;
  }

  @Override
  public void readCommittedEntries(
      long fromIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
    loop.execute(() -> callback.accept(List.of()));
  }

  @Override
  public void retainEntries(long fromIndex) {}

  @Override
  public Assignment getCommittedAssignment() {
    return Assignment.getDefaultInstance();
  }

  @Override
  public OptionalLong getAgreedWallClockMillis() {
    return OptionalLong.of(loop.getWallClockMillis());
  }

  @Override
  public List<Integer> getClockNodeIds() {
    return readClocks().nodeIds();
  }

  @Override
  public GroupClocks readClocks() {
    WallClock clock = loop.getWallClock();
    return new GroupClocks(
        List.of(0),
        List.of(
            new GroupClocks.Reading(
                0,
                clock.getMillis(),
                clock.updateTrust(),
                clock.getBootId(),
                clock.getUptimeMillis(),
                0)));
  }

  private void commitSteps() {
    for (int count = uncommittedSteps.size(); count > 0 && !held && !ended; count--) {
      uncommittedSteps.removeFirst().run();
    }
  }

  private void applyBatch() {
    if (!ended) {
      List<MutationBatch> batches = List.of(unappliedBatches.removeFirst());
      store.write(batches);
      indexBounds.recordWrite(batches);
      appliedIndex++;
      listener.onProgress();
    }
  }
}
