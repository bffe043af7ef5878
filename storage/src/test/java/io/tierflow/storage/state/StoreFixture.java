package io.tierflow.storage.state;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.StorePart;
import io.tierflow.runtime.KeyValueStore;
import io.tierflow.runtime.StateStorage;
import io.tierflow.runtime.StoreExport;
import io.tierflow.runtime.StoreImport;
import io.tierflow.storage.state.compaction.TableFile;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Records with incompressible values, spread over the slots like those of the engine. */
final class StoreFixture {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private StoreFixture() {}

  static ByteString createKey(int id) {
    int slot = id * 7919 & 0x3FFF;
    return ByteString.copyFrom(ByteBuffer.allocate(6).putShort((short) slot).putInt(id).array());
  }

  static ByteString createValue(int id, int version, int sizeBytes) {
    byte[] value = new byte[sizeBytes];
    new Random(id * 1000L + version).nextBytes(value);
    return ByteString.copyFrom(value);
  }

  /** Returns as many bytes as {@code value} has, of which the second half repeats the first. */
  static ByteString createCompressibleValue(ByteString value) {
    ByteString half = value.substring(0, value.size() / 2);
    return half.concat(value.substring(0, value.size() - half.size()));
  }

  static void putRecords(KeyValueStore store, IntStream ids, int version, int valueBytes) {
    writeMutations(
        store,
        ids,
        id ->
            Mutation.newBuilder()
                .setKey(createKey(id))
                .setValue(createValue(id, version, valueBytes)));
  }

  static void deleteRecords(KeyValueStore store, IntStream ids) {
    writeMutations(store, ids, id -> Mutation.newBuilder().setKey(createKey(id)));
  }

  static void deleteSlots(KeyValueStore store, int startSlot, int endSlot) {
    writeMutations(
        store,
        IntStream.of(0),
        _ ->
            Mutation.newBuilder()
                .setKey(StorageKeys.getPrefix(startSlot))
                .setRangeEnd(StorageKeys.getPrefix(endSlot)));
  }

  /** One batch in ten has only deleted ranges. */
  static MutationBatch createRandomBatch(Random random, List<ByteString> keys) {
    MutationBatch.Builder batch = MutationBatch.newBuilder();
    boolean hasOnlyRanges = random.nextInt(10) == 0;
    for (int count = hasOnlyRanges ? 3 : 600; count > 0; count--) {
      ByteString key = keys.get(random.nextInt(keys.size()));
      Mutation.Builder mutation = batch.addMutationsBuilder().setKey(key);
      int choice = hasOnlyRanges ? random.nextInt(20) : random.nextInt(2000);
      if (choice < 20) {
        int prefixBytes = choice == 0 ? 0 : 3;
        ByteString end = createRandomKey(random).substring(prefixBytes);
        mutation.setRangeEnd(key.substring(0, prefixBytes).concat(end));
      } else if (choice > 400) {
        int maxBytes = choice < 410 ? 100_000 : 600;
        ByteString value = createValue(random.nextInt(), 0, random.nextInt(maxBytes));
        mutation.setValue(choice % 3 == 0 ? createCompressibleValue(value) : value);
      }
    }
    return batch.build();
  }

  static ByteString createRandomKey(Random random) {
    ByteBuffer key = ByteBuffer.allocate(3 + random.nextInt(12));
    while (key.hasRemaining()) {
      key.put((byte) (random.nextInt(4) * 85));
    }
    return ByteString.copyFrom(key.flip());
  }

  /** Like a replica, this writes the applied position with each batch. */
  static void writeMutations(
      KeyValueStore store, IntStream ids, IntFunction<Mutation.Builder> createMutation) {
    Mutation.Builder position =
        Mutation.newBuilder()
            .setKey(StorageKeys.getPrefix(StorageKeys.RAFT_NAMESPACE))
            .setValue(ByteString.EMPTY);
    ids.forEach(id ->
        store.write(
            List.of(
                MutationBatch.newBuilder()
                    .addMutations(createMutation.apply(id))
                    .addMutations(position)
                    .build())));
  }

  /** Copies {@code source} into a staging store of {@code groupId}. */
  static StoreImport stageCopy(KeyValueStore source, StateStorage target, int groupId)
      throws IOException {
    StoreImport storeImport = target.createImport(groupId);
    try (StoreExport export = source.createExport()) {
      export.finishIncrements();
      copyParts(export, storeImport, Integer.MAX_VALUE);
    }
    storeImport.completeImport();
    return storeImport;
  }

  static void copyParts(StoreExport export, StoreImport storeImport, int maxPartCount)
      throws IOException {
    for (int partCount = 0; partCount < maxPartCount; partCount++) {
      StorePart part = export.readPart(64 << 10);
      if (part == null) {
        return;
      }
      storeImport.writePart(part);
    }
  }

  static RocksStore getTables(KeyValueStore store) {
    return ((BufferedStore) store).getTables();
  }

  static List<TableFile> getFiles(KeyValueStore store) {
    return getTables(store).getLayout().getFiles();
  }

  static long measureTableBytes(Path directory) {
    return Arrays.stream(Objects.requireNonNull(directory.toFile().listFiles()))
        .filter(file -> file.getName().endsWith(".sst"))
        .mapToLong(File::length)
        .sum();
  }

  static void flipBit(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[Math.floorMod(offset, bytes.length)] ^= 1;
    Files.write(file, bytes);
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadlineNanos) {
        throw new AssertionError("Timeout while waiting until " + description);
      }
      LockSupport.parkNanos(1_000_000);
    }
  }
}
