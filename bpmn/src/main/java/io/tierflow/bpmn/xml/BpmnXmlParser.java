package io.tierflow.bpmn.xml;

import io.camunda.zeebe.model.bpmn.Bpmn;
import io.camunda.zeebe.model.bpmn.impl.BpmnModelConstants;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import javax.xml.XMLConstants;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.validation.Schema;
import javax.xml.validation.SchemaFactory;
import org.w3c.dom.Document;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.helpers.DefaultHandler;

/**
 * Parses a resource against the BPMN 2.0 schema. The model library's own parser is not used: it
 * compiles the schema for every document and permits access to external schemas.
 */
public final class BpmnXmlParser {
  private static final int MAX_ELEMENT_DEPTH = 64;

  /** Bounds the design-time validators, whose cost is quadratic. */
  private static final int MAX_ELEMENT_COUNT = 10_000;

  private static final Schema SCHEMA = loadSchema();

  private BpmnXmlParser() {}

  /** Returns the {@code definitions} element, without its diagrams. */
  public static XmlElement parseDefinitions(byte[] xml) throws ModelException {
    Document document;
    try {
      document = createBuilder().parse(new ByteArrayInputStream(xml));
    } catch (SAXParseException e) {
      throw new ModelException(
          "line " + e.getLineNumber() + ", column " + e.getColumnNumber() + ": " + e.getMessage());
    } catch (SAXException | IOException e) {
      throw new ModelException("the XML cannot be read: " + e.getMessage());
    }
    Element root = document.getDocumentElement();
    if (!root.getLocalName().equals("definitions")) {
      throw new ModelException(
          "the root element must be 'definitions', but is '" + root.getLocalName() + "'");
    }
    removeDiagrams(root);
    int elementCount = root.getElementsByTagName("*").getLength();
    if (elementCount > MAX_ELEMENT_COUNT) {
      throw new ModelException(
          "it has "
              + elementCount
              + " XML elements outside diagrams; the limit is "
              + MAX_ELEMENT_COUNT);
    }
    return new XmlElement(root);
  }

  private static void removeDiagrams(Element root) {
    Node node = root.getFirstChild();
    while (node != null) {
      Node next = node.getNextSibling();
      if (BpmnModelConstants.BPMNDI_NS.equals(node.getNamespaceURI())) {
        root.removeChild(node);
      }
      node = next;
    }
  }

  private static DocumentBuilder createBuilder() {
    DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
    factory.setSchema(SCHEMA);
    factory.setAttribute(XMLConstants.ACCESS_EXTERNAL_DTD, "");
    factory.setAttribute(XMLConstants.ACCESS_EXTERNAL_SCHEMA, "");
    factory.setAttribute("jdk.xml.maxElementDepth", MAX_ELEMENT_DEPTH);
    // Without a DOCTYPE nothing expands, and the default limits would count each &quot;.
    factory.setAttribute("jdk.xml.maxGeneralEntitySizeLimit", 0);
    factory.setAttribute("jdk.xml.totalEntitySizeLimit", 0);
    try {
      factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      DocumentBuilder builder = factory.newDocumentBuilder();
      builder.setErrorHandler(
          new DefaultHandler() {
            @Override
            public void error(SAXParseException error) throws SAXException {
              throw error;
            }
          });
      return builder;
    } catch (ParserConfigurationException e) {
      throw new IllegalStateException("The JDK's XML parser cannot be configured", e);
    }
  }

  private static Schema loadSchema() {
    try {
      return SchemaFactory.newDefaultInstance()
          .newSchema(
              Bpmn.class.getClassLoader().getResource(BpmnModelConstants.BPMN_20_SCHEMA_LOCATION));
    } catch (SAXException e) {
      throw new IllegalStateException("The BPMN schema cannot be loaded", e);
    }
  }
}
