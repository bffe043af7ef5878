package io.tierflow.bpmn.expression;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.tierflow.bpmn.json.JsonDocuments;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.camunda.feel.context.Context;
import org.camunda.feel.context.FunctionProvider;
import org.camunda.feel.context.VariableProvider;
import org.camunda.feel.syntaxtree.Val;
import org.camunda.feel.syntaxtree.ValBoolean;
import org.camunda.feel.syntaxtree.ValContext;
import org.camunda.feel.syntaxtree.ValDateTime;
import org.camunda.feel.syntaxtree.ValDayTimeDuration;
import org.camunda.feel.syntaxtree.ValError;
import org.camunda.feel.syntaxtree.ValFatalError;
import org.camunda.feel.syntaxtree.ValFunction;
import org.camunda.feel.syntaxtree.ValList;
import org.camunda.feel.syntaxtree.ValNull$;
import org.camunda.feel.syntaxtree.ValNumber;
import org.camunda.feel.syntaxtree.ValString;
import org.camunda.feel.syntaxtree.ValTime;
import org.camunda.feel.syntaxtree.ValYearMonthDuration;
import org.camunda.feel.valuemapper.ValueMapper;
import scala.collection.immutable.Vector;
import scala.collection.immutable.VectorMap;
import scala.collection.immutable.VectorMap$;
import scala.jdk.javaapi.CollectionConverters;

/** Converts between JSON and FEEL values for one evaluation. */
final class FeelJson {
  static final ValueMapper VALUE_MAPPER = ValueMapper.defaultValueMapper();

  private static final JsonFactory OUTPUT_FACTORY = new JsonFactory();
  private static final int MAX_PLAIN_SCALE = 100;

  /** Decimal literals as they were read, so that a number that is only moved keeps its text. */
  private final IdentityHashMap<Val, String> decimalLiterals = new IdentityHashMap<>();

  /** Unlike feel-engine's static context, this one is not copied on every path access. */
  private record JsonObject(VariableProvider variableProvider) implements Context {
    @Override
    public FunctionProvider functionProvider() {
      return FunctionProvider.EmptyFunctionProvider$.MODULE$;
    }
  }

  Val readValue(byte[] json) throws IOException {
    try (JsonParser parser = JsonDocuments.createParser(json)) {
      parser.nextToken();
      return readValue(parser);
    }
  }

  /** Temporal values become ISO 8601 strings; functions and errors become null. */
  byte[] writeValue(Val value) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = OUTPUT_FACTORY.createGenerator(output)) {
      writeValue(value, generator, output);
    }
    return output.toByteArray();
  }

  /** Returns the shortest text without an exponent, unless that would have very many zeros. */
  static String formatNumber(BigDecimal number) {
    BigDecimal shortest = number.stripTrailingZeros();
    return Math.abs((long) shortest.scale()) <= MAX_PLAIN_SCALE
        ? shortest.toPlainString()
        : shortest.toString();
  }

  static Map<String, Val> getEntries(ValContext context) {
    VariableProvider provider = context.context().variableProvider();
    Map<String, Val> entries = new LinkedHashMap<>();
    for (String key : CollectionConverters.asJava(provider.keys())) {
      Object entry = provider.getVariable(key).get();
      entries.put(key, entry instanceof Val value ? value : VALUE_MAPPER.toVal(entry));
    }
    return entries;
  }

  private Val readValue(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case VALUE_STRING -> new ValString(parser.getText());
      case VALUE_TRUE, VALUE_FALSE -> new ValBoolean(parser.getBooleanValue());
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> {
        Val number = new ValNumber(scala.math.BigDecimal.exact(parser.getDecimalValue()));
        if (parser.currentToken() == JsonToken.VALUE_NUMBER_FLOAT) {
          decimalLiterals.put(number, parser.getText());
        }
        yield number;
      }
      case START_ARRAY -> {
        List<Val> items = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          items.add(readValue(parser));
        }
        yield new ValList(Vector.from(CollectionConverters.asScala(items)));
      }
      case START_OBJECT -> {
        VectorMap<String, Object> entries = VectorMap$.MODULE$.empty();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
          parser.nextToken();
          entries = entries.updated(name, readValue(parser));
        }
        yield new ValContext(new JsonObject(new VariableProvider.StaticVariableProvider(entries)));
      }
      default -> ValNull$.MODULE$;
    };
  }

  private void writeValue(Val value, JsonGenerator generator, ByteArrayOutputStream output)
      throws IOException {
    switch (value) {
      case ValString string -> generator.writeString(string.value());
      case ValBoolean bool -> generator.writeBoolean(bool.value());
      case ValNumber number -> generator.writeNumber(formatLiteral(number));
      case ValList list -> {
        generator.writeStartArray();
        for (Val item : CollectionConverters.asJava(list.itemsAsSeq())) {
          writeValue(item, generator, output);
        }
        generator.writeEndArray();
      }
      case ValContext context -> {
        generator.writeStartObject();
        for (Map.Entry<String, Val> entry : getEntries(context).entrySet()) {
          generator.writeFieldName(entry.getKey());
          writeValue(entry.getValue(), generator, output);
        }
        generator.writeEndObject();
      }
      case ValDateTime time ->
          generator.writeString(time.value().format(DateTimeFormatter.ISO_ZONED_DATE_TIME));
      case ValTime time -> generator.writeString(time.value().formatToIso());
      case ValDayTimeDuration duration -> generator.writeString(duration.value().toString());
      case ValYearMonthDuration duration -> generator.writeString(duration.value().toString());
      case ValNull$ _, ValFunction _, ValError _, ValFatalError _ -> generator.writeNull();
      default -> generator.writeString(value.toString());
    }
    if (output.size() + generator.getOutputBuffered() > JsonDocuments.MAX_DOCUMENT_BYTES) {
      throw new LimitExceededException(
          "its result exceeds " + JsonDocuments.MAX_DOCUMENT_BYTES + " bytes");
    }
  }

  private String formatLiteral(ValNumber number) {
    String literal = decimalLiterals.get(number);
    if (literal == null) {
      literal = formatNumber(number.value().bigDecimal());
    }
    if (literal.length() > JsonDocuments.MAX_NUMBER_LENGTH) {
      throw new LimitExceededException(
          "a number in its result exceeds " + JsonDocuments.MAX_NUMBER_LENGTH + " characters");
    }
    return literal;
  }
}
