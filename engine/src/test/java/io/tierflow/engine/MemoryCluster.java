package io.tierflow.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.engine.api.CostlyWorkSchedule;
import io.tierflow.engine.api.Engine;
import io.tierflow.engine.api.EngineSettings;
import io.tierflow.engine.api.GatewayId;
import io.tierflow.engine.api.Installation;
import io.tierflow.engine.api.StateMiss;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.state.WorkBudget;
import io.tierflow.protocol.EventPages;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.protocol.schema.StoredPage;
import io.tierflow.protocol.schema.TimeOffset;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Two partitions on one in-memory store with virtual time. It injects state misses, new terms, slot
 * moves, and the loss, duplication and reordering of slot commands.
 */
final class MemoryCluster {
  static final long TICK_MILLIS = 20;
  static final int HALF = Slots.COUNT / 2;

  private static final ProcessCache PROCESSES = new ProcessCache();

  private final Map<Long, Deployment> deploymentsBySequence = new HashMap<>();

  final Random random;
  final NavigableMap<ByteString, ByteString> store =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());

  /** The same records as {@link #store}, for point reads. */
  final Map<ByteString, ByteString> values = new HashMap<>();

  final Map<ByteString, Object> decoded = new HashMap<>();
  final Map<Long, Response> responses = new HashMap<>();
  final Map<String, Long> expiredCountsByName = new HashMap<>();
  final Map<Long, Response> heldNotices = new HashMap<>();
  final List<Partition> partitions = new ArrayList<>();
  final Statistics statistics = new Statistics();
  long nowMillis = 1_800_000_000_000L;

  /** By how much the calendar of all transactions is behind {@link #nowMillis}. */
  TimeOffset timeOffset = TimeOffset.getDefaultInstance();

  long unverifiedDowntimeMillis;
  long nextCounter = Keys.FIRST_COUNTER;
  int featureLevel = Integer.getInteger("engine.featureLevel", FeatureLevels.SUPPORTED.getMax());
  int workLimit = Integer.getInteger("engine.workLimit", WorkBudget.DEFAULT_LIMIT);
  int maxTransactionBytes = Limits.MAX_TRANSACTION_BYTES;

  /** Receives the key of each write, and may throw to imitate a defect. */
  Consumer<ByteString> writeInterceptor = _ -> {};

  BooleanSupplier transactionDeadline = () -> false;
  double missProbability = 0.2;

  /** If positive, other work can overtake a task or request that misses, for up to this long. */
  int maxParkMillis;

  double lossProbability;
  double duplicationProbability;
  int minDelayMillis;
  boolean hasTimeDifference;
  int maxDelayMillis;

  /** Commands to one partition queue for this long each, before their other delays. */
  int slotCommandServiceMillis;

  private final long[] busyUntilMillis = new long[2];

  /** May replace the payload of each command between slots. */
  UnaryOperator<ByteString> slotCommandInterceptor = UnaryOperator.identity();

  /** Returns for how long a command between slots is held in transit, beyond its other delays. */
  LongSupplier slotCommandHoldMillis = () -> 0;

  /** Commands to these slots are lost. */
  final Set<Integer> blockedSlots = new HashSet<>();

  /** These slots belong to the partition that does not own their half. No engine is notified. */
  final Set<Integer> swappedSlots = new HashSet<>();

  /** Applies from a partition's next term. */
  long failedGatewayLeaseMillis;

  /** Applies from a partition's next term. */
  long cycleWorkLimit = EngineSettings.DEFAULT.cycleWorkLimit();

  /** For new instances. Pages go to {@link #eventPages} instead of the store and the statistics. */
  Level historyLevel = Level.valueOf(System.getProperty("engine.historyLevel", "INSTANCES"));

  final List<StoredPage> eventPages = new ArrayList<>();

  boolean isFirstTermAfterLevel1;
  long requestDelayMillis;
  long maxScanBytes;
  long maxUnreservedPageBytes;
  long maxUnreservedPrefetchBytes;
  BiConsumer<GatewayId, JobEvent> jobEventListener = (_, _) -> {};

  /** The other gateways answer pings at once. */
  final Set<GatewayId> silentGateways = new HashSet<>();

  /** Runs the release of each job event. By default, a commit takes no time. */
  Executor jobEventCommits = Runnable::run;

  /** By default, the failure of a background task or slot command fails the test. */
  Consumer<RuntimeException> taskFailureListener =
      failure -> {
        throw failure;
      };

  /** The index of the partition that owns the lower and the upper half of the slots. */
  private final int[] owners = {0, 1};

  private final PriorityQueue<ScheduledEvent> events = new PriorityQueue<>(ScheduledEvent.ORDER);
  private final List<Runnable> pausedTasks = new ArrayList<>();
  private boolean areTasksPaused;
  private final CostlyWorkSchedule costlyWork = new CostlyWorkSchedule();
  private long eventCount;
  private long termCount;
  long watermarkMillis;

  MemoryCluster(long seed) {
    random = new Random(seed);
    partitions.add(new Partition(0));
    partitions.add(new Partition(1));
    partitions.forEach(Partition::start);
    runPending();
  }

  Partition getOwner(int slot) {
    return partitions.get(owners[slot / HALF] ^ (swappedSlots.contains(slot) ? 1 : 0));
  }

  /** Starts a new term, which loses the partition's tasks, scans and volatile state. */
  void restartPartition(int index) {
    partitions.set(index, new Partition(index));
    partitions.get(index).start();
    partitions.forEach(partition -> partition.engine.onRoutingChanged());
  }

  /** Moves the lower (0) or upper (1) half of the slots to the other partition. */
  void moveSlots(int half) {
    Partition source = partitions.get(owners[half]);
    owners[half] = 1 - owners[half];
    source.engine.onSlotsReleased(getSlots(half));
    partitions.get(owners[half]).engine.onSlotsAcquired(getSlots(half));
  }

  /** Withholds background tasks, so that a test can act between two transactions of one step. */
  void pauseTasks() {
    areTasksPaused = true;
  }

  void resumeTasks() {
    areTasksPaused = false;
    pausedTasks.forEach(Runnable::run);
    pausedTasks.clear();
    runPending();
  }

  /** Runs the withheld tasks, and withholds those that they submit. */
  void runPausedTasksOnce() {
    areTasksPaused = false;
    pausedTasks.forEach(Runnable::run);
    pausedTasks.clear();
    areTasksPaused = true;
    advanceTime(TICK_MILLIS);
  }

  /** Assigns the next sequence. */
  void installDeployment(Deployment contents) {
    Deployment deployment =
        contents.toBuilder().setSequence(deploymentsBySequence.size() + 1L).build();
    deploymentsBySequence.put(deployment.getSequence(), deployment);
    for (Partition partition : partitions) {
      Installation installation =
          assertDoesNotThrow(() -> partition.engine.prepareInstallation(deployment, nowMillis));
      int[] position = {0};
      while (position[0] != Installation.FINISHED) {
        executeTransaction(
            StorageKeys.DEFINITION_NAMESPACE,
            transaction -> {
              int next = installation.executeStep(position[0], transaction);
              transaction.runAfterSuccess(() -> position[0] = next);
            });
      }
    }
    runPending();
  }

  void submitRequest(GatewayId gateway, Request request, long delayMillis) {
    scheduleAction(delayMillis, () -> executeRequest(gateway, request, new HashSet<>()));
  }

  private void executeRequest(GatewayId gateway, Request request, Set<ByteString> loadedKeys) {
    Engine engine = getOwner(request.getSlot()).engine;
    if (!tryExecute(
        request.getSlot(),
        transaction -> engine.executeRequest(gateway, request, transaction),
        loadedKeys)) {
      resumeAfterMiss(() -> executeRequest(gateway, request, loadedKeys));
    }
  }

  private void resumeAfterMiss(Runnable attempt) {
    scheduleAction(random.nextInt(maxParkMillis), attempt);
  }

  /** Runs the events that are due, without advancing time. */
  void runPending() {
    while (hasPendingEvent()) {
      runNextEvent();
    }
  }

  boolean hasPendingEvent() {
    return !events.isEmpty() && events.peek().timeMillis() <= nowMillis;
  }

  void runNextEvent() {
    events.remove().action().run();
  }

  /** Jumps ahead by {@code millis} and ticks once. */
  void advanceTime(long millis) {
    nowMillis += millis;
    runPending();
    partitions.forEach(partition -> partition.engine.onTick());
    runPending();
    long boundMillis =
        partitions.stream().mapToLong(p -> p.engine.getPurgeBoundMillis()).min().orElseThrow();
    watermarkMillis = Math.max(watermarkMillis, boundMillis);
  }

  void runFor(long millis) {
    for (long elapsed = 0; elapsed < millis; elapsed += TICK_MILLIS) {
      advanceTime(TICK_MILLIS);
    }
  }

  void waitUntil(BooleanSupplier condition) {
    for (int tick = 0; !condition.getAsBoolean(); tick++) {
      assertThat(tick).as("ticks until the condition holds").isLessThan(50_000);
      advanceTime(TICK_MILLIS);
    }
  }

  /** Returns the number of records per kind in all slots. */
  Map<RecordKind, Integer> countRecords() {
    Map<RecordKind, Integer> counts = new TreeMap<>();
    for (ByteString key : store.headMap(StorageKeys.getPrefix(Slots.COUNT)).keySet()) {
      counts.merge(RecordKind.getKind(key), 1, Integer::sum);
    }
    return counts;
  }

  /** Lets all messages and request records expire, and asserts that no record remains. */
  void assertNoRecordRemains() {
    for (int round = 0; round < 100 && !countRecords().isEmpty(); round++) {
      runFor(1_000);
      advanceTime(Duration.ofHours(1).toMillis());
    }
    assertThat(countRecords()).isEmpty();
  }

  private static SlotRange getSlots(int half) {
    return Slots.createRange(half * HALF, (half + 1) * HALF);
  }

  private void scheduleAction(long delayMillis, Runnable action) {
    events.add(new ScheduledEvent(nowMillis + delayMillis, eventCount++, action));
  }

  private void executeTransaction(int slot, Consumer<Transaction> body) {
    Set<ByteString> loadedKeys = new HashSet<>();
    while (!tryExecute(slot, body, loadedKeys)) {
      // The miss has loaded its keys for the next attempt.
    }
  }

  /** Returns false if the transaction has missed and must be parked. */
  private boolean tryExecute(int slot, Consumer<Transaction> body, Set<ByteString> loadedKeys) {
    int attemptCount = 0;
    do {
      statistics.maxAttemptCount = Math.max(statistics.maxAttemptCount, ++attemptCount);
      MemoryTransaction transaction = new MemoryTransaction(this, slot, loadedKeys);
      try {
        statistics.measureAttempt(body, transaction);
      } catch (StateMiss miss) {
        continue;
      }
      if (!transaction.hasMissed) {
        commitTransaction(transaction);
        return true;
      }
    } while (maxParkMillis == 0);
    return false;
  }

  private void commitTransaction(MemoryTransaction transaction) {
    nextCounter = transaction.nextCounter;
    transaction.writes.keySet().removeIf(RecordKind.EVENT_PAGE::isKindOf);
    statistics.addTransaction(transaction);
    for (KeyRange range : transaction.deletedRanges) {
      store.subMap(range.start(), range.end()).keySet().forEach(values::remove);
      store.subMap(range.start(), range.end()).clear();
    }
    transaction.writes.forEach((key, value) -> {
      store.compute(key, (_, _) -> value);
      values.compute(key, (_, _) -> value);
    });
    transaction.actions.forEach(Runnable::run);
  }

  /** One term of one partition. */
  final class Partition extends DateReviewHost {
    final Engine engine =
        new WorkflowEngine(
            this,
            PROCESSES,
            deploymentsBySequence::get,
            new EngineSettings(failedGatewayLeaseMillis, cycleWorkLimit));

    private final int index;
    private final long term = ++termCount;

    Partition(int index) {
      this.index = index;
    }

    void start() {
      IntStream.of(0, 1)
          .filter(half -> owners[half] == index)
          .forEach(half -> engine.onSlotsAcquired(getSlots(half)));
    }

    @Override
    public boolean isFirstTermAfterLevel1() {
      return isFirstTermAfterLevel1;
    }

    @Override
    public long getTerm() {
      return term;
    }

    @Override
    public long getTimeMillis() {
      return nowMillis;
    }

    @Override
    public long getTimeOffsetMillis(int slot) {
      statistics.timeOffsetReadCount++;
      return 0;
    }

    @Override
    public long getMonotonicMillis() {
      return nowMillis;
    }

    @Override
    public long getRequestDelayMillis() {
      return requestDelayMillis;
    }

    @Override
    public boolean hasTimeDifference() {
      return hasTimeDifference;
    }

    @Override
    public long getPurgeWatermarkMillis() {
      return watermarkMillis;
    }

    @Override
    public CostlyWorkSchedule getCostlyWorkSchedule() {
      return costlyWork;
    }

    @Override
    public boolean ownsSlot(int slot) {
      return getOwner(slot) == this;
    }

    @Override
    public int getRoutedPartitionId(int slot) {
      return owners[slot / HALF];
    }

    @Override
    public void submitTask(int slot, Task task) {
      if (areTasksPaused) {
        pausedTasks.add(() -> submitTask(slot, task));
        return;
      }
      scheduleAction(drawLocalDelayMillis(), () -> executeTask(slot, task, new HashSet<>()));
    }

    @Override
    public void findIndexBounds(List<Integer> slots, Consumer<List<List<ByteString>>> callback) {
      List<List<ByteString>> bounds = slots.stream().map(this::findFirstIndexKeys).toList();
      deliverLater(() -> callback.accept(bounds));
    }

    private List<ByteString> findFirstIndexKeys(int slot) {
      List<ByteString> firstKeys = new ArrayList<>();
      int kind = StorageKeys.FIRST_INDEX_KIND;
      ByteString end = StorageKeys.getPrefix(slot + 1);
      while (true) {
        ByteString start =
            StorageKeys.getPrefix(slot).concat(ByteString.copyFrom(new byte[] {(byte) kind}));
        var first = store.subMap(start, true, end, false).firstEntry();
        if (first == null) {
          return firstKeys;
        }
        firstKeys.add(first.getKey());
        kind = first.getKey().byteAt(2) + 1;
      }
    }

    @Override
    public void scanRanges(
        List<KeyRange> ranges,
        int maxCount,
        int maxTotalBytes,
        Consumer<List<List<KeyValue>>> callback) {
      statistics.scannedRangeCount += ranges.size();
      List<List<KeyValue>> pages = new ArrayList<>();
      long byteCount = 0;
      for (KeyRange range : ranges) {
        if (byteCount >= maxTotalBytes) {
          break;
        }
        List<KeyValue> page = new ArrayList<>();
        for (var entry : store.subMap(range.start(), range.end()).entrySet()) {
          if (page.size() == maxCount || byteCount >= maxTotalBytes) {
            break;
          }
          page.add(new KeyValue(entry.getKey(), entry.getValue()));
          byteCount += entry.getKey().size() + entry.getValue().size();
        }
        pages.add(page);
        statistics.scannedRecordCount += page.size();
      }
      maxScanBytes = Math.max(maxScanBytes, byteCount);
      deliverLater(() -> callback.accept(pages));
    }

    private void deliverLater(Runnable callback) {
      scheduleAction(
          drawLocalDelayMillis(),
          () -> {
            if (partitions.get(index) == this) {
              callback.run();
            }
          });
    }

    @Override
    public void sendResponse(GatewayId gateway, Response response) {
      if (response.getStatus() == Response.Status.HELD) {
        heldNotices.put(response.getCallId(), response);
      } else {
        responses.put(response.getCallId(), response);
      }
    }

    @Override
    public void sendJobEventsAfterCommit(GatewayId gateway, Supplier<List<JobEvent>> source) {
      jobEventCommits.execute(() -> sendCommittedJobEvents(gateway, source.get()));
    }

    @Override
    public void sendCommittedJobEvents(GatewayId gateway, List<JobEvent> jobEvents) {
      for (JobEvent event : jobEvents) {
        jobEventListener.accept(gateway, event);
        if (event.getEventCase() == JobEvent.EventCase.EVENT_NOT_SET
            && !silentGateways.contains(gateway)) {
          scheduleAction(0, () -> engine.recordGatewayContact(gateway));
        }
      }
    }

    @Override
    public void sendSlotCommand(int slot, ByteString payload) {
      statistics.slotCommandCount++;
      statistics.slotCommandBytes += payload.size();
      if (blockedSlots.contains(slot)) {
        return;
      }
      int copyCount = random.nextDouble() < lossProbability ? 0 : 1;
      copyCount += random.nextDouble() < duplicationProbability ? 1 : 0;
      for (int copy = 0; copy < copyCount; copy++) {
        // A duplicate may arrive long after the commands that followed the original.
        long queueMillis = reserveServiceMillis(slot);
        scheduleAction(
            queueMillis
                + minDelayMillis
                + slotCommandHoldMillis.getAsLong()
                + random.nextInt(maxDelayMillis * (1 + 20 * copy) + 1),
            () -> executeSlotCommand(slot, slotCommandInterceptor.apply(payload), queueMillis));
      }
    }

    private long reserveServiceMillis(int slot) {
      int target = getRoutedPartitionId(slot);
      long queuedMillis = Math.max(0, busyUntilMillis[target] - nowMillis);
      long delayMillis =
          slotCommandServiceMillis == 0 ? 0 : queuedMillis + slotCommandServiceMillis;
      busyUntilMillis[target] = nowMillis + delayMillis;
      return delayMillis;
    }

    private void executeSlotCommand(int slot, ByteString payload, long queueMillis) {
      try {
        executeTransaction(
            slot,
            transaction ->
                getOwner(slot).engine.executeSlotCommand(payload, queueMillis, transaction));
      } catch (IllegalStateException failure) {
        taskFailureListener.accept(failure);
        getOwner(slot).engine.onSlotCommandFailed(slot, payload, failure);
      }
    }

    @Override
    public Level getHistoryLevel(String processId) {
      return historyLevel;
    }

    @Override
    public void addEventPage(ByteString key, ByteString value) {
      eventPages.add(EventPages.createPage(key, value));
    }

    @Override
    public void countExpiredMessages(String name, long messageCount) {
      expiredCountsByName.merge(name, messageCount, Long::sum);
    }

    private void executeTask(int slot, Task task, Set<ByteString> loadedKeys) {
      try {
        if (ownsSlot(slot) && !tryExecute(slot, task::executeTransaction, loadedKeys)) {
          resumeAfterMiss(() -> executeTask(slot, task, loadedKeys));
        }
      } catch (IllegalStateException failure) {
        taskFailureListener.accept(failure);
        task.onFailure(failure);
      }
    }

    private int drawLocalDelayMillis() {
      return maxDelayMillis > 0 && random.nextInt(4) == 0 ? 1 : 0;
    }
  }
}
