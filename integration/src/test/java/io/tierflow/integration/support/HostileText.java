package io.tierflow.integration.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * Generates distinct strings that a lossy encoding, a normalization or a truncation makes equal.
 */
public final class HostileText {
  private static final List<String> ENDINGS =
      List.of(
          "",
          "?",
          "??",
          "\uFFFD",
          "\0",
          "\0\0",
          " ",
          "a",
          "A",
          "\u00E9",
          "e\u0301",
          "e",
          "\u212B",
          "\u00C5",
          "\uD83D\uDE00",
          "\uD83D\uDE01",
          "\\",
          "\\u0000",
          "%00",
          "\uD83D",
          "\uDE00",
          "\uDE00\uD83D",
          "\uD83D?");

  /** A storage key holds up to 64 bytes literally, and longer text as a digest. */
  private static final List<Integer> PREFIX_LENGTHS = List.of(63, 990, 61, 64, 62, 24);

  private HostileText() {}

  /** Returns strings that start with {@code namespace} and differ only in their last characters. */
  public static List<String> generateVariants(String namespace, int seed) {
    Random random = new Random(seed);
    StringBuilder prefix = new StringBuilder(namespace);
    int byteCount = PREFIX_LENGTHS.get(seed % PREFIX_LENGTHS.size());
    while (prefix.toString().getBytes(UTF_8).length < byteCount - 1) {
      prefix.append("x\u00E9\u0301".charAt(random.nextInt(3)));
    }
    prefix.repeat('x', Math.max(0, byteCount - prefix.toString().getBytes(UTF_8).length));
    List<String> variants =
        new ArrayList<>(ENDINGS.stream().map(ending -> prefix + ending).toList());
    Collections.shuffle(variants, random);
    return variants;
  }

  public static boolean isEncodable(String text) {
    return UTF_8.newEncoder().canEncode(text);
  }

  /** Returns a JSON string in which every char is an escape. */
  public static String quoteJson(String text) {
    return text.chars().mapToObj("\\u%04x"::formatted).collect(Collectors.joining("", "\"", "\""));
  }
}
