package io.tierflow.bpmn.decision;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import io.tierflow.bpmn.expression.VariableLookup;
import java.io.ByteArrayInputStream;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.Random;
import org.camunda.dmn.DmnEngine;
import org.camunda.dmn.parser.ParsedDmn;

/** Times rate tables, alternately in Tierflow and in an unmodified {@link DmnEngine}. */
public final class DecisionBenchmark {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final long ROUND_NANOS = 2_000_000_000L;

  private interface Evaluator {
    String evaluateRate(String zone, String service, int weight) throws Exception;
  }

  private DecisionBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    DmnEngine library = new DmnEngine.Builder().build();
    for (int ruleCount : new int[] {10, 100, 1_000, 10_000}) {
      String xml = Decisions.createRateTable(ruleCount);
      long startNanos = THREADS.getCurrentThreadCpuTime();
      DecisionGraph graph = Decisions.compileDocument(xml);
      System.out.printf(
          "%d rules: %d KB of XML, compiled in %d ms to at most %d KB%n",
          ruleCount,
          xml.length() / 1000,
          (THREADS.getCurrentThreadCpuTime() - startNanos) / 1_000_000,
          graph.sizeBytes() / 1000);
      ParsedDmn parsed =
          library.parse(new ByteArrayInputStream(xml.getBytes(UTF_8))).toOption().get();
      Evaluator metered =
          (zone, service, weight) -> {
            VariableLookup lookup =
                Decisions.createLookup(
                    "{\"zone\":\""
                        + zone
                        + "\",\"service\":\""
                        + service
                        + "\",\"weight\":"
                        + weight
                        + "}");
            return new String(graph.getDecision("rate").evaluateJson(lookup, 0), UTF_8);
          };
      Evaluator unmodified =
          (zone, service, weight) -> {
            Map<String, Object> variables =
                Map.of("zone", zone, "service", service, "weight", weight);
            return library.eval(parsed, "rate", variables).toOption().get().value().toString();
          };
      for (int round = 0; round < 4; round++) {
        System.out.printf(
            "  %s Tierflow %s, library %s%n",
            round == 0 ? "warm-up" : "round " + round,
            measureRound(metered, ruleCount),
            measureRound(unmodified, ruleCount));
      }
    }
  }

  private static String measureRound(Evaluator evaluator, int ruleCount) throws Exception {
    Random random = new Random(ruleCount);
    long startNanos = THREADS.getCurrentThreadCpuTime();
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    int count = 0;
    long elapsedNanos;
    do {
      int index = random.nextInt(ruleCount);
      String rate =
          evaluator.evaluateRate(
              "zone-" + index / 10, index % 10 < 5 ? "standard" : "express", index % 5 * 10 + 3);
      if (!rate.equals(index + ".5")) {
        throw new IllegalStateException("Rule " + index + " gave " + rate);
      }
      count++;
      elapsedNanos = THREADS.getCurrentThreadCpuTime() - startNanos;
    } while (elapsedNanos < ROUND_NANOS);
    return "%.1f us and %d KB"
        .formatted(
            elapsedNanos / 1e3 / count,
            (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / count / 1000);
  }
}
