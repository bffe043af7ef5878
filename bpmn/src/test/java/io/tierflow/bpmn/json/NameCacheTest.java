package io.tierflow.bpmn.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class NameCacheTest {
  /** The names outnumber the table's entries, so most of them collide with an earlier one. */
  @Test
  void decodesCollidingNamesAsUtf8() {
    Random random = new Random(1);
    String alphabet = "abÃ©é荷";
    for (int trial = 0; trial < 50_000; trial++) {
      StringBuilder name = new StringBuilder();
      random
          .ints(random.nextInt(trial % 10 == 0 ? 40 : 7), 0, trial % 2 == 0 ? 2 : alphabet.length())
          .forEach(index -> name.append(alphabet.charAt(index)));
      byte[] bytes = ("<" + name + ">").getBytes(UTF_8);

      assertThat(NameCache.decodeName(bytes, 1, bytes.length - 2)).isEqualTo(name.toString());
    }
  }
}
