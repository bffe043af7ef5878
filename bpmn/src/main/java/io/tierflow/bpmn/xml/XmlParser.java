package io.tierflow.bpmn.xml;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import javax.xml.XMLConstants;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.transform.Source;
import javax.xml.transform.TransformerException;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.dom.DOMSource;
import javax.xml.transform.stream.StreamResult;
import javax.xml.transform.stream.StreamSource;
import javax.xml.validation.Schema;
import javax.xml.validation.SchemaFactory;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Document;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.helpers.DefaultHandler;

/**
 * Parses a resource against a schema, without a DOCTYPE and without external access. The model
 * libraries' own parsers are not used: they compile the schema for every document and permit access
 * to external schemas. Thread-safe.
 */
public final class XmlParser {
  private static final int MAX_ELEMENT_DEPTH = 64;

  /** The children of {@code definitions} that only describe a drawing. */
  private static final Set<String> DIAGRAM_TYPES = Set.of("BPMNDiagram", "DMNDI");

  private final Schema schema;
  private final int maxElementCount;

  /**
   * @param schemaLocations resources on the class path
   * @param maxElementCount excludes diagrams
   */
  public XmlParser(List<String> schemaLocations, int maxElementCount) {
    this.schema = loadSchema(schemaLocations);
    this.maxElementCount = maxElementCount;
  }

  /**
   * Returns the {@code definitions} element, without its diagrams. Throws the last problem, and
   * adds any earlier ones to {@code report}.
   */
  public XmlElement parseDefinitions(byte[] xml, ModelReport report) throws ModelException {
    SchemaViolations violations = new SchemaViolations(report);
    Document document;
    try {
      document = createBuilder(violations).parse(new ByteArrayInputStream(xml));
    } catch (SAXParseException e) {
      throw describeError(e);
    } catch (SAXException | IOException e) {
      throw new ModelException("the XML cannot be read: " + e.getMessage());
    }
    if (violations.lastProblem != null) {
      throw violations.lastProblem;
    }
    Element root = document.getDocumentElement();
    if (!root.getLocalName().equals("definitions")) {
      throw new ModelException(
          "the root element must be 'definitions', but is '" + root.getLocalName() + "'");
    }
    removeDiagrams(root);
    int elementCount = root.getElementsByTagName("*").getLength();
    if (elementCount > maxElementCount) {
      throw new ModelException(
          "it has %d XML elements outside diagrams; the limit is %d"
              .formatted(elementCount, maxElementCount));
    }
    return new XmlElement(root);
  }

  /** Returns a document that {@link #parseDefinitions} has accepted, in UTF-8. */
  public static byte[] convertToUtf8(byte[] xml) {
    try {
      Document document = createFactory().newDocumentBuilder().parse(new ByteArrayInputStream(xml));
      if (UTF_8
          .name()
          .equalsIgnoreCase(
              requireNonNullElse(document.getXmlEncoding(), document.getInputEncoding()))) {
        return xml;
      }
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      // The transformer would keep the encoding of a whole document.
      TransformerFactory.newDefaultInstance()
          .newTransformer()
          .transform(new DOMSource(document.getDocumentElement()), new StreamResult(output));
      return output.toByteArray();
    } catch (ParserConfigurationException | SAXException | IOException | TransformerException e) {
      throw new IllegalArgumentException("The document is not well-formed", e);
    }
  }

  private static ModelException describeError(SAXParseException error) {
    return new ModelException(
        "line %d, column %d: %s"
            .formatted(error.getLineNumber(), error.getColumnNumber(), error.getMessage()));
  }

  private static void removeDiagrams(Element root) {
    Node node = root.getFirstChild();
    while (node != null) {
      Node next = node.getNextSibling();
      if (node instanceof Element child && DIAGRAM_TYPES.contains(child.getLocalName())) {
        root.removeChild(child);
      }
      node = next;
    }
  }

  private static DocumentBuilderFactory createFactory() throws ParserConfigurationException {
    DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
    factory.setAttribute(XMLConstants.ACCESS_EXTERNAL_DTD, "");
    factory.setAttribute(XMLConstants.ACCESS_EXTERNAL_SCHEMA, "");
    factory.setAttribute("jdk.xml.maxElementDepth", MAX_ELEMENT_DEPTH);
    // Without a DOCTYPE nothing expands, and the default limits would count each &quot;.
    factory.setAttribute("jdk.xml.maxGeneralEntitySizeLimit", 0);
    factory.setAttribute("jdk.xml.totalEntitySizeLimit", 0);
    factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
    return factory;
  }

  private DocumentBuilder createBuilder(SchemaViolations violations) {
    try {
      DocumentBuilderFactory factory = createFactory();
      factory.setSchema(schema);
      DocumentBuilder builder = factory.newDocumentBuilder();
      builder.setErrorHandler(violations);
      return builder;
    } catch (ParserConfigurationException e) {
      throw new IllegalStateException("The JDK's XML parser cannot be configured", e);
    }
  }

  private static Schema loadSchema(List<String> locations) {
    ClassLoader loader = XmlParser.class.getClassLoader();
    try {
      return SchemaFactory.newDefaultInstance()
          .newSchema(
              locations.stream()
                  .map(location -> requireNonNull(loader.getResource(location)).toExternalForm())
                  .map(StreamSource::new)
                  .toArray(Source[]::new));
    } catch (SAXException e) {
      throw new IllegalStateException("The schemas " + locations + " cannot be loaded", e);
    }
  }

  /** Lets the parser continue behind a violation of the schema, so that it finds further ones. */
  private static final class SchemaViolations extends DefaultHandler {
    private static final int MAX_COUNT = 100;

    private final ModelReport report;
    private @Nullable ModelException lastProblem;
    private int count;

    SchemaViolations(ModelReport report) {
      this.report = report;
    }

    @Override
    public void error(SAXParseException error) throws SAXException {
      if (++count == MAX_COUNT) {
        throw error;
      }
      lastProblem = describeError(error);
      report.addProblem(lastProblem);
    }
  }
}
