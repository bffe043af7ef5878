package io.tierflow.bpmn.expression;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.JsonScanner;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  /** Each read of a variable converts it, which in the default mapper throws an exception. */
  static final ValueMapper VALUE_MAPPER =
      new ValueMapper() {
        private final ValueMapper defaultMapper = ValueMapper.defaultValueMapper();

        @Override
        public Val toVal(Object value) {
          return value instanceof Val converted ? converted : defaultMapper.toVal(value);
        }

        @Override
        public Object unpackVal(Val value) {
          return defaultMapper.unpackVal(value);
        }
      };

  private static final JsonFactory OUTPUT_FACTORY = new JsonFactory();
  private static final int MAX_PLAIN_SCALE = 100;

  /** Decimal literals as they were read, so that a number that is only moved keeps its text. */
  private final IdentityHashMap<Val, String> decimalLiterals = new IdentityHashMap<>();

  private final ResultPrecision precision = new ResultPrecision();
  private final CostMeter meter;

  /** Charges {@code meter} for all conversions. */
  FeelJson(CostMeter meter) {
    this.meter = meter;
  }

  void chargeCost(long cost) {
    meter.chargeCost(cost);
  }

  ResultPrecision getPrecision() {
    return precision;
  }

  Val readValue(byte[] json) {
    return readValue(json, 0, json.length, 0);
  }

  Val readCurrentValue(byte[] json, JsonScanner scanner) {
    return readValue(json, scanner.getValueStart(), scanner.getValueEnd(), scanner.getValueDepth());
  }

  /** Returns {@code value} with all its contexts as {@link ComparableContext}. */
  static Val unifyContexts(Val value) {
    return switch (value) {
      case ValList list ->
          list.itemsAsSeq().exists(FeelJson::mayNeedUnifying)
              ? new ValList(
                  Vector.from(
                      CollectionConverters.asScala(
                          CollectionConverters.asJava(list.itemsAsSeq()).stream()
                              .map(FeelJson::unifyContexts)
                              .toList())))
              : value;
      case ValContext context when mayNeedUnifying(context) -> {
        VectorMap<String, Object> entries = VectorMap$.MODULE$.empty();
        for (Map.Entry<String, Val> entry : getEntries(context).entrySet()) {
          entries = entries.updated(entry.getKey(), unifyContexts(entry.getValue()));
        }
        yield new ValContext(new UnifiedContext(entries, context.context().functionProvider()));
      }
      default -> value;
    };
  }

  private static boolean mayNeedUnifying(Val value) {
    return value instanceof ValList
        || (value instanceof ValContext context
            && !(context.context() instanceof ComparableContext));
  }

  private static final class UnifiedContext extends ComparableContext {
    private final VariableProvider variables;
    private final FunctionProvider functions;

    UnifiedContext(VectorMap<String, Object> entries, FunctionProvider functions) {
      this.variables = new VariableProvider.StaticVariableProvider(entries);
      this.functions = functions;
    }

    @Override
    public VariableProvider variableProvider() {
      return variables;
    }

    @Override
    public FunctionProvider functionProvider() {
      return functions;
    }
  }

  /** Temporal values become {@linkplain TemporalText strings}; functions and errors become null. */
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

  /** {@code depth} is the nesting of the value, or 0 if that is unknown. */
  private Val readValue(byte[] json, int start, int end, int depth) {
    meter.chargeCost(CostMeter.ITEM_COST);
    return switch (json[start]) {
      case '{' -> new ValContext(new JsonObject(this, json, start, end, depth));
      case '[' -> {
        meter.chargeCost(CostMeter.getScanCost(end - start));
        List<Val> items = new ArrayList<>();
        for (JsonScanner scanner = new JsonScanner(json, start); scanner.advance(); ) {
          items.add(readCurrentValue(json, scanner));
        }
        yield new ValList(Vector.from(CollectionConverters.asScala(items)));
      }
      case '"' -> {
        meter.chargeCost(CostMeter.getScanCost(end - start));
        yield new ValString(JsonScanner.decodeString(json, start, end));
      }
      case 't', 'f' -> new ValBoolean(json[start] == 't');
      case 'n' -> ValNull$.MODULE$;
      default -> readNumber(new String(json, start, end - start, US_ASCII));
    };
  }

  private Val readNumber(String literal) {
    meter.chargeCost(1 + literal.length() / 2);
    BigDecimal decimal = new BigDecimal(literal);
    meter.checkRange(decimal);
    precision.addOperand(decimal);
    Val number = new ValNumber(scala.math.BigDecimal.exact(decimal));
    if (decimal.scale() != 0 || literal.indexOf('e') >= 0 || literal.indexOf('E') >= 0) {
      decimalLiterals.put(number, literal);
    }
    return number;
  }

  private void writeValue(Val value, JsonGenerator generator, ByteArrayOutputStream output)
      throws IOException {
    meter.chargeCost(CostMeter.ITEM_COST);
    switch (value) {
      case ValString string -> {
        meter.chargeCost(CostMeter.getScanCost(string.value().length()));
        generator.writeString(string.value());
      }
      case ValContext context when context.context() instanceof JsonObject object -> {
        meter.chargeCost(object.getByteCount() / CostMeter.CHARACTERS_PER_UNIT);
        generator.writeRawValue(object.getJsonText());
      }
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
      case ValDateTime time -> {
        meter.chargeCost(FunctionCosts.SLOW_CALL_COST);
        generator.writeString(TemporalText.formatDateTime(time.value()));
      }
      case ValTime time -> generator.writeString(TemporalText.formatTime(time.value()));
      case ValDayTimeDuration duration -> generator.writeString(duration.value().toString());
      // Java writes a zero period as P0D, which FEEL reads as a duration of days and time.
      case ValYearMonthDuration duration ->
          generator.writeString(duration.value().isZero() ? "P0M" : duration.value().toString());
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
      literal = formatNumber(precision.roundResult(number));
    }
    if (literal.length() > JsonDocuments.MAX_NUMBER_LENGTH) {
      throw new LimitExceededException(
          "a number in its result exceeds " + JsonDocuments.MAX_NUMBER_LENGTH + " characters");
    }
    return literal;
  }
}
