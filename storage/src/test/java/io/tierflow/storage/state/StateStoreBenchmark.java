package io.tierflow.storage.state;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.runtime.KeyValueStore;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;

/**
 * Measures the CPU time of random overwrites, compaction included, and of uncached reads.
 * Arguments: directory, comma-separated variants, memory in MiB, group count, record count,
 * overwrite count.
 */
final class StateStoreBenchmark {
  private static final int BATCH_SIZE = 100;
  private static final int VALUE_BYTES = 500;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<KeyValueStore> stores;
  private final int recordsPerGroup;

  private StateStoreBenchmark(List<KeyValueStore> stores, int recordCount) {
    this.stores = stores;
    this.recordsPerGroup = recordCount / stores.size() / BATCH_SIZE * BATCH_SIZE;
  }

  public static void main(String[] arguments) throws Exception {
    RocksOptions options =
        new RocksOptions(new StateSettings(Long.parseLong(arguments[2]) << 20, 2));
    for (String variant : arguments[1].split(",")) {
      applyVariant(options.columnFamily, variant);
    }
    try (RocksStateStorage storage = RocksStateStorage.create(Path.of(arguments[0]), options)) {
      List<KeyValueStore> stores =
          IntStream.range(0, Integer.parseInt(arguments[3])).mapToObj(storage::openStore).toList();
      new StateStoreBenchmark(stores, Integer.parseInt(arguments[4]))
          .runPhases(Integer.parseInt(arguments[5]));
    }
  }

  private static void applyVariant(ColumnFamilyOptions options, String variant) {
    switch (variant) {
      case "default" -> {}
      case "leveled" ->
          options.setCompactionStyle(CompactionStyle.LEVEL).setLevel0FileNumCompactionTrigger(4);
      case "trigger8" -> options.setLevel0FileNumCompactionTrigger(8);
      case "trigger16" -> options.setLevel0FileNumCompactionTrigger(16);
      case "raw-upper" ->
          options
              .setCompressionType(CompressionType.NO_COMPRESSION)
              .setBottommostCompressionType(CompressionType.LZ4_COMPRESSION);
      default -> throw new IllegalArgumentException("Unknown variant " + variant);
    }
  }

  private void runPhases(int overwriteCount) throws Exception {
    for (int first = 0; first < recordsPerGroup; first += BATCH_SIZE) {
      for (KeyValueStore store : stores) {
        writeBatch(store, IntStream.range(first, first + BATCH_SIZE));
      }
    }
    // The first half brings the files to their steady shape.
    overwriteRecords(overwriteCount / 2);
    long startCpuNanos = getCpuNanos();
    long startNanos = System.nanoTime();
    long slowestNanos = overwriteRecords(overwriteCount);
    double putMicros = (getCpuNanos() - startCpuNanos) / 1e3 / overwriteCount;
    double putsPerSecond = overwriteCount * 1e9 / (System.nanoTime() - startNanos);
    long sizeBytes = stores.stream().mapToLong(KeyValueStore::estimateSizeBytes).sum();
    System.out.printf(
        "put %.1f us, %.0f puts/s, slowest batch %d ms, get %.1f us, %d MiB on disk, %s%n",
        putMicros,
        putsPerSecond,
        slowestNanos / 1_000_000,
        measureGetMicros(),
        sizeBytes >> 20,
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith("VmHWM"))
            .toList());
  }

  /** Returns the duration of the slowest batch. */
  private long overwriteRecords(int overwriteCount) {
    long slowestNanos = 0;
    for (int batch = 0; batch < overwriteCount / BATCH_SIZE; batch++) {
      long startNanos = System.nanoTime();
      writeBatch(stores.get(batch % stores.size()), random.ints(BATCH_SIZE, 0, recordsPerGroup));
      slowestNanos = Math.max(slowestNanos, System.nanoTime() - startNanos);
    }
    return slowestNanos;
  }

  private double measureGetMicros() {
    int readCount = 200_000;
    long startNanos = System.nanoTime();
    for (int i = 0; i < readCount; i++) {
      Objects.requireNonNull(
          stores.get(i % stores.size()).get(createKey(random.nextInt(recordsPerGroup))));
    }
    return (System.nanoTime() - startNanos) / 1e3 / readCount;
  }

  /** Half of each value is random and half is constant, so that LZ4 about halves it. */
  private void writeBatch(KeyValueStore store, IntStream recordNumbers) {
    MutationBatch.Builder batch = MutationBatch.newBuilder();
    ByteBuffer value = ByteBuffer.allocate(VALUE_BYTES);
    recordNumbers.forEach(number -> {
      for (int offset = 0; offset + 32 <= VALUE_BYTES; offset += 32) {
        value
            .putLong(offset, random.nextLong())
            .putLong(offset + 8, random.nextLong())
            .putLong(offset + 16, offset);
      }
      batch.addMutations(
          Mutation.newBuilder()
              .setKey(createKey(number))
              .setValue(ByteString.copyFrom(value.clear())));
    });
    store.write(List.of(batch.build()));
  }

  private static ByteString createKey(int number) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(20).putInt(number).putLong(number * 0x9E3779B97F4A7C15L).clear());
  }

  private static long getCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
