package io.tierflow.bpmn.expression;

import io.tierflow.bpmn.json.JsonVariable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.camunda.feel.api.EvaluationFailureType;
import org.camunda.feel.context.VariableProvider;
import org.camunda.feel.impl.interpreter.EvalContext;
import org.camunda.feel.impl.interpreter.EvaluationFailureCollector;
import org.camunda.feel.syntaxtree.Val;
import org.camunda.feel.syntaxtree.ValError;
import org.camunda.feel.syntaxtree.ValFatalError;
import org.jspecify.annotations.Nullable;
import scala.collection.immutable.VectorMap;
import scala.collection.immutable.VectorMap$;

/** One evaluation by feel-engine's interpreter. */
final class FeelEvaluation extends EvaluationFailureCollector {
  private static final int MAX_WARNING_LENGTH = 200;

  private final CostMeter meter;
  private @Nullable String firstWarning;
  private @Nullable String failedAssertion;

  /**
   * The outcome of an evaluation.
   *
   * @param json the result, or null if the evaluation failed
   * @param value the result before its conversion to JSON
   * @param problem why it failed, or else the first problem that FEEL turned into a null value
   * @param isInexact see {@link ResultPrecision}
   */
  record Outcome(
      byte @Nullable [] json, @Nullable Val value, @Nullable String problem, boolean isInexact) {
    static Outcome createFailure(@Nullable String problem) {
      return new Outcome(null, null, problem, false);
    }
  }

  FeelEvaluation(CostMeter meter) {
    this.meter = meter;
  }

  static Outcome evaluateExpression(
      FeelSyntax syntax, CostMeter meter, @Nullable TypedAssignments typed, long nowMillis) {
    // All lookups come first: an exception from the lookup must not pass through feel-engine.
    List<JsonVariable> variables = fetchVariables(syntax.variableNames(), meter);
    try {
      return new FeelEvaluation(meter).interpretExpression(syntax, variables, typed, nowMillis);
    } catch (LimitExceededException e) {
      return Outcome.createFailure(e.getMessage());
    } catch (IOException | RuntimeException | StackOverflowError e) {
      // Built-in functions throw on some arguments, and java.util.regex recurses per repetition.
      return Outcome.createFailure("an operation failed with " + e.getClass().getSimpleName());
    }
  }

  static List<JsonVariable> fetchVariables(Iterable<String> names, VariableLookup lookup) {
    List<JsonVariable> variables = new ArrayList<>();
    for (String name : names) {
      byte[] value = lookup.getVariable(name);
      if (value != null) {
        variables.add(new JsonVariable(name, value));
      }
    }
    return variables;
  }

  private Outcome interpretExpression(
      FeelSyntax syntax,
      List<JsonVariable> variables,
      @Nullable TypedAssignments typed,
      long nowMillis)
      throws IOException {
    FeelJson converter = new FeelJson(meter);
    VectorMap<String, Object> values = VectorMap$.MODULE$.empty();
    for (JsonVariable variable : variables) {
      meter.chargeCost(CostMeter.ENTRY_COST);
      Val value =
          typed == null
              ? converter.readValue(variable.value())
              : typed.readVariable(variable.name(), variable.value(), converter);
      values = values.updated(variable.name(), value);
    }
    EvalContext context =
        new EvalContext(
            FeelJson.VALUE_MAPPER,
            new VariableProvider.StaticVariableProvider(values),
            new FeelFunctions(meter, converter, typed, nowMillis),
            this);
    Val result =
        new MeteredInterpreter(meter, converter.getPrecision()).eval(syntax.root(), context);
    String failure = findFailure(result);
    return failure == null
        ? new Outcome(
            converter.writeValue(result),
            result,
            firstWarning,
            converter.getPrecision().hasInexactOperation())
        : Outcome.createFailure(failure);
  }

  /** Returns why the evaluation that gave {@code result} has failed, or null. */
  @Nullable String findFailure(Val result) {
    if (failedAssertion != null) {
      return "assertion failed: " + failedAssertion;
    }
    return switch (result) {
      case ValFatalError fatal -> fatal.error();
      case ValError _ -> String.valueOf(firstWarning);
      default -> null;
    };
  }

  /** Keeps only messages that quote no variable values, because incidents are displayed. */
  @Override
  public void addFailure(EvaluationFailureType type, String message) {
    meter.chargeCost(CostMeter.STEP_COST + message.length() / CostMeter.CHARACTERS_PER_UNIT);
    String shortMessage = Expression.abbreviateText(message, MAX_WARNING_LENGTH);
    if (type instanceof EvaluationFailureType.ASSERT_FAILURE$ && failedAssertion == null) {
      failedAssertion = shortMessage;
    }
    if (firstWarning == null) {
      firstWarning =
          switch (type) {
            case EvaluationFailureType.NO_VARIABLE_FOUND$ _,
                EvaluationFailureType.NO_FUNCTION_FOUND$ _,
                EvaluationFailureType.NO_CONTEXT_ENTRY_FOUND$ _ ->
                shortMessage;
            default -> type.toString();
          };
    }
  }
}
