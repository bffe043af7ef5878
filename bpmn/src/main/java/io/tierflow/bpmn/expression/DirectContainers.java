package io.tierflow.bpmn.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.JsonScanner;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lists and contexts of {@link DirectNode}. Those that it creates are small and shallow, or
 * parts of a list, so only feel-engine has to enforce the limits of a value. Each method returns
 * null for what it does not cover.
 */
final class DirectContainers {
  private static final int MAX_BYTES = 8_192;

  /** No list of this size has enough items to exceed the size limit of a value. */
  private static final int MAX_READ_LIST_BYTES = 1 << 20;

  private static final int MAX_DEPTH = 16;

  private DirectContainers() {}

  static boolean isSmall(byte @Nullable [] json) {
    return json != null && json.length <= MAX_BYTES;
  }

  /** Returns a mutable list. */
  static @Nullable List<byte[]> splitList(byte @Nullable [] json, VariableLookup lookup) {
    return json != null
            && json.length <= MAX_READ_LIST_BYTES
            && RawJson.getType(json) == RawJson.Type.LIST
        ? RawJson.splitArray(json, lookup)
        : null;
  }

  static byte @Nullable [] joinList(List<byte[]> items, VariableLookup lookup) {
    return checkContainer(JsonDocuments.joinArray(items), lookup);
  }

  /**
   * Joins at most one part of each item of a list, which is therefore within that list's limits.
   */
  static byte[] joinParts(List<byte[]> parts, VariableLookup lookup) {
    byte[] list = JsonDocuments.joinArray(parts);
    lookup.chargeCost(CostMeter.STEP_COST + CostMeter.getScanCost(list.length));
    return compactValue(list);
  }

  /** Returns {@code container} without optional whitespace, unless it is large or deep. */
  static byte @Nullable [] checkContainer(byte[] container, VariableLookup lookup) {
    if (!isSmall(container)) {
      return null;
    }
    lookup.chargeCost(CostMeter.STEP_COST + CostMeter.getScanCost(container.length));
    for (JsonScanner items = new JsonScanner(container, 0); items.advance(); ) {
      if (items.getValueDepth() >= MAX_DEPTH) {
        return null;
      }
    }
    return compactValue(container);
  }

  static byte[] compactValue(byte[] json) {
    return JsonScanner.decodeCompactly(json, 0, json.length).getBytes(UTF_8);
  }
}
