package io.tierflow.engine;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.state.WorkBudget;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.ThrowError;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A cluster with state misses and a reliable network, and a client for it. */
abstract class EngineFixture {
  static final String PROCESS = "process";

  final MemoryCluster cluster = new MemoryCluster(1);
  final TestClient client = new TestClient(cluster);

  /** Deploys a process and creates an instance in the slot of the correlation key "k". */
  long deployAndStart(String variables, String... parts) {
    client.deployResource(Models.createProcess(PROCESS, parts));
    return client.createInstance(PROCESS, "k", variables);
  }

  /** For a test of what one transaction does, which {@link TinyBudgetTest} must not split. */
  void requireDefaultBudget() {
    cluster.workLimit = WorkBudget.DEFAULT_LIMIT;
  }

  void setCycleWorkLimit(long workLimit) {
    cluster.cycleWorkLimit = workLimit;
    restartPartitions();
  }

  /** Imitates a defect in each step that writes a record of {@code kind}. */
  void failWrites(RecordKind kind) {
    cluster.writeInterceptor =
        key -> {
          if (RecordKind.getKind(key) == kind) {
            throw new IllegalStateException("planted defect");
          }
        };
  }

  void restartPartitions() {
    cluster.restartPartition(0);
    cluster.restartPartition(1);
  }

  /**
   * Pauses the tasks after the first transaction of the step of a timer that is due within 20 s.
   *
   * @param fault as for {@link #injectFault}
   */
  void beginTimerStep(String fault) {
    cluster.pauseTasks();
    cluster.advanceTime(20_000);
    runTasksSlowlyUntil(() -> cluster.countRecords().containsKey(RecordKind.STEP_QUEUE_PAGE));
    injectFault(fault);
  }

  /** {@code fault} is "restart", "move" for the slot of the key "k", or "none". */
  void injectFault(String fault) {
    if (fault.equals("restart")) {
      restartPartitions();
    } else if (fault.equals("move")) {
      cluster.moveSlots(Slots.getSlotOfCorrelationKey("k") / MemoryCluster.HALF);
    }
  }

  void runTasksSlowlyUntilAnswered(long callId) {
    runTasksSlowlyUntil(() -> cluster.responses.containsKey(callId));
  }

  void runTasksSlowlyUntil(BooleanSupplier condition) {
    cluster.waitUntil(() -> {
      cluster.runPausedTasksOnce();
      return condition.getAsBoolean();
    });
  }

  /** Returns the number of unfinished snapshots in the slot of {@code key}. */
  AtomicInteger startSnapshots(long key) {
    var engine = cluster.getOwner(Keys.getSlot(key)).engine;
    KeyRange range = engine.getInstanceRange(Keys.getSlot(key));
    var records = Map.copyOf(cluster.store.subMap(range.start(), range.end()));
    AtomicInteger pendingCount = new AtomicInteger(records.size());
    records.forEach((recordKey, value) ->
        engine.writeSnapshot(new KeyValue(recordKey, value), pendingCount::decrementAndGet));
    return pendingCount;
  }

  Response throwError(LeasedJob job, String code, String variables) {
    long key = job.getLease().getJobKey();
    ThrowError.Builder command =
        ThrowError.newBuilder()
            .setJobKey(key)
            .setErrorCode(code)
            .setVariables(TestClient.toJson(variables));
    return client.sendRequest(client.startRequestForKey(key).setThrowError(command));
  }

  static String formatRange(int count) {
    return IntStream.range(0, count)
        .mapToObj(Integer::toString)
        .collect(Collectors.joining(",", "[", "]"));
  }
}
