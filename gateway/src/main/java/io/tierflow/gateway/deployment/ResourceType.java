package io.tierflow.gateway.deployment;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What a resource contains, by the extension of its name. */
public enum ResourceType {
  BPMN,
  DMN,
  FORM;

  /** Returns null for any other extension. A deployment reads such a resource as BPMN. */
  public static @Nullable ResourceType findByName(String resourceName) {
    String upperCaseName = resourceName.toUpperCase(Locale.ROOT);
    for (ResourceType type : values()) {
      if (upperCaseName.endsWith("." + type.name())) {
        return type;
      }
    }
    return null;
  }
}
