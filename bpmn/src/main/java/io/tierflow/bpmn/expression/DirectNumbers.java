package io.tierflow.bpmn.expression;

import static io.tierflow.bpmn.expression.RawJson.NOT_LONG;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tierflow.bpmn.json.JsonDocuments;
import java.math.BigDecimal;
import java.math.MathContext;
import org.jspecify.annotations.Nullable;

/** The arithmetic of {@link DirectNode}. Each method returns null for what it does not cover. */
final class DirectNumbers {
  /** A sum or product of two such numbers fits FEEL's 34 digits, and is never rounded. */
  private static final int MAX_DECIMAL_LENGTH = 17;

  private static final int DECIMAL_COST = 8;

  enum Operator {
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    MODULO
  }

  private DirectNumbers() {}

  /** Covers short numbers without an exponent. */
  static @Nullable BigDecimal parseDecimal(byte[] json) {
    if (json.length > MAX_DECIMAL_LENGTH || RawJson.getType(json) != RawJson.Type.NUMBER) {
      return null;
    }
    String text = new String(json, US_ASCII);
    return text.indexOf('e') < 0 && text.indexOf('E') < 0 ? new BigDecimal(text) : null;
  }

  static byte[] encodeDecimal(BigDecimal number) {
    return FeelJson.formatNumber(number).getBytes(US_ASCII);
  }

  /** Returns the sign of {@code first} minus {@code second}. */
  static @Nullable Integer compareNumbers(byte[] first, byte[] second) {
    long left = RawJson.parseLong(first);
    long right = RawJson.parseLong(second);
    if (left != NOT_LONG && right != NOT_LONG) {
      return Long.compare(left, right);
    }
    BigDecimal leftDecimal = parseDecimal(first);
    BigDecimal rightDecimal = parseDecimal(second);
    return leftDecimal == null || rightDecimal == null ? null : leftDecimal.compareTo(rightDecimal);
  }

  static byte @Nullable [] applyOperator(
      Operator operator, byte[] first, byte[] second, VariableLookup lookup) {
    long left = RawJson.parseLong(first);
    long right = RawJson.parseLong(second);
    if (left == NOT_LONG || right == NOT_LONG || operator == Operator.DIVIDE) {
      return applyToDecimals(operator, parseDecimal(first), parseDecimal(second), lookup);
    }
    try {
      // Numbers of 18 digits can overflow only a product.
      return JsonDocuments.encodeLong(
          switch (operator) {
            case ADD -> left + right;
            case SUBTRACT -> left - right;
            case MULTIPLY -> Math.multiplyExact(left, right);
            default -> Math.floorMod(left, right);
          });
    } catch (ArithmeticException e) {
      return null;
    }
  }

  private static byte @Nullable [] applyToDecimals(
      Operator operator,
      @Nullable BigDecimal left,
      @Nullable BigDecimal right,
      VariableLookup lookup) {
    if (left == null || right == null) {
      return null;
    }
    lookup.chargeCost(DECIMAL_COST);
    return switch (operator) {
      case ADD -> encodeDecimal(left.add(right));
      case SUBTRACT -> encodeDecimal(left.subtract(right));
      case MULTIPLY -> encodeDecimal(left.multiply(right));
      case DIVIDE -> divideDecimals(left, right, lookup);
      case MODULO -> null;
    };
  }

  private static byte @Nullable [] divideDecimals(
      BigDecimal left, BigDecimal right, VariableLookup lookup) {
    lookup.chargeCost(4 * DECIMAL_COST);
    BigDecimal quotient = right.signum() == 0 ? null : left.divide(right, MathContext.DECIMAL128);
    return quotient == null || ResultPrecision.isInexact(quotient) ? null : encodeDecimal(quotient);
  }
}
