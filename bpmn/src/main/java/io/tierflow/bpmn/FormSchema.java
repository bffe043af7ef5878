package io.tierflow.bpmn;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.UnicodeText;
import io.tierflow.bpmn.xml.ModelException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/**
 * A Camunda form: a JSON object with an id. Only a client interprets its other properties.
 *
 * @param versionTag empty if the form has none
 * @param text the whole document, without a byte order mark
 */
public record FormSchema(String id, String versionTag, String text) {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  public static FormSchema parseResource(String resourceName, byte[] content)
      throws InvalidModelException {
    return Compilations.runCompiler(resourceName, content, _ -> parseText(decodeText(content)));
  }

  private static String decodeText(byte[] content) throws ModelException {
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(content)).toString();
      return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    } catch (CharacterCodingException e) {
      throw new ModelException("it is not valid UTF-8; save the form in that encoding");
    }
  }

  private static FormSchema parseText(String text) throws ModelException {
    String id = "";
    String versionTag = "";
    try (JsonParser parser = JsonDocuments.createParser(text.getBytes(UTF_8))) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new ModelException("a form must be a JSON object");
      }
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        switch (name) {
          case "id" -> id = readString(parser, name);
          case "versionTag" -> versionTag = readString(parser, name);
          default -> parser.skipChildren();
        }
      }
      if (parser.nextToken() != null) {
        throw new ModelException(
            describeLocation(parser.currentTokenLocation()) + "text follows the form's object");
      }
    } catch (JsonProcessingException e) {
      String location = e.getLocation() == null ? "" : describeLocation(e.getLocation());
      throw new ModelException(location + "the JSON is invalid: " + e.getOriginalMessage());
    } catch (IOException e) {
      throw new ModelException("the JSON cannot be read: " + e.getMessage());
    }
    if (id.isBlank()) {
      throw new ModelException("a form must have the property 'id'");
    }
    return new FormSchema(id, versionTag, text);
  }

  private static String readString(JsonParser parser, String name)
      throws IOException, ModelException {
    if (parser.currentToken() == JsonToken.VALUE_NULL) {
      return "";
    }
    if (parser.currentToken() != JsonToken.VALUE_STRING) {
      throw new ModelException("the property '" + name + "' must be a string");
    }
    if (!UnicodeText.isWellFormed(parser.getText())) {
      throw new ModelException("the property '" + name + "' " + UnicodeText.ILL_FORMED);
    }
    return parser.getText();
  }

  private static String describeLocation(JsonLocation location) {
    return "line %d, column %d: ".formatted(location.getLineNr(), location.getColumnNr());
  }
}
