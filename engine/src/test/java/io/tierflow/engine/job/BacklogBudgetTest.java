package io.tierflow.engine.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.GatewayId;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.index.DueIndex;
import io.tierflow.engine.schema.BacklogEntry;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.JobDemand;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dispatcher on a sorted map, whose job types each have a backlog in most slots. */
class BacklogBudgetTest {
  private static final int SLOT_COUNT = 512;
  private static final int TYPE_COUNT = 150;

  private final NavigableMap<ByteString, ByteString> store =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());
  private final Deque<Runnable> pendingActions = new ArrayDeque<>();
  private final List<Long> leasedTimes = new ArrayList<>();
  private final EngineHost host = createHost();
  private final JobDispatcher dispatcher =
      new JobDispatcher(
          host,
          new DueIndex(host, new DueIndex.Settings(RecordKind.LEASE, 0, 1), (_, _) -> {}),
          new DueIndex(host, new DueIndex.Settings(RecordKind.DUE_TASK, 0, 1), (_, _) -> {}),
          (transaction, entry, _) -> leaseJob(entry),
          (_, _) -> {});
  private long lastTimeMillis;
  private long demandSequence;

  @Test
  void memoryDoesNotGrowWithTheProductOfTypesAndSlots() throws IllegalAccessException {
    createBacklog(new Random(1), 3 * SLOT_COUNT);

    sendDemand(0);
    runPendingActions(Long.MAX_VALUE);

    assertThat(countReachableRecords()).isBetween(TYPE_COUNT, 10_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void typeWithASmallShareGetsEachJobOnceAndOldestFirst(long seed) {
    Random random = new Random(seed);
    int jobCount = 1_000;
    createBacklog(random, jobCount);
    sendDemand(0);
    runPendingActions(Long.MAX_VALUE);

    sendDemand(Integer.MAX_VALUE);
    for (; jobCount < 1_300; jobCount++) {
      runPendingActions(random.nextInt(8));
      addJob(random.nextInt(4) == 0 ? 0 : random.nextInt(SLOT_COUNT), 0);
      dispatcher.onTick();
    }
    runPendingActions(Long.MAX_VALUE);

    assertThat(leasedTimes).hasSize(jobCount).isSorted();
  }

  private void createBacklog(Random random, int jobsPerType) {
    dispatcher.acquireSlots(Slots.createRange(0, SLOT_COUNT));
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      dispatcher.onSlotProbed(slot, null);
    }
    for (int index = 0; index < jobsPerType * TYPE_COUNT; index++) {
      addJob(random.nextInt(SLOT_COUNT), index % TYPE_COUNT);
    }
  }

  private void addJob(int slot, int typeIndex) {
    BacklogEntry job = BacklogEntry.newBuilder().setSinceMillis(++lastTimeMillis).build();
    long sequence = Keys.createKey(slot, lastTimeMillis);
    runTransaction(slot, each -> dispatcher.addToBacklog(each, "type" + typeIndex, sequence, job));
  }

  private void leaseJob(KeyValue entry) {
    if (store.remove(entry.key()) != null) {
      leasedTimes.add(Records.parseRecord(BacklogEntry.parser(), entry.value()).getSinceMillis());
    }
  }

  /** Subscribes to all types. Only the first gets {@code credit}. */
  private void sendDemand(long credit) {
    JobDemand.Builder demand = JobDemand.newBuilder().setSequence(++demandSequence);
    for (int index = 0; index < TYPE_COUNT; index++) {
      demand
          .addSubscriptionsBuilder()
          .setSubscriptionId(index)
          .setJobType("type" + index)
          .setIssueLimit(index == 0 ? credit : 0);
    }
    dispatcher.updateDemand(new GatewayId(1, 1), demand.build());
    dispatcher.onTick();
  }

  private void runPendingActions(long maxCount) {
    for (long count = 0; count < maxCount && !pendingActions.isEmpty(); count++) {
      pendingActions.remove().run();
    }
  }

  private void runTransaction(int slot, Consumer<Transaction> body) {
    List<Runnable> successActions = new ArrayList<>();
    body.accept(
        createProxy(
            Transaction.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getSlot" -> slot;
                  case "put" -> store.put((ByteString) arguments[0], (ByteString) arguments[1]);
                  case "runAfterSuccess" -> successActions.add((Runnable) arguments[0]);
                  default -> throw new UnsupportedOperationException(method.getName());
                }));
    successActions.forEach(Runnable::run);
  }

  @SuppressWarnings("unchecked")
  private EngineHost createHost() {
    return createProxy(
        EngineHost.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "getTerm", "getTimeMillis", "getMonotonicMillis" -> 0L;
              case "sendJobEventsAfterCommit" -> null;
              case "submitTask" ->
                  pendingActions.add(() ->
                      runTransaction(
                          (int) arguments[0],
                          ((EngineHost.Task) arguments[1])::executeTransaction));
              case "scanRanges" -> {
                List<List<KeyValue>> pages =
                    ((List<KeyRange>) arguments[0])
                        .stream().map(range -> readPage(range, (int) arguments[1])).toList();
                yield pendingActions.add(
                    () -> ((Consumer<List<List<KeyValue>>>) arguments[2]).accept(pages));
              }
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }

  private List<KeyValue> readPage(KeyRange range, int maxCount) {
    List<KeyValue> page = new ArrayList<>();
    for (Map.Entry<ByteString, ByteString> entry :
        store.subMap(range.start(), range.end()).entrySet()) {
      if (page.size() == maxCount) {
        break;
      }
      page.add(new KeyValue(entry.getKey(), entry.getValue()));
    }
    return page;
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  /** Counts the backlog entries and the cursors' ranges that the dispatcher retains. */
  private int countReachableRecords() throws IllegalAccessException {
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> pending = new ArrayDeque<>(List.of(dispatcher));
    int recordCount = 0;
    while (!pending.isEmpty()) {
      Object next = pending.remove();
      if (visited.add(next)) {
        recordCount += next instanceof KeyValue || next instanceof KeyRange ? 1 : 0;
        listReferences(next).stream().filter(Objects::nonNull).forEach(pending::add);
      }
    }
    return recordCount;
  }

  private static Collection<?> listReferences(Object owner) throws IllegalAccessException {
    if (owner instanceof Collection<?> collection) {
      return collection;
    }
    if (owner instanceof Map<?, ?> map) {
      return map.values();
    }
    List<Object> references = new ArrayList<>();
    Class<?> type = owner.getClass();
    if (type.getPackage() == JobDispatcher.class.getPackage() && !type.isHidden()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          field.setAccessible(true);
          references.add(field.get(owner));
        }
      }
    }
    return references;
  }
}
