package io.tierflow.bpmn.expression;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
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

  private final long nowMillis;

  FeelFunctions(CostMeter meter, long nowMillis) {
    this.meter = meter;

    this.nowMillis = nowMillis;
  }

  @Override
  public scala.collection.Iterable<String> functionNames() {
    return BUILT_INS.functionNames();
  }

  @Override
  public scala.collection.immutable.List<ValFunction> getFunctions(String name) {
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
          return function
              .invoke()
              .apply(
                  toScalaList(
                      FunctionCosts.COMPARING_FUNCTIONS.contains(name)
                          ? normalized.stream().map(FeelJson::unifyContexts).toList()
                          : normalized));
        },
        function.hasVarArgs());
  }

  private ZonedDateTime getCurrentTime() {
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
        repetitions instanceof ValNumber count ? "R" + count.value().intValue() + "/" : "R/";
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
