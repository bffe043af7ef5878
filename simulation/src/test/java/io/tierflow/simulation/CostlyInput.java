package io.tierflow.simulation;

import java.util.List;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A random model and the requests for its instances, near or beyond the engine's limits. The
 * process waits for the message "go", with the key {@code id}, and then runs one costly element.
 *
 * @param updates variable documents that are set while the instance waits
 * @param expectedResult the JSON of the variable {@code result} after the element, unless it raises
 *     an incident; null if the element sets none
 */
record CostlyInput(
    String processId,
    String model,
    int instanceCount,
    List<String> updates,
    @Nullable String expectedResult) {
  private static final int MIB = 1 << 20;

  private record Computation(String source, String result) {}

  static final int KIND_COUNT = 7;

  /** {@code index} selects the kind, so that consecutive inputs cover all of them. */
  static CostlyInput generateInput(int index, RandomGenerator random) {
    String id = "costly" + index;
    int size = drawSize(random, 1_000, 300_000);
    List<String> items =
        List.of(
            "{\"items\":"
                + join(Math.min(size, 100_000), "[", "]", item -> "{\"id\":" + item + "}")
                + "}");
    Computation computation = generateComputation(random, size);
    String script = createScript(computation.source(), "");
    int documentCount = 1 + random.nextInt(8);
    List<String> documents =
        IntStream.range(0, documentCount)
            .mapToObj(number ->
                "{\"d" + number + "\":\"" + "x".repeat(drawSize(random, MIB, 3 * MIB)) + "\"}")
            .toList();
    return switch (index % KIND_COUNT) {
      case 0 ->
          new CostlyInput(id, createModel(id, script, "done"), 4, items, computation.result());
      case 1 -> new CostlyInput(id, createModel(id, script, "costly"), 2, items, null);
      case 2 -> {
        String loop =
            "<multiInstanceLoopCharacteristics><extensionElements><zeebe:loopCharacteristics inputCollection='=items' inputElement='item'/></extensionElements></multiInstanceLoopCharacteristics>";
        yield new CostlyInput(
            id, createModel(id, createScript(computation.source(), loop), "done"), 1, items, null);
      }
      case 3 -> {
        String mappings =
            IntStream.range(0, drawSize(random, 1, 1_000))
                .mapToObj(number ->
                    "<zeebe:output source='="
                        + computation.source()
                        + "' target='"
                        + (number == 0 ? "result" : "copy.p" + number)
                        + "'/>")
                .collect(Collectors.joining());
        String element =
            "<intermediateThrowEvent id='costly'><extensionElements><zeebe:ioMapping>"
                + mappings
                + "</zeebe:ioMapping></extensionElements></intermediateThrowEvent>";
        yield new CostlyInput(id, createModel(id, element, "done"), 1, items, computation.result());
      }
      case 4 -> {
        String call =
            "<callActivity id='costly'><extensionElements><zeebe:calledElement processId='register'/></extensionElements></callActivity>";
        yield new CostlyInput(id, createModel(id, call, "done"), 1, documents, null);
      }
      case 5 ->
          new CostlyInput(
              id,
              createModel(id, createScript("count([d0, d1])", ""), "done"),
              12,
              documents.subList(0, Math.min(2, documentCount)),
              "2");
      default -> {
        List<String> wide =
            IntStream.range(0, documentCount)
                .mapToObj(number ->
                    join(
                        drawSize(random, 500, 10_000),
                        "{",
                        "}",
                        name -> "\"v" + number + "_" + name + "\":0"))
                .toList();
        yield new CostlyInput(id, createModel(id, createScript("1", ""), "done"), 1, wide, "1");
      }
    };
  }

  /** Each instance sets {@code result} to a UUID, after half of the work that a step may do. */
  static CostlyInput createCostlyUuid() {
    String script =
        createScript("if sum(for i in 1..30000 return i) > 0 then uuid() else null", "");
    return new CostlyInput("uuid", createModel("uuid", script, "done"), 8, List.of(), null);
  }

  private static Computation generateComputation(RandomGenerator random, long size) {
    long itemCount = Math.min(size, 100_000);
    return switch (random.nextInt(5)) {
      case 0 -> new Computation("count(items)", Long.toString(itemCount));
      case 1 ->
          new Computation(
              "sum(for i in 1.." + size + " return i)", Long.toString(size * (size + 1) / 2));
      case 2 -> new Computation("count(items[id >= 10])", Long.toString(itemCount - 10));
      case 3 -> new Computation("max(items.id)", Long.toString(itemCount - 1));
      default -> new Computation("items[-1].id + count(items)", Long.toString(2 * itemCount - 1));
    };
  }

  /** Draws from a log-uniform distribution. */
  private static int drawSize(RandomGenerator random, int minimum, int maximum) {
    return (int) (minimum * Math.pow((double) maximum / minimum, random.nextDouble()));
  }

  private static String join(int count, String prefix, String suffix, IntFunction<String> item) {
    return IntStream.range(0, count)
        .mapToObj(item)
        .collect(Collectors.joining(",", prefix, suffix));
  }

  private static String createScript(String source, String loop) {
    return "<scriptTask id='costly'><extensionElements><zeebe:script expression='=%s' resultVariable='result'/></extensionElements>%s</scriptTask>"
        .formatted(source, loop);
  }

  /** {@code nextId} follows the costly element: the final wait "done", or that element again. */
  private static String createModel(String processId, String element, String nextId) {
    return """
    <definitions xmlns='http://www.omg.org/spec/BPMN/20100524/MODEL' id='definitions'
        xmlns:zeebe='http://camunda.org/schema/zeebe/1.0' targetNamespace='test'>
      <process id='%s' isExecutable='true'>
        <startEvent id='start'/>
        <receiveTask id='wait' messageRef='go'/>
        %s
        <receiveTask id='done' messageRef='go'/>
        <sequenceFlow id='toWait' sourceRef='start' targetRef='wait'/>
        <sequenceFlow id='toCostly' sourceRef='wait' targetRef='costly'/>
        <sequenceFlow id='toNext' sourceRef='costly' targetRef='%s'/>
      </process>
      <message id='go' name='go'>
        <extensionElements><zeebe:subscription correlationKey='=id'/></extensionElements>
      </message>
    </definitions>
    """
        .formatted(processId, element, nextId);
  }
}
