package io.tierflow.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SmallMapTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 8, 12, 40})
  void behavesLikeLinkedHashMap(int keyCount) {
    Random random = new Random(keyCount);
    SmallMap<String, Integer> map = new SmallMap<>();
    Map<String, Integer> model = new LinkedHashMap<>();
    for (int step = 0; step < 2_000; step++) {
      String key = "key-" + random.nextInt(keyCount);
      assertThat(map.findValue(key)).isEqualTo(model.get(key));
      if (random.nextInt(3) == 0) {
        assertThat(map.removeKey(key)).isEqualTo(model.remove(key) != null);
      } else if (model.putIfAbsent(key, step) == null) {
        map.addEntry(key, step);
      }
      assertThat(IntStream.range(0, map.getSize()).mapToObj(map::getKey))
          .isEqualTo(List.copyOf(model.keySet()));
      assertThat(map.listValues()).isEqualTo(List.copyOf(model.values()));
    }
  }
}
