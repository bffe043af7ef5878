package io.tierflow.bpmn.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierflow.bpmn.json.UnicodeText;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import org.camunda.feel.syntaxtree.ConstString;
import org.camunda.feel.syntaxtree.Ref;
import org.camunda.feel.syntaxtree.Val;
import org.jspecify.annotations.Nullable;

/**
 * An attribute of a model: FEEL if its text starts with {@code =}, otherwise a constant string.
 * Immutable and thread-safe. A result depends only on the lookup and on {@code nowMillis}.
 *
 * <p>Returned arrays may be shared with the lookup or between calls, so never modify them.
 */
public final class Expression {
  /** The most that one evaluation may cost, in the units of {@link VariableLookup#chargeCost}. */
  public static final int MAX_COST = 2_000_000;

  /** About 1 ms, and the cost of moving the largest variable. */
  public static final int MAX_TRIAL_COST = 40_000;

  /** No message can be published with a longer key. */
  private static final int MAX_CORRELATION_KEY_BYTES = 1024;

  private static final int MAX_QUOTED_LENGTH = 120;

  /** What an evaluation may try before feel-engine gets the whole expression. */
  private enum Mode {
    INTERPRETED,
    DIRECT,
    /** Also a {@link MixedContext}. */
    MIXED
  }

  private final String text;
  private final FeelSyntax syntax;
  private final @Nullable DirectNode directNode;
  private final @Nullable MixedContext mixedContext;
  private final @Nullable String constantString;

  private Expression(String text, FeelSyntax syntax) {
    this.text = text;
    this.syntax = syntax;
    this.directNode = DirectCompiler.compileExpression(syntax);
    this.mixedContext = directNode == null ? MixedContext.compileContext(syntax) : null;
    this.constantString = syntax.root() instanceof ConstString constant ? constant.value() : null;
  }

  /** Parses an attribute's text. */
  public static Expression parse(String text) throws InvalidExpressionException {
    if (!text.startsWith("=")) {
      return createConstant(text);
    }
    try {
      return new Expression(text, FeelSyntax.parse(text.substring(1)));
    } catch (InvalidExpressionException e) {
      throw new InvalidExpressionException(
          "expression " + quoteText(text) + " is invalid: " + e.getMessage());
    }
  }

  public static Expression createConstant(String text) {
    return new Expression(text, new FeelSyntax(new ConstString(text), List.of(), 1, false, false));
  }

  /** Returns the text as written in the model. */
  public String getText() {
    return text;
  }

  /** Returns the string if the expression is a constant string, otherwise null. */
  public @Nullable String getConstantString() {
    return constantString;
  }

  /** Returns the names that an evaluation may pass to the lookup, sorted. */
  public List<String> getVariableNames() {
    return syntax.variableNames();
  }

  /** Returns whether the expression calls {@code now()} or {@code today()}. */
  public boolean readsClock() {
    return syntax.readsClock();
  }

  /** Returns whether the expression has a path into {@code camunda.vars}. */
  public boolean readsClusterVariables() {
    return syntax.readsClusterVariables();
  }

  /**
   * Returns {@code a} if the expression is the variable {@code a} or a path such as {@code a.b},
   * otherwise null. The {@link InstanceContext} is no variable.
   */
  public @Nullable String getPathRoot() {
    return syntax.root() instanceof Ref reference
            && !InstanceContext.startsWithEntry(reference, InstanceContext.INSTANCE_ENTRY)
        ? reference.names().head()
        : null;
  }

  /** Returns the result as raw JSON; an undefined variable gives JSON null. */
  public byte[] evaluateJson(VariableLookup lookup, long nowMillis) throws EvaluationException {
    return requireJson(evaluateOutcome(lookup, null, Mode.MIXED, nowMillis));
  }

  /** {@code value} is null unless feel-engine computed the result. */
  record Result(byte[] json, @Nullable Val value) {}

