package io.tierflow.bpmn.decision;

import static java.util.Objects.requireNonNullElse;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.tierflow.bpmn.expression.FeelSession;
import io.tierflow.bpmn.expression.FeelSyntax;
import io.tierflow.bpmn.expression.InvalidExpressionException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.camunda.dmn.DmnEngine.EvalContext;
import org.camunda.dmn.parser.FeelExpression;
import org.camunda.feel.syntaxtree.AtLeastOne;
import org.camunda.feel.syntaxtree.ConstString;
import org.camunda.feel.syntaxtree.Exp;
import org.camunda.feel.syntaxtree.ParsedExpression;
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

  /** An entry ends at a comma outside of a string and of a function's arguments. */
  private static final Pattern ENTRY =
      Pattern.compile("(?s)(?:%1$s|\\w\\((?:%1$s|[^()\"])*+\\)|[^,])++".formatted(QUOTED_TEXT));

  private static final Pattern STRING = Pattern.compile("(?s)" + QUOTED_TEXT + "|'[^']*+'");
  private static final Pattern NUMBER = Pattern.compile("-?(\\d{1,50}|\\d{0,50}\\.\\d{1,50})");

  private static final Map<String, Object> VALUES_BY_KEYWORD =
      Map.of("true", true, "false", false, "null", ValNull$.MODULE$);

  /** The keys are texts, numbers and the values of keywords. Any other bare entry is a text. */
  private final Map<Object, Integer> ranksByValue = new HashMap<>();

  private final Map<Object, Integer> ranksByOtherType = new HashMap<>();

  private final String outputValues;
  private int entryCount;
  private boolean hasOnlyLiterals = true;

  /** The entries as FEEL reads them. Null until they are needed. */
  private @Nullable List<Exp> tests;

  OutputPriorities(String outputValues) {
    this.outputValues = outputValues;
    ENTRY.matcher(outputValues).results().forEach(entry -> addEntry(entry.group().strip()));
  }

  /** Returns the variables that {@link #getRank} may read. */
  List<String> listVariableNames() {
    FeelSyntax syntax = tryParseTests();
    return syntax == null ? List.of() : syntax.variableNames();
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
    return hasOnlyLiterals || value instanceof ValNull$
        ? LOWEST_RANK
        : findAcceptingTest(value, session, context);
  }

  private int findAcceptingTest(Val value, FeelSession session, EvalContext context) {
    if (tests == null) {
      session.chargeOperations((long) PARSER_OPERATIONS_PER_CHARACTER * outputValues.length());
      FeelSyntax syntax = tryParseTests();
      if (syntax == null) {
        tests = List.of();
      } else if (syntax.root() instanceof AtLeastOne alternatives) {
        tests = List.copyOf(asJava(alternatives.xs()));
      } else {
        tests = List.of(syntax.root());
      }
    }
    scala.collection.immutable.HashMap<String, Object> variables =
        scala.collection.immutable.HashMap.from(context.variables());
    var scope =
        variables.<Object>updated(FeelSession.INPUT_VARIABLE, session.prepareOperand(value));
    for (int index = 0; index < tests.size(); index++) {
      var test = new FeelExpression(new ParsedExpression(tests.get(index), ""));
      // A test that fails, as a range does for a string, does not accept the value.
      if (DecisionEvaluation.evaluateExpression(session, test, scope)
          .contains(new ValBoolean(true))) {
        return index;
      }
    }
    return LOWEST_RANK;
  }

  /** Returns null if no entry needs FEEL, or if the list is no FEEL and so has only bare texts. */
  private @Nullable FeelSyntax tryParseTests() {
    try {
      return hasOnlyLiterals ? null : FeelSyntax.parseUnaryTests(outputValues.strip());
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
    hasOnlyLiterals &= isQuoted || !(bareValue instanceof String);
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
