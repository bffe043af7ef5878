package io.tierflow.storage.state;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValueStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Replays the storage operations of the shipment workload on one node, which leads a third of its
 * groups, and prints the CPU time per message. Arguments: directory, memory in MiB, group count,
 * instance count, message count.
 */
final class StateStoreBenchmark {
  private static final int SLOTS_PER_GROUP = 1024;
  private static final int MESSAGES_PER_WRITE = 30;
  private static final int WRITES_PER_JOB = 7;
  private static final int MAILBOX = 0x01;
  private static final int PUBLIC_KEY = 0x10;
  private static final int COLD_VARIABLES = 0x13;
  private static final int DUE_TASK = 0x20;
  private static final int LEASE = 0x21;
  private static final int OUTBOX = 0x23;
  private static final int REQUEST = 0x24;
  private static final byte[] TEXT =
      ("shipmentId 1fkiq1w7jr trackingAction 0 resumed false customsAction 0 customsCount 0 customs"
              + "Checksum 0 count 0 checksum 0 receiptSum wait-for-tracking wait-for-customs deadline"
              + " {\"value\":,\"action\":0,\"scan\":\"\"} tracking customs notify-customer 0123456789")
          .repeat(2)
          .getBytes(US_ASCII);

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<KeyValueStore> stores;
  private final int instancesPerGroup;

  /** The records of running jobs and of unacknowledged commands, one element per write. */
  private final Deque<MutationBatch.Builder> pendingDeletions = new ArrayDeque<>();

  private long sequence;
  private long writeNanos;
  private long slowestWriteNanos;
  private long getNanos;
  private long scanNanos;
  private long peakDiskBytes;

  private StateStoreBenchmark(List<KeyValueStore> stores, int instanceCount) {
    this.stores = stores;
    this.instancesPerGroup = instanceCount / stores.size() / SLOTS_PER_GROUP * SLOTS_PER_GROUP;
  }

  public static void main(String[] arguments) throws IOException {
    StateSettings settings = new StateSettings(Long.parseLong(arguments[1]) << 20, 2, 0);
    try (RocksStateStorage storage = RocksStateStorage.create(Path.of(arguments[0]), settings)) {
      List<KeyValueStore> stores =
          IntStream.range(0, Integer.parseInt(arguments[2])).mapToObj(storage::openStore).toList();
      StateStoreBenchmark benchmark =
          new StateStoreBenchmark(stores, Integer.parseInt(arguments[3]));
      benchmark.loadInstances();
      benchmark.measureMessages("warm-up", Integer.parseInt(arguments[4]) / 4);
      benchmark.measureMessages("measured", Integer.parseInt(arguments[4]));
    }
  }

  private void loadInstances() {
    for (int slot = 0; slot < SLOTS_PER_GROUP; slot++) {
      MutationBatch.Builder batch = MutationBatch.newBuilder();
      for (int kind : List.of(MAILBOX, PUBLIC_KEY, COLD_VARIABLES, DUE_TASK)) {
        for (int instance = slot; instance < instancesPerGroup; instance += SLOTS_PER_GROUP) {
          ByteString value =
              switch (kind) {
                case MAILBOX -> createValue(320, 60);
                case COLD_VARIABLES -> createValue(16, 324);
                default -> createValue(16, 12);
              };
          addMutation(batch, createKey(slot, kind, instance)).setValue(value);
        }
      }
      stores.forEach(store -> store.write(List.of(batch.build())));
    }
    sequence = instancesPerGroup;
  }

