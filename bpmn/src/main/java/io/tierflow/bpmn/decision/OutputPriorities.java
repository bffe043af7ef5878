package io.tierflow.bpmn.decision;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.camunda.feel.syntaxtree.Val;
import org.camunda.feel.syntaxtree.ValBoolean;
import org.camunda.feel.syntaxtree.ValNull$;
import org.camunda.feel.syntaxtree.ValNumber;
import org.camunda.feel.syntaxtree.ValString;

/** The order that the output values of one column give its results. */
final class OutputPriorities {
  private static final int LOWEST_RANK = Integer.MAX_VALUE;

  /** An entry ends at a comma outside of a string. */
  private static final Pattern ENTRY =
      Pattern.compile("(?s)(?:\"(?:[^\"\\\\]++|\\\\.)*+\"|[^,])++");

  private static final Pattern STRING = Pattern.compile("(?s)\"(?:[^\"\\\\]++|\\\\.)*+\"|'[^']*+'");
  private static final Pattern ESCAPE = Pattern.compile("(?s)\\\\(u\\p{XDigit}{4}|.)");
  private static final Pattern NUMBER = Pattern.compile("-?(\\d{1,50}|\\d{0,50}\\.\\d{1,50})");
  private static final Pattern WORDS = Pattern.compile("[\\p{L}\\p{N}_ -]*+");

  /** The keys are texts and numbers. A word without quotes also stands for the string. */
  private final Map<Object, Integer> ranksByValue = new HashMap<>();

  private final Map<Object, Integer> ranksByOtherType = new HashMap<>();

  private boolean hasOnlyLiterals = true;

  OutputPriorities(String outputValues) {
    ENTRY.matcher(outputValues).results().forEach(entry -> addEntry(entry.group().strip()));
  }

  /** If not, the values that {@link #getRank} puts last may have another priority. */
  boolean hasOnlyLiterals() {
    return hasOnlyLiterals;
  }

  /**
   * The highest priority has the lowest number. A value that is not listed has the rank of the same
   * number with or without quotes, or else follows all others.
   */
  int getRank(Val value) {
    Object key =
        switch (value) {
          case ValString string -> string.value();
          case ValNumber number -> number.value().bigDecimal().stripTrailingZeros();
          case ValBoolean truth -> Boolean.toString(truth.value());
          case ValNull$ _ -> "null";
          default -> value.getClass();
        };
    return ranksByValue.getOrDefault(key, ranksByOtherType.getOrDefault(key, LOWEST_RANK));
  }

  private void addEntry(String entry) {
    int rank = ranksByValue.size();
    if (STRING.matcher(entry).matches()) {
      String content = entry.substring(1, entry.length() - 1);
      ranksByValue.putIfAbsent(
          ESCAPE.matcher(content).replaceAll(OutputPriorities::decodeEscape), rank);
      if (NUMBER.matcher(content).matches()) {
        ranksByOtherType.putIfAbsent(new BigDecimal(content).stripTrailingZeros(), rank);
      }
    } else if (NUMBER.matcher(entry).matches()) {
      ranksByValue.putIfAbsent(new BigDecimal(entry).stripTrailingZeros(), rank);
      ranksByOtherType.putIfAbsent(entry, rank);
    } else if (WORDS.matcher(entry).matches()) {
      ranksByValue.putIfAbsent(entry, rank);
    } else {
      hasOnlyLiterals = false;
    }
  }

  private static String decodeEscape(MatchResult escape) {
    String code = escape.group(1);
    return Matcher.quoteReplacement(
        switch (code) {
          case "n" -> "\n";
          case "r" -> "\r";
          case "t" -> "\t";
          case "b" -> "\b";
          case "f" -> "\f";
          case "\"", "'", "\\" -> code;
          default ->
              code.length() == 1
                  ? escape.group()
                  : Character.toString(Integer.parseInt(code.substring(1), 16));
        });
  }
}
