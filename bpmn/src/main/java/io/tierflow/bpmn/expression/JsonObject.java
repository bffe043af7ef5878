package io.tierflow.bpmn.expression;

import io.tierflow.bpmn.json.JsonScanner;
import org.camunda.feel.context.FunctionProvider;
import org.camunda.feel.context.VariableProvider;
import org.jspecify.annotations.Nullable;
import scala.Tuple2;
import scala.collection.immutable.VectorMap;
import scala.collection.immutable.VectorMap$;
import scala.collection.mutable.Builder;

/**
 * A JSON object as a FEEL context. Its entries are converted on first use, so an expression pays
 * only for the parts of a variable that it reads. Unlike feel-engine's static context, it is not
 * copied on every path access.
 */
final class JsonObject extends ComparableContext {
  private final FeelJson converter;
  private final byte[] json;
  private final int start;
  private final int end;

  /** 0 while it is unknown. */
  private int depth;

  private @Nullable VariableProvider entries;

  JsonObject(FeelJson converter, byte[] json, int start, int end, int depth) {
    this.converter = converter;
    this.json = json;
    this.start = start;
    this.end = end;
    this.depth = depth;
  }

  int getByteCount() {
    return end - start;
  }

  String getJsonText() {
    return JsonScanner.decodeCompactly(json, start, end);
  }

  int getDepth() {
    if (depth == 0) {
      variableProvider();
    }
    return depth;
  }

  /** Returns a static provider, because feel-engine gives others no precedence inside a filter. */
  @Override
  public VariableProvider variableProvider() {
    if (entries == null) {
      converter.chargeCost(CostMeter.getScanCost(getByteCount()));
      Builder<Tuple2<String, Object>, VectorMap<String, Object>> map =
          VectorMap$.MODULE$.newBuilder();
      depth = Math.max(depth, 1);
      for (JsonScanner properties = new JsonScanner(json, start); properties.advance(); ) {
        String name = properties.decodeName();
        converter.chargeCost(CostMeter.ENTRY_COST + name.length() / CostMeter.CHARACTERS_PER_UNIT);
        map.addOne(new Tuple2<>(name, converter.readCurrentValue(json, properties)));
        depth = Math.max(depth, properties.getValueDepth() + 1);
      }
      entries = new VariableProvider.StaticVariableProvider(map.result());
    }
    return entries;
  }

  @Override
  public FunctionProvider functionProvider() {
    return FunctionProvider.EmptyFunctionProvider$.MODULE$;
  }
}