  private void measureMessages(String label, int messageCount) throws IOException {
    writeNanos = slowestWriteNanos = getNanos = scanNanos = peakDiskBytes = 0;
    Map<String, Long> startCpuNanos = readCpuNanos();
    long startNanos = System.nanoTime();
    for (int write = 0; write < messageCount / MESSAGES_PER_WRITE; write++) {
      runMessages(stores.get(write % stores.size()));
      if (write % 1000 == 0) {
        long diskBytes = stores.stream().mapToLong(KeyValueStore::estimateSizeBytes).sum();
        peakDiskBytes = Math.max(peakDiskBytes, diskBytes);
      }
    }
    Map<String, Long> nanos = readCpuNanos();
    nanos.replaceAll((name, total) -> total - startCpuNanos.getOrDefault(name, 0L));
    nanos.putAll(Map.of("write", writeNanos, "get", getNanos, "scan", scanNanos));
    System.out.printf("%s: us per message:", label);
    nanos.forEach((name, total) -> System.out.printf(" %s %.2f", name, total / 1e3 / messageCount));
    System.out.printf(
        "; %.0f messages/s, slowest write %d ms, peak %d MiB on disk, %s%n",
        messageCount * 1e9 / (System.nanoTime() - startNanos),
        slowestWriteNanos / 1_000_000,
        peakDiskBytes >> 20,
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith("VmHWM"))
            .toList());
  }

  private void runMessages(KeyValueStore store) {
    MutationBatch.Builder batch =
        pendingDeletions.size() < WRITES_PER_JOB * stores.size()
            ? MutationBatch.newBuilder()
            : pendingDeletions.removeFirst();
    MutationBatch.Builder deletions = MutationBatch.newBuilder();
    pendingDeletions.addLast(deletions);
    for (int message = 0; message < MESSAGES_PER_WRITE; message++) {
      int instance = random.nextInt(instancesPerGroup);
      int slot = instance % SLOTS_PER_GROUP;
      ByteString key = createKey(slot, MAILBOX, instance);
      if (message % 3 == 0) {
        long startNanos = System.nanoTime();
        Objects.requireNonNull(store.get(key));
        if (message % 12 == 0) {
          store.get(createKey(slot, REQUEST, ++sequence));
        }
        getNanos += System.nanoTime() - startNanos;
      }
      addMutation(batch, key).setValue(createValue(420, 220));
      if (message % 7 == 0) {
        addMutation(deletions, key).setValue(createValue(420, 220));
        addMutation(batch, createKey(slot, REQUEST, ++sequence)).setValue(ByteString.EMPTY);
        for (int kind : List.of(PUBLIC_KEY, LEASE, OUTBOX)) {
          ByteString transientKey = createKey(slot, kind, sequence);
          addMutation(batch, transientKey).setValue(createValue(50, 50));
          addMutation(deletions, transientKey);
        }
      }
    }
    List<MutationBatch> batches = List.of(batch.build());
    long startNanos = System.nanoTime();
    store.write(batches);
    long endNanos = System.nanoTime();
    writeNanos += endNanos - startNanos;
    slowestWriteNanos = Math.max(slowestWriteNanos, endNanos - startNanos);
    if (random.nextInt(6) == 0) {
      int slot = random.nextInt(SLOTS_PER_GROUP);
      KeyRange range =
          new KeyRange(createKey(slot, LEASE, sequence - 9000), createKey(slot, LEASE, sequence));
      store.scan(List.of(range), 8, Integer.MAX_VALUE);
      scanNanos += System.nanoTime() - endNanos;
    }
  }

  private static Mutation.Builder addMutation(MutationBatch.Builder batch, ByteString key) {
    return batch.addMutationsBuilder().setKey(key);
  }

  private ByteString createValue(int textBytes, int randomBytes) {
    ByteBuffer value = ByteBuffer.allocate(textBytes + randomBytes + Long.BYTES);
    for (int part = 0; part < 4; part++) {
      value.put(TEXT, part * (textBytes / 4), textBytes / 4);
      int end = (part + 1) * (textBytes / 4 + randomBytes / 4);
      while (value.position() < end) {
        value.putLong(random.nextLong());
      }
      value.position(end);
    }
    return UnsafeByteOperations.unsafeWrap(value.array(), 0, value.position());
  }

  private static ByteString createKey(int slot, int kind, long number) {
    ByteBuffer key = ByteBuffer.allocate(23).putShort((short) slot).put((byte) kind);
    return ByteString.copyFrom(key.put(TEXT, 0, 12).putLong(number).flip());
  }

  private static Map<String, Long> readCpuNanos() throws IOException {
    Map<String, Long> nanosByName = new TreeMap<>();
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      for (Path thread : threads.toList()) {
        String name = Files.readString(thread.resolve("comm")).strip();
        if (name.startsWith("rocksdb:") || name.startsWith("state-")) {
          String statistics = Files.readString(thread.resolve("schedstat"));
          long nanos = Long.parseLong(statistics, 0, statistics.indexOf(' '), 10);
          nanosByName.merge(name, nanos, Long::sum);
        }
      }
    }
    return nanosByName;
  }
}
