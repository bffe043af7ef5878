package io.tierflow.bpmn.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.UnicodeText;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import org.camunda.feel.FeelEngineClock;
import org.camunda.feel.context.FunctionProvider;
import org.camunda.feel.impl.interpreter.BuiltinFunctions;
import org.camunda.feel.syntaxtree.Val;
import org.camunda.feel.syntaxtree.ValDate;
import org.camunda.feel.syntaxtree.ValDateTime;
import org.camunda.feel.syntaxtree.ValDayTimeDuration;
import org.camunda.feel.syntaxtree.ValError;
import org.camunda.feel.syntaxtree.ValFunction;
import org.camunda.feel.syntaxtree.ValNull$;
import org.camunda.feel.syntaxtree.ValNumber;
import org.camunda.feel.syntaxtree.ValString;
import org.camunda.feel.syntaxtree.ValYearMonthDuration;
import org.jspecify.annotations.Nullable;
import scala.jdk.javaapi.CollectionConverters;

/**
 * The functions of one evaluation: feel-engine's, charged to the cost meter, with the caller's time
 * and randomness, plus {@code cycle()} for timers.
 */
final class FeelFunctions implements FunctionProvider {
  /** Its clock is never read, because {@code now()} and {@code today()} are replaced. */
  private static final BuiltinFunctions BUILT_INS =
      new BuiltinFunctions(FeelEngineClock.SystemClock$.MODULE$, FeelJson.VALUE_MAPPER);

  private final CostMeter meter;

  private final FeelJson converter;
  private final @Nullable TypedAssignments typed;
  private final long nowMillis;

  FeelFunctions(
      CostMeter meter, FeelJson converter, @Nullable TypedAssignments typed, long nowMillis) {
    this.typed = typed;
    this.converter = converter;
    this.meter = meter;

    this.nowMillis = nowMillis;
  }

  @Override
  public scala.collection.Iterable<String> functionNames() {
    return BUILT_INS.functionNames();
  }

  @Override
  public scala.collection.immutable.List<ValFunction> getFunctions(String name) {
    ValFunction mapped = typed == null ? null : typed.findFunction(name);
    if (mapped != null) {
      return toScalaList(List.of(mapped));
    }
    return switch (name) {
      case "now" -> defineNullary(() -> new ValDateTime(getCurrentTime()));
      case "today" -> defineNullary(() -> new ValDate(getCurrentTime().toLocalDate()));
      case "uuid" -> defineNullary(() -> new ValString(createUuid().toString()));
      case "random number" ->
          defineNullary(() ->
              new ValNumber(
                  scala.math.BigDecimal.decimal((meter.nextRandomLong() >>> 11) * 0x1.0p-53)));
      case "cycle" ->
          toScalaList(
              List.of(
                  defineFunction(
                      List.of("interval"),
                      arguments -> formatCycle(ValNull$.MODULE$, arguments.get(0))),
                  defineFunction(
                      List.of("repetitions", "interval"),
                      arguments -> formatCycle(arguments.get(0), arguments.get(1)))));
      default -> BUILT_INS.getFunctions(name).map(function -> addMetering(name, function));
    };
  }

  private ValFunction addMetering(String name, ValFunction function) {
    return new ValFunction(
        function.params(),
        arguments -> {
          List<Val> normalized =
              FunctionCosts.normalizeArguments(name, CollectionConverters.asJava(arguments));
          FunctionCosts.chargeCall(meter, name, normalized);
          return invokeFunction(name, function, normalized);
        },
        function.hasVarArgs());
  }

  /** Avoids the library's use of the JVM's locale, of doubles for JSON, and of context classes. */
  private Object invokeFunction(String name, ValFunction function, List<Val> arguments) {
    if (arguments.size() == 1 && arguments.getFirst() instanceof ValString text) {
      switch (name) {
        case "upper case" -> {
          return new ValString(text.value().toUpperCase(Locale.ROOT));
        }
        case "lower case" -> {
          return new ValString(text.value().toLowerCase(Locale.ROOT));
        }
        case "from json" -> {
          return parseJson(text.value());
        }
        case "date", "time", "date and time" -> {
          Object value = function.invoke().apply(toScalaList(arguments));
          return value instanceof ValError
              ? Objects.requireNonNullElse(TemporalText.tryParse(name, text.value()), value)
              : value;
        }
        default -> {}
      }
    }
    List<Val> actual = arguments;
    if (FunctionCosts.COMPARING_FUNCTIONS.contains(name)) {
      actual = arguments.stream().map(FeelJson::unifyContexts).toList();
    } else if (name.equals("decimal") && arguments.getLast() instanceof ValString mode) {
      actual = new ArrayList<>(arguments);
      actual.set(actual.size() - 1, new ValString(mode.value().toUpperCase(Locale.ROOT)));
    }
    return function.invoke().apply(toScalaList(actual));
  }

  /** As in feel-engine, text after the first value is ignored. */
  private Val parseJson(String text) {
    byte[] json = text.getBytes(UTF_8);
    try (JsonParser parser = JsonDocuments.createParser(json)) {
      if (parser.nextToken() == null || !UnicodeText.isWellFormed(text)) {
        return new ValError("the text is empty or " + UnicodeText.ILL_FORMED);
      }
      int start = (int) parser.currentTokenLocation().getByteOffset();
      parser.skipChildren();
      parser.finishToken();
      int end =
          parser.currentToken().isNumeric()
              ? start + parser.getTextLength()
              : (int) parser.currentLocation().getByteOffset();
      return converter.readValue(Arrays.copyOfRange(json, start, end));
    } catch (IOException e) {
      return new ValError("the text is not valid JSON");
    }
  }

  private ZonedDateTime getCurrentTime() {
    meter.recordClockRead();
    return Instant.ofEpochMilli(nowMillis).atZone(ZoneOffset.UTC);
  }

  /** Returns a version 7 UUID, as feel-engine does. */
  private UUID createUuid() {
    long high = (nowMillis << 16) | 0x7000 | (meter.nextRandomLong() & 0xfff);
    return new UUID(high, Long.MIN_VALUE | (meter.nextRandomLong() >>> 2));
  }

  private static Val formatCycle(Val repetitions, Val interval) {
    if (!(repetitions instanceof ValNumber || repetitions instanceof ValNull$)) {
      return new ValError("repetitions must be a number");
    }
    String prefix =
        repetitions instanceof ValNumber count
            ? "R" + FeelJson.formatNumber(count.value().bigDecimal()) + "/"
            : "R/";
    return switch (interval) {
      case ValDayTimeDuration duration -> new ValString(prefix + duration.value());
      case ValYearMonthDuration duration -> new ValString(prefix + duration.value());
      default -> new ValError("interval must be a duration");
    };
  }

  private static scala.collection.immutable.List<ValFunction> defineNullary(Supplier<Val> body) {
    return toScalaList(List.of(defineFunction(List.of(), _ -> body.get())));
  }

  private static ValFunction defineFunction(
      List<String> parameters, Function<List<Val>, Val> body) {
    return new ValFunction(
        toScalaList(parameters),
        arguments -> body.apply(CollectionConverters.asJava(arguments)),
        false);
  }

  private static <T> scala.collection.immutable.List<T> toScalaList(List<T> items) {
    return CollectionConverters.asScala(items).toList();
  }
}
