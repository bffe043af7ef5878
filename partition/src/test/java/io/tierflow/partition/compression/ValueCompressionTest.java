package io.tierflow.partition.compression;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.ByteRange;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ValueCompressionTest {
  private static final KeyRange SLOT_ZERO =
      new KeyRange(StorageKeys.getPrefix(0), StorageKeys.getPrefix(1));
  private static final List<ByteString> MARKERS =
      List.of(ByteString.fromHex("fe00"), ByteString.fromHex("ff00"));

  private final Random random = new Random(1);
  private final SimulatedKeyValueStore store = new SimulatedKeyValueStore();
  private final SimulatedKeyValueStore expected = new SimulatedKeyValueStore();
  private final List<Integer> missingDictionaryIds = new ArrayList<>();
  private final DecompressingReader reader =
      new DecompressingReader(store, missingDictionaryIds::add);
  private final BatchCompressor compressor = new BatchCompressor();
  private int keyCount;

  @Test
  void readsAndScansMatchAnUncompressedStoreAtAllLimits() {
    Supplier<ByteString> values =
        () ->
            switch (random.nextInt(5)) {
              case 0 -> createRandomBytes(random.nextInt(300));
              case 1 ->
                  MARKERS.get(random.nextInt(2)).concat(createRandomBytes(random.nextInt(40)));
              case 2 -> ByteString.copyFrom(new byte[random.nextInt(20_000)]);
              default -> createDocument(1);
            };
    writeValues(2_000, values);
    writeValuesWithDictionary(1, 1_000, values);
    writeValuesWithDictionary(2, 1_000, () -> createDocument(2));

    assertAllValuesAreReadable();
    for (int trial = 0; trial < 2_000; trial++) {
      List<KeyRange> ranges = List.of(SLOT_ZERO.getRangeAfter(createKey(random.nextInt(keyCount))));
      int maxCount = random.nextInt(12);
      int maxBytes = random.nextInt(random.nextBoolean() ? 100 : 30_000);
      assertThat(reader.scan(ranges, maxCount, maxBytes))
          .isEqualTo(expected.scan(ranges, maxCount, maxBytes));
    }
  }

  @Test
  void onlySamplesAKindThatShrinksLittleUntilItShrinksAgain() {
    Supplier<ByteString> dense =
        () -> createRandomBytes(560).concat(ByteString.copyFrom(new byte[40]));
    Supplier<ByteString> sparse = () -> ByteString.copyFrom(new byte[600]);

    assertThat(countCompressed(1, 1_600, dense)).isBetween(100, 101);
    assertThat(countCompressed(2, 100, sparse)).as("values of another kind").isEqualTo(100);
    assertThat(countCompressed(1, 1_000, sparse)).isGreaterThan(950);
  }

  @Test
  void onlySamplesAKindThatShrinksByAFifthOnceTheDiskIsCompressed() {
    Supplier<ByteString> values =
        () -> createRandomBytes(470).concat(ByteString.copyFrom(new byte[130]));

    compressor.setFeatureLevel(4);
    assertThat(countCompressed(1, 1_600, values)).isEqualTo(1_600);
    compressor.setFeatureLevel(5);
    assertThat(countCompressed(2, 1_600, values)).isBetween(100, 101);
  }

  /** Pieces of the dictionary and of the value itself give matches of every position and length. */
  @Test
  void lz4RestoresValuesOfEveryShape() {
    for (int trial = 0; trial < 20_000; trial++) {
      ByteString dictionary = createRandomBytes(8 + random.nextInt(700));
      ByteString text = dictionary;
      int end = dictionary.size() + random.nextInt(Lz4Block.MAX_VALUE_BYTES + 1);
      while (text.size() < end) {
        int pieceBytes = 1 + random.nextInt(random.nextBoolean() ? 20 : 600);
        ByteString tail =
            text.substring(text.size() - 1 - random.nextInt(Math.min(pieceBytes, text.size())));
        text =
            text.concat(
                switch (random.nextInt(3)) {
                  case 0 -> createRandomBytes(pieceBytes);
                  case 1 -> ByteString.copyFrom(Collections.nCopies(random.nextInt(5), tail));
                  default -> text.substring(random.nextInt(text.size()));
                });
      }
      ByteString value = text.substring(dictionary.size(), end);
      byte[] compressed = new byte[Lz4Block.getMaxCompressedBytes(value.size())];
      int compressedBytes =
          new Lz4Block(dictionary.toByteArray()).compressValue(value, compressed, 0);
      byte[] restored = new byte[value.size()];

      Lz4Block.decompressValue(
          dictionary.toByteArray(), new ByteRange(compressed, 0, compressedBytes), 0, restored);

      assertThat(restored).isEqualTo(value.toByteArray());
    }
  }

  @Test
  void deletedValuesLeaveNoFragmentInTheStore() {
    writeValues(2_000, () -> createDocument(1));

    for (int number = 0; number < keyCount; number++) {
      Mutation.Builder deletion = Mutation.newBuilder().setKey(createKey(number));
      store.write(
          List.of(
              compressor.compressBatch(MutationBatch.newBuilder().addMutations(deletion).build())));
    }

    assertThat(store.getRecords()).isEmpty();
  }

  @Test
  void missingDictionaryIsReported() {
    writeValuesWithDictionary(1, 1, () -> createDocument(1));
    Mutation.Builder deletion = Mutation.newBuilder().setKey(ValueFormat.createDictionaryKey(1));
    store.write(List.of(MutationBatch.newBuilder().addMutations(deletion).build()));

    assertThat(reader.get(createKey(keyCount - 1))).isNull();
    assertThat(missingDictionaryIds).containsExactly(1);
  }

  private int countCompressed(int kind, int valueCount, Supplier<ByteString> values) {
    ByteString key = ByteString.copyFrom(new byte[] {0, 0, (byte) kind});
    int compressedCount = 0;
    for (int index = 0; index < valueCount; index++) {
      MutationBatch stored = compressor.compressBatch(createPut(key, values.get()));
      compressedCount += ValueFormat.hasMarker(stored.getMutations(0).getValue()) ? 1 : 0;
    }
    return compressedCount;
  }

  private void assertAllValuesAreReadable() {
    List<KeyValue> records = expected.getRecords();
    assertThat(reader.getAll(records.stream().map(KeyValue::key).toList()))
        .isEqualTo(records.stream().map(KeyValue::value).toList());
    assertThat(missingDictionaryIds).isEmpty();
  }

  /** Stores values as release 0.2.0 did. The dictionary has the schema {@code dictionaryId}. */
  private void writeValuesWithDictionary(int dictionaryId, int count, Supplier<ByteString> values) {
    ByteString dictionary = createDocument(dictionaryId);
    store.write(List.of(createPut(ValueFormat.createDictionaryKey(dictionaryId), dictionary)));
    ValueEncoder encoder = new ValueEncoder(dictionaryId, dictionary);
    for (int index = 0; index < count; index++) {
      ByteString key = createKey(keyCount++);
      ByteString value = values.get();
      expected.write(List.of(createPut(key, value)));
      store.write(List.of(createPut(key, encoder.encodeValue(value))));
    }
  }

  private void writeValues(int count, Supplier<ByteString> values) {
    for (int index = 0; index < count; index++) {
      MutationBatch batch = createPut(createKey(keyCount++), values.get());
      expected.write(List.of(batch));
      store.write(List.of(compressor.compressBatch(batch)));
    }
  }

  private static MutationBatch createPut(ByteString key, ByteString value) {
    return MutationBatch.newBuilder()
        .addMutations(Mutation.newBuilder().setKey(key).setValue(value))
        .build();
  }

  /** Documents of one {@code schema} have the same field names. */
  private ByteString createDocument(int schema) {
    Random names = new Random(schema);
    StringBuilder document = new StringBuilder();
    for (int field = 0; field < 20; field++) {
      document.append("\"%x\":%d,".formatted(names.nextLong(), random.nextInt(100)));
    }
    return ByteString.copyFromUtf8(document.toString());
  }

  private ByteString createRandomBytes(int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private static ByteString createKey(int number) {
    return ByteString.copyFrom(ByteBuffer.allocate(6).putInt(2, number).array());
  }
}