  /**
   * @param typed null unless it may affect this expression
   * @param needsTypes whether a later expression reads the result, whose dates must not be strings
   */
  Result evaluateResult(
      VariableLookup lookup, @Nullable TypedAssignments typed, boolean needsTypes, long nowMillis)
      throws EvaluationException {
    Mode untypedMode = needsTypes ? Mode.DIRECT : Mode.MIXED;
    FeelEvaluation.Outcome outcome =
        evaluateOutcome(lookup, typed, typed == null ? untypedMode : Mode.INTERPRETED, nowMillis);
    return new Result(requireJson(outcome), outcome.value());
  }

  private byte[] requireJson(FeelEvaluation.Outcome outcome) throws EvaluationException {
    byte[] json = outcome.json();
    if (json == null) {
      throw createFailure("failed: " + outcome.problem());
    }
    return json;
  }

  /** Returns the result, which must be a boolean. */
  public boolean evaluateBoolean(VariableLookup lookup, long nowMillis) throws EvaluationException {
    return RawJson.isTrue(evaluateAs(RawJson.Type.BOOLEAN, lookup, nowMillis));
  }

  /** Returns the result, which must be a string or a temporal value, as a string. */
  public String evaluateString(VariableLookup lookup, long nowMillis) throws EvaluationException {
    return constantString != null
        ? constantString
        : RawJson.decodeString(evaluateAs(RawJson.Type.STRING, lookup, nowMillis));
  }

  /** Returns a string result, or the canonical text of a number, so that 42 and "42" agree. */
  public String evaluateCorrelationKey(VariableLookup lookup, long nowMillis)
      throws EvaluationException {
    String key = evaluateScalarText("a string or a number", lookup, nowMillis);
    if (!UnicodeText.isWellFormed(key)) {
      throw createFailure("gives text that " + UnicodeText.ILL_FORMED);
    }
    if (UnicodeText.exceedsUtf8Length(key, MAX_CORRELATION_KEY_BYTES)) {
      throw createFailure("gives text longer than " + MAX_CORRELATION_KEY_BYTES + " bytes");
    }
    return key;
  }

  /** Returns the raw items of the result, which must be a list. */
  public List<byte[]> evaluateList(VariableLookup lookup, long nowMillis)
      throws EvaluationException {
    byte[] array = evaluateAs(RawJson.Type.LIST, lookup, nowMillis);
    try {
      TrialEvaluation.Body<List<byte[]>> body = meter -> RawJson.splitArray(array, meter);
      return TrialEvaluation.evaluateOrDetach(
          lookup,
          body,
          () -> new TrialEvaluation.Snapshot<>(ByteBuffer.wrap(array), List.of(), body));
    } catch (LimitExceededException e) {
      throw createFailure("failed: " + e.getMessage());
    }
  }

  /** Returns the result, which must be a 32-bit integer or a string that holds one. */
  public int evaluateInteger(VariableLookup lookup, long nowMillis) throws EvaluationException {
    try {
      return Integer.parseInt(
          constantString != null
              ? constantString
              : evaluateScalarText("an integer", lookup, nowMillis));
    } catch (NumberFormatException e) {
      throw createFailure("must be a 32-bit integer");
    }
  }

  /** Returns an exception whose message is this expression followed by {@code problem}. */
  public EvaluationException createFailure(String problem) {
    return new EvaluationException("Expression " + quoteText(text) + " " + problem);
  }

  /** Returns the start of an expression's {@code text} in quotes, for a message. */
  public static String quoteText(String text) {
    return "'" + abbreviateText(text, MAX_QUOTED_LENGTH) + "'";
  }

  @Override
  public String toString() {
    return text;
  }

  static String abbreviateText(String text, int maxLength) {
    return text.length() <= maxLength
        ? text
        : text.substring(0, text.offsetByCodePoints(maxLength - 1, 1)) + "...";
  }

