package io.tierflow.bpmn.expression;

import static io.tierflow.bpmn.expression.RawJson.NOT_LONG;

import io.tierflow.bpmn.json.JsonDocuments;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An operation evaluated directly on raw JSON. A node gives the same result as feel-engine, or
 * gives none (null or {@link RawJson#NOT_LONG}), and then feel-engine evaluates the whole
 * expression.
 */
sealed interface DirectNode {
  byte @Nullable [] evaluateJson(VariableLookup lookup);

  default long evaluateLong(VariableLookup lookup) {
    byte[] json = evaluateJson(lookup);
    return json == null ? NOT_LONG : RawJson.parseLong(json);
  }

  /** A literal, with its value as a long parsed once. */
  record Constant(byte[] json, long number) implements DirectNode {
    Constant(byte[] json) {
      this(json, RawJson.parseLong(json));
    }

    @Override
    public byte[] evaluateJson(VariableLookup lookup) {
      return json;
    }

    @Override
    public long evaluateLong(VariableLookup lookup) {
      return number;
    }
  }

  record Variable(String name) implements DirectNode {
    @Override
    public byte[] evaluateJson(VariableLookup lookup) {
      byte[] value = lookup.getVariable(name);
      return value == null ? RawJson.NULL : value;
    }
  }

  record Property(DirectNode owner, String name) implements DirectNode {
    @Override
    public byte @Nullable [] evaluateJson(VariableLookup lookup) {
      byte[] json = owner.evaluateJson(lookup);
      if (json == null || RawJson.getType(json) == RawJson.Type.LIST) {
        return null;
      }
      return RawJson.getType(json) == RawJson.Type.CONTEXT
          ? RawJson.findProperty(json, name, lookup)
          : RawJson.NULL;
    }
  }

  record Count(DirectNode list) implements DirectNode {
    @Override
    public byte @Nullable [] evaluateJson(VariableLookup lookup) {
      byte[] json = list.evaluateJson(lookup);
      return json == null || RawJson.getType(json) != RawJson.Type.LIST
          ? null
          : JsonDocuments.encodeLong(RawJson.countItems(json, lookup));
    }
  }

  enum ArithmeticOperator {
    ADD,
    SUBTRACT,
    MULTIPLY,
    MODULO
  }

  /** Integer arithmetic without overflow; {@code ADD} also concatenates short strings. */
  record Arithmetic(ArithmeticOperator operator, DirectNode left, DirectNode right)
      implements DirectNode {
    private static final int MAX_CONCATENATED_BYTES = 65_536;

    @Override
    public byte @Nullable [] evaluateJson(VariableLookup lookup) {
      long result = evaluateLong(lookup);
      if (result != NOT_LONG) {
        return JsonDocuments.encodeLong(result);
      }
      return operator == ArithmeticOperator.ADD
          ? concatenateStrings(left.evaluateJson(lookup), right.evaluateJson(lookup), lookup)
          : null;
    }

    @Override
    public long evaluateLong(VariableLookup lookup) {
      long first = left.evaluateLong(lookup);
      long second = first == NOT_LONG ? NOT_LONG : right.evaluateLong(lookup);
      if (second == NOT_LONG) {
        return NOT_LONG;
      }
      try {
        return switch (operator) {
          case ADD -> Math.addExact(first, second);
          case SUBTRACT -> Math.subtractExact(first, second);
          case MULTIPLY -> Math.multiplyExact(first, second);
          case MODULO -> Math.floorMod(first, second);
        };
      } catch (ArithmeticException e) {
        return NOT_LONG;
      }
    }

    private static byte @Nullable [] concatenateStrings(
        byte @Nullable [] first, byte @Nullable [] second, VariableLookup lookup) {
      if (first == null
          || second == null
          || RawJson.getType(first) != RawJson.Type.STRING
          || RawJson.getType(second) != RawJson.Type.STRING
          || first.length + second.length > MAX_CONCATENATED_BYTES) {
        return null;
      }
      lookup.chargeCost(1 + CostMeter.getCopyCost(first.length + second.length));
      byte[] result = Arrays.copyOf(first, first.length + second.length - 2);
      System.arraycopy(second, 1, result, first.length - 1, second.length - 1);
      return result;
    }
  }

  /** {@code left < right}, or {@code left <= right}, on integers. */
  record Ordering(DirectNode left, DirectNode right, boolean orEqual) implements DirectNode {
    @Override
    public byte @Nullable [] evaluateJson(VariableLookup lookup) {
      long first = left.evaluateLong(lookup);
      long second = first == NOT_LONG ? NOT_LONG : right.evaluateLong(lookup);
      return second == NOT_LONG
          ? null
          : RawJson.encodeBoolean(first < second || (orEqual && first == second));
    }
  }

  record Equality(DirectNode left, DirectNode right) implements DirectNode {
    @Override
    public byte @Nullable [] evaluateJson(VariableLookup lookup) {
      byte[] first = left.evaluateJson(lookup);
      byte[] second = right.evaluateJson(lookup);
      if (first == null || second == null) {
        return null;
      }
      RawJson.Type type = RawJson.getType(first);
      RawJson.Type secondType = RawJson.getType(second);
      if (type != secondType) {
        return type == RawJson.Type.NULL || secondType == RawJson.Type.NULL ? RawJson.FALSE : null;
      }
      return switch (type) {
        case NULL, BOOLEAN -> RawJson.encodeBoolean(first[0] == second[0]);
        case STRING -> {
          lookup.chargeCost(CostMeter.getScanCost(first.length + second.length));
          yield RawJson.hasEscape(first) || RawJson.hasEscape(second)
              ? null
              : RawJson.encodeBoolean(Arrays.equals(first, second));
        }
        case NUMBER -> compareLongs(RawJson.parseLong(first), RawJson.parseLong(second));
        case LIST, CONTEXT -> null;
      };
    }

    private static byte @Nullable [] compareLongs(long first, long second) {
      return first == NOT_LONG || second == NOT_LONG
          ? null
          : RawJson.encodeBoolean(first == second);
    }
  }

  /** {@code or} if {@code dominantValue} is true, otherwise {@code and}; three-valued. */
  record Junction(DirectNode left, DirectNode right, boolean dominantValue) implements DirectNode {
    @Override
    public byte @Nullable [] evaluateJson(VariableLookup lookup) {
      byte[] first = left.evaluateJson(lookup);
      if (first == null || isDominant(first)) {
        return first;
      }
      byte[] second = right.evaluateJson(lookup);
      if (second == null || isDominant(second)) {
        return second;
      }
      return RawJson.getType(first) == RawJson.Type.BOOLEAN
              && RawJson.getType(second) == RawJson.Type.BOOLEAN
          ? second
          : RawJson.NULL;
    }

    private boolean isDominant(byte[] json) {
      return json[0] == (dominantValue ? 't' : 'f');
    }
  }

  record Negation(DirectNode operand) implements DirectNode {
    @Override
    public byte @Nullable [] evaluateJson(VariableLookup lookup) {
      byte[] json = operand.evaluateJson(lookup);
      if (json == null) {
        return null;
      }
      return RawJson.getType(json) == RawJson.Type.BOOLEAN
          ? RawJson.encodeBoolean(!RawJson.isTrue(json))
          : RawJson.NULL;
    }
  }

  record Conditional(DirectNode condition, DirectNode whenTrue, DirectNode otherwise)
      implements DirectNode {
    @Override
    public byte @Nullable [] evaluateJson(VariableLookup lookup) {
      byte[] json = condition.evaluateJson(lookup);
      return json == null
          ? null
          : (RawJson.isTrue(json) ? whenTrue : otherwise).evaluateJson(lookup);
    }
  }
}
