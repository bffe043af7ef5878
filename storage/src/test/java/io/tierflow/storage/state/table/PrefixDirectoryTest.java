package io.tierflow.storage.state.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PrefixDirectoryTest {
  @Test
  void bucketEnclosesAllKeysWithItsPrefix() {
    Random random = new Random(1);
    for (int round = 0; round < 500; round++) {
      int first = random.nextInt(20_000);
      int span = 1 + random.nextInt(1 << random.nextInt(16));
      int[] prefixes = random.ints(random.nextInt(200), first, first + span).sorted().toArray();
      PrefixDirectory directory = new PrefixDirectory(prefixes.length, index -> prefixes[index]);

      for (int prefix : random.ints(50, Math.max(0, first - 5), first + span + 5).toArray()) {
        int bucket = directory.findBucket(prefix);

        assertThat((long) directory.countKeysBelow(bucket))
            .isLessThanOrEqualTo(Arrays.stream(prefixes).filter(other -> other < prefix).count());
        assertThat((long) directory.countKeysBelow(bucket + 1))
            .isGreaterThanOrEqualTo(
                Arrays.stream(prefixes).filter(other -> other <= prefix).count());
      }
    }
  }

  @Test
  void keyOfANamespaceDoesNotWidenTheBuckets() {
    PrefixDirectory directory =
        new PrefixDirectory(1_001, index -> index < 1_000 ? index / 10 : 0xFF01);

    int bucket = directory.findBucket(50);

    assertThat(directory.countKeysBelow(bucket)).isEqualTo(500);
    assertThat(directory.countKeysBelow(bucket + 1)).isEqualTo(510);
  }
}