  /**
   * Starts on the caller's thread, and starts again detached if that proves costly. Typed
   * assignments hold values that charge the caller's lookup, so only all mappings together can be
   * detached.
   */
  private FeelEvaluation.Outcome evaluateOutcome(
      VariableLookup lookup, @Nullable TypedAssignments typed, Mode mode, long nowMillis) {
    CostMeter meter = new CostMeter(lookup);
    meter.beginTrial(typed == null ? MAX_TRIAL_COST : Long.MAX_VALUE);
    FeelEvaluation.Outcome outcome = computeOutcome(meter, typed, mode, nowMillis);
    if (meter.endTrial()) {
      return outcome;
    }
    try {
      return (FeelEvaluation.Outcome)
          lookup.runDetached(
                  new DetachedEvaluation(
                      this,
                      FeelEvaluation.fetchVariables(syntax.variableNames(), lookup),
                      detachedMeter -> computeOutcome(detachedMeter, null, mode, nowMillis)))
              .outcome;
    } catch (LimitExceededException e) {
      return FeelEvaluation.Outcome.createFailure(e.getMessage());
    }
  }

  private FeelEvaluation.Outcome computeOutcome(
      CostMeter meter, @Nullable TypedAssignments typed, Mode mode, long nowMillis) {
    try {
      meter.chargeCost(syntax.nodeCount());
      long startCost = meter.getSpentCost();
      byte[] json = tryEvaluateDirectly(meter, mode, nowMillis);
      if (json == null) {
        meter.restoreSpentCost(startCost);
        return FeelEvaluation.evaluateExpression(syntax, meter, typed, nowMillis);
      }
      meter.chargeCost(CostMeter.getCopyCost(json.length));
      return new FeelEvaluation.Outcome(json, null, null, false);
    } catch (LimitExceededException e) {
      return FeelEvaluation.Outcome.createFailure(e.getMessage());
    }
  }

  private byte @Nullable [] tryEvaluateDirectly(CostMeter meter, Mode mode, long nowMillis) {
    if (directNode != null && mode != Mode.INTERPRETED) {
      return directNode.evaluateJson(meter);
    }
    return mixedContext != null && mode == Mode.MIXED
        ? mixedContext.evaluateJson(meter, nowMillis)
        : null;
  }

  private String evaluateScalarText(String expected, VariableLookup lookup, long nowMillis)
      throws EvaluationException {
    byte[] result = evaluateJson(lookup, nowMillis);
    return switch (RawJson.getType(result)) {
      case STRING -> RawJson.decodeString(result);
      case NUMBER -> formatNumber(result);
      default -> throw createTypeFailure(expected, result, lookup, nowMillis);
    };
  }

  private String formatNumber(byte[] number) throws EvaluationException {
    long integer = RawJson.parseLong(number);
    try {
      return integer != RawJson.NOT_LONG
          ? Long.toString(integer)
          : FeelJson.formatNumber(new BigDecimal(new String(number, UTF_8)));
    } catch (NumberFormatException | ArithmeticException e) {
      throw createFailure("is a number whose exponent is out of range");
    }
  }

  private byte[] evaluateAs(RawJson.Type type, VariableLookup lookup, long nowMillis)
      throws EvaluationException {
    byte[] result = evaluateJson(lookup, nowMillis);
    if (RawJson.getType(result) != type) {
      throw createTypeFailure(type.description, result, lookup, nowMillis);
    }
    return result;
  }

  /** Evaluates again with feel-engine, which reports the cause of a null result. */
  private EvaluationException createTypeFailure(
      String expected, byte[] result, VariableLookup lookup, long nowMillis) {
    String cause = evaluateOutcome(lookup, null, Mode.INTERPRETED, nowMillis).problem();
    return createFailure(
        "must be "
            + expected
            + ", but is "
            + RawJson.getType(result).description
            + (cause == null ? "" : " (" + cause + ")"));
  }
}
