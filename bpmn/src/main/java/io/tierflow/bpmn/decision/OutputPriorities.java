package io.tierflow.bpmn.decision;

import io.tierflow.bpmn.expression.FeelSyntax;
import io.tierflow.bpmn.expression.InvalidExpressionException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.camunda.feel.syntaxtree.ConstString;
import org.camunda.feel.syntaxtree.Val;
import org.camunda.feel.syntaxtree.ValBoolean;
import org.camunda.feel.syntaxtree.ValNull$;
import org.camunda.feel.syntaxtree.ValNumber;
import org.camunda.feel.syntaxtree.ValString;
import org.jspecify.annotations.Nullable;

/** The order that the output values of one column give its results. */
final class OutputPriorities {
  private static final int LOWEST_RANK = Integer.MAX_VALUE;

  /** An entry ends at a comma outside of a string. */
  private static final Pattern ENTRY =
      Pattern.compile("(?s)(?:\"(?:[^\"\\\\]++|\\\\.)*+\"|[^,])++");

  private static final Pattern STRING = Pattern.compile("(?s)\"(?:[^\"\\\\]++|\\\\.)*+\"|'[^']*+'");
  private static final Pattern NUMBER = Pattern.compile("-?(\\d{1,50}|\\d{0,50}\\.\\d{1,50})");
  private static final Pattern WORDS = Pattern.compile("[\\p{L}\\p{N}_ -]*+");

  private static final Map<String, Object> VALUES_BY_KEYWORD =
      Map.of("true", true, "false", false, "null", ValNull$.MODULE$);

  /** The keys are texts, numbers and the values of keywords. Any other bare word is a text. */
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
   * number or keyword with or without quotes, or else follows all others.
   */
  int getRank(Val value) {
    Object key =
        switch (value) {
          case ValString string -> string.value();
          case ValNumber number -> number.value().bigDecimal().stripTrailingZeros();
          case ValBoolean truth -> truth.value();
          case ValNull$ nullValue -> nullValue;
          default -> value.getClass();
        };
    return ranksByValue.getOrDefault(key, ranksByOtherType.getOrDefault(key, LOWEST_RANK));
  }

  private void addEntry(String entry) {
    boolean isQuoted = STRING.matcher(entry).matches();
    String text = isQuoted ? readString(entry) : entry;
    if (text == null) {
      hasOnlyLiterals = false;
      return;
    }
    int rank = ranksByValue.size();
    Object bareValue =
        NUMBER.matcher(text).matches()
            ? new BigDecimal(text).stripTrailingZeros()
            : VALUES_BY_KEYWORD.getOrDefault(text, text);
    if (isQuoted || bareValue instanceof BigDecimal || WORDS.matcher(text).matches()) {
      ranksByValue.putIfAbsent(isQuoted ? text : bareValue, rank);
      ranksByOtherType.putIfAbsent(isQuoted ? bareValue : text, rank);
    } else {
      hasOnlyLiterals = false;
    }
  }

  /**
   * The parser of the rules' outputs decides what an escape means. Single quotes are no FEEL, and
   * have no escapes. Returns null if the parser refuses {@code literal}.
   */
  private static @Nullable String readString(String literal) {
    if (literal.startsWith("'") || !literal.contains("\\")) {
      return literal.substring(1, literal.length() - 1);
    }
    try {
      return FeelSyntax.parse(literal).root() instanceof ConstString string ? string.value() : null;
    } catch (InvalidExpressionException e) {
      return null;
    }
  }
}
