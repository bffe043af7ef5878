package io.tierflow.gateway;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A field of a stock client's request, in its JSON form.
 *
 * @param pointer its JSON pointer, which selects the first item of each list of objects
 * @param sample a value other than the default
 */
record RequestField(String pointer, JsonNode sample) {
  static final ObjectMapper JSON = new ObjectMapper();

  /** Lists the fields of a gRPC request, and those of its nested messages. */
  static Stream<RequestField> listFields(Descriptor type) {
    return type.getFields().stream()
        .flatMap(field ->
            field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                ? nestFields(
                    field.getJsonName(), field.isRepeated(), listFields(field.getMessageType()))
                : Stream.of(
                    createField(field.getJsonName(), field.isRepeated(), createSample(field))));
  }

  /** Lists the fields of the Java client's model of a REST request, and those of nested ones. */
  static Stream<RequestField> listFields(Class<?> type) {
    return JSON
        .getSerializationConfig()
        .introspect(JSON.constructType(type))
        .findProperties()
        .stream()
        .flatMap(property -> listFields(property.getName(), property.getPrimaryType()));
  }

  private static Stream<RequestField> listFields(String name, JavaType type) {
    boolean isList = type.isCollectionLikeType();
    Class<?> itemType = (isList ? type.getContentType() : type).getRawClass();
    return itemType.isEnum() || itemType.getName().startsWith("java.")
        ? Stream.of(createField(name, isList, createSample(name, itemType)))
        : nestFields(name, isList, listFields(itemType));
  }

  private static Stream<RequestField> nestFields(
      String name, boolean isList, Stream<RequestField> fields) {
    String prefix = "/" + name + (isList ? "/0" : "");
    return fields.map(field -> new RequestField(prefix + field.pointer, field.sample));
  }

  private static RequestField createField(String name, boolean isList, Object sample) {
    return new RequestField("/" + name, JSON.valueToTree(isList ? List.of(sample) : sample));
  }

  private static Object createSample(FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case BOOLEAN -> true;
      case ENUM -> field.getEnumType().getValues().getLast().getName();
      case INT, LONG -> 700;
      default -> field.getName().equals("variables") ? "{\"sample\":1}" : "sample";
    };
  }

  private static Object createSample(String name, Class<?> type) {
    if (type == Boolean.class) {
      return true;
    }
    if (type == Map.class) {
      return Map.of("sample", 1);
    }
    if (type.isEnum()) {
      return List.of(type.getEnumConstants()).getFirst();
    }
    if (type == String.class) {
      return name.endsWith("Key") ? "700" : "sample";
    }
    return 700;
  }

  /** Returns a copy of {@code request} in which this field has its sample. */
  ObjectNode setSample(ObjectNode request) {
    ObjectNode copy = request.deepCopy();
    int nameIndex = pointer.lastIndexOf('/');
    copy.withObject(pointer.substring(0, nameIndex)).set(pointer.substring(nameIndex + 1), sample);
    return copy;
  }
}
