package io.tierflow.bpmn.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.JsonScanner;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the scalars of valid raw JSON values without a parser. */
final class RawJson {
  /** The sentinel for any value that is not a plain integer of at most 18 digits. */
  static final long NOT_LONG = Long.MIN_VALUE;

  static final byte[] TRUE = "true".getBytes(UTF_8);
  static final byte[] FALSE = "false".getBytes(UTF_8);
  static final byte[] NULL = JsonDocuments.encodeNull();

  private static final int MAX_LONG_DIGITS = 18;

  /** The type of a JSON value, with its name for messages. */
  enum Type {
    NULL("null"),
    BOOLEAN("a boolean"),
    NUMBER("a number"),
    STRING("a string"),
    LIST("a list"),
    CONTEXT("a context");

    final String description;

    Type(String description) {
      this.description = description;
    }
  }

  private RawJson() {}

  static Type getType(byte[] json) {
    return switch (json[0]) {
      case 'n' -> Type.NULL;
      case 't', 'f' -> Type.BOOLEAN;
      case '"' -> Type.STRING;
      case '[' -> Type.LIST;
      case '{' -> Type.CONTEXT;
      default -> Type.NUMBER;
    };
  }

  static boolean isTrue(byte[] json) {
    return json[0] == 't';
  }

  static byte[] encodeBoolean(boolean value) {
    return value ? TRUE : FALSE;
  }

  static long parseLong(byte[] json) {
    int start = json[0] == '-' ? 1 : 0;
    if (json.length - start > MAX_LONG_DIGITS) {
      return NOT_LONG;
    }
    long value = 0;
    for (int index = start; index < json.length; index++) {
      int digit = json[index] - '0';
      if (digit < 0 || digit > 9) {
        return NOT_LONG;
      }
      value = value * 10 + digit;
    }
    return start == 1 ? -value : value;
  }

  static boolean hasEscape(byte[] string) {
    for (byte character : string) {
      if (character == '\\') {
        return true;
      }
    }
    return false;
  }

  static String decodeString(byte[] string) {
    return JsonScanner.decodeString(string, 0, string.length);
  }

  /** Returns the last value of the property {@code name}, or JSON null if there is none. */
  static byte[] getProperty(byte[] object, String name, VariableLookup lookup) {
    return Objects.requireNonNullElse(findProperty(object, name, lookup), NULL);
  }

  static byte @Nullable [] findProperty(byte[] object, String name, VariableLookup lookup) {
    lookup.chargeCost(CostMeter.getScanCost(object.length));
    byte[] value = null;
    for (JsonScanner properties = new JsonScanner(object, 0); properties.advance(); ) {
      lookup.chargeCost(1);
      if (properties.decodeName().equals(name)) {
        value = properties.copyValue();
      }
    }
    return value;
  }

  static int countItems(byte[] array, VariableLookup lookup) {
    lookup.chargeCost(CostMeter.getScanCost(array.length));
    int count = 0;
    for (JsonScanner items = new JsonScanner(array, 0); items.advance(); ) {
      count++;
    }
    lookup.chargeCost(count / 4);
    return count;
  }

  static List<byte[]> splitArray(byte[] array, VariableLookup lookup) {
    lookup.chargeCost(CostMeter.getScanCost(array.length));
    List<byte[]> values = new ArrayList<>();
    for (JsonScanner items = new JsonScanner(array, 0); items.advance(); ) {
      lookup.chargeCost(CostMeter.ITEM_COST);
      values.add(items.copyValue());
    }
    return values;
  }
}
