package io.tierflow.bpmn.expression;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tierflow.bpmn.json.JsonDocuments;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A built-in function on raw JSON, under the contract of {@link DirectNode}. */
interface DirectFunction {
  /** Searching one such text for another is cheap also in the worst case. */
  int MAX_TEXT_BYTES = 1_024;

  int MAX_ROUNDING_SCALE = 16;

  /** By name and number of arguments. */
  Map<String, DirectFunction> BY_SIGNATURE =
      Map.ofEntries(
          Map.entry("append/2", DirectFunction::appendItem),
          Map.entry("sublist/2", DirectFunction::takeSublist),
          Map.entry("sum/1", DirectFunction::sumItems),
          Map.entry("decimal/2", DirectFunction::roundNumber),
          Map.entry("string/1", DirectFunction::convertToString),
          Map.entry("substring/3", DirectFunction::takeSubstring),
          Map.entry("string length/1", mapText(text -> JsonDocuments.encodeLong(text.length()))),
          Map.entry(
              "upper case/1",
              mapText(text -> JsonDocuments.encodeString(text.toUpperCase(Locale.ROOT)))),
          Map.entry(
              "lower case/1",
              mapText(text -> JsonDocuments.encodeString(text.toLowerCase(Locale.ROOT)))),
          Map.entry("contains/2", testTexts(String::contains)),
          Map.entry("starts with/2", testTexts(String::startsWith)),
          Map.entry("ends with/2", testTexts(String::endsWith)));

  byte @Nullable [] applyTo(List<byte[]> arguments, VariableLookup lookup);

  private static byte @Nullable [] appendItem(List<byte[]> arguments, VariableLookup lookup) {
    List<byte[]> items = DirectContainers.splitList(arguments.get(0), lookup);
    // feel-engine takes a list as the values of its variadic parameter.
    if (items == null || RawJson.getType(arguments.get(1)) == RawJson.Type.LIST) {
      return null;
    }
    items.add(arguments.get(1));
    return DirectContainers.joinList(items, lookup);
  }

  private static byte @Nullable [] takeSublist(List<byte[]> arguments, VariableLookup lookup) {
    List<byte[]> items = DirectContainers.splitList(arguments.get(0), lookup);
    long start = RawJson.parseLong(arguments.get(1));
    return items == null || start < 1 || start > items.size()
        ? null
        : DirectContainers.joinList(items.subList((int) start - 1, items.size()), lookup);
  }

  private static byte @Nullable [] sumItems(List<byte[]> arguments, VariableLookup lookup) {
    List<byte[]> items = DirectContainers.splitList(arguments.getFirst(), lookup);
    if (items == null || items.isEmpty()) {
      return null;
    }
    byte[] sum = JsonDocuments.encodeLong(0);
    for (int index = 0; sum != null && index < items.size(); index++) {
      sum = DirectNumbers.applyOperator(DirectNumbers.Operator.ADD, sum, items.get(index), lookup);
    }
    return sum;
  }

  private static byte @Nullable [] roundNumber(List<byte[]> arguments, VariableLookup lookup) {
    BigDecimal number = DirectNumbers.parseDecimal(arguments.get(0));
    long scale = RawJson.parseLong(arguments.get(1));
    return number == null || scale < 0 || scale > MAX_ROUNDING_SCALE
        ? null
        : DirectNumbers.encodeDecimal(number.setScale((int) scale, RoundingMode.HALF_EVEN));
  }

  private static byte @Nullable [] convertToString(List<byte[]> arguments, VariableLookup lookup) {
    byte[] value = arguments.getFirst();
    BigDecimal number = DirectNumbers.parseDecimal(value);
    if (number != null) {
      String text = number.toString();
      return text.equals(new String(value, US_ASCII)) ? JsonDocuments.encodeString(text) : null;
    }
    return decodePlainText(value, lookup) == null ? null : value;
  }

  private static byte @Nullable [] takeSubstring(List<byte[]> arguments, VariableLookup lookup) {
    String text = decodePlainText(arguments.get(0), lookup);
    long start = RawJson.parseLong(arguments.get(1));
    long length = RawJson.parseLong(arguments.get(2));
    return text == null || start < 1 || length < 0 || start - 1 + length > text.length()
        ? null
        : JsonDocuments.encodeString(text.substring((int) start - 1, (int) (start - 1 + length)));
  }

  private static DirectFunction mapText(Function<String, byte[]> mapping) {
    return (arguments, lookup) -> {
      String text = decodePlainText(arguments.getFirst(), lookup);
      return text == null ? null : mapping.apply(text);
    };
  }

  private static DirectFunction testTexts(BiPredicate<String, String> predicate) {
    return (arguments, lookup) -> {
      String first = decodePlainText(arguments.get(0), lookup);
      String second = decodePlainText(arguments.get(1), lookup);
      return first == null || second == null
          ? null
          : RawJson.encodeBoolean(predicate.test(first, second));
    };
  }

  /** Covers short ASCII strings without escapes, in which a byte is a character. */
  private static @Nullable String decodePlainText(byte[] json, VariableLookup lookup) {
    if (json.length > MAX_TEXT_BYTES || RawJson.getType(json) != RawJson.Type.STRING) {
      return null;
    }
    lookup.chargeCost(json.length / CostMeter.CHARACTERS_PER_UNIT);
    for (byte unit : json) {
      if (unit < 0 || unit == '\\') {
        return null;
      }
    }
    return new String(json, 1, json.length - 2, US_ASCII);
  }
}
