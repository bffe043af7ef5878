package io.tierflow.partition.command;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.CostlyWorkSchedule;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.GatewayId;
import io.tierflow.engine.api.Transaction;
import io.tierflow.partition.commit.EffectBatch;
import io.tierflow.partition.host.ScanQueue;
import io.tierflow.partition.index.IndexBounds;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.History;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.SlotCommand;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.KeyValueReader;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Binds an engine to the state of one term. */
public final class PartitionEngineHost implements EngineHost {
  private final PartitionState state;

  public PartitionEngineHost(PartitionState state) {
    this.state = state;
  }

  @Override
  public long getTerm() {
    return state.leader.getTerm();
  }

  @Override
  public long getTimeMillis() {
    return state.counters.timeMillis;
  }

  @Override
  public long getTimeOffsetMillis(int slot) {
    return state.counters.timeOffsets.getOffsetMillis(slot);
  }

  @Override
  public boolean isFirstTermAfterLevel1() {
    return state.isFirstTermAfterLevel1;
  }

  @Override
  public boolean needsDateReview(int slot) {
    return state.counters.timeOffsets.getOffset(slot).getNeedsDateReview();
  }

  @Override
  public void finishDateReview(BitSet slots) {
    state.clock.finishDateReview(slots);
  }

  @Override
  public long getMonotonicMillis() {
    return state.environment.getMonotonicMillis();
  }

  @Override
  public boolean hasTimeDifference() {
    return state.environment.metadata.getHasTimeDifference();
  }

  @Override
  public long getPurgeWatermarkMillis() {
    // A watermark in the future dates from a clock error, and the next one will be lower.
    long watermarkMillis = state.environment.metadata.getPurgeWatermarkMillis();
    return watermarkMillis > getTimeMillis() ? 0 : watermarkMillis;
  }

  @Override
  public CostlyWorkSchedule getCostlyWorkSchedule() {
    return state.environment.costlyWork;
  }

  @Override
  public long getRequestDelayMillis() {
    return TimeUnit.NANOSECONDS.toMillis(state.environment.congestion.getRequestDelayNanos());
  }

  @Override
  public long getSlotCommandDelayMillis() {
    return state.pipeline.slotCommandDelays.getPeakDelayMillis(getMonotonicMillis());
  }

  @Override
  public boolean ownsSlot(int slot) {
    return state.directory.isServing(slot);
  }

  @Override
  public int getRoutedPartitionId(int slot) {
    return state.environment.routingTable.getPartitionId(slot);
  }

  @Override
  public void submitTask(int slot, Task task) {
    state.scheduler.submitCommand(
        new Command(slot, null, 0) {
          @Override
          protected void executeCommand(Transaction transaction) {
            task.executeTransaction(transaction);
          }

          @Override
          protected void onFailure(RuntimeException failure) {
            task.onFailure(failure);
          }
        });
  }

  @Override
  public void scanRanges(
      List<KeyRange> ranges,
      int maxCount,
      int maxTotalBytes,
      Consumer<List<List<KeyValue>>> callback) {
    Supplier<List<List<KeyValue>>> scan = createScan(ranges, maxCount, maxTotalBytes);
    state.pipeline.runAfterApply(() -> submitScan(state.environment.indexScans, scan, callback));
  }

  @Override
  public void scanInheritedRanges(
      List<KeyRange> ranges,
      int maxCount,
      int maxTotalBytes,
      Consumer<List<List<KeyValue>>> callback) {
    submitScan(
        state.environment.recoveryScans, createScan(ranges, maxCount, maxTotalBytes), callback);
  }

  @Override
  public void findIndexBounds(List<Integer> slots, Consumer<List<List<ByteString>>> callback) {
    IndexBounds bounds = state.environment.indexTracker.getBounds(state.getPartitionId());
    state.pipeline.runAfterApply(() ->
        submitScan(
            state.environment.recoveryScans,
            () -> slots.stream().map(bounds::findLowerBounds).toList(),
            callback));
  }

  private Supplier<List<List<KeyValue>>> createScan(
      List<KeyRange> ranges, int maxCount, int maxTotalBytes) {
    KeyValueReader store = state.reader;
    List<KeyRange> scannedRanges = List.copyOf(ranges);
    return () -> store.scanUpToBytes(scannedRanges, maxCount, maxTotalBytes);
  }

  private <T> void submitScan(ScanQueue queue, Supplier<T> scan, Consumer<T> callback) {
    queue.submitScan(() -> !state.ended, scan, callback);
  }

  @Override
  public void scanForCall(
      GatewayId gateway,
      long callId,
      List<KeyRange> ranges,
      int maxCount,
      Consumer<List<List<KeyValue>>> callback) {
    KeyValueReader store = state.reader;
    List<KeyRange> scannedRanges = List.copyOf(ranges);
    state.pipeline.runAfterApply(() ->
        state.environment.searchScans.submitScan(
            () -> !state.ended && state.openCalls.hasSearch(gateway, callId),
            () -> store.scan(scannedRanges, maxCount, Integer.MAX_VALUE),
            callback));
  }

  @Override
  public void sendResponse(GatewayId gateway, Response response) {
    if (response.getStatus() != Response.Status.HELD) {
      state.openCalls.onResponse(gateway, response.getCallId());
    }
    state.pipeline.openEffects().addResponse(gateway, response);
  }

  @Override
  public void sendExpiringResponse(GatewayId gateway, Response response, long maxDelayMillis) {
    state
        .pipeline
        .openEffects()
        .addExpiringResponse(gateway, response, getMonotonicMillis() + maxDelayMillis);
  }

  @Override
  public void sendJobEventsAfterCommit(GatewayId gateway, Supplier<List<JobEvent>> source) {
    state.pipeline.openEffects().addJobEventSource(gateway, source);
  }

  @Override
  public void sendCommittedJobEvents(GatewayId gateway, List<JobEvent> events) {
    EffectBatch batch = new EffectBatch();
    batch.addJobEventSource(gateway, () -> events);
    batch.releaseEffects(state.environment, state.leader, state.counters, 0, (_, _) -> 0);
  }

  @Override
  public void sendSlotCommand(int slot, ByteString payload) {
    state
        .pipeline
        .openEffects()
        .addSlotCommand(SlotCommand.newBuilder().setSlot(slot).setPayload(payload).build());
  }

  @Override
  public Level getHistoryLevel(String processId) {
    History history = state.environment.metadata.getHistory();
    Level level = history.getSettings().getLevel();
    if (level != Level.LEVEL_UNSPECIFIED) {
      return history.getSettings().getProcessLevelsOrDefault(processId, level);
    }
    // An earlier leader may have seen the history turned on, and has written the snapshots.
    return history.getSnapshotCheckpoint() < state.counters.eventLog.getWalkCheckpoint()
        ? Level.INSTANCES
        : level;
  }

  @Override
  public void addEventPage(ByteString key, ByteString value) {
    state.eventBuffer.addPage(key, value);
  }

  @Override
  public void countExpiredMessages(String name, long messageCount) {
    state.runAfterCommit(() -> state.environment.observer.onMessagesExpired(name, messageCount));
  }
}
