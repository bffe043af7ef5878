package io.tierflow.bpmn.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import io.tierflow.bpmn.json.InvalidJsonException;
import io.tierflow.bpmn.json.JsonDocuments;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToIntFunction;

/** Times direct evaluation and feel-engine alternately; see docs/bpmn.md for the command. */
final class EvaluationBenchmark {
  private static final List<String> SOURCES =
      List.of(
          "shipmentId",
          "count + 1",
          "modulo(checksum * 31 + value, 1000000007)",
          "kind = \"NOTIFY\"",
          "count < total",
          "a and b",
          "order.id");
  private static final int ROUND_COUNT = 4;
  private static final long ROUND_NANOS = 300_000_000;

  private EvaluationBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    List<VariableLookup> lookups = createLookups();
    // Round 0 warms up all expressions, so that no call site is unrealistically monomorphic.
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (String source : SOURCES) {
        FeelSyntax syntax = FeelSyntax.parse(source);
        DirectNode node = DirectCompiler.compileExpression(syntax);
        String direct = measureEvaluation(lookups, lookup -> node.evaluateJson(lookup).length);
        String interpreted =
            measureEvaluation(
                lookups,
                lookup ->
                    FeelEvaluation.evaluateExpression(syntax, new CostMeter(lookup), null, 0)
                        .json()
                        .length);
        if (round > 0) {
          System.out.printf("%-45s direct %s   feel-engine %s%n", source, direct, interpreted);
        }
      }
    }
  }

  private static String measureEvaluation(
      List<VariableLookup> lookups, ToIntFunction<VariableLookup> evaluation) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    long startNanos = threads.getCurrentThreadCpuTime();
    long count = 0;
    long resultBytes = 0;
    long elapsedNanos;
    do {
      for (VariableLookup lookup : lookups) {
        resultBytes += evaluation.applyAsInt(lookup);
      }
      count += lookups.size();
      elapsedNanos = threads.getCurrentThreadCpuTime() - startNanos;
    } while (elapsedNanos < ROUND_NANOS);
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    return "%5d ns %5d B (result %2d B)"
        .formatted(elapsedNanos / count, allocatedBytes / count, resultBytes / count);
  }

  private static List<VariableLookup> createLookups() throws InvalidJsonException {
    Random random = new Random(1);
    List<VariableLookup> lookups = new ArrayList<>();
    for (int index = 0; index < 1_024; index++) {
      String document =
          """
          {"shipmentId":"s-%d","count":%d,"total":65,"checksum":%d,"value":%d,"kind":"%s","a":%b,"b":true,
           "order":{"id":7,"city":"Hamburg","weight":2.5}}
          """
              .formatted(
                  random.nextInt(),
                  random.nextInt(70),
                  random.nextInt(1_000_000_007),
                  random.nextInt(1_000_000),
                  random.nextInt(10) == 0 ? "NOTIFY" : "SCAN",
                  random.nextBoolean());
      Map<String, byte[]> variables = new HashMap<>();
      JsonDocuments.splitObject(document.getBytes(UTF_8))
          .forEach(variable -> variables.put(variable.name(), variable.value()));
      lookups.add(variables::get);
    }
    return lookups;
  }
}
