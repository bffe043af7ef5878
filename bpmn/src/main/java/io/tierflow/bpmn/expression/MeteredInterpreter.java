package io.tierflow.bpmn.expression;

import java.util.List;
import org.camunda.feel.context.Context;
import org.camunda.feel.impl.interpreter.EvalContext;
import org.camunda.feel.impl.interpreter.FeelInterpreter;
import org.camunda.feel.syntaxtree.Addition;
import org.camunda.feel.syntaxtree.Comparison;
import org.camunda.feel.syntaxtree.ConstNumber;
import org.camunda.feel.syntaxtree.Division;
import org.camunda.feel.syntaxtree.EveryItem;
import org.camunda.feel.syntaxtree.Exp;
import org.camunda.feel.syntaxtree.Exponentiation;
import org.camunda.feel.syntaxtree.Filter;
import org.camunda.feel.syntaxtree.For;
import org.camunda.feel.syntaxtree.FunctionInvocation;
import org.camunda.feel.syntaxtree.In;
import org.camunda.feel.syntaxtree.InputEqualTo;
import org.camunda.feel.syntaxtree.InputGreaterOrEqual;
import org.camunda.feel.syntaxtree.InputGreaterThan;
import org.camunda.feel.syntaxtree.InputInRange;
import org.camunda.feel.syntaxtree.InputLessOrEqual;
import org.camunda.feel.syntaxtree.InputLessThan;
import org.camunda.feel.syntaxtree.IterationContext;
import org.camunda.feel.syntaxtree.Multiplication;
import org.camunda.feel.syntaxtree.PathExpression;
import org.camunda.feel.syntaxtree.QualifiedFunctionInvocation;
import org.camunda.feel.syntaxtree.Ref;
import org.camunda.feel.syntaxtree.SomeItem;
import org.camunda.feel.syntaxtree.Subtraction;
import org.camunda.feel.syntaxtree.UnaryTestExpression;
import org.camunda.feel.syntaxtree.Val;
import org.camunda.feel.syntaxtree.ValBoolean;
import org.camunda.feel.syntaxtree.ValContext;
import org.camunda.feel.syntaxtree.ValFatalError;
import org.camunda.feel.syntaxtree.ValList;
import org.camunda.feel.syntaxtree.ValNull$;
import org.camunda.feel.syntaxtree.ValNumber;
import org.jspecify.annotations.Nullable;
import scala.Tuple2;
import scala.jdk.javaapi.CollectionConverters;

/** feel-engine's interpreter, which calls {@link #eval} for every node, under a cost budget. */
final class MeteredInterpreter extends FeelInterpreter {
  /** Reached well before a 1 MiB stack overflows, which would depend on the JIT compiler. */
  private static final int MAX_STACK_WEIGHT = 256;

  /** Calls and loops use several times the stack of an operator. */
  private static final int HEAVY_STACK_WEIGHT = 4;

  /** Per operand. A power takes up to 60 multiplications. */
  private static final int POWER_COST = 200;

  private static final String INPUT_SYMBOL = "?";

  private final CostMeter meter;
  private final ResultPrecision precision;
  private int stackWeight;
  private @Nullable Exp parent;

  /** The product of the sizes of the lists that {@link #parent} iterates over, so far. */
  private long combinationCount;

  private int containerOperandCount;

  MeteredInterpreter(CostMeter meter, ResultPrecision precision) {
    super(FeelJson.VALUE_MAPPER);
    this.meter = meter;
    this.precision = precision;
  }

  @Override
  public Val eval(Exp expression, EvalContext context) {
    meter.chargeCost(CostMeter.STEP_COST);
    chargeHiddenCopies(expression, context);
    int weight = getStackWeight(expression);
    meter.requireCondition(
        stackWeight + weight <= MAX_STACK_WEIGHT, "its recursion or nesting is too deep");
    Exp savedParent = parent;
    long savedCombinationCount = combinationCount;
    int savedContainerOperandCount = containerOperandCount;
    containerOperandCount = 0;
    parent = expression;
    combinationCount = 1;
    stackWeight += weight;
    Val result;
    try {
      result =
          expression instanceof IterationContext range
              ? evaluateRange(range, context)
              : super.eval(expression, context);
    } finally {
      stackWeight -= weight;
      parent = savedParent;
      containerOperandCount = savedContainerOperandCount;
      combinationCount = savedCombinationCount;
    }
    chargeOperand(expression, result);
    if (isTestOperand(result, context)) {
      chargeTestInput(context.variable(FeelSession.INPUT_VARIABLE));
    }
    if (result instanceof ValNumber number) {
      precision.addResult(expression, number);
    }
    if (parent instanceof In || parent instanceof UnaryTestExpression) {
      chargeUnifying(result);
      return FeelJson.unifyContexts(result);
    }
    return result;
  }

  /** Returns whether {@link #parent} is a unary test that compares its input with the value. */
  private boolean isTestOperand(Val value, EvalContext context) {
    return switch (parent) {
      // A test that reads "?" first fails without it, and then runs again instead of comparing.
      case UnaryTestExpression _ ->
          !(value instanceof ValFatalError)
              && !(value instanceof ValBoolean
                  && context.variableProvider().getVariable(INPUT_SYMBOL).isDefined());
      case InputEqualTo _,
          InputLessThan _,
          InputLessOrEqual _,
          InputGreaterThan _,
          InputGreaterOrEqual _,
          InputInRange _ ->
          true;
      case null, default -> false;
    };
  }

