package io.tierflow.bpmn.expression;

import io.tierflow.bpmn.json.JsonDocuments;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operation evaluated directly on raw JSON. A node gives the same result as feel-engine, or
 * gives none (null), and then feel-engine evaluates the whole expression.
 */
sealed interface DirectNode {
  byte @Nullable [] evaluateJson(VariableLookup lookup);

  /** A literal. */
  record Constant(byte[] json) implements DirectNode {
    @Override
    public byte[] evaluateJson(VariableLookup lookup) {
      return json;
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
        return projectItems(DirectContainers.splitList(json, lookup), lookup);
      }
      return RawJson.getType(json) == RawJson.Type.CONTEXT
          ? RawJson.getProperty(json, name, lookup)
          : RawJson.NULL;
    }

    private byte @Nullable [] projectItems(@Nullable List<byte[]> items, VariableLookup lookup) {
      if (items == null) {
        return null;
      }
      for (int index = 0; index < items.size(); index++) {
        if (RawJson.getType(items.get(index)) != RawJson.Type.CONTEXT) {
          return null;
        }
        items.set(index, RawJson.getProperty(items.get(index), name, lookup));
      }
      return DirectContainers.joinParts(items, lookup);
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

  /** {@code ADD} also concatenates short strings. */
  record Arithmetic(DirectNumbers.Operator operator, DirectNode left, DirectNode right)
      implements DirectNode {
    private static final int MAX_CONCATENATED_BYTES = 65_536;

    @Override
    public byte @Nullable [] evaluateJson(VariableLookup lookup) {
      byte[] first = left.evaluateJson(lookup);
      byte[] second = first == null ? null : right.evaluateJson(lookup);
      if (first == null || second == null) {
        return null;
      }
      return operator == DirectNumbers.Operator.ADD && RawJson.getType(first) == RawJson.Type.STRING
          ? concatenateStrings(first, second, lookup)
          : DirectNumbers.applyOperator(operator, first, second, lookup);
    }

    private static byte @Nullable [] concatenateStrings(
        byte[] first, byte[] second, VariableLookup lookup) {
      if (RawJson.getType(second) != RawJson.Type.STRING
          || first.length + second.length > MAX_CONCATENATED_BYTES) {
        return null;
      }
      lookup.chargeCost(1 + CostMeter.getCopyCost(first.length + second.length));
      byte[] result = Arrays.copyOf(first, first.length + second.length - 2);
      System.arraycopy(second, 1, result, first.length - 1, second.length - 1);
      return result;
    }
  }

  /** {@code left < right}, or {@code left <= right}, on numbers. */
  record Ordering(DirectNode left, DirectNode right, boolean orEqual) implements DirectNode {
    @Override
    public byte @Nullable [] evaluateJson(VariableLookup lookup) {
      byte[] first = left.evaluateJson(lookup);
      byte[] second = first == null ? null : right.evaluateJson(lookup);
      Integer sign =
          first == null || second == null ? null : DirectNumbers.compareNumbers(first, second);
      return sign == null ? null : RawJson.encodeBoolean(sign < 0 || (orEqual && sign == 0));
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
        case NUMBER -> {
          Integer sign = DirectNumbers.compareNumbers(first, second);
          yield sign == null ? null : RawJson.encodeBoolean(sign == 0);
        }
        case LIST, CONTEXT -> null;
      };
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

  /** A function call, or a list or context literal. */
  record Call(DirectFunction function, List<DirectNode> arguments) implements DirectNode {
    @Override
    public byte @Nullable [] evaluateJson(VariableLookup lookup) {
      lookup.chargeCost(CostMeter.STEP_COST);
      List<byte[]> values = new ArrayList<>(arguments.size());
      for (int index = 0; index < arguments.size(); index++) {
        byte[] value = arguments.get(index).evaluateJson(lookup);
        if (value == null || !DirectContainers.isSmall(value)) {
          return null;
        }
        values.add(value);
      }
      return function.applyTo(values, lookup);
    }
  }

  /** The item at a positive {@code position}, which counts from 1. */
  record Item(DirectNode list, int position) implements DirectNode {
    @Override
    public byte @Nullable [] evaluateJson(VariableLookup lookup) {
      List<byte[]> items = DirectContainers.splitList(list.evaluateJson(lookup), lookup);
      return items == null || position > items.size()
          ? null
          : DirectContainers.compactValue(items.get(position - 1));
    }
  }

  /** The items for which {@code condition} holds. It sees {@code item} and the item's entries. */
  record Selection(DirectNode list, DirectNode condition, int conditionCost) implements DirectNode {
    @Override
    public byte @Nullable [] evaluateJson(VariableLookup lookup) {
      List<byte[]> items = DirectContainers.splitList(list.evaluateJson(lookup), lookup);
      if (items == null) {
        return null;
      }
      List<byte[]> selected = new ArrayList<>();
      FilterScope scope = new FilterScope(lookup);
      for (byte[] item : items) {
        lookup.chargeCost(conditionCost);
        scope.setItem(item);
        byte[] result = condition.evaluateJson(scope);
        if (result == null || RawJson.getType(result) != RawJson.Type.BOOLEAN) {
          return null;
        }
        if (RawJson.isTrue(result)) {
          selected.add(item);
        }
      }
      return DirectContainers.joinParts(selected, lookup);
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
