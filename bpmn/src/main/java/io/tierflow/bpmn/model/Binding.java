package io.tierflow.bpmn.model;

import io.tierflow.bpmn.xml.XmlElement;

/**
 * Selects the version of a form, decision or process that an element refers to.
 *
 * @param versionTag empty unless the type is {@link Type#VERSION_TAG}
 */
public record Binding(Type type, String versionTag) {
  /** The values of {@code bindingType}. */
  public enum Type {
    /** The highest undeleted version. */
    LATEST,
    /** The version in the deployment of the referring process. */
    DEPLOYMENT,
    /** The highest undeleted version with the tag. */
    VERSION_TAG
  }

  /** Reads the attributes of an extension. The design-time validators check their values. */
  static Binding readBinding(XmlElement extension) {
    return switch (extension.getAttribute("bindingType")) {
      case "deployment" -> new Binding(Type.DEPLOYMENT, "");
      case "versionTag" -> new Binding(Type.VERSION_TAG, extension.getAttribute("versionTag"));
      default -> new Binding(Type.LATEST, "");
    };
  }

  /** Returns the tag of a process or decision, or the empty string. */
  public static String readVersionTag(XmlElement definition) {
    XmlElement tag = definition.findExtension("versionTag");
    return tag == null ? "" : tag.getAttribute("value");
  }
}
