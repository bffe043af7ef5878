package io.tierflow.bpmn.expression;

import io.tierflow.bpmn.json.JsonVariable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.camunda.feel.FeelEngine;
import org.camunda.feel.context.FunctionProvider;
import org.camunda.feel.context.VariableProvider;
import org.camunda.feel.impl.interpreter.EvalContext;
import org.camunda.feel.syntaxtree.ParsedExpression;
import org.camunda.feel.syntaxtree.Val;
import org.camunda.feel.syntaxtree.ValFunction;
import org.camunda.feel.valuemapper.ValueMapper;
import scala.collection.immutable.HashMap;
import scala.collection.immutable.HashMap$;
import scala.collection.immutable.Map;

/**
 * Evaluates many expressions that pass FEEL values to each other, under the limits of a single
 * {@link Expression}. Every method may throw {@link LimitExceededException}.
 */
public final class FeelSession {
  /** Converts what a library puts among the variables. */
  public static final ValueMapper VALUE_MAPPER = FeelJson.VALUE_MAPPER;

  /** Holds the value that a unary test is about. */
  public static final String INPUT_VARIABLE = FeelEngine.UnaryTests$.MODULE$.defaultInputVariable();

  private final List<JsonVariable> variables;
  private final CostMeter meter;
  private final FeelJson converter;
  private final FeelFunctions builtIns;
  private final MeteredInterpreter interpreter;

  private FeelSession(List<JsonVariable> variables, VariableLookup lookup, long nowMillis) {
    this.variables = variables;
    meter = new CostMeter(lookup);
    converter = new FeelJson(meter);
    builtIns = new FeelFunctions(meter, converter, null, nowMillis);
    interpreter = new MeteredInterpreter(meter, converter.getPrecision());
  }

  /**
   * Runs {@code body} on the caller's thread, and again through {@link VariableLookup#runDetached}
   * if it proves costly. No lookup of a variable happens inside {@code body}.
   *
   * @param key equal for bodies that compute the same result from the same variables
   * @param expectedCost skips the first run if that would reach its limit anyway
   * @param body has no side effects
   */
  public static <T> T runSession(
      Object key,
      Collection<String> variableNames,
      VariableLookup lookup,
      long nowMillis,
      long expectedCost,
      Function<FeelSession, T> body)
      throws EvaluationException {
    List<JsonVariable> variables = FeelEvaluation.fetchVariables(variableNames, lookup);
    TrialEvaluation.Body<T> evaluation =
        bounded -> body.apply(new FeelSession(variables, bounded, nowMillis));
    TrialEvaluation.Body<T> trial =
        bounded -> {
          if (expectedCost >= Expression.MAX_TRIAL_COST) {
            // Aborts the trial, which then costs nothing.
            bounded.chargeCost(Expression.MAX_COST);
          }
          return evaluation.evaluateWith(bounded);
        };
    return TrialEvaluation.evaluateOrDetach(
        lookup, trial, () -> new TrialEvaluation.Snapshot<>(key, variables, evaluation));
  }

  /** Returns a session that stays on the caller's thread, whatever it costs. */
  public static FeelSession openSession(
      Collection<String> variableNames, VariableLookup lookup, long nowMillis) {
    return new FeelSession(FeelEvaluation.fetchVariables(variableNames, lookup), lookup, nowMillis);
  }

  /** Returns the defined ones of the session's variables, as {@link Val}s. */
  public Map<String, Object> readVariables() {
    HashMap<String, Object> values = HashMap$.MODULE$.empty();
    for (JsonVariable variable : variables) {
      meter.chargeCost(CostMeter.ENTRY_COST);
      values = values.updated(variable.name(), converter.readValue(variable.value()));
    }
    return values;
  }

  /** A function in {@code scope} precedes a built-in one of the same name. */
  public Val evaluateExpression(ParsedExpression expression, Map<String, Object> scope)
      throws EvaluationException {
    FeelEvaluation failures = new FeelEvaluation(meter);
    Val result =
        interpreter.eval(
            expression.expression(),
            new EvalContext(
                VALUE_MAPPER,
                new VariableProvider.StaticVariableProvider(scope),
                new ScopeFunctions(scope),
                failures));
    String failure = failures.findFailure(result);
    if (failure != null) {
      throw new EvaluationException(
          "expression " + Expression.quoteText(expression.text()) + " failed: " + failure);
    }
    return result;
  }

  /** Charges for one traversal of {@code value}, and returns it in the form that tests compare. */
  public Val prepareOperand(Val value) {
    chargeTraversal(value);
    return FeelJson.unifyContexts(value);
  }

  public void chargeTraversal(Val value) {
    meter.chargeCost(meter.measureSize(value));
  }

  /** Charges for comparing or printing the entries of each context in {@code value}. */
  public void chargeEntries(Val value) {
    FunctionCosts.chargeEntries(meter, value);
  }

  /** Charges for {@code count} operations that each take as long as one of FEEL. */
  public void chargeOperations(long count) {
    meter.chargeCost(count * CostMeter.STEP_COST);
  }

  /** Aborts the session unless {@code condition} holds. */
  public void requireCondition(boolean condition, String problem) {
    meter.requireCondition(condition, problem);
  }

  /** Returns {@code value} as raw JSON. */
  public byte[] writeValue(Val value) {
    try {
      return converter.writeValue(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class ScopeFunctions implements FunctionProvider {
    private final Map<String, Object> scope;

    ScopeFunctions(Map<String, Object> scope) {
      this.scope = scope;
    }

    @Override
    public scala.collection.immutable.List<ValFunction> getFunctions(String name) {
      return scope.contains(name) && scope.apply(name) instanceof ValFunction function
          ? builtIns.getFunctions(name).$colon$colon(function)
          : builtIns.getFunctions(name);
    }

    @Override
    public scala.collection.Iterable<String> functionNames() {
      return builtIns.functionNames();
    }
  }
}
