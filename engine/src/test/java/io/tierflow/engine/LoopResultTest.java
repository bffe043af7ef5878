package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createJobType;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Response;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The output element and the completion condition read the result of their own instance. */
class LoopResultTest extends EngineFixture {
  private static final String OUTPUT = "outputCollection='quotes' outputElement='=[item, price]'";
  private static final String ITEMS = "{'items':[1,2,3]}";
  private static final String QUOTES = "[[1,10],[2,20],[3,30]]";
  private static final String RATE = createScript("rate", "price", "=item * 10");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"|" + QUOTES, "=price = 20|[[1,10],[2,20],null]"})
  void collectsTheResultsOfCalledProcesses(String condition, String expected) {
    client.deployResource(createProcess("child", connectItems(START, RATE)));
    String call =
        createNode(
            "callActivity",
            "call",
            createExtensions("<zeebe:calledElement processId='child'/>"),
            createLoop(false, OUTPUT, condition == null ? "" : condition));

    long key = deployAndStart(ITEMS, connectItems(START, call));

    assertThat(client.awaitResult(key)).containsEntry("quotes", expected).containsKey("price");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void collectsTheResultsOfScriptsInAParallelSubProcess(boolean isSequential) {
    String script =
        createScript("rate", "price", "=item * 10", createLoop(isSequential, OUTPUT, ""));
    String outer =
        createNode(
            "subProcess",
            "each",
            createLoop(false, "outputCollection='all' outputElement='=quotes'", ""),
            connectItems(createNode("startEvent", "eachStart"), script));

    long key = deployAndStart(ITEMS, connectItems(START, outer));

    assertThat(client.awaitResult(key))
        .containsEntry("all", "[" + String.join(",", QUOTES, QUOTES, QUOTES) + "]");
  }

  @Test
  void parallelScriptsLoseNoUpdateOfASharedVariable() {
    String script = createScript("add", "price", "=price + item", createLoop(false, OUTPUT, ""));

    long key = deployAndStart("{'items':[1,2,3],'price':0}", connectItems(START, script));

    assertThat(client.awaitResult(key))
        .containsEntry("price", "6")
        .containsEntry("quotes", "[[1,1],[2,3],[3,6]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"task", "mapping", "subProcess"})
  void resolvingAnIncidentKeepsTheCollectedResults(String activityKind) {
    String loop = createLoop(false, OUTPUT, "=price &lt; limit");
    String mappings =
        activityKind.equals("mapping") ? createMappings("output price=price + 0") : "";
    String activity =
        activityKind.equals("subProcess")
            ? createNode(
                "subProcess",
                "each",
                loop,
                connectItems(createNode("startEvent", "eachStart"), createTask("work")))
            : createNode(
                "serviceTask", "work", createExtensions(createJobType("work"), mappings), loop);
    long key = deployAndStart(ITEMS, connectItems(START, activity));
    completeJobsAndResolve(key, "{'limit':5}");

    assertThat(client.awaitResult(key)).containsEntry("quotes", QUOTES);
  }

  @Test
  void repeatedCompletionConditionReadsItsOwnResult() {
    String loop = createLoop(false, OUTPUT, "=price > limit");
    long key =
        deployAndStart(
            ITEMS,
            connectItems(
                START,
                createNode("serviceTask", "work", createExtensions(createJobType("work")), loop)));

    assertThat(completeJobsAndResolve(key, "{'limit':25}"))
        .as("resolutions that found their incident")
        .isEqualTo(3);
  }

  private long completeJobsAndResolve(long key, String correction) {
    List<LeasedJob> jobs = new ArrayList<>(client.activateJobs("work"));
    jobs.sort(Comparator.comparingLong(LeasedJob::getElementInstanceKey));
    for (int index = 0; index < jobs.size(); index++) {
      client.completeJob(jobs.get(index), "{'price':" + (index + 1) * 10 + "}");
    }
    client.setVariables(key, correction);
    List<IncidentView> incidents = client.queryInstance(key).getInstance().getIncidentsList();
    assertThat(incidents).hasSize(3);
    return incidents.stream()
        .map(incident -> client.resolveIncident(incident.getIncidentKey()).getStatus())
        .filter(Response.Status.OK::equals)
        .count();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callThatPropagatesNothingStillCollectsItsResultsAndEndsItsLoop(boolean isSequential) {
    client.deployResource(
        Models.createProcess(
            "child",
            connectItems(
                START,
                createScript("print", "label", "=item * 10"),
                createScript("check", "isLast", "=item = 2"))));
    String call =
        createIsolatedCall(
            createLoop(
                isSequential, "outputCollection='labels' outputElement='=label + 1'", "=isLast"));

    long key = deployAndStart("{'items':[1,2]}", connectItems(START, call, createTask("next")));

    assertThat(client.getVariables(key))
        .containsOnlyKeys("items", "labels")
        .containsEntry("labels", "[11,21]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completionConditionOfSuchACallSeesTheWriteOfEitherProcess(boolean isWrittenByCaller) {
    client.deployResource(Models.createProcess("child", connectItems(START, createTask("work"))));
    long key =
        deployAndStart(
            "{'items':[1,2],'isDone':false}",
            connectItems(
                START, createIsolatedCall(createLoop(true, "", "=isDone")), createTask("next")));
    if (isWrittenByCaller) {
      client.setVariables(key, "{'isDone':true}");
    }

    client.completeJob("work", isWrittenByCaller ? "{}" : "{'isDone':true}");

    assertThat(client.getActiveElementIds(key)).containsExactly("next");
    assertThat(client.getVariables(key)).containsEntry("isDone", String.valueOf(isWrittenByCaller));
  }

  @Test
  void outputElementCanBeTheInstanceKey() {
    String loop =
        createLoop(
            false, "outputCollection='keys' outputElement='=camunda.processInstance.key'", "");

    long key =
        deployAndStart(
            "{'items':[1]}",
            connectItems(START, createNode("task", "each", loop), createTask("next")));

    assertThat(client.getVariables(key)).containsEntry("keys", "[" + key + "]");
  }

  private static String createIsolatedCall(String loop) {
    String extensions =
        createExtensions(
            "<zeebe:calledElement processId='child' propagateAllChildVariables='false'/>");
    return createNode("callActivity", "call", extensions, loop);
  }
}
