package io.tierflow.bpmn;

import io.tierflow.bpmn.xml.XmlElement;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.w3c.dom.Element;
import org.w3c.dom.NamedNodeMap;
import org.w3c.dom.Node;
import org.w3c.dom.Text;

/**
 * Estimates the heap of a compiled process from its XML, so that a model can be refused before it
 * is compiled. The size of the XML is no bound: a syntax tree is far larger than its text, and each
 * process compiles the expressions of the messages that it refers to.
 */
final class CompiledSize {
  private static final int ELEMENT_BYTES = 320;
  private static final int CHARACTER_BYTES = 4;
  private static final int EXPRESSION_BYTES = 256;
  private static final int FEEL_TOKEN_BYTES = 128;

  private static final Set<String> ROOT_ELEMENT_REFERENCES =
      Set.of("messageRef", "signalRef", "errorRef", "escalationRef");

  /** The compiler parses each distinct text of a process once. */
  private final Set<String> expressions = new HashSet<>();

  private final Set<Element> referencedElements = new HashSet<>();
  private long elementCount;
  private long inclusiveGatewayCount;
  private long sizeBytes;

  private CompiledSize() {}

  static long estimateBytes(XmlElement process) {
    CompiledSize estimate = new CompiledSize();
    estimate.addElement(process.dom());
    List.copyOf(estimate.referencedElements).forEach(estimate::addElement);
    // For every element, an inclusive gateway has two bits, and so has each flow into it.
    long reachabilityBytes =
        estimate.inclusiveGatewayCount == 0
            ? 0
            : 2 * estimate.elementCount * estimate.elementCount / Byte.SIZE;
    return estimate.sizeBytes + reachabilityBytes;
  }

  private void addElement(Element element) {
    if (element.getLocalName().equals("documentation")) {
      return;
    }
    elementCount++;
    inclusiveGatewayCount += element.getLocalName().equals("inclusiveGateway") ? 1 : 0;
    sizeBytes += ELEMENT_BYTES;
    NamedNodeMap attributes = element.getAttributes();
    for (int index = 0; index < attributes.getLength(); index++) {
      addAttribute(element, attributes.item(index));
    }
    StringBuilder text = new StringBuilder();
    for (Node child = element.getFirstChild(); child != null; child = child.getNextSibling()) {
      if (child instanceof Element childElement) {
        addElement(childElement);
      } else if (child instanceof Text childText) {
        text.append(childText.getData());
      }
    }
    addText(text.toString().strip());
  }

  private void addAttribute(Element owner, Node attribute) {
    String value = attribute.getNodeValue();
    addText(value);
    if (ROOT_ELEMENT_REFERENCES.contains(attribute.getNodeName())) {
      Element target =
          owner.getOwnerDocument().getElementById(value.substring(value.indexOf(':') + 1));
      if (target != null) {
        referencedElements.add(target);
      }
    }
  }

  private void addText(String text) {
    sizeBytes += (long) CHARACTER_BYTES * text.length();
    if (text.startsWith("=") && expressions.add(text)) {
      sizeBytes += EXPRESSION_BYTES + FEEL_TOKEN_BYTES * countTokens(text);
    }
  }

  /** Counts each run of letters, each run of digits, and each other visible character. */
  private static long countTokens(String text) {
    long tokenCount = 0;
    char previous = ' ';
    for (int index = 0; index < text.length(); index++) {
      char current = text.charAt(index);
      boolean continuesToken =
          (Character.isLetter(previous) && Character.isLetter(current))
              || (Character.isDigit(previous) && Character.isDigit(current));
      tokenCount += continuesToken || Character.isWhitespace(current) ? 0 : 1;
      previous = current;
    }
    return tokenCount;
  }
}
