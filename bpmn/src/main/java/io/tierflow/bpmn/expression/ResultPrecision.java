package io.tierflow.bpmn.expression;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.camunda.feel.syntaxtree.ConstNumber;
import org.camunda.feel.syntaxtree.Division;
import org.camunda.feel.syntaxtree.Exp;
import org.camunda.feel.syntaxtree.Exponentiation;
import org.camunda.feel.syntaxtree.FunctionInvocation;
import org.camunda.feel.syntaxtree.ValNumber;

/**
 * Decides how many digits the numbers in one evaluation's result have. Some clients refuse a number
 * that a double cannot reproduce, and the 34 digits of a quotient are arbitrary. So an inexact
 * result is rounded to a double, unless an operand or a rounding function asks for more digits.
 */
final class ResultPrecision {
  private static final Set<String> ROUNDING_FUNCTIONS =
      Set.of(
          "decimal",
          "floor",
          "ceiling",
          "round up",
          "round down",
          "round half up",
          "round half down");

  /** A double reproduces every number with this many digits. */
  private static final int MAX_SHORT_PRECISION = 15;

  private final Set<ValNumber> roundedNumbers = Collections.newSetFromMap(new IdentityHashMap<>(0));
  private boolean hasLongOperand;
  private boolean isInexact;

  /** Returns whether the operation that gave {@code number} has run out of digits. */
  static boolean isInexact(BigDecimal number) {
    return number.precision() >= MathContext.DECIMAL128.getPrecision();
  }

  boolean hasInexactOperation() {
    return isInexact;
  }

  void addOperand(BigDecimal number) {
    hasLongOperand |=
        number.precision() > MAX_SHORT_PRECISION && roundToDouble(number).compareTo(number) != 0;
  }

  /** Notes that {@code expression}, a part of the evaluated one, gave {@code result}. */
  void addResult(Exp expression, ValNumber result) {
    BigDecimal number = result.value().bigDecimal();
    switch (expression) {
      case ConstNumber _ -> addOperand(number);
      case FunctionInvocation call when ROUNDING_FUNCTIONS.contains(call.function()) ->
          roundedNumbers.add(result);
      case FunctionInvocation _, Division _, Exponentiation _ -> isInexact |= isInexact(number);
      default -> {}
    }
  }

  /** Returns the value to store for a computed number. */
  BigDecimal roundResult(ValNumber result) {
    BigDecimal number = result.value().bigDecimal();
    return isInexact
            && !hasLongOperand
            && !roundedNumbers.contains(result)
            && number.stripTrailingZeros().scale() > 0
        ? roundToDouble(number)
        : number;
  }

  /** Returns {@code number} itself beyond the range of a double. */
  private static BigDecimal roundToDouble(BigDecimal number) {
    double rounded = number.doubleValue();
    return Double.isFinite(rounded) && rounded != 0 ? BigDecimal.valueOf(rounded) : number;
  }
}
