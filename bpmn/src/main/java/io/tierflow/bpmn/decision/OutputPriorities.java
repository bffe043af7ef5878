package io.tierflow.bpmn.decision;

import static java.util.Objects.requireNonNullElse;

import io.tierflow.bpmn.expression.FeelSession;
import io.tierflow.bpmn.expression.FeelSyntax;
import io.tierflow.bpmn.expression.InvalidExpressionException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.camunda.dmn.DmnEngine.EvalContext;
import org.camunda.dmn.parser.FeelExpression;
import org.camunda.feel.syntaxtree.ConstString;
import org.camunda.feel.syntaxtree.Exp;
import org.camunda.feel.syntaxtree.ParsedExpression;
import org.camunda.feel.syntaxtree.UnaryTestExpression;
import org.camunda.feel.syntaxtree.Val;
import org.camunda.feel.syntaxtree.ValBoolean;
import org.camunda.feel.syntaxtree.ValNull$;
import org.camunda.feel.syntaxtree.ValNumber;
import org.camunda.feel.syntaxtree.ValString;
import org.jspecify.annotations.Nullable;

/** The order that the output values of one column give its results. */
final class OutputPriorities {
  private static final int LOWEST_RANK = Integer.MAX_VALUE;
  private static final int PARSER_OPERATIONS_PER_CHARACTER = 10;

  private static final String QUOTED_TEXT = "\"(?:[^\"\\\\]++|\\\\.)*+\"";

  private static final String ARGUMENTS = "\\w\\((?:%s|[^()\"])*+\\)".formatted(QUOTED_TEXT);

  /** A bracket before a comma ends a range, and two dots make one. */
  private static final String LIST =
      "\\[(?!\\s*+,)(?:%s|(?!\\.\\.)[^\\[\\]\"])*+]".formatted(QUOTED_TEXT);

  /** An entry ends at a comma outside of a string, a list and a function's arguments. */
  private static final Pattern ENTRY =
      Pattern.compile("(?s)(?:%s|%s|%s|[^,])++".formatted(QUOTED_TEXT, ARGUMENTS, LIST));

  private static final Pattern STRING = Pattern.compile("(?s)" + QUOTED_TEXT + "|'[^']*+'");
  private static final Pattern NUMBER = Pattern.compile("-?(\\d{1,50}|\\d{0,50}\\.\\d{1,50})");

  private static final Map<String, Object> VALUES_BY_KEYWORD =
      Map.of("true", true, "false", false, "null", ValNull$.MODULE$);

  /** The keys are texts, numbers and the values of keywords. Any other bare entry is a text. */
  private final Map<Object, Integer> ranksByValue = new HashMap<>();

  private final Map<Object, Integer> ranksByOtherType = new HashMap<>();

  /** The entries that are no literals, by their rank. */
  private final Map<Integer, String> testTextsByRank = new LinkedHashMap<>();

  private int entryCount;

  /** Null until they are needed. */
  private @Nullable List<EntryTest> tests;

  private record EntryTest(int rank, FeelSyntax syntax, boolean readsOutput) {}

  OutputPriorities(String outputValues) {
    ENTRY.matcher(outputValues).results().forEach(entry -> addEntry(entry.group().strip()));
  }

  /** Returns the variables that {@link #getRank} may read. */
  List<String> listVariableNames() {
    return parseTests().stream().flatMap(test -> test.syntax().variableNames().stream()).toList();
  }

  /**
   * The highest priority has the lowest number. A value that is not listed has the rank of the same
   * number or keyword with or without quotes, or else of the first entry that accepts it as a unary
   * test, such as a range or a variable. Otherwise it follows all others.
   */
  int getRank(Val value, FeelSession session, EvalContext context) {
    Object key =
        switch (value) {
          case ValString string -> string.value();
          case ValNumber number -> number.value().bigDecimal().stripTrailingZeros();
          case ValBoolean truth -> truth.value();
          case ValNull$ nullValue -> nullValue;
          default -> value.getClass();
        };
    Integer rank = ranksByValue.getOrDefault(key, ranksByOtherType.get(key));
    if (rank != null) {
      return rank;
    }
    // As a test, a bare word without a variable would accept null.
    return testTextsByRank.isEmpty() || value instanceof ValNull$
        ? LOWEST_RANK
        : findAcceptingTest(value, session, context);
  }

  private int findAcceptingTest(Val value, FeelSession session, EvalContext context) {
    if (tests == null) {
      long characterCount = testTextsByRank.values().stream().mapToLong(String::length).sum();
      session.chargeOperations(PARSER_OPERATIONS_PER_CHARACTER * characterCount);
      tests = parseTests();
    }
    scala.collection.immutable.HashMap<String, Object> variables =
        scala.collection.immutable.HashMap.from(context.variables());
    var scope =
        variables.<Object>updated(FeelSession.INPUT_VARIABLE, session.prepareOperand(value));
    Function<Exp, @Nullable Val> evaluate =
        root -> {
          var expression = new FeelExpression(new ParsedExpression(root, ""));
          var result = DecisionEvaluation.evaluateExpression(session, expression, scope);
          // A test that fails, as a range does for a string, does not accept the value.
          return result.isRight() ? result.toOption().get() : null;
        };
    return tests.stream()
        .filter(test -> acceptsValue(test, value, evaluate))
        .mapToInt(EntryTest::rank)
        .findFirst()
        .orElse(LOWEST_RANK);
  }

  /** As a unary test, a variable that is true would accept every value. */
  private static boolean acceptsValue(
      EntryTest test, Val value, Function<Exp, @Nullable Val> evaluate) {
    Exp root = test.syntax().root();
    if (!test.readsOutput()
        && root instanceof UnaryTestExpression operand
        && evaluate.apply(operand.exp()) instanceof ValBoolean truth) {
      return truth.equals(value);
    }
    return evaluate.apply(root) instanceof ValBoolean result && result.value();
  }

  private List<EntryTest> parseTests() {
    List<EntryTest> parsed = new ArrayList<>();
    testTextsByRank.forEach((rank, text) -> {
      FeelSyntax syntax = tryParseTest(text);
      if (syntax != null) {
        parsed.add(new EntryTest(rank, syntax, text.contains("?")));
      }
    });
    return parsed;
  }

  /** Returns null if {@code text} is no FEEL, and so only a bare text. */
  private static @Nullable FeelSyntax tryParseTest(String text) {
    try {
      return FeelSyntax.parseUnaryTests(text);
    } catch (InvalidExpressionException e) {
      return null;
    }
  }

  private void addEntry(String entry) {
    int rank = entryCount++;
    String string = STRING.matcher(entry).matches() ? readString(entry) : null;
    boolean isQuoted = string != null;
    String text = requireNonNullElse(string, entry);
    Object bareValue =
        NUMBER.matcher(text).matches()
            ? new BigDecimal(text).stripTrailingZeros()
            : VALUES_BY_KEYWORD.getOrDefault(text, text);
    ranksByValue.putIfAbsent(isQuoted ? text : bareValue, rank);
    ranksByOtherType.putIfAbsent(isQuoted ? bareValue : text, rank);
    if (!isQuoted && bareValue instanceof String) {
      testTextsByRank.put(rank, entry);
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
