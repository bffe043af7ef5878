package io.tierflow.bpmn.xml;

import static io.camunda.zeebe.model.bpmn.impl.BpmnModelConstants.ZEEBE_NS;

import io.tierflow.bpmn.json.UnicodeText;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Attr;
import org.w3c.dom.Element;
import org.w3c.dom.NamedNodeMap;
import org.w3c.dom.Node;
import org.w3c.dom.NodeList;

/**
 * An element of a schema-valid BPMN or DMN document, with the schema's default attribute values.
 */
public record XmlElement(Element dom) {
  private static final int MAX_QUOTED_ID_LENGTH = 200;

  /** Returns the local name, such as {@code serviceTask}. */
  public String getType() {
    return dom.getLocalName();
  }

  public String getId() {
    return getAttribute("id");
  }

  /** Returns the attribute's value, or the empty string. */
  public String getAttribute(String name) {
    return dom.getAttribute(name);
  }

  /** Returns the attribute's value, or null if it is absent or empty. */
  public @Nullable String findAttribute(String name) {
    String value = getAttribute(name);
    return value.isEmpty() ? null : value;
  }

  public boolean getBoolean(String name, boolean defaultValue) {
    String value = findAttribute(name);
    return value == null ? defaultValue : Boolean.parseBoolean(value) || value.equals("1");
  }

  public String getText() {
    return dom.getTextContent().strip();
  }

  /** Returns the children in the model's namespace. */
  public List<XmlElement> getChildren() {
    return getChildrenIn(getModelNamespace());
  }

  /** Returns the children of the given type in the model's namespace. */
  public List<XmlElement> getChildren(String type) {
    return getChildren().stream().filter(child -> child.getType().equals(type)).toList();
  }

  /** Returns the first child of the given type in the model's namespace, or null. */
  public @Nullable XmlElement findChild(String type) {
    return findFirst(getChildren(), type);
  }

  /** Returns the {@code zeebe:} children of this element's {@code extensionElements}. */
  public List<XmlElement> getExtensions() {
    XmlElement container = findChild("extensionElements");
    return container == null ? List.of() : container.getChildrenIn(ZEEBE_NS);
  }

  public @Nullable XmlElement findExtension(String type) {
    return findFirst(getExtensions(), type);
  }

  public XmlElement getExtension(String type) throws ModelException {
    XmlElement extension = findExtension(type);
    if (extension == null) {
      throw createOmission("must have a zeebe:" + type + " extension element");
    }
    return extension;
  }

  /** Returns the children of the extension of the given type; none if it is absent. */
  public List<XmlElement> getExtensionItems(String type) {
    XmlElement extension = findExtension(type);
    return extension == null ? List.of() : extension.getChildrenIn(ZEEBE_NS);
  }

  /** Returns the {@code zeebe:} children of this extension. */
  List<XmlElement> getExtensionChildren() {
    return getChildrenIn(ZEEBE_NS);
  }

  /** Returns the attributes of all namespaces, including those that the schema supplied. */
  List<Attr> getAttributes() {
    NamedNodeMap attributes = dom.getAttributes();
    return IntStream.range(0, attributes.getLength())
        .mapToObj(index -> (Attr) attributes.item(index))
        .toList();
  }

  /** Returns the element whose id the attribute holds, or null if the attribute is absent. */
  public @Nullable XmlElement findReference(String attribute) throws ModelException {
    String qualifiedId = findAttribute(attribute);
    if (qualifiedId == null) {
      return null;
    }
    XmlElement target = findById(qualifiedId.substring(qualifiedId.indexOf(':') + 1));
    if (target == null) {
      throw createProblem(attribute + " '" + qualifiedId + "' does not exist");
    }
    return target;
  }

  /** Returns the element of this document that has the id, or null. */
  public @Nullable XmlElement findById(String id) {
    Element element = dom.getOwnerDocument().getElementById(id);
    return element == null ? null : new XmlElement(element);
  }

  /** Returns all standard elements of the given type in this document. */
  public List<XmlElement> getAllInDocument(String type) {
    NodeList nodes = dom.getOwnerDocument().getElementsByTagNameNS(getModelNamespace(), type);
    return IntStream.range(0, nodes.getLength())
        .mapToObj(index -> new XmlElement((Element) nodes.item(index)))
        .toList();
  }

  public XmlElement getReference(String attribute) throws ModelException {
    XmlElement target = findReference(attribute);
    if (target == null) {
      throw createOmission("must have the attribute " + attribute);
    }
    return target;
  }

  /** Returns an exception that names the model element that this element is, or is a detail of. */
  public ModelException createProblem(String problem) {
    return new ModelException(describeOwner(), problem, false);
  }

  /** Like {@link #createProblem}, for a missing part. It is reported only as the first problem. */
  public ModelException createOmission(String problem) {
    return new ModelException(describeOwner(), problem, true);
  }

  String describeOwner() {
    if (isDetail() && dom.getParentNode() instanceof Element parent) {
      return new XmlElement(parent).describeOwner();
    }
    return getType() + " '" + UnicodeText.truncateText(getId(), MAX_QUOTED_ID_LENGTH) + "'";
  }

  private String getModelNamespace() {
    return dom.getOwnerDocument().getDocumentElement().getNamespaceURI();
  }

  private boolean isDetail() {
    String type = getType();
    return !getModelNamespace().equals(dom.getNamespaceURI())
        || getId().isEmpty()
        || type.endsWith("EventDefinition")
        || type.endsWith("LoopCharacteristics")
        || type.equals("loopCardinality")
        || type.startsWith("time")
        || type.toLowerCase(Locale.ROOT).contains("condition");
  }

  private List<XmlElement> getChildrenIn(String namespace) {
    List<XmlElement> children = new ArrayList<>();
    for (Node node = dom.getFirstChild(); node != null; node = node.getNextSibling()) {
      if (node instanceof Element child && namespace.equals(child.getNamespaceURI())) {
        children.add(new XmlElement(child));
      }
    }
    return children;
  }

  private static @Nullable XmlElement findFirst(List<XmlElement> elements, String type) {
    return elements.stream()
        .filter(element -> element.getType().equals(type))
        .findFirst()
        .orElse(null);
  }
}