  /** The input is no operand, but a test compares all of it, or prints it if the types differ. */
  private void chargeTestInput(Val input) {
    if (isContainer(input)) {
      meter.chargeCost(meter.measureSize(input));
      FunctionCosts.chargeEntries(meter, input);
    }
  }

  private static boolean isContainer(Val value) {
    return value instanceof ValContext || value instanceof ValList;
  }

  /** A variable's objects are comparable already, so only computed ones are copied. */
  private void chargeUnifying(Val value) {
    if (value instanceof ValList list) {
      CollectionConverters.asJava(list.itemsAsSeq()).forEach(this::chargeUnifying);
    } else if (value instanceof ValContext context
        && !(context.context() instanceof ComparableContext)) {
      for (Val entry : FeelJson.getEntries(context).values()) {
        meter.chargeCost(CostMeter.ENTRY_COST);
        chargeUnifying(entry);
      }
    }
  }

  private static int getStackWeight(Exp expression) {
    return switch (expression) {
      case FunctionInvocation _,
          QualifiedFunctionInvocation _,
          For _,
          SomeItem _,
          EveryItem _,
          Filter _ ->
          HEAVY_STACK_WEIGHT;
      default -> 1;
    };
  }

  /** feel-engine builds the whole list of a range, so its length is charged first. */
  private Val evaluateRange(IterationContext range, EvalContext context) {
    if (eval(range.start(), context) instanceof ValNumber start
        && eval(range.end(), context) instanceof ValNumber end) {
      double length = Math.abs(end.value().$minus(start.value()).doubleValue());
      meter.chargeCost((long) (length * CostMeter.STEP_COST));
      return super.eval(
          new IterationContext(new ConstNumber(start.value()), new ConstNumber(end.value())),
          context);
    }
    return super.eval(range, context);
  }

  /** Charges the copies that feel-engine makes for a path, or has made for a filter's item. */
  @SuppressWarnings("ReferenceEquality") // The condition may equal the filtered list.
  private void chargeHiddenCopies(Exp expression, EvalContext context) {
    if (parent instanceof Filter filter
        && filter.filter() == expression
        && context.variable("item") instanceof ValContext item) {
      meter.chargeCost(
          (long) CostMeter.ENTRY_COST * item.context().variableProvider().keys().size());
    }
    if (expression instanceof Ref reference && reference.names().size() > 1) {
      Object owner = context.variable(reference.names().head());
      List<String> names = CollectionConverters.asJava(reference.names());
      for (String name : names.subList(1, names.size())) {
        chargePathStep(owner);
        if (!(owner instanceof ValContext scope)) {
          return;
        }
        owner =
            scope.context().variableProvider().getVariable(name).getOrElse(() -> ValNull$.MODULE$);
      }
    }
  }

  private void chargePathStep(Object owner) {
    if (owner instanceof ValList list) {
      for (Val item : CollectionConverters.asJava(list.itemsAsSeq())) {
        meter.chargeCost(CostMeter.ENTRY_COST);
        chargePathStep(item);
      }
    } else if (owner instanceof ValContext scope
        && scope.context() instanceof Context.StaticContext copied) {
      meter.chargeCost((long) CostMeter.ENTRY_COST * copied.variables().size());
    }
  }

  /** Charges the work that {@link #parent} is about to do with the value of one operand. */
  private void chargeOperand(Exp operand, Val value) {
    long size = meter.measureSize(value);
    switch (parent) {
      case Comparison _ -> {
        meter.chargeCost(size);
        // A container is compared entry by entry only with another container.
        if (isContainer(value) && ++containerOperandCount > 1) {
          FunctionCosts.chargeEntries(meter, value);
        }
      }
      case Addition _, Subtraction _, In _, UnaryTestExpression _ -> meter.chargeCost(size);
      case PathExpression _ -> chargePathStep(value);
      case Multiplication _ -> meter.chargeCost(value instanceof ValNumber ? size * size : 0);
      case Division _ ->
          meter.chargeCost(value instanceof ValNumber ? CostMeter.STEP_COST + size * size : 0);
      case Exponentiation _ ->
          meter.chargeCost(value instanceof ValNumber ? POWER_COST * size * size : 0);
      case For loop -> chargeIteration(loop.iterators(), operand, value);
      case SomeItem loop -> chargeIteration(loop.iterators(), operand, value);
      case EveryItem loop -> chargeIteration(loop.iterators(), operand, value);
      case null, default -> {}
    }
  }

  /** feel-engine builds the Cartesian product of all iterated lists before the first iteration. */
  @SuppressWarnings("ReferenceEquality") // The loop body may equal an iterated expression.
  private void chargeIteration(
      scala.collection.immutable.List<Tuple2<String, Exp>> iterators, Exp operand, Val value) {
    if (value instanceof ValList list && iterators.exists(iterator -> iterator._2() == operand)) {
      combinationCount *= list.itemsAsSeq().size();
      meter.chargeCost(combinationCount * CostMeter.STEP_COST);
    }
  }
}
