package io.tierflow.bpmn.json;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A named value.
 *
 * @param value one UTF-8 JSON value without surrounding whitespace; shared, so never modify it
 */
public record JsonVariable(String name, byte[] value) {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof JsonVariable variable
        && name.equals(variable.name)
        && Arrays.equals(value, variable.value);
  }

  @Override
  public int hashCode() {
    return 31 * name.hashCode() + Arrays.hashCode(value);
  }

  /** Omits the value, which must stay out of logs. */
  @Override
  public String toString() {
    return name + " (" + value.length + " bytes)";
  }
}
