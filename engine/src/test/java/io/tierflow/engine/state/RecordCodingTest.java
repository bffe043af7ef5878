package io.tierflow.engine.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordSection;
import io.tierflow.engine.codec.RecordWriter;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.UnknownFormatException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordCodingTest {
  @Test
  void readsWhatWasWrittenWhileTheBufferGrows() {
    Random random = new Random(1);
    long[] values = new long[2_000];
    Arrays.setAll(values, _ -> random.nextLong() >> random.nextInt(Long.SIZE));
    values[0] = 0;
    values[2] = Long.MAX_VALUE;
    values[3] = Long.MIN_VALUE;
    RecordWriter writer = new RecordWriter(RecordWriter.NEWEST_VERSION, 0);
    for (long value : values) {
      writer.writeKey(value & Long.MAX_VALUE);
      writer.writeLong(value);
      writer.writeFixedInt((int) value);
      writer.writeStrings(List.of("", "荷" + value));
    }

    RecordReader reader = new RecordReader(writer.toSection());
    for (long value : values) {
      assertThat(reader.readKey()).isEqualTo(value & Long.MAX_VALUE);
      assertThat(reader.readLong()).isEqualTo(value);
      assertThat(reader.readFixedInt()).isEqualTo((int) value);
      assertThat(reader.readStrings()).containsExactly("", "荷" + value);
    }
    assertThatIllegalStateException().isThrownBy(reader::readLong);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void readsKeysNearEarlierOnesAndSkipsThemWithoutTheirBase(int version) {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      long[] centers = random.longs(12, 1L << 28, 1L << (29 + seed % 34)).toArray();
      long baseKey = seed % 2 == 0 ? 0 : centers[0];
      long[] keys = new long[60];
      Arrays.setAll(
          keys,
          _ ->
              centers[random.nextInt(centers.length)]
                  + random.nextInt(-1, 2) * random.nextInt(1_100));
      keys[0] = centers[0];
      keys[1 + random.nextInt(keys.length - 1)] = 0;
      RecordWriter writer = new RecordWriter(version, 0, baseKey);
      Arrays.stream(keys).forEach(writer::writeKey);
      writer.writeString("end");

      RecordReader reader = new RecordReader(writer.toSection(), baseKey);
      RecordReader skipping = new RecordReader(writer.toSection());
      for (long key : keys) {
        assertThat(reader.readKey()).isEqualTo(key);
        skipping.readKey();
      }
      assertThat(skipping.readString()).isEqualTo("end");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void readsRunsOfZerosAndSmallValuesAroundNestedSections(int version) {
    for (int seed = 0; seed < 300; seed++) {
      RecordWriter writer = new RecordWriter(version, 0);
      List<Long> before = writeSparseFields(writer, new Random(seed));
      RecordWriter nested = writer.beginSection(0);
      List<Long> inner = writeSparseFields(nested, new Random(seed + 1_000));
      writer.endSection(nested);
      writer.discardSection(writer.beginSection(0));
      List<Long> after = writeSparseFields(writer, new Random(seed + 2_000));

      RecordReader reader = new RecordReader(writer.toSection());
      before.forEach(value -> assertThat(reader.readLong()).isEqualTo(value));
      RecordReader nestedReader = new RecordReader(reader.readSection());
      inner.forEach(value -> assertThat(nestedReader.readLong()).isEqualTo(value));
      assertThat(reader.readSection().isEmpty()).isTrue();
      after.forEach(value -> assertThat(reader.readLong()).isEqualTo(value));
      assertThat(reader.hasRemaining() || nestedReader.hasRemaining()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void readsTextOfEachLengthAroundTheLimitOfOneByte(int version) {
    List<String> texts =
        IntStream.range(0, 140)
            .boxed()
            .flatMap(length -> Stream.of("x".repeat(length), "", "x".repeat(length) + "é"))
            .toList();
    RecordWriter writer = new RecordWriter(version, 0);
    writer.writeStrings(texts);

    assertThat(new RecordReader(writer.toSection()).readStrings()).isEqualTo(texts);
  }

  @Test
  void storesEightZerosInOneByte() {
    RecordWriter writer = new RecordWriter(4, 0);
    for (int count = 0; count < 17; count++) {
      writer.writeLong(0);
    }

    assertThat(writer.toSection().asByteString().toByteArray()).containsExactly(0x84, 0, 7, 7, 0);
  }

  private static List<Long> writeSparseFields(RecordWriter writer, Random random) {
    List<Long> values =
        random
            .longs(random.nextInt(400), -2, 140)
            .map(value -> random.nextInt(4) == 0 ? value : 0)
            .boxed()
            .toList();
    values.forEach(writer::writeLong);
    return values;
  }

  @Test
  void readsARecordWithoutMarkerAsVersion1WhateverItsFirstField() {
    for (int shift = 0; shift < Long.SIZE; shift++) {
      for (long firstField : new long[] {0, (1L << shift) - 1, 1L << shift, (1L << shift) + 2}) {
        // Versions 1 to 3 encode fields alike.
        RecordWriter writer = new RecordWriter(3, 0);
        writer.writeLong(firstField);
        writer.writeLong(0);
        RecordSection marked = writer.toSection();
        RecordReader reader =
            new RecordReader(new RecordSection(marked.array, 2, marked.length - 2));

        assertThat(new RecordReader(marked).getVersion()).isEqualTo(3);
        assertThat(reader.getVersion()).isEqualTo(1);
        assertThat(reader.readLong()).isEqualTo(firstField);
      }
    }
  }

  @Test
  void writesTheNewestVersionThatTheFeatureLevelPermits() {
    for (int level = 2; level <= RecordWriter.NEWEST_VERSION + 1; level++) {
      RecordWriter writer = new RecordWriter(level, 0);

      assertThat(new RecordReader(writer.toSection()).getVersion())
          .isEqualTo(writer.getVersion())
          .isEqualTo(Math.min(level, RecordWriter.NEWEST_VERSION));
    }
  }

  @Test
  void readsWhatTheNextReleaseWritesAtThisLevel() {
    assertThat(RecordWriter.NEWEST_VERSION).isEqualTo(FeatureLevels.SUPPORTED.getMax());
  }

  @Test
  void refusesAnUnknownVersion() {
    int version = RecordWriter.NEWEST_VERSION + 1;
    RecordSection record = new RecordSection(new byte[] {(byte) (0x80 | version), 0, 7}, 0, 3);

    assertThatThrownBy(() -> new RecordReader(record))
        .isInstanceOf(UnknownFormatException.class)
        .hasMessageContaining("version " + version);
  }

  @Test
  void refusesAFieldThatEndsBeyondItsSection() {
    RecordWriter writer = new RecordWriter(RecordWriter.NEWEST_VERSION, 16);
    writer.writeString("text");
    RecordSection whole = writer.toSection();
    RecordReader reader = new RecordReader(new RecordSection(whole.array, 0, whole.length - 1));

    assertThatIllegalStateException().isThrownBy(reader::readString);
  }
}
