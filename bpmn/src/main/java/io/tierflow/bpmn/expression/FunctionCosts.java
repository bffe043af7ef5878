package io.tierflow.bpmn.expression;

import io.tierflow.bpmn.json.JsonDocuments;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.camunda.feel.syntaxtree.Val;
import org.camunda.feel.syntaxtree.ValContext;
import org.camunda.feel.syntaxtree.ValList;
import org.camunda.feel.syntaxtree.ValNumber;
import org.camunda.feel.syntaxtree.ValString;
import scala.jdk.javaapi.CollectionConverters;

/** Charges a call of a built-in function before it runs, because it cannot be interrupted. */
final class FunctionCosts {
  private static final Set<String> CONSTANT_TIME_FUNCTIONS =
      Set.of("count", "is empty", "is defined", "get value", "get or else", "string length", "not");

  /** These compare the items of lists with {@code equals}. */
  static final Set<String> COMPARING_FUNCTIONS =
      Set.of("list contains", "index of", "union", "distinct values", "duplicate values");

  /** These build a map or a text from each entry or item, at several times the cost of a visit. */
  private static final Set<String> CONVERTING_FUNCTIONS =
      Set.of(
          "context",
          "context put",
          "context merge",
          "put",
          "put all",
          "get entries",
          "string",
          "to json",
          "from json",
          "median",
          "stddev");

  private static final int CONVERSION_FACTOR = 4;

  /** These parse a temporal literal or a pattern, or iterate to 34 digits. */
  private static final Set<String> SLOW_FUNCTIONS =
      Set.of(
          "date",
          "time",
          "date and time",
          "duration",
          "sqrt",
          "log",
          "exp",
          "matches",
          "split",
          "extract",
          "replace",
          "from json",
          "to json");

  static final int SLOW_CALL_COST = 120;

  /** Substring search is quadratic only in the worst case, and vectorised. */
  private static final int COMPARISONS_PER_UNIT = 256;

  private static final int MAX_PATTERN_LENGTH = 4_096;

  private FunctionCosts() {}

  static void chargeCall(CostMeter meter, String name, List<Val> arguments) {
    if (CONSTANT_TIME_FUNCTIONS.contains(name)) {
      return;
    }
    int factor = CONVERTING_FUNCTIONS.contains(name) ? CONVERSION_FACTOR : 1;
    for (Val argument : arguments) {
      meter.chargeCost(factor * meter.measureSize(argument));
      if (COMPARING_FUNCTIONS.contains(name)) {
        chargeEntries(meter, argument);
      }
    }
    meter.chargeCost(SLOW_FUNCTIONS.contains(name) ? SLOW_CALL_COST : 0);
    switch (name) {
      case "decimal",
          "floor",
          "ceiling",
          "round up",
          "round down",
          "round half up",
          "round half down" -> {
        if (arguments.size() > 1 && arguments.get(1) instanceof ValNumber scale) {
          double digitCount = Math.abs(scale.value().doubleValue());
          meter.requireCondition(
              digitCount <= CostMeter.MAX_SCALE, "a rounding scale exceeds " + CostMeter.MAX_SCALE);
          meter.chargeCost((long) digitCount);
        }
      }
      case "number" ->
          meter.requireCondition(
              getString(arguments, 0).length() <= JsonDocuments.MAX_NUMBER_LENGTH,
              "the argument of number() exceeds "
                  + JsonDocuments.MAX_NUMBER_LENGTH
                  + " characters");
      case "mode" -> meter.chargeCost(countItems(arguments) * 4 * CostMeter.ENTRY_COST);
      case "duplicate values" ->
          meter.chargeCost(countItems(arguments) * meter.measureSize(arguments.getFirst()));
      case "string join" ->
          meter.chargeCost(
              countItems(arguments)
                  * getString(arguments, 1).length()
                  / CostMeter.CHARACTERS_PER_UNIT);
      case "contains", "substring before", "substring after" ->
          meter.chargeCost(
              (long) getString(arguments, 0).length()
                  * getString(arguments, 1).length()
                  / COMPARISONS_PER_UNIT);
      case "matches", "split", "extract" ->
          chargeRegex(meter, arguments, "", getRegexFlags(name, arguments));
      case "replace" ->
          chargeRegex(meter, arguments, getString(arguments, 2), getRegexFlags(name, arguments));
      default -> {}
    }
  }

  /** Charges for copying or comparing each context inside {@code value}. */
  static void chargeEntries(CostMeter meter, Val value) {
    if (value instanceof ValList list) {
      CollectionConverters.asJava(list.itemsAsSeq()).forEach(item -> chargeEntries(meter, item));
    } else if (value instanceof ValContext context) {
      for (Val entry : FeelJson.getEntries(context).values()) {
        meter.chargeCost(3 * CostMeter.ENTRY_COST);
        chargeEntries(meter, entry);
      }
    }
  }

  /** Returns the arguments to charge and to call the function with, so both see one pattern. */
  static List<Val> normalizeArguments(String name, List<Val> arguments) {
    if (!getRegexFlags(name, arguments).contains("x")
        || !(arguments.get(1) instanceof ValString regex)
        || regex.value().length() > MAX_PATTERN_LENGTH) {
      return arguments;
    }
    List<Val> normalized = new ArrayList<>(arguments);
    normalized.set(1, new ValString(MeteredRegex.removeComments(regex.value())));
    return normalized;
  }

  private static String getRegexFlags(String name, List<Val> arguments) {
    return switch (name) {
      case "matches" -> getString(arguments, 2).replaceAll("[^smix]", "");
      case "replace" -> getString(arguments, 3).replaceAll("[^smix]", "");
      default -> "";
    };
  }

  /** Runs the search once with a matcher that charges for its steps, to bound backtracking. */
  private static void chargeRegex(
      CostMeter meter, List<Val> arguments, String replacement, String flags) {
    String regex = getString(arguments, 1);
    meter.requireCondition(
        regex.length() <= MAX_PATTERN_LENGTH,
        "a regular expression exceeds " + MAX_PATTERN_LENGTH + " characters");
    meter.chargeCost(regex.length());
    try {
      Pattern.compile("(?" + flags + ")" + regex);
    } catch (PatternSyntaxException e) {
      return; // The function reports the malformed pattern.
    }
    Matcher matcher = MeteredRegex.createMatcher(regex, flags, getString(arguments, 0), meter);
    long groupReferenceCount = replacement.chars().filter(character -> character == '$').count();
    while (matcher.find()) {
      int longestGroup = 0;
      for (int group = 0; groupReferenceCount > 0 && group <= matcher.groupCount(); group++) {
        longestGroup = Math.max(longestGroup, matcher.end(group) - matcher.start(group));
      }
      meter.chargeCost(
          CostMeter.STEP_COST
              + (replacement.length() + groupReferenceCount * longestGroup)
                  / CostMeter.CHARACTERS_PER_UNIT);
    }
  }

  private static String getString(List<Val> arguments, int index) {
    return index < arguments.size() && arguments.get(index) instanceof ValString string
        ? string.value()
        : "";
  }

  private static long countItems(List<Val> arguments) {
    return arguments.getFirst() instanceof ValList list ? list.itemsAsSeq().size() : 0;
  }
}
