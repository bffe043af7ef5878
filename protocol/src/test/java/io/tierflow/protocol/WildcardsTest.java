package io.tierflow.protocol;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class WildcardsTest {
  @Test
  void matchesLikeARegularExpression() {
    Map<String, String> regexByPart = Map.of("*", ".*", "?", ".", "\\*", "\\*", "\\\\", "\\\\");
    Random random = new Random(1);
    int matchCount = 0;
    for (int round = 0; round < 20_000; round++) {
      List<String> parts = pickItems(random, List.of("a", "😀", "*", "*", "?", "\\*", "\\\\"));
      String text = String.join("", pickItems(random, List.of("a", "a", "😀", "*", "\\")));
      String regex =
          parts.stream().map(part -> regexByPart.getOrDefault(part, part)).collect(joining());

      boolean isMatch = new Wildcards(String.join("", parts)).test(text);

      assertThat(isMatch).as("%s on %s", parts, text).isEqualTo(Pattern.matches(regex, text));
      matchCount += isMatch ? 1 : 0;
    }
    assertThat(matchCount).isGreaterThan(1_000);
  }

  private static List<String> pickItems(Random random, List<String> items) {
    return random.ints(random.nextInt(6), 0, items.size()).mapToObj(items::get).toList();
  }
}
