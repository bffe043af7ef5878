package io.tierflow.bpmn.expression;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a filter's condition sees: the item's entries, then {@code item}, then other variables. */
final class FilterScope implements VariableLookup {
  private final VariableLookup outer;

  /** Each item would otherwise search the enclosing scopes again. */
  private final Map<String, Optional<byte[]>> outerValuesByName = new HashMap<>(2);

  private byte[] item = RawJson.NULL;

  FilterScope(VariableLookup outer) {
    this.outer = outer;
  }

  void setItem(byte[] nextItem) {
    item = nextItem;
  }

  @Override
  public byte @Nullable [] getVariable(String name) {
    byte[] entry =
        RawJson.getType(item) == RawJson.Type.CONTEXT
            ? RawJson.findProperty(item, name, outer)
            : null;
    if (entry != null) {
      return entry;
    }
    return name.equals("item")
        ? item
        : outerValuesByName
            .computeIfAbsent(name, absent -> Optional.ofNullable(outer.getVariable(absent)))
            .orElse(null);
  }

  @Override
  public void chargeCost(long cost) {
    outer.chargeCost(cost);
  }
}
