package io.tierflow.engine.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class NestedSectionTest {
  private static final int FEATURE_LEVEL = 3;

  /** The sizes cover lengths of one, two and three bytes, and arrays that grow at each depth. */
  @Test
  void hasTheBytesOfACopiedSection() {
    for (int seed = 0; seed < 2_000; seed++) {
      RecordWriter nested = new RecordWriter(FEATURE_LEVEL, seed % 50);
      RecordWriter copied = new RecordWriter(FEATURE_LEVEL, 0);

      writeFields(nested, new Random(seed), 3, true);
      writeFields(copied, new Random(seed), 3, false);

      assertThat(nested.toSection().asByteString())
          .as("seed %d", seed)
          .isEqualTo(copied.toSection().asByteString());
    }
  }

  private static void writeFields(RecordWriter writer, Random random, int depth, boolean nests) {
    for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
      byte[] bytes = new byte[random.nextInt(1 << random.nextInt(16))];
      random.nextBytes(bytes);
      writer.writeByteArray(bytes);
      writer.writeKey(random.nextInt(1_000));
      if (depth > 0) {
        writeSection(writer, random, depth - 1, nests);
      }
    }
  }

  private static void writeSection(RecordWriter writer, Random random, int depth, boolean nests) {
    long baseKey = random.nextInt(3);
    RecordWriter section =
        nests ? writer.beginSection(baseKey) : new RecordWriter(FEATURE_LEVEL, 0, baseKey);
    writeFields(section, random, depth, nests);
    boolean isDiscarded = random.nextInt(5) == 0;
    if (!nests) {
      writer.writeSection(isDiscarded ? RecordSection.EMPTY : section.toSection());
    } else if (isDiscarded) {
      writer.discardSection(section);
    } else {
      writer.endSection(section);
    }
  }
}
