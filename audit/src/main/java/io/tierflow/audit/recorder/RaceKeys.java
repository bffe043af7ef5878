package io.tierflow.audit.recorder;

import io.tierflow.audit.history.Step;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The correlation keys of one race case.
 *
 * @param similar differs from {@code first} only in what a careless comparison ignores
 * @param main equals {@code first}, {@code second} or neither
 */
record RaceKeys(String first, String second, String similar, String main) {
  private static final String LONG_PREFIX = "я".repeat(480);

  private static final List<List<String>> SIMILAR_SUFFIXES =
      List.of(
          List.of("a", "A"),
          List.of("a", "a "),
          List.of("1", "1.0"),
          List.of("é", "e" + Character.toString(0x301)),
          List.of("ß", "ss"),
          List.of("😀", "😁"),
          List.of("😀", "??"),
          List.of(Character.toString(0xFFFD), "?"),
          List.of("", Character.toString(0xFEFF)),
          List.of("", "\0"),
          List.of("\0a", "\0b"),
          List.of("\"\\\n", "\\\"\\\\\\n"),
          List.of(LONG_PREFIX + "a", LONG_PREFIX + "b"));

  static RaceKeys drawKeys(String prefix) {
    List<String> suffixes = drawSuffixes();
    String first = prefix + "-first-" + suffixes.getFirst();
    String second = prefix + "-second-" + drawSuffixes().getFirst();
    List<String> mainKeys = List.of(first, second, prefix, prefix);
    return new RaceKeys(
        first,
        second,
        prefix + "-first-" + suffixes.getLast(),
        mainKeys.get(ThreadLocalRandom.current().nextInt(mainKeys.size())));
  }

  private static List<String> drawSuffixes() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    List<String> suffixes = SIMILAR_SUFFIXES.get(random.nextInt(SIMILAR_SUFFIXES.size()));
    return random.nextBoolean() ? suffixes : suffixes.reversed();
  }

  RaceKeys withMainKey(String mainKey) {
    return new RaceKeys(first, second, similar, mainKey);
  }

  String getKey(Step step) {
    return switch (step) {
      case FIRST_KEY -> first;
      case SECOND_KEY -> second;
      case SIMILAR_KEY -> similar;
      default -> throw new IllegalArgumentException("step " + step + " has no correlation key");
    };
  }
}
